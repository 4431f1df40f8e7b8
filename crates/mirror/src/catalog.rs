//! The table `meterchain_tables`: the name and the columns of each table, and how much of it is copied.
//!
//! It drops no table or column, because users' views depend on them and old events need them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use meterchain_types::Hash;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::cells::{Dialect, SqlType};
use crate::cursor::CURSOR_TABLE;
use crate::database::{Database, Operation, SqlTable};
use crate::schema::{CellSource, Schema, TableId, TableLayout};

const CATALOG_TABLE: &str = "meterchain_tables";
const COLUMNS: [(&str, SqlType); 6] = [
    ("name", SqlType::Text),
    ("kind", SqlType::Text),
    ("contract", SqlType::Text),
    ("abi_name", SqlType::Text),
    ("is_complete", SqlType::Boolean),
    ("_state", SqlType::Text),
];
/// PostgreSQL's limit.
const MAX_IDENTIFIER_BYTES: usize = 63;
/// Every table of PostgreSQL has these columns.
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"];
/// The databases' own tables start with these.
const SYSTEM_PREFIXES: [&str; 2] = ["pg_", "sqlite_"];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredColumn {
    /// `None` once a column of another type has replaced it.
    source: Option<CellSource>,
    name: String,
    sql_type: SqlType,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredTable {
    id: TableId,
    name: String,
    columns: Vec<StoredColumn>,
    /// That of its layout, while the contract has these rows.
    definition: Option<Hash>,
    /// While its rows are copied, the row key up to which they are right, in hex. It starts empty.
    copied_key_hex: Option<String>,
}

/// Each method that changes it appends the statements to `operations`. If their transaction fails,
/// the catalog must be read again.
pub struct Catalog {
    dialect: Dialect,
    tables: BTreeMap<TableId, StoredTable>,
    /// All tables, indexes, views and types, those of the user included.
    used_names: BTreeSet<String>,
    unsaved_ids: BTreeSet<TableId>,
}

impl Catalog {
    /// Returns the statement that creates an empty catalog among `used_names`.
    pub fn create_table(
        dialect: Dialect,
        used_names: &BTreeSet<String>,
    ) -> anyhow::Result<Operation> {
        for name in ["receipts", "events", CATALOG_TABLE] {
            if used_names.contains(name) {
                bail!(
                    "the database has a table {name} but no {CURSOR_TABLE}; give the mirror an empty database or schema"
                );
            }
        }
        let table = SqlTable::from_static(CATALOG_TABLE, &COLUMNS);
        Ok(table.create(dialect, 1, "meterchain_tables_pkey"))
    }

    pub async fn read(database: &Database) -> anyhow::Result<Self> {
        let mut tables = BTreeMap::new();
        for text in (database.query_texts(&format!("SELECT _state FROM {CATALOG_TABLE}"))).await? {
            let table: StoredTable = serde_json::from_str(&text)?;
            tables.insert(table.id.clone(), table);
        }
        Ok(Self {
            dialect: database.get_dialect(),
            tables,
            used_names: database.list_names().await?,
            unsaved_ids: BTreeSet::new(),
        })
    }

    /// Creates and extends the tables of `schema`, and empties those whose rows it lacks.
    pub fn apply_schema(&mut self, schema: &Schema, operations: &mut Vec<Operation>) {
        for layout in schema.iter_layouts() {
            self.apply_layout(layout, operations);
        }
        for table in self.tables.values_mut() {
            if let TableId::Rows(contract, name) = &table.id
                && schema.find_rows(contract, name).is_none()
                && table.definition.take().is_some()
            {
                table.copied_key_hex = None;
                operations.push(Operation::Execute(format!(
                    r#"DELETE FROM "{}""#,
                    table.name
                )));
                self.unsaved_ids.insert(table.id.clone());
            }
        }
    }

    /// Creates `count` of the tables of `schema` if more are missing, and returns whether it has.
    pub fn create_tables_ahead(
        &mut self,
        schema: &Schema,
        count: usize,
        operations: &mut Vec<Operation>,
    ) -> bool {
        let is_missing = |layout: &&TableLayout| !self.tables.contains_key(&layout.id);
        let layouts = Vec::from_iter(schema.iter_layouts().filter(is_missing).take(count + 1));
        let has_more = layouts.len() > count;
        if has_more {
            (layouts[..count].iter()).for_each(|layout| self.apply_layout(layout, operations));
        }
        has_more
    }

    /// Alters one table for `schema` if another needs that too, and returns whether it has. A
    /// transaction that alters two tables can deadlock with a query that joins them.
    pub fn alter_table_ahead(&mut self, schema: &Schema, operations: &mut Vec<Operation>) -> bool {
        let lacks_columns = |layout: &&TableLayout| {
            self.tables.get(&layout.id).is_some_and(|table| {
                add_columns(self.dialect, table.clone(), layout, &mut Vec::new()) != *table
            })
        };
        let layouts = Vec::from_iter(schema.iter_layouts().filter(lacks_columns).take(2));
        let has_more = layouts.len() > 1;
        if has_more {
            self.apply_layout(layouts[0], operations);
        }
        has_more
    }

    fn apply_layout(&mut self, layout: &TableLayout, operations: &mut Vec<Operation>) {
        let mut table = match self.tables.get(&layout.id) {
            Some(table) => add_columns(self.dialect, table.clone(), layout, operations),
            None => self.add_table(layout, operations),
        };
        if table.definition != layout.definition {
            (table.definition, table.copied_key_hex) = (layout.definition, Some(String::new()));
        }
        if self.tables.get(&layout.id) != Some(&table) {
            self.unsaved_ids.insert(layout.id.clone());
            self.tables.insert(layout.id.clone(), table);
        }
    }

    fn add_table(&mut self, layout: &TableLayout, operations: &mut Vec<Operation>) -> StoredTable {
        let mut preferred_name = match &layout.id {
            TableId::Receipts => "receipts".to_owned(),
            TableId::Events => "events".to_owned(),
            TableId::Rows(contract, name) => format!("{contract}_{name}"),
            TableId::Event(contract, name) => format!("{contract}_{name}_events"),
        };
        if (SYSTEM_PREFIXES.iter())
            .any(|prefix| normalize_name(&preferred_name).starts_with(prefix))
        {
            preferred_name.insert(0, '_');
        }
        let mut allocate_name = |preferred_name: &str| {
            let name = select_name(preferred_name, |name| self.used_names.contains(name));
            self.used_names.insert(name.clone());
            name
        };
        let table = StoredTable {
            id: layout.id.clone(),
            name: allocate_name(&preferred_name),
            columns: Vec::new(),
            definition: None,
            copied_key_hex: None,
        };
        let key_name = allocate_name(&format!("_{}_pkey", table.name));
        let table = add_columns(self.dialect, table, layout, &mut Vec::new());
        let sql_table = select_columns(&table, layout);
        operations.push(sql_table.create(self.dialect, layout.key_column_count, &key_name));
        table
    }

    /// Returns the names of the table and the columns of `layout`, whose schema was applied.
    pub fn get_sql_table(&self, layout: &TableLayout) -> SqlTable {
        select_columns(&self.tables[&layout.id], layout)
    }

    /// Returns the first table that is being copied, and the last key that it has.
    pub fn find_incomplete_table(&self) -> Option<(TableId, String)> {
        (self.tables.values())
            .find_map(|table| Some((table.id.clone(), table.copied_key_hex.clone()?)))
    }

    /// `key_hex` is `None` once the table is complete.
    pub fn set_copied_key(&mut self, id: &TableId, key_hex: Option<String>) {
        if let Some(table) = self.tables.get_mut(id) {
            table.copied_key_hex = key_hex;
            self.unsaved_ids.insert(id.clone());
        }
    }

    /// Marks the rows of all tables as unknown. They stay until their copy replaces them.
    pub fn restart_copies(&mut self) {
        for table in self.tables.values_mut() {
            if table.definition.is_some() && table.copied_key_hex.as_deref() != Some("") {
                table.copied_key_hex = Some(String::new());
                self.unsaved_ids.insert(table.id.clone());
            }
        }
    }

    /// Deletes the rows that the copies of the tables `names` have not reached.
    pub fn delete_old_rows(
        &self,
        names: &BTreeSet<String>,
        operations: &mut Vec<Operation>,
    ) -> anyhow::Result<()> {
        for table in self.tables.values() {
            if let Some(key_hex) = &table.copied_key_hex
                && names.contains(&table.name)
            {
                operations.push(self.delete_range(&table.id, key_hex, None)?);
            }
        }
        Ok(())
    }

    /// Returns the statement that deletes the rows after the key `start_hex`, up to `end_hex`.
    pub fn delete_range(
        &self,
        id: &TableId,
        start_hex: &str,
        end_hex: Option<&str>,
    ) -> anyhow::Result<Operation> {
        let TableId::Rows(_, name) = id else {
            bail!("{id:?} has no row keys");
        };
        // In SQLite, `true` can be the name of a column.
        let mut statement = format!(r#"DELETE FROM "{}" WHERE 1 = 1"#, self.tables[id].name);
        for (operator, key_hex) in [(">", Some(start_hex)), ("<=", end_hex)] {
            if let Some(id_hex) = key_hex.and_then(|hex| hex.get(2 * (name.len() + 1)..)) {
                let id = self.dialect.format_bytes(&const_hex::decode(id_hex)?);
                statement += &format!(" AND _id {operator} {id}");
            }
        }
        Ok(Operation::Execute(statement))
    }

    /// Deletes the receipts and the events above `height`. It leaves out the tables that have none,
    /// because PostgreSQL cannot lock thousands in one transaction.
    pub async fn truncate_history(
        &self,
        database: &Database,
        height: u64,
        operations: &mut Vec<Operation>,
    ) -> anyhow::Result<()> {
        for StoredTable { id, name, .. } in self.tables.values() {
            let column = match id {
                TableId::Receipts | TableId::Events => "height",
                TableId::Event(..) => "_height",
                TableId::Rows(..) => continue,
            };
            let query =
                format!(r#"SELECT '' WHERE (SELECT max({column}) FROM "{name}") > {height}"#);
            if !database.query_texts(&query).await?.is_empty() {
                let statement = format!(r#"DELETE FROM "{name}" WHERE {column} > {height}"#);
                operations.push(Operation::Execute(statement));
            }
        }
        Ok(())
    }

    pub fn save_changes(&mut self, operations: &mut Vec<Operation>) -> anyhow::Result<()> {
        let ids = std::mem::take(&mut self.unsaved_ids);
        let tables = Vec::from_iter(ids.iter().map(|id| &self.tables[id]));
        if tables.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(tables.iter().map(|table| format!("'{}'", table.name)));
        let statement = format!(
            "DELETE FROM {CATALOG_TABLE} WHERE name IN ({})",
            names.join(", ")
        );
        let rows = Vec::from_iter(tables.iter().map(|table| {
            let (kind, contract, abi_name) = match &table.id {
                TableId::Receipts => ("receipts", None, None),
                TableId::Events => ("events", None, None),
                TableId::Rows(contract, name) => ("rows", Some(contract), Some(name)),
                TableId::Event(contract, name) => ("events", Some(contract), Some(name)),
            };
            json!({
                "name": table.name,
                "kind": kind,
                "contract": contract,
                "abi_name": abi_name,
                "is_complete": table.copied_key_hex.is_none(),
                "_state": table,
            })
        }));
        operations.push(Operation::Execute(statement));
        let catalog = SqlTable::from_static(CATALOG_TABLE, &COLUMNS);
        operations.push(catalog.insert_objects(self.dialect, &rows)?);
        Ok(())
    }
}

/// Adds the columns of `layout` that `table` lacks. One of another type gives up its name.
fn add_columns(
    dialect: Dialect,
    mut table: StoredTable,
    layout: &TableLayout,
    operations: &mut Vec<Operation>,
) -> StoredTable {
    let select_column_name = |columns: &[StoredColumn], preferred_name: &str| {
        select_name(preferred_name, |name| {
            SYSTEM_COLUMNS.contains(&name) || columns.iter().any(|column| column.name == name)
        })
    };
    let mut alter_table = |clause: String| {
        operations.push(Operation::AlterTable {
            table_name: table.name.clone(),
            statement: format!(r#"ALTER TABLE "{}" {clause}"#, table.name),
        })
    };
    for column in &layout.columns {
        let source = Some(column.source.clone());
        let name = match (table.columns.iter()).position(|stored| stored.source == source) {
            Some(index) if table.columns[index].sql_type == column.sql_type => continue,
            Some(index) => {
                let retired_name =
                    select_column_name(&table.columns, &format!("{}_old", column.name));
                let stored = &mut table.columns[index];
                alter_table(format!(r#"RENAME "{}" TO "{retired_name}""#, stored.name));
                stored.source = None;
                std::mem::replace(&mut stored.name, retired_name)
            }
            None => select_column_name(&table.columns, &column.name),
        };
        let type_name = dialect.get_type_name(column.sql_type);
        alter_table(format!(r#"ADD "{name}" {type_name}"#));
        table.columns.push(StoredColumn {
            source,
            name,
            sql_type: column.sql_type,
        });
    }
    table
}

fn select_columns(table: &StoredTable, layout: &TableLayout) -> SqlTable {
    let columns = layout.columns.iter().map(|column| {
        let mut stored = table.columns.iter();
        let stored = stored.find(|stored| stored.source.as_ref() == Some(&column.source));
        let stored = stored.expect("the table has every column of its layout");
        (stored.name.clone(), stored.sql_type)
    });
    SqlTable {
        name: table.name.clone(),
        columns: columns.collect(),
    }
}

/// Keeps only lowercase letters, digits and underscores, so that a name needs no escapes.
fn normalize_name(name: &str) -> String {
    let normalize = |character: char| match character.is_ascii_alphanumeric() {
        true => character.to_ascii_lowercase(),
        false => '_',
    };
    name.chars().map(normalize).collect()
}

/// Returns `preferred_name` as an identifier, with `_2`, `_3` and so on until it is not used.
fn select_name(preferred_name: &str, is_used: impl Fn(&str) -> bool) -> String {
    let name = normalize_name(preferred_name);
    let suffixes = std::iter::once(String::new()).chain((2..).map(|number| format!("_{number}")));
    let mut candidates = suffixes.map(|suffix| {
        let length = name.len().min(MAX_IDENTIFIER_BYTES - suffix.len());
        [&name[..length], &suffix].concat()
    });
    (candidates.find(|name| !is_used(name))).expect("the numbers do not end")
}
