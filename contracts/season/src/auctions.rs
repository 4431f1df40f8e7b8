//! Items that players buy from the game, and auctions of them that settle themselves.

use meterchain_sdk::prelude::*;

use crate::standings::collect_prizes;
use crate::{Error, TOKEN, collect_coins, compute_deadline_us};

pub const ITEM_PRICE: u64 = 10;
/// An auction lasts at least this long after each bid.
pub const EXTENSION_S: u32 = 2;

#[derive(Data, Clone, Debug, PartialEq)]
pub struct Auction {
    pub seller: Name,
    /// The seller until there is a bid.
    pub bidder: Name,
    pub amount: u64,
    pub end_time_us: u64,
}

#[table]
pub const ITEM_COUNT: Table<(), u64> = Table::new("item_count");

/// The owner and the id of each item that is not in an auction.
#[table]
pub const ITEMS: Table<(Name, u64), ()> = Table::new("items");

#[table]
pub const AUCTIONS: Table<u64, Auction> = Table::new("auctions");

#[derive(Event, Debug, PartialEq)]
pub struct AuctionSettled {
    #[topic]
    pub seller: Name,
    #[topic]
    pub buyer: Name,
    pub item_id: u64,
    pub amount: u64,
}

/// Returns the item's id. The price goes to the prize pool. Send it in one transaction with
/// `token.approve`, which then leaves no approval behind, whether or not the purchase succeeds.
#[action]
pub fn buy_item() -> u64 {
    let buyer = get_direct_sender();
    collect_prizes(buyer, ITEM_PRICE);
    let item_id = ITEM_COUNT.update(&(), |count| core::mem::replace(count, *count + 1));
    ITEMS.set(&(buyer, item_id), &());
    item_id
}

#[action]
pub fn open_auction(item_id: u64, duration_s: u32) -> Result<(), Error> {
    let seller = get_direct_sender();
    if ITEMS.get(&(seller, item_id)).is_none() {
        return Err(Error::NotOwner);
    }
    ITEMS.remove(&(seller, item_id));
    let auction = Auction {
        seller,
        bidder: seller,
        amount: 0,
        end_time_us: compute_deadline_us(duration_s),
    };
    save_auction(item_id, &auction);
    Ok(())
}

/// Holds `amount`, and refunds the previous bid.
#[action]
pub fn place_bid(item_id: u64, amount: u64) -> Result<(), Error> {
    let bidder = get_direct_sender();
    let previous = AUCTIONS.get(&item_id).ok_or(Error::UnknownAuction)?;
    if get_time_us() >= previous.end_time_us {
        return Err(Error::TooLate);
    }
    if amount <= previous.amount {
        return Err(Error::BidTooLow);
    }
    collect_coins(bidder, amount);
    token::transfer::call(previous.bidder, previous.amount).invoke(&TOKEN);
    let auction = Auction {
        bidder,
        amount,
        end_time_us: previous.end_time_us.max(compute_deadline_us(EXTENSION_S)),
        ..previous
    };
    save_auction(item_id, &auction);
    Ok(())
}

/// The seller brings the end forward, which leaves the bidders one extension.
#[action]
pub fn end_auction(item_id: u64) -> Result<(), Error> {
    let mut auction = AUCTIONS.get(&item_id).ok_or(Error::UnknownAuction)?;
    if auction.seller != get_direct_sender() {
        return Err(Error::NotOwner);
    }
    auction.end_time_us = auction.end_time_us.min(compute_deadline_us(EXTENSION_S));
    save_auction(item_id, &auction);
    Ok(())
}

#[action]
pub fn settle_auction(item_id: u64) -> Result<(), Error> {
    require_scheduled_call();
    let auction = AUCTIONS.get(&item_id).ok_or(Error::UnknownAuction)?;
    AUCTIONS.remove(&item_id);
    ITEMS.set(&(auction.bidder, item_id), &());
    token::transfer::call(auction.seller, auction.amount).invoke(&TOKEN);
    AuctionSettled {
        seller: auction.seller,
        buyer: auction.bidder,
        item_id,
        amount: auction.amount,
    }
    .emit();
    Ok(())
}

fn save_auction(item_id: u64, auction: &Auction) {
    AUCTIONS.set(&item_id, auction);
    settle_auction::call(item_id).schedule_at_time(item_id, auction.end_time_us);
}
