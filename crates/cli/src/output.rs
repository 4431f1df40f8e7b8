//! Results on stdout.

use std::fmt::Display;
use std::io::{Write, stdout};

use anyhow::Context;
use serde::Serialize;
use serde_json::Value;

/// The format that the user chose with `--json`.
#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
    /// Fields that a command adds to the JSON object which a shared step prints as its result.
    pub extra_fields: &'static [(&'static str, Value)],
}

impl Output {
    /// Prints `value` with `--json`, and otherwise `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if !self.is_json {
            return print_text(text);
        }
        if self.extra_fields.is_empty() {
            return print_json(value);
        }
        let mut document = serde_json::to_value(value)?;
        for (name, value) in self.extra_fields {
            document[name] = value.clone();
        }
        print_json(&document)
    }
}

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_text(serde_json::to_string_pretty(value)?)
}

/// Unlike `println!`, returns an error if stdout is closed.
pub fn print_text(text: impl Display) -> anyhow::Result<()> {
    writeln!(stdout(), "{text}").context("cannot write to stdout")
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned))
        .chain(rows)
        .collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        row.iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect::<String>()
            .trim_end()
            .to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}
