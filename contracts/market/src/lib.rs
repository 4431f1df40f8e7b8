//! A marketplace for items from chests, priced in `token`, with a leaderboard of sellers.

#![no_std]

use meterchain_sdk::prelude::*;

const TOKEN: Name = Name::new("token");
const CHEST_PRICE: u64 = 10;
/// Covers the item's row and the refund.
const CHEST_FUEL: u64 = 1_000_000;
const PAGE_SIZE: usize = 20;

/// An upgrade can append a variant and still read the older rows.
#[derive(Data, Clone, Debug, PartialEq)]
pub enum Item {
    Sword { damage: u32 },
    Potion(u32),
}

impl Item {
    fn get_category(&self) -> String {
        match self {
            Self::Sword { .. } => "sword".into(),
            Self::Potion(_) => "potion".into(),
        }
    }
}

#[derive(Data, Clone, Debug, PartialEq)]
pub struct Offer {
    pub seller: Name,
    pub item: Item,
    pub price: u64,
}

#[table]
pub const CHEST_COUNT: Table<(), u64> = Table::new("chest_count");

/// The key is the owner, then the item's id. An item that is on offer is not here.
#[table]
pub const ITEMS: Table<(Name, u64), Item> = Table::new("items");

#[table]
pub const OFFERS: IndexedTable<u64, Offer> = IndexedTable::new("offers", &[&BY_PRICE]);

#[table]
pub const BY_PRICE: Index<u64, Offer, (String, u64)> = Index::new("by_price", |_, offer| {
    (offer.item.get_category(), offer.price)
});

#[table]
pub const REVENUES: IndexedTable<Name, u128> = IndexedTable::new("revenues", &[&BY_REVENUE]);

#[table]
pub const BY_REVENUE: Index<Name, u128, u128> = Index::new("by_revenue", |_, revenue| *revenue);

/// The seller and the buyer each find it in their own feed.
#[derive(Event)]
pub struct Sold {
    #[topic]
    pub seller: Name,
    #[topic]
    pub buyer: Name,
    pub id: u64,
    pub item: Item,
    pub price: u64,
}

#[derive(ContractError, Debug)]
pub enum Error {
    NotOwner = 1,
    NoOffer = 2,
    PriceChanged = 3,
}

/// Sells the sender a chest, and returns the id of the item that `reveal_chest` gives them.
#[action]
pub fn open_chest() -> u64 {
    let sender = get_direct_sender();
    token::transfer_from::call(sender, get_contract(), CHEST_PRICE).invoke(&TOKEN);
    let id = CHEST_COUNT.update(&(), |count| {
        *count += 1;
        *count
    });

    reveal_chest::call(id).defer_draw(CHEST_FUEL);
    id
}

/// Settles a chest with a random item, and refunds the price if it is a potion. Only the chain runs it.
#[action]
pub fn reveal_chest(id: u64) -> Item {
    let roll = redeem_ticket().next_below(100);
    let sender = get_sender();
    log!("{sender} rolled {roll}");
    let item = if roll < 50 {
        token::transfer::call(sender, CHEST_PRICE).send_to(&TOKEN);
        Item::Potion(roll)
    } else {
        Item::Sword { damage: roll }
    };
    ITEMS.set(&(sender, id), &item);
    item
}

#[action]
pub fn offer_item(id: u64, price: u64) -> Result<(), Error> {
    let seller = get_direct_sender();
    let item = ITEMS.get(&(seller, id)).ok_or(Error::NotOwner)?;
    ITEMS.remove(&(seller, id));
    OFFERS.set(
        &id,
        &Offer {
            seller,
            item,
            price,
        },
    );
    Ok(())
}

/// Buys an item at `price`. A seller who buys their own item takes it back and pays nothing.
#[action]
pub fn buy_item(id: u64, price: u64) -> Result<(), Error> {
    let buyer = get_direct_sender();
    let offer = OFFERS.get(&id).ok_or(Error::NoOffer)?;
    if offer.price != price {
        return Err(Error::PriceChanged);
    }
    if offer.seller != buyer {
        token::transfer_from::call(buyer, offer.seller, price).invoke(&TOKEN);
        REVENUES.update(&offer.seller, |revenue| *revenue += u128::from(price));
        Sold {
            seller: offer.seller,
            buyer,
            id,
            item: offer.item.clone(),
            price,
        }
        .emit();
    }
    OFFERS.remove(&id);
    ITEMS.set(&(buyer, id), &offer.item);
    Ok(())
}

/// Returns the cheapest offers of `sword` or `potion`.
#[view]
pub fn list_offers(category: String) -> Vec<(u64, Offer)> {
    OFFERS
        .iter_prefix_by(&BY_PRICE, &category)
        .take(PAGE_SIZE)
        .collect()
}

/// Returns the sellers with the highest revenue.
#[view]
pub fn list_leaders() -> Vec<(Name, u128)> {
    REVENUES
        .iter_by(&BY_REVENUE)
        .rev()
        .take(PAGE_SIZE)
        .collect()
}
