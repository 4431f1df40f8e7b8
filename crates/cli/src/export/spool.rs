//! The rows that an export has downloaded so far, in `OUTPUT.partial/`.
//!
//! `rows` has Zstandard frames of JSON arrays. `progress.json` is replaced atomically, and names
//! the length of `rows` and the position at which the download continues.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use meterchain_export::ColumnType;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const COMPRESSION_LEVEL: i32 = 1;
/// The JSON of the rows that are converted at a time, on all cores.
const CONVERTED_BYTES: usize = 8 << 20;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub column_type: ColumnType,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    query: Value,
    columns: Vec<Column>,
    position: Value,
    byte_count: u64,
    row_count: u64,
}

/// Consecutive rows in their stored form, which any thread can create.
pub struct RowBatch {
    frame: Vec<u8>,
    row_count: usize,
}

impl RowBatch {
    pub fn new(rows: &[Vec<Value>]) -> anyhow::Result<Self> {
        let mut text = Vec::new();
        for row in rows {
            serde_json::to_writer(&mut text, row)?;
        }
        Ok(Self {
            frame: match rows {
                [] => Vec::new(),
                _ => zstd::bulk::compress(&text, COMPRESSION_LEVEL)?,
            },
            row_count: rows.len(),
        })
    }
}

pub struct Spool {
    directory: PathBuf,
    rows: File,
    progress: Progress,
    unsaved_frames: Vec<u8>,
    /// The number of saved rows that precede the range of this run.
    skipped_row_count: usize,
    saved_at: Instant,
    reported_at: Instant,
}

impl Spool {
    /// Creates the spool of `output_path`, or resumes one of the same `query`.
    pub fn open(output_path: &Path, query: Value) -> anyhow::Result<Self> {
        let directory = output_path.with_added_extension("partial");
        Self::open_directory(directory.clone(), query)
            .with_context(|| format!("cannot use {}", directory.display()))
    }

    fn open_directory(directory: PathBuf, query: Value) -> anyhow::Result<Self> {
        match fs::create_dir(&directory) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result?,
        }
        let rows = (File::options().append(true).create(true)).open(directory.join("rows"))?;
        rows.try_lock().context("another export is using it")?;
        let progress = match fs::read(directory.join("progress.json")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Progress {
                query: query.clone(),
                ..Progress::default()
            },
            bytes => serde_json::from_slice(&bytes?)?,
        };
        ensure!(
            progress.query == query,
            "it belongs to the export {}; repeat that command, or delete the directory",
            progress.query
        );
        ensure!(
            rows.metadata()?.len() >= progress.byte_count,
            "its rows are truncated"
        );
        rows.set_len(progress.byte_count)?;
        if !progress.position.is_null() {
            tracing::info!("resuming after {} rows", progress.row_count);
        }
        Ok(Self {
            directory,
            rows,
            progress,
            unsaved_frames: Vec::new(),
            skipped_row_count: 0,
            saved_at: Instant::now(),
            reported_at: Instant::now(),
        })
    }

    /// Returns the position of the last saved [`Self::append_rows`].
    pub fn get_position<T: DeserializeOwned>(&self) -> anyhow::Result<Option<T>> {
        Ok(Deserialize::deserialize(&self.progress.position)?)
    }

    pub fn get_columns(&self) -> &[Column] {
        &self.progress.columns
    }

    pub fn set_columns(&mut self, columns: Vec<Column>) {
        self.progress.columns = columns;
    }

    /// Drops all rows and the position.
    pub fn clear_rows(&mut self) -> anyhow::Result<()> {
        self.progress = Progress {
            query: self.progress.query.take(),
            ..Progress::default()
        };
        self.unsaved_frames.clear();
        self.skipped_row_count = 0;
        self.store_progress()?;
        Ok(self.rows.set_len(0)?)
    }

    /// Makes [`Self::convert_rows`] start at the first saved row for which `is_skipped` is false.
    pub fn skip_leading_rows(
        &mut self,
        is_skipped: impl Fn(&[Value]) -> bool + Sync,
    ) -> anyhow::Result<()> {
        let mut row_count = 0;
        for is_skipped in self.convert_rows(|row| is_skipped(&row))? {
            if !is_skipped? {
                break;
            }
            row_count += 1;
        }
        self.skipped_row_count += row_count;
        Ok(())
    }

    /// Adds `batches`, after which the download continues at `position`.
    pub fn append_rows(
        &mut self,
        batches: Vec<RowBatch>,
        position: &impl Serialize,
    ) -> anyhow::Result<()> {
        for batch in batches {
            self.unsaved_frames.extend(batch.frame);
            self.progress.row_count += batch.row_count as u64;
        }
        let is_first = self.progress.position.is_null();
        self.progress.position = serde_json::to_value(position)?;
        if is_first || self.saved_at.elapsed() >= SAVE_INTERVAL {
            self.save_progress()?;
        }
        if self.reported_at.elapsed() >= REPORT_INTERVAL {
            tracing::info!(position = %self.progress.position, "downloaded {} rows", self.progress.row_count);
            self.reported_at = Instant::now();
        }
        Ok(())
    }

    pub fn save_progress(&mut self) -> anyhow::Result<()> {
        let frames = std::mem::take(&mut self.unsaved_frames);
        self.rows.write_all(&frames)?;
        self.rows.sync_data()?;
        self.progress.byte_count += frames.len() as u64;
        self.store_progress()
    }

    fn store_progress(&mut self) -> anyhow::Result<()> {
        let mut temporary = tempfile::NamedTempFile::new_in(&self.directory)?;
        temporary.write_all(&serde_json::to_vec(&self.progress)?)?;
        temporary.as_file().sync_data()?;
        temporary.persist(self.directory.join("progress.json"))?;
        self.saved_at = Instant::now();
        Ok(())
    }

    /// Returns what `convert`, which runs on all cores, makes of each saved row.
    pub fn convert_rows<T: Send>(
        &self,
        convert: impl Fn(Vec<Value>) -> T + Sync,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<T>>> {
        let file = File::open(self.directory.join("rows"))?.take(self.progress.byte_count);
        let mut reader = BufReader::new(file);
        let groups = std::iter::from_fn(move || {
            let convert_frame = |text: Vec<u8>| {
                let rows = serde_json::Deserializer::from_slice(&text).into_iter();
                Vec::from_iter(rows.map(|row| Ok(convert(row?))))
            };
            match read_frames(&mut reader) {
                Ok(frames) if frames.is_empty() => None,
                Ok(frames) => Some(frames.into_par_iter().map(convert_frame).collect()),
                Err(error) => Some(vec![vec![Err(error.into())]]),
            }
        });
        let mut skipped_count = self.skipped_row_count;
        Ok(groups.flatten().flatten().skip_while(move |row| {
            let is_skipped = row.is_ok() && skipped_count > 0;
            skipped_count -= usize::from(is_skipped);
            is_skipped
        }))
    }

    pub fn remove(self) -> std::io::Result<()> {
        fs::remove_dir_all(&self.directory)
    }
}

/// Decompresses the next frames, or none at the end of `reader`.
fn read_frames(reader: &mut impl BufRead) -> std::io::Result<Vec<Vec<u8>>> {
    let (mut frames, mut byte_count) = (Vec::new(), 0);
    let mut context = zstd::zstd_safe::DCtx::create();
    while byte_count < CONVERTED_BYTES && !reader.fill_buf()?.is_empty() {
        let mut text = Vec::new();
        let decoder = zstd::Decoder::with_context(&mut *reader, &mut context);
        byte_count += decoder.single_frame().read_to_end(&mut text)?;
        frames.push(text);
    }
    Ok(frames)
}
