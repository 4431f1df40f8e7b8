//! Runs mirrors, reads their tables, and compares those with a node's answers.

use meterchain_abi::Abi;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};
use tokio_postgres::types::Type;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use super::postgres_server::{PASSWORD, PostgresServer};
use crate::support::{Process, RUNTIME, TestDevnet, Workspace, wait_until};

/// The URL of a database.
pub struct TestDatabase(pub String);

/// Returns `value` as [`TestDatabase::query`] has it: a scalar as text, and a boolean as 0 or 1.
pub fn convert_to_cell(value: &Value) -> Value {
    match value {
        Value::Bool(flag) => u8::from(*flag).to_string().into(),
        Value::Number(number) => number.to_string().into(),
        value => value.clone(),
    }
}

fn parse_cell(text: &str) -> Value {
    let nested = text
        .starts_with(['{', '[', '"'])
        .then(|| serde_json::from_str(text).ok());
    nested.flatten().unwrap_or_else(|| text.into())
}

impl TestDatabase {
    /// Returns a database of each kind.
    pub fn list_both(server: &PostgresServer, workspace: &Workspace) -> [Self; 2] {
        [
            Self(format!("postgresql://mirror@{}/postgres", server.address)),
            Self(format!(
                "sqlite:{}",
                workspace.get_path("mirror.db").display()
            )),
        ]
    }

    pub fn is_sqlite(&self) -> bool {
        self.0.starts_with("sqlite:")
    }

    pub fn spawn_mirror(&self, devnet: &TestDevnet, options: &str) -> Process {
        let arguments = format!("export follow --devnet net --database {} {options}", self.0);
        let mut command = devnet.create_command(&arguments);
        Workspace::spawn_process(command.env("PGPASSWORD", PASSWORD), "")
    }

    #[track_caller]
    pub fn query(&self, query: &str) -> Vec<Vec<Value>> {
        self.try_query(query).unwrap()
    }

    pub fn try_query(&self, query: &str) -> anyhow::Result<Vec<Vec<Value>>> {
        match self.0.strip_prefix("sqlite:") {
            Some(path) => query_sqlite(path, query),
            None => RUNTIME.block_on(query_postgres(&self.0, query)),
        }
    }

    /// Returns the cursor's height, once it is at least `height` and all tables are complete.
    #[track_caller]
    pub fn wait_for_height(&self, height: u64) -> u64 {
        let query = format!(
            "SELECT height FROM meterchain_cursor WHERE is_complete AND height >= {height}"
        );
        let mut rows = Vec::new();
        wait_until(&format!("{} has height {height}", self.0), || {
            rows = self.try_query(&query).unwrap_or_default();
            !rows.is_empty()
        });
        rows[0][0].as_str().unwrap().parse().unwrap()
    }

    /// Asserts that the stopped mirror has the arcade's rows at its height, and each receipt and
    /// event from `first_height` on once. Returns the number of events.
    #[track_caller]
    pub fn assert_arcade_matches(
        &self,
        devnet: &TestDevnet,
        node_name: &str,
        first_height: u64,
    ) -> usize {
        let height = self.wait_for_height(0);
        let abi = Abi::from_json(
            devnet
                .get_json(node_name, "/v1/contracts/arcade/abi")
                .to_string(),
        )
        .unwrap();
        for table in abi.tables() {
            let mut columns = match table.key.len() {
                1 => vec![("key".to_owned(), "/key".to_owned())],
                count => Vec::from_iter(
                    (0..count).map(|index| (format!("key_{index}"), format!("/key/{index}"))),
                ),
            };
            match &table.value {
                meterchain_abi::Type::Unit => {}
                meterchain_abi::Type::Struct { fields, .. } => columns.extend(
                    (fields.iter())
                        .map(|field| (field.name.clone(), format!("/value/{}", field.name))),
                ),
                _ => columns.push(("value".to_owned(), "/value".to_owned())),
            }
            let (names, pointers): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
            let (mut expected, mut cursor) = (Vec::new(), Some(String::new()));
            while let Some(text) = cursor {
                let query = format!("limit=1000&height={height}&cursor={text}");
                let page = devnet.get_json(
                    node_name,
                    &format!("/v1/contracts/arcade/tables/{}/rows?{query}", table.name),
                );
                expected.extend(
                    page["rows"]
                        .as_array()
                        .unwrap()
                        .iter()
                        .map(|row| select_cells(row, &pointers)),
                );
                cursor = page["next_cursor"].as_str().map(str::to_owned);
            }
            let query = format!(
                r#"SELECT "{}" FROM arcade_{} ORDER BY _id"#,
                names.join(r#"", ""#),
                table.name
            );
            self.assert_rows(&query, &expected);
        }

        let (mut receipts, mut events) = (Vec::new(), Vec::new());
        for height in first_height..=height {
            let block = devnet.get_json(node_name, &format!("/v1/blocks/{height}"));
            for receipt in block["transactions"].as_array().unwrap() {
                receipts.push(select_cells(
                    receipt,
                    &["/height", "/id", "/action", "/charged_us", "/args"],
                ));
                for (index, event) in receipt["events"].as_array().unwrap().iter().enumerate() {
                    events.push(json!({ "receipt": receipt, "index": index, "event": event }));
                }
            }
        }
        let query = "SELECT height, id, action, charged_us, args FROM receipts ORDER BY height, transaction_index";
        self.assert_rows(query, &receipts);
        let pointers = [
            "/receipt/height",
            "/receipt/id",
            "/index",
            "/event/name",
            "/event/data",
        ];
        let query = "SELECT height, id, event_index, name, data FROM events ORDER BY height, transaction_index, event_index";
        self.assert_rows(
            query,
            &Vec::from_iter(events.iter().map(|event| select_cells(event, &pointers))),
        );
        let pointers = [
            "/receipt/id",
            "/event/data/player",
            "/event/data/serial_number",
        ];
        let found = (events.iter()).filter(|event| event["event"]["name"] == "legendary_found");
        let query = "SELECT _id, player, serial_number FROM arcade_legendary_found_events ORDER BY _height, _transaction_index, _event_index";
        self.assert_rows(
            query,
            &Vec::from_iter(found.map(|event| select_cells(event, &pointers))),
        );
        events.len()
    }

    #[track_caller]
    fn assert_rows(&self, query: &str, expected: &[Vec<Value>]) {
        let actual = self.query(query);
        for (actual, expected) in actual.iter().zip(expected) {
            assert_eq!(actual, expected, "{}: {query}", self.0);
        }
        assert_eq!(actual.len(), expected.len(), "{}: {query}", self.0);
    }
}

fn select_cells(object: &Value, pointers: &[impl AsRef<str>]) -> Vec<Value> {
    let cells = (pointers.iter()).map(|pointer| object.pointer(pointer.as_ref()).unwrap());
    cells.map(convert_to_cell).collect()
}

fn query_sqlite(path: &str, query: &str) -> anyhow::Result<Vec<Vec<Value>>> {
    let connection = rusqlite::Connection::open(path)?;
    let mut statement = connection.prepare(query)?;
    let indexes = 0..statement.column_count();
    let rows = statement.query_map([], |row| {
        Ok(Vec::from_iter(indexes.clone().map(
            |index| match row.get_ref_unwrap(index) {
                ValueRef::Null => Value::Null,
                ValueRef::Integer(number) => number.to_string().into(),
                ValueRef::Text(text) => parse_cell(str::from_utf8(text).unwrap()),
                other => panic!("column {index} of {query} is {other:?}"),
            },
        )))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

async fn query_postgres(url: &str, query: &str) -> anyhow::Result<Vec<Vec<Value>>> {
    let mut config: tokio_postgres::Config = url.parse()?;
    let (client, connection) = config.password(PASSWORD).connect(NoTls).await?;
    tokio::spawn(connection);
    let statement = client.prepare(query).await?;
    let mut rows = Vec::new();
    for message in client.simple_query(query).await? {
        if let SimpleQueryMessage::Row(row) = message {
            let cells = statement
                .columns()
                .iter()
                .enumerate()
                .map(|(index, column)| match row.get(index) {
                    None => Value::Null,
                    Some(text) if *column.type_() == Type::BOOL => {
                        convert_to_cell(&(text == "t").into())
                    }
                    Some(text) => parse_cell(text),
                });
            rows.push(cells.collect());
        }
    }
    Ok(rows)
}
