//! `meterchain account import`.
//!
//! The chain is the only record of progress. A row whose account exists with the same key and
//! allowance is done, so an interrupted import resumes from any machine.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use meterchain_client::{
    AccountInfo, Client, DEFAULT_LIFETIME_SLOTS, ReceiptSummary, TransactionResult,
};
use meterchain_types::{AccountKey, Hash, Name, PlayerKey, SystemAction};
use rayon::prelude::*;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use tracing::info;

use super::changes::resolve_key;
use crate::account_file::{AccountFile, AccountRow, Column, RowError, check_row_errors};
use crate::call::Call;
use crate::options::{KeyOptions, Keys, Network, NetworkOptions};
use crate::output::Output;
use crate::public_key::check_point;

const LOOKUP_CONCURRENCY: usize = 16;
const BATCH_SIZE: usize = 200;
const MAX_OPEN_BATCHES: usize = 50;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct ImportOptions {
    /// Has the columns name,allowance_us,public_key[,used_us]; a devnet derives missing keys
    #[arg(value_name = "CSV")]
    path: PathBuf,
    /// Checks every row against the chain and sends nothing
    #[arg(long)]
    dry_run: bool,
    /// Imports the valid rows even if others have errors
    #[arg(long)]
    skip_invalid: bool,
    /// Creates accounts without the balances in the file, which only a contract's actions can credit
    #[arg(long)]
    ignore_balances: bool,
    /// Accounts per second, which leaves the rest of the block budget to the players
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    keys: KeyOptions,
}

#[derive(Default, Serialize)]
struct Report {
    row_count: usize,
    created_count: usize,
    /// Rows whose account was already on the chain.
    existing_count: usize,
    /// Valid rows that were not imported.
    remaining_count: usize,
    /// Rows whose balance `--ignore-balances` left out.
    ignored_balance_count: usize,
    errors: Vec<RowError>,
}

/// A valid row with its key.
struct NewAccount {
    row: AccountRow,
    key: AccountKey,
}

impl NewAccount {
    fn to_call(&self) -> Call {
        let AccountRow {
            name,
            allowance_us,
            used_us,
            ..
        } = self.row;
        Call::system(
            Name::OPERATOR,
            &SystemAction::CreateAccount {
                name,
                keys: vec![self.key.clone()],
                threshold: 1,
                allowance_us,
                used_us,
            },
        )
    }
}

impl ImportOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.connect().await?;
        let mut report = Report::default();
        let accounts = self.read_accounts(network.is_devnet().await?, &mut report)?;
        info!("looking up {} accounts", accounts.len());
        let missing =
            remove_existing(&network.client, accounts.iter().collect(), &mut report).await?;
        let should_send = !self.dry_run && (self.skip_invalid || report.errors.is_empty());
        let result = if should_send {
            self.create_accounts(&network, &missing, &mut report).await
        } else {
            Ok(())
        };

        report.errors.sort_by_key(|error| error.line);
        report.remaining_count =
            report.row_count - report.created_count - report.existing_count - report.errors.len();
        let Report {
            row_count,
            created_count,
            existing_count,
            remaining_count,
            ..
        } = report;
        output.print_result(&report, format_args!("{row_count} rows: {created_count} created, {existing_count} already present, {remaining_count} still to create, {} with errors", report.errors.len()))?;
        result.context("the import stopped; run the same command again to resume")?;
        let advice = if should_send || self.dry_run {
            "correct the file; --json lists every error"
        } else {
            "nothing was imported; correct the file, or use --skip-invalid"
        };
        check_row_errors(&self.path, &report.errors).context(advice)
    }

    fn read_accounts(
        &self,
        is_devnet: bool,
        report: &mut Report,
    ) -> anyhow::Result<Vec<NewAccount>> {
        let AccountFile { rows, errors } = AccountFile::read(
            &self.path,
            if is_devnet { &[] } else { &[Column::PublicKey] },
        )?;
        (report.row_count, report.errors) = (rows.len() + errors.len(), errors);
        if self.ignore_balances {
            report.ignored_balance_count = rows.iter().filter(|row| row.balance > 0).count();
        }
        let mut accounts = Vec::new();
        let keys: Vec<_> = (rows
            .par_iter()
            .map(|row| resolve_key(row.name, row.public_key, is_devnet)))
        .collect();
        check_key_column(&rows, &keys)?;
        for (row, key) in rows.into_iter().zip(keys) {
            match key {
                _ if row.name == Name::SYSTEM => report.add_error(&row, "the name is reserved"),
                _ if row.balance > 0 && !self.ignore_balances => report.add_error(
                    &row,
                    format_args!(
                        "balance {} cannot be imported; use --ignore-balances",
                        row.balance
                    ),
                ),
                Ok(key) => accounts.push(NewAccount {
                    row,
                    key: AccountKey::full(key),
                }),
                Err(error) => report.add_error(&row, error),
            }
        }
        Ok(accounts)
    }

    async fn create_accounts(
        &self,
        network: &Network,
        accounts: &[&NewAccount],
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let Some(largest) = accounts
            .iter()
            .max_by_key(|account| account.row.name.as_bytes().len())
        else {
            return Ok(());
        };
        let client = &network.client;
        // The account can exist by now, if a transaction of an interrupted run was still pending.
        let max_cpu_us = largest
            .to_call()
            .simulate::<meterchain_client::Simulation>(client)
            .await?
            .suggested_max_cpu_us;
        let mut keys = self.keys.load_keys(network).await?;
        keys.remove_surplus(network, Name::OPERATOR).await?;
        let sender = BatchSender {
            client,
            keys,
            chain_id: network.get_chain_id().await?,
            max_cpu_us,
        };
        let start = Instant::now();
        let send_batch = async |(index, batch)| {
            sleep_until(start + Duration::from_secs((index * BATCH_SIZE) as u64) / self.rate).await;
            sender
                .send_batch(batch)
                .await
                .map(|results| (batch, results))
        };
        let mut responses = pin!(
            stream::iter(accounts.chunks(BATCH_SIZE).enumerate())
                .map(&send_batch)
                .buffered(MAX_OPEN_BATCHES)
        );
        let (mut done_count, mut reported_at) = (0, start);
        while let Some((batch, results)) = responses.try_next().await? {
            let mut existing = Vec::new();
            for (account, result) in batch.iter().zip(results) {
                let Some(receipt) = result.receipt else {
                    anyhow::bail!(
                        "the transaction for line {} is {}",
                        account.row.line,
                        result
                            .error
                            .map_or(result.status.to_string(), |error| format!(
                                "{}: {error}",
                                result.status
                            ))
                    );
                };
                match receipt.error_code.as_deref() {
                    None => report.created_count += 1,
                    Some("account_exists") => existing.push(*account),
                    Some(code) => report.add_error(&account.row, code),
                }
            }
            remove_existing(client, existing, report).await?;
            done_count += batch.len();
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                let remaining = start
                    .elapsed()
                    .mul_f64((accounts.len() - done_count) as f64 / done_count as f64);
                info!(
                    "{done_count} of {} accounts are final; about {} s remain",
                    accounts.len(),
                    remaining.as_secs()
                );
                reported_at = Instant::now();
            }
        }
        Ok(())
    }
}

/// One in 16 secret keys of other tools is also a valid public key, which `--skip-invalid` would publish.
fn check_key_column(rows: &[AccountRow], keys: &[anyhow::Result<PlayerKey>]) -> anyhow::Result<()> {
    let key_count = rows.iter().filter(|row| row.public_key.is_some()).count();
    let invalid_count = (rows.iter().zip(keys))
        .filter_map(|(row, key)| row.public_key.filter(|_| key.is_err()))
        .filter(|key| check_point(&key.unverified_key).is_err())
        .count();
    anyhow::ensure!(
        invalid_count < 2 || 2 * invalid_count <= key_count,
        "{invalid_count} of the {key_count} values of public_key are not public keys, so the column seems to hold secret keys; nothing was imported"
    );
    Ok(())
}

struct BatchSender<'a> {
    client: &'a Client,
    keys: Keys,
    chain_id: Hash,
    max_cpu_us: u64,
}

impl BatchSender<'_> {
    async fn send_batch(
        &self,
        batch: &[&NewAccount],
    ) -> anyhow::Result<Vec<TransactionResult<ReceiptSummary>>> {
        let expiry_slot = self.client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
        let transactions: Vec<_> = batch
            .iter()
            .map(|account| {
                self.keys.sign_transaction(
                    &self.chain_id,
                    account
                        .to_call()
                        .to_transaction(self.client, self.max_cpu_us, expiry_slot),
                )
            })
            .collect();
        Ok(self.client.submit_until_final(&transactions).await?)
    }
}

impl Report {
    fn add_error(&mut self, row: &AccountRow, cause: impl std::fmt::Display) {
        self.errors.push(RowError {
            line: row.line,
            message: format!("account {}: {cause}", row.name),
        });
    }
}

/// Records those of `accounts` that are on the chain, and returns the others.
async fn remove_existing<'a>(
    client: &Client,
    accounts: Vec<&'a NewAccount>,
    report: &mut Report,
) -> anyhow::Result<Vec<&'a NewAccount>> {
    let look_up = async |account: &'a NewAccount| {
        client
            .find_account::<AccountInfo>(account.row.name)
            .await
            .map(|stored| (account, stored))
    };
    let mut responses = pin!(
        stream::iter(accounts)
            .map(&look_up)
            .buffered(LOOKUP_CONCURRENCY)
    );
    let mut missing = Vec::new();
    while let Some((account, stored)) = responses.try_next().await? {
        match stored {
            None => missing.push(account),
            Some(stored) if !stored.keys.contains(&account.key) => {
                report.add_error(&account.row, "it exists with a different key")
            }
            Some(stored) if stored.cpu.allowance_us != account.row.allowance_us => report
                .add_error(
                    &account.row,
                    format_args!("it exists with allowance_us {}", stored.cpu.allowance_us),
                ),
            Some(_) => report.existing_count += 1,
        }
    }
    Ok(missing)
}
