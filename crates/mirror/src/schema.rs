//! The tables and columns that the active ABIs call for, before they have names in a database.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use meterchain_abi::{Abi, Field, Table, Type};
use meterchain_export::{ColumnType, Subject};
use meterchain_types::{Hash, Name};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::cells::SqlType;

/// More parts or fields share one JSON column, so that a row always fits a page of PostgreSQL.
const MAX_KEY_COLUMN_COUNT: usize = 32;
const MAX_FIELD_COLUMN_COUNT: usize = 250;

/// What a table mirrors.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TableId {
    Receipts,
    Events,
    /// The rows of one table of a contract.
    Rows(Name, Arc<str>),
    /// The events of a contract that have one name.
    Event(Name, Arc<str>),
}

/// Where a cell comes from. It identifies a column across upgrades.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellSource {
    /// The mirror provides it, and this is its name.
    Builtin(String),
    Key,
    KeyPart(usize),
    /// A row's whole value, or an event's whole data.
    Value,
    Field(String),
}

#[derive(Clone)]
pub struct Column {
    pub source: CellSource,
    /// The name, unless the database needs another.
    pub name: String,
    pub sql_type: SqlType,
}

impl Column {
    pub fn create_builtin(name: &str, sql_type: SqlType) -> Self {
        Self::new(CellSource::Builtin(name.to_owned()), name, sql_type)
    }

    fn new(source: CellSource, name: &str, sql_type: SqlType) -> Self {
        Self {
            source,
            name: name.to_owned(),
            sql_type,
        }
    }
}

pub struct TableLayout {
    pub id: TableId,
    /// In the order of a tuple's cells. The last is `_exact`.
    pub columns: Vec<Column>,
    /// The primary key is this many leading columns.
    pub key_column_count: usize,
    /// For rows, a digest of all that decides how their bytes are decoded.
    pub definition: Option<Hash>,
}

impl TableLayout {
    fn new(
        id: TableId,
        key_column_count: usize,
        columns: impl IntoIterator<Item = Column>,
    ) -> Self {
        let exact = Column::create_builtin("_exact", SqlType::Text);
        Self {
            id,
            columns: columns.into_iter().chain([exact]).collect(),
            key_column_count,
            definition: None,
        }
    }

    /// Returns the columns before `_exact`.
    pub fn get_value_columns(&self) -> &[Column] {
        &self.columns[..self.columns.len() - 1]
    }
}

pub static RECEIPTS: LazyLock<TableLayout> =
    LazyLock::new(|| create_history_layout(TableId::Receipts, Subject::Receipts, "row_index"));
pub static EVENTS: LazyLock<TableLayout> =
    LazyLock::new(|| create_history_layout(TableId::Events, Subject::Events, "event_index"));

/// Returns the columns of the exported file, after a key that ascends with the chain.
fn create_history_layout(id: TableId, subject: Subject, index_name: &str) -> TableLayout {
    let key = ["height", "transaction_index", index_name];
    let convert_column = |(name, column_type): &(&str, ColumnType)| {
        let sql_type = match (*name, column_type) {
            ("args" | "return_value" | "data", _) => SqlType::Json,
            (_, ColumnType::Time) => SqlType::Time,
            (_, ColumnType::Text) => SqlType::Text,
            _ => SqlType::Integer,
        };
        Column::create_builtin(name, sql_type)
    };
    let others = (subject.get_columns().iter()).filter(|(name, _)| !key.contains(name));
    let key_columns = key.map(|name| Column::create_builtin(name, SqlType::Integer));
    let columns = key_columns.into_iter().chain(others.map(convert_column));
    TableLayout::new(id, key.len(), columns)
}

fn list_field_columns(fields: &[Field]) -> Vec<Column> {
    if fields.len() > MAX_FIELD_COLUMN_COUNT {
        return vec![Column::new(CellSource::Value, "value", SqlType::Json)];
    }
    Vec::from_iter(fields.iter().map(|field| {
        // Only the mirror's own columns start with an underscore.
        let name = Some(field.name.trim_start_matches('_')).filter(|name| !name.is_empty());
        let source = CellSource::Field(field.name.clone());
        Column::new(source, name.unwrap_or("field"), (&field.value_type).into())
    }))
}

fn create_row_layout(contract: Name, table: &Table, defaults: &[Value]) -> TableLayout {
    let mut columns = vec![Column::create_builtin("_id", SqlType::Bytes)];
    match &table.key[..] {
        [part] => columns.push(Column::new(CellSource::Key, "key", part.into())),
        parts if parts.len() > MAX_KEY_COLUMN_COUNT => {
            columns.push(Column::new(CellSource::Key, "key", SqlType::Json));
        }
        parts => columns.extend(parts.iter().enumerate().map(|(index, part)| {
            Column::new(
                CellSource::KeyPart(index),
                &format!("key_{index}"),
                part.into(),
            )
        })),
    }
    match &table.value {
        Type::Unit => {}
        Type::Struct { fields, .. } => columns.extend(list_field_columns(fields)),
        value => columns.push(Column::new(CellSource::Value, "value", value.into())),
    }
    columns.push(Column::create_builtin("_height", SqlType::Integer));
    columns.push(Column::create_builtin("_value_hex", SqlType::Text));
    let defaults = Vec::from_iter((defaults.iter()).filter(|item| item["table"] == *table.name));
    let definition = json!([table, table.is_hashed(), defaults]).to_string();
    TableLayout {
        definition: Some(Hash::of_bytes(definition.as_bytes())),
        ..TableLayout::new(
            TableId::Rows(contract, table.name.as_str().into()),
            1,
            columns,
        )
    }
}

fn create_event_layout(contract: Name, event: &meterchain_abi::Event) -> TableLayout {
    let leading = [
        ("_height", SqlType::Integer),
        ("_transaction_index", SqlType::Integer),
        ("_event_index", SqlType::Integer),
        ("_time", SqlType::Time),
        ("_id", SqlType::Text),
        ("_sender", SqlType::Text),
    ];
    let columns = (leading.into_iter())
        .map(|(name, sql_type)| Column::create_builtin(name, sql_type))
        .chain(list_field_columns(&event.fields))
        .chain([Column::create_builtin("_data_hex", SqlType::Text)]);
    TableLayout::new(
        TableId::Event(contract, event.name.as_str().into()),
        3,
        columns,
    )
}

/// The tables of one deployment.
#[derive(Default)]
pub struct ContractSchema {
    pub rows: BTreeMap<String, (Table, TableLayout)>,
    pub events: BTreeMap<String, TableLayout>,
}

impl ContractSchema {
    /// It omits indexes, whose entries follow from the rows.
    pub fn new(contract: Name, abi: &Abi) -> Self {
        let document = json!(abi);
        let defaults = document["defaults"]
            .as_array()
            .map_or(&[][..], Vec::as_slice);
        let tables = (abi.tables().iter()).filter(|table| abi.find_index(&table.name).is_none());
        let rows = tables.map(|table| {
            let layout = create_row_layout(contract, table, defaults);
            (table.name.clone(), (table.clone(), layout))
        });
        let events = (abi.events().iter())
            .map(|event| (event.name.clone(), create_event_layout(contract, event)));
        Self {
            rows: rows.collect(),
            events: events.collect(),
        }
    }
}

/// The tables of the deployments that are active in one slot, with the hash of each module.
#[derive(Default)]
pub struct Schema(pub BTreeMap<Name, (Hash, Arc<ContractSchema>)>);

impl Schema {
    pub fn find_rows(&self, contract: &Name, table: &str) -> Option<&(Table, TableLayout)> {
        self.0.get(contract)?.1.rows.get(table)
    }

    pub fn find_event(&self, contract: &Name, name: &str) -> Option<&TableLayout> {
        self.0.get(contract)?.1.events.get(name)
    }

    pub fn iter_layouts(&self) -> impl Iterator<Item = &TableLayout> {
        let declared = self.0.values().flat_map(|(_, contract)| {
            let rows = contract.rows.values().map(|(_, layout)| layout);
            rows.chain(contract.events.values())
        });
        [&*RECEIPTS, &*EVENTS].into_iter().chain(declared)
    }
}
