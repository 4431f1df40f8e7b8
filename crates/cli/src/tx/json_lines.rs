//! JSON lines on stdin and stdout, in batches that never wait for more input.

use std::io::{BufRead, BufReader, Read, Stdin, stdin};

use anyhow::{Context, ensure};
use meterchain_types::MAX_TRANSACTION_BYTES;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output::{Output, print_json, print_text};

/// Twice the largest transaction in hex.
const MAX_LINE_BYTES: usize = 4 * MAX_TRANSACTION_BYTES;

pub struct LineReader {
    input: BufReader<Stdin>,
    line_number: u64,
}

impl LineReader {
    pub fn from_stdin() -> Self {
        Self {
            input: BufReader::with_capacity(1 << 20, stdin()),
            line_number: 0,
        }
    }

    /// Waits for one line and adds those that have already arrived, each with its line number.
    /// Blank lines are skipped. Returns `None` at the end of the input.
    pub fn read_batch<T: DeserializeOwned>(
        &mut self,
        max_count: usize,
    ) -> Option<Vec<(u64, anyhow::Result<T>)>> {
        let mut batch = Vec::new();
        while batch.is_empty() || (batch.len() < max_count && self.input.buffer().contains(&b'\n'))
        {
            let Some(line) = self.read_line().transpose() else {
                break;
            };
            if !line.as_ref().is_ok_and(|text| text.trim().is_empty()) {
                batch.push((
                    self.line_number,
                    line.and_then(|text| {
                        Ok(serde_json::from_str(
                            text.trim_start_matches('\u{feff}').trim_end(),
                        )?)
                    }),
                ));
            }
        }
        (!batch.is_empty()).then_some(batch)
    }

    fn read_line(&mut self) -> anyhow::Result<Option<String>> {
        let mut line = String::new();
        self.line_number += 1;
        let byte_count = self
            .input
            .by_ref()
            .take(MAX_LINE_BYTES as u64 + 1)
            .read_line(&mut line)
            .context("cannot read stdin")?;
        ensure!(
            byte_count <= MAX_LINE_BYTES,
            "the line exceeds {MAX_LINE_BYTES} bytes"
        );
        Ok((byte_count > 0).then_some(line))
    }
}

/// Writes a line per item or, with `--json`, one array at the end.
pub struct LineWriter<T>(Option<Vec<T>>);

impl<T: Serialize> LineWriter<T> {
    pub fn new(output: Output) -> Self {
        Self(output.is_json.then(Vec::new))
    }

    /// Returns whether nothing is printed before [`Self::finish`].
    pub fn is_buffered(&self) -> bool {
        self.0.is_some()
    }

    pub fn write_batch(&mut self, items: Vec<T>) -> anyhow::Result<()> {
        match &mut self.0 {
            Some(collected) => collected.extend(items),
            None if items.is_empty() => {}
            None => print_text(
                items
                    .iter()
                    .map(serde_json::to_string)
                    .collect::<Result<Vec<_>, _>>()?
                    .join("\n"),
            )?,
        }
        Ok(())
    }

    pub fn finish(self) -> anyhow::Result<()> {
        self.0.as_ref().map_or(Ok(()), print_json)
    }
}
