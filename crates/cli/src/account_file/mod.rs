//! Reads account lists from CSV as spreadsheets save it.

mod layout;
mod quantity;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use serde::Serialize;

pub use self::layout::{AccountRow, Column};
use self::layout::{Layout, find_column};

/// Titles and notes can precede the header.
const MAX_HEADER_RECORD_INDEX: usize = 50;
const MAX_LISTED_ERRORS: usize = 20;

#[derive(Debug, Serialize)]
pub struct RowError {
    pub line: u64,
    pub message: String,
}

impl fmt::Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.message)
    }
}

/// Fails with the first few of `errors`, if there is any.
pub fn check_row_errors(path: &Path, errors: &[RowError]) -> anyhow::Result<()> {
    let listed: String = errors
        .iter()
        .take(MAX_LISTED_ERRORS)
        .map(|error| format!("\n  {error}"))
        .collect();
    let suffix = if errors.len() > MAX_LISTED_ERRORS {
        "\n  ..."
    } else {
        ""
    };
    ensure!(
        errors.is_empty(),
        "{} has errors in {} of its rows:{listed}{suffix}",
        path.display(),
        errors.len()
    );
    Ok(())
}

#[derive(Debug, Default)]
pub struct AccountFile {
    pub rows: Vec<AccountRow>,
    pub errors: Vec<RowError>,
}

impl AccountFile {
    /// Reads `path`, in which every row needs `name`, `allowance_us` and the columns `required`.
    pub fn read(path: &Path, required: &[Column]) -> anyhow::Result<Self> {
        let text = meterchain_server::read_text_file(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, required)
            .with_context(|| format!("invalid account list {}", path.display()))
    }

    /// Reads `path` and fails unless every row is valid.
    pub fn read_valid_rows(path: &Path, required: &[Column]) -> anyhow::Result<Vec<AccountRow>> {
        let Self { rows, errors } = Self::read(path, required)?;
        check_row_errors(path, &errors).map(|()| rows)
    }

    fn parse(text: &str, required: &[Column]) -> anyhow::Result<Self> {
        let (delimiter, header_index) = [b',', b';', b'\t', b'|']
            .into_iter()
            .find_map(|delimiter| {
                let header_index = read_records(text, delimiter)
                    .take(MAX_HEADER_RECORD_INDEX)
                    .position(|(_, record)| record.iter().filter_map(find_column).count() >= 2)?;
                Some((delimiter, header_index))
            })
            .with_context(|| {
                format!(
                    "no header row; expected the columns name,allowance_us{}",
                    required
                        .iter()
                        .map(|column| format!(",{column}"))
                        .collect::<String>()
                )
            })?;
        let mut records = read_terminated_records(text, delimiter)?;
        let header = records[header_index].1.clone();
        let mut layout = Layout::new(&header, required)?;
        for (index, (line, record)) in records.iter().enumerate() {
            let account_count = layout.count_account_lines(record, delimiter.into());
            ensure!(
                index > header_index || account_count == 0,
                "line {line}: this looks like an account, but it does not follow the header; move the header to the top"
            );
            ensure!(
                account_count <= 1,
                "line {line}: a quoted cell spans the lines of {account_count} accounts; remove the double quote at its start"
            );
        }
        records.drain(..header_index);
        records.retain(|(_, record)| *record != header);
        layout.detect_group_marks(&records);
        let total_record = records.pop_if(|(_, record)| layout.has_total_label(record));
        let (mut file, mut lines_by_name) = (Self::default(), BTreeMap::new());
        for (line, record) in records {
            let row = layout.parse_row(line, &record).and_then(|row| {
                match *lines_by_name.entry(row.name).or_insert(line) {
                    first_line if first_line != line => Err(anyhow!(
                        "duplicate name {}, first on line {first_line}",
                        row.name
                    )),
                    _ => Ok(row),
                }
            });
            match row {
                Ok(row) => file.rows.push(row),
                Err(error) => file.errors.push(RowError {
                    line,
                    message: format!("{error:#}"),
                }),
            }
        }
        ensure!(
            !file.rows.is_empty() || !file.errors.is_empty(),
            "no account follows the header row"
        );
        if let Some((line, record)) = total_record {
            let total_us = layout.parse_quantity_cell(&record, Column::AllowanceUs);
            file.check_total_row(line, total_us.ok());
        }
        Ok(file)
    }

    /// A spreadsheet's closing row of sums would otherwise become the account with the largest allowance.
    fn check_total_row(&mut self, line: u64, total_us: Option<u64>) {
        let sum_us: u128 = self
            .rows
            .iter()
            .map(|row| u128::from(row.allowance_us))
            .sum();
        if self.rows.len() > 1 && total_us.map(u128::from) == Some(sum_us) {
            tracing::warn!("ignoring line {line}, which is the sum of the rows above it");
        } else {
            self.errors.push(RowError {
                line,
                message:
                    "this looks like a row of sums; remove it, or move it up if it is an account"
                        .to_owned(),
            });
        }
    }
}

/// Returns [`read_records`], unless a quoted cell has no end and so takes in the rest of `text`.
fn read_terminated_records(text: &str, delimiter: u8) -> anyhow::Result<Vec<(u64, StringRecord)>> {
    const SENTINEL: &str = "end of file";
    let mut records: Vec<_> = read_records(&format!("{text}\n\"{SENTINEL}\""), delimiter).collect();
    if let Some((line, record)) = records.pop() {
        ensure!(
            record.as_slice() == SENTINEL,
            "line {line}: a cell starts with a double quote that is never closed"
        );
    }
    Ok(records)
}

/// Returns the records that are not blank, each with the number of its first line.
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    let reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes());
    let (mut line, mut counted_bytes) = (1, 0);
    // Reading valid UTF-8 from memory cannot fail when records may differ in length.
    reader
        .into_records()
        .flatten()
        .filter(|record| !record.as_slice().is_empty())
        .map(move |record| {
            // The reader's own position precedes any blank lines, and does not count a lone CR.
            let offset = record
                .position()
                .map_or(counted_bytes, |position| position.byte() as usize);
            let start = text.len() - text[offset..].trim_start_matches(['\r', '\n']).len();
            let skipped = &text[std::mem::replace(&mut counted_bytes, start)..start];
            line +=
                (skipped.matches(['\r', '\n']).count() - skipped.matches("\r\n").count()) as u64;
            (line, record)
        })
}
