//! A validated ABI and the conversions that it drives.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use wasmparser::{Parser, Payload};

use crate::decode::{Decoder, collect_json};
use crate::encode::{encode_fields, encode_value};
use crate::schema::{validate_fields, validate_identifiers};
use crate::table_details::{TABLES_SECTION_NAME, TableDetails};
use crate::topics::{TOPICS_SECTION_NAME, Topics};
use crate::{AbiError, Action, ErrorName, Event, Index, Table};

/// The WebAssembly custom section that holds the ABI.
pub const ABI_SECTION_NAME: &str = "meterchain.abi";

/// The version of the ABI format.
pub const ABI_VERSION: u32 = 1;

/// A whole ABI, or the fragment that one declaration in a contract's source contributes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    version: u32,
    #[serde(default)]
    actions: Vec<Action>,
    #[serde(default)]
    tables: Vec<Table>,
    #[serde(default)]
    events: Vec<Event>,
    #[serde(default)]
    errors: Vec<ErrorName>,
}

/// The actions, tables, events and error names of a contract. Serializes to its JSON document.
///
/// The `write_*` methods append JSON text to `output` and leave it unchanged on failure.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Abi {
    #[serde(flatten)]
    document: Document,
    /// Empty if `table_details_error` is set.
    #[serde(flatten)]
    table_details: TableDetails,
    #[serde(skip)]
    table_details_error: Option<AbiError>,
    #[serde(skip)]
    topics: Result<Topics, AbiError>,
}

impl<'de> Deserialize<'de> for Abi {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::merge_objects(vec![Map::deserialize(deserializer)?]).map_err(serde::de::Error::custom)
    }
}

/// Parses concatenated JSON documents.
fn parse_fragments<T: DeserializeOwned>(json: &[u8]) -> Result<Vec<T>, AbiError> {
    let fragments = serde_json::Deserializer::from_slice(json).into_iter();
    fragments.collect::<Result<_, _>>().map_err(convert_error)
}

fn convert_error(error: serde_json::Error) -> AbiError {
    AbiError::InvalidAbi(error.to_string())
}

impl Abi {
    /// Parses one JSON document, or several concatenated ones, whose declarations are merged. Like
    /// the serialized form, a document may have the members of the section `meterchain.tables`.
    pub fn from_json(json: impl AsRef<[u8]>) -> Result<Self, AbiError> {
        Self::merge_objects(parse_fragments(json.as_ref())?)
    }

    fn merge_objects(objects: Vec<Map<String, Value>>) -> Result<Self, AbiError> {
        let (mut documents, mut details) = (Vec::new(), Vec::new());
        for mut object in objects {
            let members = (TableDetails::SERIALIZED_MEMBERS.iter())
                .filter_map(|name| object.remove_entry(*name));
            details.push(serde_json::from_value(members.collect()).map_err(convert_error)?);
            documents.push(serde_json::from_value(object.into()).map_err(convert_error)?);
        }
        let mut abi = Self::merge_fragments(documents)?;
        abi.table_details =
            TableDetails::apply_fragments(details, &mut abi.document.tables, false)?;
        Ok(abi)
    }

    /// Reads the ABI from the custom sections of a WebAssembly module. Only [`ABI_SECTION_NAME`] can
    /// make it invalid, because block validity depends on this result: see [`Self::check_sections`].
    pub fn from_wasm(code: &[u8]) -> Result<Self, AbiError> {
        let (mut json, mut topics_json, mut tables_json) = (Vec::new(), Vec::new(), Vec::new());
        for payload in Parser::new(0).parse_all(code) {
            let payload = payload.map_err(|error| {
                AbiError::InvalidAbi(format!("not a WebAssembly module: {error}"))
            })?;
            if let Payload::CustomSection(section) = payload {
                match section.name() {
                    ABI_SECTION_NAME => json.extend_from_slice(section.data()),
                    TOPICS_SECTION_NAME => topics_json.extend_from_slice(section.data()),
                    TABLES_SECTION_NAME => tables_json.extend_from_slice(section.data()),
                    _ => {}
                }
            }
        }
        if json.is_empty() {
            return Err(AbiError::MissingSection);
        }
        let mut abi = Self::merge_fragments(parse_fragments(&json)?)?;
        abi.topics = Topics::parse(&topics_json, abi.events());
        match parse_fragments(&tables_json).and_then(|details| {
            TableDetails::apply_fragments(details, &mut abi.document.tables, true)
        }) {
            Ok(details) => abi.table_details = details,
            Err(error) => abi.table_details_error = Some(error),
        }
        Ok(abi)
    }

    /// Returns the number of bytes of JSON that [`Self::from_wasm`] parses for `code`.
    pub fn count_section_bytes(code: &[u8]) -> u64 {
        let payloads = Parser::new(0).parse_all(code).map_while(Result::ok);
        let lengths = payloads.map(|payload| match payload {
            Payload::CustomSection(section)
                if [ABI_SECTION_NAME, TOPICS_SECTION_NAME, TABLES_SECTION_NAME]
                    .contains(&section.name()) =>
            {
                section.data().len()
            }
            _ => 0,
        });
        lengths.sum::<usize>().try_into().unwrap_or(u64::MAX)
    }

    fn merge_fragments(fragments: Vec<Document>) -> Result<Self, AbiError> {
        let mut merged = Document {
            version: ABI_VERSION,
            ..Document::default()
        };
        for fragment in fragments {
            if fragment.version != ABI_VERSION {
                return Err(AbiError::InvalidAbi(format!(
                    "expected version {ABI_VERSION}, got {}",
                    fragment.version
                )));
            }
            merged.actions.extend(fragment.actions);
            merged.tables.extend(fragment.tables);
            merged.events.extend(fragment.events);
            merged.errors.extend(fragment.errors);
        }
        // The linker chooses the order of the fragments.
        merged
            .actions
            .sort_by(|left, right| left.name.cmp(&right.name));
        merged
            .tables
            .sort_by(|left, right| left.name.cmp(&right.name));
        merged
            .events
            .sort_by(|left, right| left.name.cmp(&right.name));
        merged.errors.sort_by_key(|error| error.code);
        let abi = Self {
            document: merged,
            table_details: TableDetails::default(),
            table_details_error: None,
            topics: Ok(Topics::default()),
        };
        abi.validate()?;
        Ok(abi)
    }

    fn validate(&self) -> Result<(), AbiError> {
        validate_identifiers("action", self.actions().iter().map(|action| &action.name))?;
        validate_identifiers("table", self.tables().iter().map(|table| &table.name))?;
        validate_identifiers("event", self.events().iter().map(|event| &event.name))?;
        validate_identifiers(
            "error",
            self.document.errors.iter().map(|error| &error.name),
        )?;
        for action in self.actions() {
            validate_fields(&action.args, 0)?;
            action.returns.validate(0)?;
        }
        for table in self.tables() {
            if let Some(part) = table.key.iter().find(|part| !part.is_key_part()) {
                return Err(AbiError::InvalidAbi(format!(
                    "table `{}`: expected an integer, bool, name, string or byte array as a key part, got {part:?}",
                    table.name
                )));
            }
            table.value.validate(0)?;
        }
        let mut codes = BTreeSet::new();
        if let Some(error) = self
            .document
            .errors
            .iter()
            .find(|error| !codes.insert(error.code))
        {
            return Err(AbiError::InvalidAbi(format!(
                "error code {} is declared twice",
                error.code
            )));
        }
        self.events()
            .iter()
            .try_for_each(|event| validate_fields(&event.fields, 0))
    }

    /// The actions, sorted by name.
    pub fn actions(&self) -> &[Action] {
        &self.document.actions
    }

    /// The tables, sorted by name.
    pub fn tables(&self) -> &[Table] {
        &self.document.tables
    }

    /// The indexes, sorted by name. Those that clients can list are among the tables too.
    pub fn indexes(&self) -> &[Index] {
        &self.table_details.indexes
    }

    /// Returns the index called `name`, if there is one.
    pub fn find_index(&self, name: &str) -> Option<&Index> {
        let indexes = self.indexes();
        let position = indexes.binary_search_by(|index| index.name.as_str().cmp(name));
        Some(&indexes[position.ok()?])
    }

    /// The events, sorted by name.
    pub fn events(&self) -> &[Event] {
        &self.document.events
    }

    /// Returns the action called `name`.
    pub fn get_action(&self, name: &str) -> Result<&Action, AbiError> {
        find_item("action", self.actions(), name, |action| &action.name)
    }

    /// Returns the action called `name`, which must be a view.
    pub fn get_view(&self, name: &str) -> Result<&Action, AbiError> {
        let views = Vec::from_iter(self.actions().iter().filter(|action| action.is_view));
        find_item("view", &views, name, |view| &view.name).copied()
    }

    /// Returns the table called `name`.
    pub fn get_table(&self, name: &str) -> Result<&Table, AbiError> {
        find_item("table", self.tables(), name, |table| &table.name)
    }

    /// Returns the name of the abort code `code`.
    pub fn get_error_name(&self, code: u32) -> Option<&str> {
        let index = self
            .document
            .errors
            .binary_search_by_key(&code, |error| error.code)
            .ok()?;
        Some(&self.document.errors[index].name)
    }

    /// Encodes the JSON object `args` for `action`.
    pub fn encode_args(&self, action: &str, args: &Value) -> Result<Vec<u8>, AbiError> {
        let mut output = Vec::new();
        encode_fields(&self.get_action(action)?.args, args, &mut output)
            .map_err(|error| error.prepend_path("args"))?;
        Ok(output)
    }

    /// Encodes a row of `table` to the key and value bytes that the contract reads.
    pub fn encode_row(
        &self,
        table: &str,
        key: &Value,
        value: &Value,
    ) -> Result<(Vec<u8>, Vec<u8>), AbiError> {
        let table = self.get_table(table)?;
        let mut encoded_value = Vec::new();
        encode_value(&table.value, value, &mut encoded_value)
            .map_err(|error| error.prepend_path("value"))?;
        Ok((table.encode_key(key)?, encoded_value))
    }

    /// Writes the arguments of `action` as a JSON object.
    pub fn write_args(
        &self,
        action: &str,
        args: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), AbiError> {
        let fields = &self.get_action(action)?.args;
        Decoder::decode_exactly(args, output, |decoder| decoder.decode_fields(fields))
    }

    /// Writes the return value of `action`.
    pub fn write_return_value(
        &self,
        action: &str,
        value: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), AbiError> {
        let value_type = &self.get_action(action)?.returns;
        Decoder::decode_exactly(value, output, |decoder| decoder.decode_value(value_type))
    }

    /// Writes the data of the event `name` as a JSON object.
    pub fn write_event(
        &self,
        name: &str,
        data: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), AbiError> {
        let fields = &find_item("event", self.events(), name, |event| &event.name)?.fields;
        Decoder::decode_exactly(data, output, |decoder| decoder.decode_fields(fields))
    }

    /// Fails if the module's topics, defaults or indexes are invalid. The ABI then lacks all the
    /// declarations of that section.
    pub fn check_sections(&self) -> Result<(), AbiError> {
        self.table_details_error.clone().map_or(Ok(()), Err)?;
        self.topics.as_ref().map(drop).map_err(Clone::clone)
    }

    /// Returns whether any event has a topic field.
    pub fn has_topics(&self) -> bool {
        self.topics.as_ref().is_ok_and(|topics| !topics.is_empty())
    }

    /// Returns the name of the event and of the field for each topic of `other` that this ABI lacks
    /// although it has that field, possibly under another name.
    /// A search by that topic misses this deployment's events.
    pub fn iter_missing_topics<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        let iter_fields = |abi: &'a Self| abi.topics.iter().flat_map(Topics::iter_fields);
        let find_fields = |abi: &'a Self, name: &str| {
            Some(&abi.events().iter().find(|event| event.name == name)?.fields)
        };
        let find_own_field = move |event_name: &str, field_name: &str| {
            let (fields, other_fields) = (
                find_fields(self, event_name)?,
                find_fields(other, event_name)?,
            );
            let has_same_types = (fields.iter().map(|field| &field.value_type))
                .eq(other_fields.iter().map(|field| &field.value_type));
            let index = other_fields
                .iter()
                .position(|field| field.name == field_name)?;
            (fields.iter().find(|field| field.name == field_name))
                .or(fields.get(index).filter(|_| has_same_types))
        };
        iter_fields(other).filter(move |(event_name, field_name)| {
            find_own_field(event_name, field_name).is_some_and(|field| {
                iter_fields(self).all(|own| own != (*event_name, field.name.as_str()))
            })
        })
    }

    /// Returns the sorted, distinct topics of the event `name`, or none if `data` does not decode.
    pub fn list_topics(&self, name: &str, data: &[u8]) -> Vec<String> {
        let mut topics = Vec::new();
        self.visit_topics(name, data, |topic| topics.push(topic.to_owned()));
        topics.sort_unstable();
        topics.dedup();
        topics
    }

    /// Passes the values of [`Self::list_topics`] to `visit`, unsorted and with repetitions.
    pub fn visit_topics(&self, name: &str, data: &[u8], visit: impl FnMut(&str)) {
        if let Ok(topics) = &self.topics {
            topics.visit_values(name, data, visit);
        }
    }

    /// Decodes the arguments of `action`.
    pub fn decode_args(&self, action: &str, args: &[u8]) -> Result<Value, AbiError> {
        collect_json(|output| self.write_args(action, args, output))
    }

    /// Decodes the data of the event `name`.
    pub fn decode_event(&self, name: &str, data: &[u8]) -> Result<Value, AbiError> {
        collect_json(|output| self.write_event(name, data, output))
    }
}

/// Searches `items`, which are sorted by name.
pub(crate) fn find_item<'a, T>(
    kind: &'static str,
    items: &'a [T],
    name: &str,
    get_name: impl Fn(&T) -> &String,
) -> Result<&'a T, AbiError> {
    const MAX_LISTED_COUNT: usize = 32;
    match items.binary_search_by(|item| get_name(item).as_str().cmp(name)) {
        Ok(index) => Ok(&items[index]),
        Err(_) => {
            let names: Vec<&str> = items
                .iter()
                .take(MAX_LISTED_COUNT)
                .map(|item| get_name(item).as_str())
                .collect();
            Err(AbiError::UnknownItem {
                kind,
                name: name.to_owned(),
                declared: names.join(", "),
            })
        }
    }
}
