//! Reads account lists from CSV as spreadsheets save it.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use meterchain_types::{Name, PublicKey};
use serde::Serialize;
use strum::IntoEnumIterator;

/// Titles and notes can precede the header.
const MAX_HEADER_RECORD_INDEX: usize = 50;
const MAX_LISTED_ERRORS: usize = 20;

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
    pub public_key: Option<PublicKey>,
}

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
        let text = meterchain_node::read_text_file(path)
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
        let (header, records) = [b',', b';', b'\t', b'|']
            .into_iter()
            .find_map(|delimiter| {
                let mut records = read_records(text, delimiter);
                let (_, header) = records
                    .by_ref()
                    .take(MAX_HEADER_RECORD_INDEX)
                    .find(|(_, record)| record.iter().filter_map(find_column).count() >= 2)?;
                Some((header, records))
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
        let records: Vec<_> = records.filter(|(_, record)| *record != header).collect();
        let mut layout = Layout::new(&header, required)?;
        layout.detect_group_marks(&records);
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
        file.remove_total_row();
        Ok(file)
    }

    /// A spreadsheet's closing row of sums would otherwise become the account with the largest allowance.
    fn remove_total_row(&mut self) {
        let Some(last) = self
            .rows
            .pop_if(|row| matches!(row.name.as_str(), "total" | "totals" | "sum"))
        else {
            return;
        };
        let sum_us: u128 = self
            .rows
            .iter()
            .map(|row| u128::from(row.allowance_us))
            .sum();
        if self.rows.len() > 1 && sum_us == u128::from(last.allowance_us) {
            tracing::warn!(
                "ignoring line {}, which is the sum of the rows above it",
                last.line
            );
        } else {
            let message = format!(
                "{} looks like a row of sums; remove it, or move it up if it is an account",
                last.name
            );
            self.errors.push(RowError {
                line: last.line,
                message,
            });
        }
    }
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

/// Matches `Allowance (µs)`, `ALLOWANCE_US` and the like.
fn find_column(title: &str) -> Option<Column> {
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

struct Layout {
    indexes: BTreeMap<Column, usize>,
    required: Vec<Column>,
    titled_cell_count: usize,
    /// Those of `,` and `.` that some number has twice, so that they cannot be decimal marks.
    group_marks: Vec<char>,
}

impl Layout {
    fn new(header: &StringRecord, required: &[Column]) -> anyhow::Result<Self> {
        let mut layout = Self {
            indexes: BTreeMap::new(),
            required: [&[Column::Name, Column::AllowanceUs], required].concat(),
            titled_cell_count: 0,
            group_marks: Vec::new(),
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
                // Ignoring a misspelling of this optional column would reset every account's usage.
                None if ["used", "usage"]
                    .iter()
                    .any(|word| normalize_title(title).contains(word))
                    && !header
                        .iter()
                        .any(|title| find_column(title) == Some(Column::UsedUs)) =>
                {
                    bail!(
                        "unknown column {title:?}; rename it to used_us if it holds CPU usage in microseconds, or remove it"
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

    fn detect_group_marks(&mut self, records: &[(u64, StringRecord)]) {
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

    fn parse_row(&self, line: u64, record: &StringRecord) -> anyhow::Result<AccountRow> {
        ensure!(
            record
                .iter()
                .skip(self.titled_cell_count)
                .all(str::is_empty),
            "{} cells, but the header has {}; quote a value that contains the separator",
            record.len(),
            self.titled_cell_count
        );
        let name = self
            .parse_cell(record, Column::Name, |text| {
                Ok(text.to_ascii_lowercase().parse()?)
            })?
            .context("name is empty")?;
        let parse_columns = || {
            let read_quantity = |column| {
                self.parse_cell(record, column, |text| {
                    parse_quantity(text, &self.group_marks)
                })
                .map(Option::unwrap_or_default)
            };
            anyhow::Ok(AccountRow {
                line,
                name,
                allowance_us: read_quantity(Column::AllowanceUs)?,
                used_us: read_quantity(Column::UsedUs)?,
                balance: read_quantity(Column::Balance)?,
                public_key: self.parse_cell(record, Column::PublicKey, |text| {
                    text.parse()
                        .ok()
                        .with_context(|| format!("expected 64 hex digits, got {text:?}"))
                })?,
            })
        };
        parse_columns().with_context(|| format!("account {name}"))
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

/// Parses a whole number, with any digit grouping and zero fraction that has only one reading.
fn parse_quantity(text: &str, group_marks: &[char]) -> anyhow::Result<u64> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let integer = match unsigned.rsplit_once(['.', ',']) {
        Some((integer, "0" | "00")) if !integer.contains(&unsigned[integer.len()..][..1]) => {
            integer
        }
        Some((left, right))
            if is_digits(left)
                && left.len() <= 3
                && is_digits(right)
                && right.len() == 3
                && !text.contains(group_marks) =>
        {
            bail!(
                "{text:?} is ambiguous, because its separator can be a decimal mark; write it without separators"
            )
        }
        _ => unsigned,
    };
    let separator = integer
        .chars()
        .find(|character| character.is_whitespace() || ",.'’_".contains(*character));
    let groups: Vec<_> = integer.split(separator.as_slice()).collect();
    let is_grouped = groups.len() == 1
        || (groups[0].len() <= 3 && groups[1..].iter().all(|group| group.len() == 3));
    if !is_grouped || !groups.iter().copied().all(is_digits) {
        let is_scientific =
            text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok();
        ensure!(
            !is_scientific,
            "{text:?} is in scientific notation, which can have lost digits; format the column as text or as a whole number"
        );
        bail!("expected a non-negative whole number, got {text:?}");
    }
    groups
        .concat()
        .parse()
        .ok()
        .with_context(|| format!("{text} exceeds the maximum {}", u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_variants_equal_the_clean_file() {
        for text in [
            "name,allowance_us,balance\nann,1500000,7\nbob,20,0\n",
            "name,allowance_us,balance\nann,1500000,7\nbob,20,0\nTotal,1500020,7",
            "Players, March\r\n\r\nBalance;Name;Allowance (µs);Email;\r\n7,00;Ann;1.500.000;a@b;\r\n;;;;\r\n0;BOB;20;;\r\n",
            "sep=\t\rNAME\tALLOWANCE_US\tBALANCE\tused_us\r ann \t1 500 000\t7.0\t\rbob\t20\t0",
            "name, allowance_us, balance\n\"ann\",\"1,500,000\", \"7\"\nname, allowance_us, balance\nbob,+20,0",
        ] {
            let file = AccountFile::parse(text, &[Column::Balance]).unwrap();
            let rows: Vec<_> = file
                .rows
                .iter()
                .map(|row| {
                    (
                        row.name.as_str(),
                        row.allowance_us,
                        row.balance,
                        row.used_us,
                    )
                })
                .collect();
            assert_eq!(
                rows,
                [("ann", 1_500_000, 7, 0), ("bob", 20, 0, 0)],
                "{text:?}: {:?}",
                file.errors
            );
            assert!(file.errors.is_empty());
        }
    }

    #[test]
    fn a_longer_number_shows_that_a_mark_groups_digits() {
        let file = AccountFile::parse(
            "name;allowance_us\nann;12.345\nbob;1.500.000\neve;12,345",
            &[],
        )
        .unwrap();
        assert_eq!(
            file.rows
                .iter()
                .map(|row| row.allowance_us)
                .collect::<Vec<_>>(),
            [12_345, 1_500_000]
        );
        assert_eq!(file.errors[0].line, 4);
    }

    #[test]
    fn row_errors_name_the_line_and_the_cause() {
        for line_end in ["\n", "\r\n", "\r"] {
            for (row, expected) in [
                ("ANN,1,1", "duplicate name ann, first on line 2"),
                ("bob,1.500,1", "ambiguous"),
                ("bob,1.07E+11,1", "scientific notation"),
                ("bob,18446744073709551616,1", "exceeds the maximum"),
                ("bob,-5,1", "non-negative"),
                ("bob,1.5,1", "whole number"),
                ("bob,\"1,500.250\",1", "whole number"),
                ("bob,1,500,1", "4 cells"),
                ("bob,,1", "allowance_us is empty"),
                ("bob,1", "balance is empty"),
                ("b ob,1,1", "invalid name"),
                ("Total,5,1", "row of sums"),
            ] {
                let file = AccountFile::parse(
                    &["name,allowance_us,balance", "ann,1,1", "", row].join(line_end),
                    &[Column::Balance],
                )
                .unwrap();
                let [error] = &file.errors[..] else {
                    panic!("{row}: {file:?}")
                };
                assert!(
                    error.line == 4 && error.message.contains(expected),
                    "{row}: {error}"
                );
            }
        }
    }

    #[test]
    fn header_errors_name_the_column() {
        for (text, expected) in [
            ("ann,1,1", "no header row"),
            ("name,balance\nann,1", "no column allowance_us"),
            ("name,allowance_us,Name\nann,1,bob", "name twice"),
            ("name,allowance_us,used_ms\nann,1,1", "used_ms"),
            ("name,allowance_us\n", "no account"),
        ] {
            let error = AccountFile::parse(text, &[]).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
