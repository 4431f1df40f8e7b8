//! Finds the columns in a header, and parses records by them.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use csv::StringRecord;
use meterchain_types::Name;
use strum::IntoEnumIterator;

use super::quantity::parse_quantity;
use crate::public_key::KeyText;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Column {
    Name,
    AllowanceUs,
    Balance,
    UsedUs,
    PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountRow {
    pub line: u64,
    pub name: Name,
    pub allowance_us: u64,
    pub used_us: u64,
    pub balance: u64,
    pub public_key: Option<KeyText>,
}

/// Matches `Allowance (µs)`, `ALLOWANCE_US` and the like.
pub fn find_column(title: &str) -> Option<Column> {
    Column::iter().find(|column| normalize_title(&column.to_string()) == normalize_title(title))
}

fn normalize_title(title: &str) -> String {
    title
        .to_lowercase()
        .replace(['µ', 'μ'], "u")
        .chars()
        .filter(|character| character.is_alphanumeric())
        .collect()
}

pub struct Layout {
    indexes: BTreeMap<Column, usize>,
    required: Vec<Column>,
    titled_cell_count: usize,
    header_cell_count: usize,
    /// Those of `,` and `.` that some number has twice, so that they cannot be decimal marks.
    group_marks: Vec<char>,
}

impl Layout {
    pub fn new(header: &StringRecord, required: &[Column]) -> anyhow::Result<Self> {
        let mut layout = Self {
            indexes: BTreeMap::new(),
            required: [&[Column::Name, Column::AllowanceUs], required].concat(),
            titled_cell_count: 0,
            header_cell_count: header.len(),
            group_marks: Vec::new(),
        };
        let has_column = |column| {
            header
                .iter()
                .any(|title| find_column(title) == Some(column))
        };
        for (index, title) in header
            .iter()
            .enumerate()
            .filter(|(_, title)| !title.is_empty())
        {
            layout.titled_cell_count = index + 1;
            match find_column(title) {
                Some(column) => ensure!(
                    layout.indexes.insert(column, index).is_none(),
                    "the header has the column {column} twice"
                ),
                // Ignoring a misspelling of an optional column would reset every account's value.
                None if ["used", "usage"]
                    .iter()
                    .any(|word| normalize_title(title).contains(word))
                    && !has_column(Column::UsedUs) =>
                {
                    bail!(
                        "unknown column {title:?}; rename it to used_us if it holds CPU usage in microseconds, or remove it"
                    )
                }
                None if ["balance", "coin"]
                    .iter()
                    .any(|word| normalize_title(title).contains(word))
                    && !has_column(Column::Balance) =>
                {
                    bail!(
                        "unknown column {title:?}; rename it to balance if it holds coins, or remove it"
                    )
                }
                None => tracing::warn!("ignoring the column {title:?}"),
            }
        }
        for column in &layout.required {
            ensure!(
                layout.indexes.contains_key(column),
                "the header has no column {column}"
            );
        }
        Ok(layout)
    }

    pub fn detect_group_marks(&mut self, records: &[(u64, StringRecord)]) {
        let indexes = [Column::AllowanceUs, Column::Balance, Column::UsedUs]
            .map(|column| self.indexes.get(&column));
        let cells = records
            .iter()
            .flat_map(|(_, record)| indexes.into_iter().filter_map(|index| record.get(*index?)));
        let is_group_mark = |mark: &char| {
            cells
                .clone()
                .any(|cell| cell.matches(*mark).count() >= 2 && parse_quantity(cell, &[]).is_ok())
        };
        self.group_marks = [',', '.'].into_iter().filter(is_group_mark).collect();
    }

    pub fn parse_row(&self, line: u64, record: &StringRecord) -> anyhow::Result<AccountRow> {
        // An unquoted separator adds a cell, which is empty if the row's last column is.
        ensure!(
            record.len() <= self.header_cell_count
                && record
                    .iter()
                    .skip(self.titled_cell_count)
                    .all(str::is_empty),
            "{} cells, but the header has {}; quote a value that contains the separator",
            record.len(),
            self.titled_cell_count
        );
        let name = self.parse_name_cell(record)?;
        let parse_columns = || {
            let read_quantity = |column| self.parse_quantity_cell(record, column);
            anyhow::Ok(AccountRow {
                line,
                name,
                allowance_us: read_quantity(Column::AllowanceUs)?,
                used_us: read_quantity(Column::UsedUs)?,
                balance: read_quantity(Column::Balance)?,
                public_key: self.parse_cell(record, Column::PublicKey, str::parse)?,
            })
        };
        parse_columns().with_context(|| format!("account {name}"))
    }

    /// Returns how many lines of `record` have a name and an allowance if its quotes are ignored.
    pub fn count_account_lines(&self, record: &StringRecord, delimiter: char) -> usize {
        let is_account = |line: &&str| {
            let record = StringRecord::from_iter(line.split(delimiter).map(str::trim));
            let parse_allowance = |text: &str| parse_quantity(text, &[',', '.']);
            self.parse_name_cell(&record).is_ok()
                && (self.parse_cell(&record, Column::AllowanceUs, parse_allowance)).is_ok()
        };
        let text = Vec::from_iter(record).join(&delimiter.to_string());
        let line_count = text.split(['\r', '\n']).filter(is_account).count();
        line_count.max(self.parse_row(0, record).is_ok().into())
    }

    pub fn has_total_label(&self, record: &StringRecord) -> bool {
        self.parse_name_cell(record)
            .is_ok_and(|name| matches!(name.as_str(), "total" | "totals" | "sum"))
    }

    pub fn parse_quantity_cell(
        &self,
        record: &StringRecord,
        column: Column,
    ) -> anyhow::Result<u64> {
        self.parse_cell(record, column, |text| {
            parse_quantity(text, &self.group_marks)
        })
        .map(Option::unwrap_or_default)
    }

    fn parse_name_cell(&self, record: &StringRecord) -> anyhow::Result<Name> {
        self.parse_cell(record, Column::Name, |text| {
            Ok(text.to_ascii_lowercase().parse()?)
        })?
        .context("name is empty")
    }

    fn parse_cell<T>(
        &self,
        record: &StringRecord,
        column: Column,
        parse: impl Fn(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        // Quotes remain where a space precedes them, and an apostrophe marks a spreadsheet cell as text.
        let text = self
            .indexes
            .get(&column)
            .and_then(|index| record.get(*index))
            .map(|text| text.trim_matches(['"', '\'']))
            .filter(|text| !text.is_empty());
        ensure!(
            text.is_some() || !self.required.contains(&column),
            "column {column} is empty"
        );
        text.map(parse)
            .transpose()
            .with_context(|| format!("column {column}"))
    }
}
