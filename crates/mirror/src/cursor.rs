//! The table `meterchain_cursor`, whose one row says what the database holds.

use anyhow::{Context, ensure};
use meterchain_models::BlockReference;
use meterchain_types::{Hash, Lineage, decode, encode, get_block_time_us};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::cells::{Dialect, SqlType};
use crate::database::{Database, Operation, SqlTable, Transaction};

pub const CURSOR_TABLE: &str = "meterchain_cursor";
const FORMAT_VERSION: u32 = 1;
const COLUMNS: [(&str, SqlType); 8] = [
    ("chain_id", SqlType::Text),
    ("incarnation", SqlType::Integer),
    ("first_height", SqlType::Integer),
    ("height", SqlType::Integer),
    ("time", SqlType::Time),
    ("is_complete", SqlType::Boolean),
    ("_revision", SqlType::Integer),
    ("_state", SqlType::Text),
];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    format_version: u32,
    pub chain_id: Hash,
    /// The recoveries on the branch of the mirrored blocks, encoded.
    lineage_hex: String,
    /// The receipts and events are those of `first_height..=height`.
    pub first_height: u64,
    pub height: u64,
    /// The block at `height`. It is unknown after a recovery, and before a first block that is old.
    pub block: Option<BlockReference>,
    /// Whether all rows are those at `height`.
    pub is_complete: bool,
    /// Each transaction replaces it, and fails if another mirror has. It is random, because a
    /// counter would repeat after a failover of the database that loses transactions.
    pub revision: i64,
}

impl Cursor {
    pub fn new(
        chain_id: Hash,
        lineage: &Lineage,
        height: u64,
        block: Option<BlockReference>,
    ) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            chain_id,
            lineage_hex: const_hex::encode(encode(lineage)),
            first_height: height + 1,
            height,
            block,
            is_complete: false,
            revision: rand::random(),
        }
    }

    pub async fn read(database: &Database) -> anyhow::Result<Self> {
        let query = format!("SELECT _state FROM {CURSOR_TABLE}");
        let text = database.query_texts(&query).await?.pop();
        let text = text.with_context(|| format!("the table {CURSOR_TABLE} is empty"))?;
        let state: Value = serde_json::from_str(&text)?;
        ensure!(
            state["format_version"] == FORMAT_VERSION,
            "the mirror has format {}, but this release writes format {FORMAT_VERSION}",
            state["format_version"]
        );
        Ok(serde_json::from_value(state)?)
    }

    pub fn get_lineage(&self) -> anyhow::Result<Lineage> {
        Ok(decode(&const_hex::decode(&self.lineage_hex)?)?)
    }

    /// Moves to the branch of `lineage`, and back to the last block that both share.
    pub fn switch_branch(&mut self, lineage: &Lineage) -> anyhow::Result<()> {
        let previous = self.get_lineage()?;
        let recoveries = (previous.list_recoveries().iter()).chain(lineage.list_recoveries());
        let fork_height = (recoveries.map(|recovery| recovery.height))
            .filter(|height| !previous.shares_block(lineage, height + 1))
            .min();
        if let Some(height) = fork_height.filter(|height| *height < self.height) {
            (self.height, self.block, self.is_complete) = (height, None, false);
            self.first_height = self.first_height.min(height + 1);
        }
        self.lineage_hex = const_hex::encode(encode(lineage));
        Ok(())
    }

    /// Returns the transaction that runs `operations` and creates the table with this cursor.
    pub fn create_table(
        &self,
        dialect: Dialect,
        mut operations: Vec<Operation>,
    ) -> anyhow::Result<Transaction> {
        let table = SqlTable::from_static(CURSOR_TABLE, &COLUMNS);
        operations.insert(0, table.create(dialect, 1, "meterchain_cursor_pkey"));
        operations.push(self.insert_row(dialect)?);
        Ok(Transaction {
            guard: None,
            operations,
        })
    }

    /// Returns the transaction that runs `operations` and stores this cursor, with a new revision.
    pub fn advance_revision(
        &mut self,
        dialect: Dialect,
        mut operations: Vec<Operation>,
    ) -> anyhow::Result<Transaction> {
        let previous = std::mem::replace(&mut self.revision, rand::random());
        operations.push(self.insert_row(dialect)?);
        Ok(Transaction {
            guard: Some(format!(
                "DELETE FROM {CURSOR_TABLE} WHERE _revision = {previous}"
            )),
            operations,
        })
    }

    fn insert_row(&self, dialect: Dialect) -> anyhow::Result<Operation> {
        let row = json!({
            "chain_id": self.chain_id,
            "incarnation": self.get_lineage()?.get_current().number,
            "first_height": self.first_height,
            "height": self.height,
            "time": self.block.and_then(|block| get_block_time_us(block.slot)),
            "is_complete": self.is_complete,
            "_revision": self.revision,
            "_state": self,
        });
        SqlTable::from_static(CURSOR_TABLE, &COLUMNS).insert_objects(dialect, &[row])
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{Incarnation, Recovery};

    use super::*;

    fn create_lineage(recoveries: &[(u32, u64)]) -> Lineage {
        let append = |lineage: Lineage, &(number, height): &(u32, u64)| {
            let recovery = Recovery {
                incarnation: Incarnation { number, salt: 7 },
                height,
                block_id: Hash::ZERO,
                epoch: 0,
                view: height,
            };
            lineage.append_recovery(recovery).unwrap()
        };
        recoveries.iter().fold(Lineage::default(), append)
    }

    #[test]
    fn cursor_returns_to_the_last_shared_block() {
        for (recoveries, expected_heights) in [
            (&[(1, 100), (2, 300)][..], (61, 200)),
            (&[(1, 100), (2, 200)], (61, 200)),
            (&[(1, 100), (2, 199), (3, 250)], (61, 199)),
            (&[(1, 100), (2, 50)], (51, 50)),
            // The second recovery returns to the branch that the first has abandoned.
            (&[(2, 150)], (61, 100)),
        ] {
            let mut cursor = Cursor::new(Hash::ZERO, &create_lineage(&[(1, 100)]), 60, None);
            (cursor.height, cursor.is_complete) = (200, true);
            cursor.switch_branch(&create_lineage(recoveries)).unwrap();
            assert_eq!((cursor.first_height, cursor.height), expected_heights);
            assert_eq!(cursor.is_complete, cursor.height == 200);
        }
    }
}
