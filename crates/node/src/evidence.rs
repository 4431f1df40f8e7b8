//! The record that a node saves when its replay disagrees with a certified block.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Block, Certificate, Version, encode};

/// A block that a quorum finalized and this node found invalid.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Divergence {
    /// The format version.
    pub version: Version<1>,
    /// The block whose replay failed.
    pub block: Block,
    /// The certificate of the block or of a descendant.
    pub certificate: Option<Certificate>,
    /// The rule that the block broke on this node, with the expected and actual values.
    pub reason: String,
}

impl Divergence {
    pub(crate) fn new(block: Block, certificate: Option<Certificate>, reason: String) -> Self {
        Self {
            version: Version,
            block,
            certificate,
            reason,
        }
    }

    /// Writes the record into `directory` and returns the file's path.
    pub(crate) fn save(&self, directory: &Path) -> io::Result<PathBuf> {
        std::fs::create_dir_all(directory)?;
        let path = directory.join(format!("divergence-{}.bin", self.block.header.height));
        let mut file = std::fs::File::create(&path)?;
        file.write_all(&encode(self))?;
        file.sync_all()?;
        Ok(path)
    }
}
