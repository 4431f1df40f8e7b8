//! Topics: the event fields by whose values streams, history and exports find an event.
//!
//! They have a custom section of their own, so that declaring them changes no validity rule.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::abi::find_item;
use crate::decode::{Decoder, collect_json};
use crate::{AbiError, Event, Field, Type};

pub(crate) const TOPICS_SECTION_NAME: &str = "meterchain.topics";

/// The longest topic. A longer value is not a topic, and a filter refuses it.
pub const MAX_TOPIC_BYTES: usize = 128;

/// The events that have topics, by name.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Topics(BTreeMap<String, EventTopics>);

#[derive(Debug, Clone, PartialEq, Eq)]
struct EventTopics {
    fields: Vec<Field>,
    /// For each of `fields`, whether it is a topic.
    is_topic: Vec<bool>,
}

impl Topics {
    /// Parses concatenated JSON objects that map names of `events` to names of their fields.
    pub fn parse(json: &[u8], events: &[Event]) -> Result<Self, AbiError> {
        let mut declarations: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
        for fragment in serde_json::Deserializer::from_slice(json).into_iter() {
            let fragment: BTreeMap<String, Vec<String>> = fragment.map_err(|error| {
                AbiError::InvalidAbi(format!("section `{TOPICS_SECTION_NAME}`: {error}"))
            })?;
            for (name, field_names) in fragment {
                declarations.entry(name).or_default().extend(field_names);
            }
        }
        let mut topics = BTreeMap::new();
        for (name, mut field_names) in declarations {
            let event = find_item("event", events, &name, |event| &event.name)?;
            let is_topic = (event.fields.iter())
                .map(|field| is_topic_type(&field.value_type) && field_names.remove(&field.name))
                .collect();
            if let Some(field_name) = field_names.first() {
                return Err(describe_invalid_topic(event, field_name));
            }
            let fields = event.fields.clone();
            topics.insert(name, EventTopics { fields, is_topic });
        }
        Ok(Self(topics))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().flat_map(|(event_name, topics)| {
            (topics.fields.iter().zip(&topics.is_topic))
                .filter(|(_, is_topic)| **is_topic)
                .map(|(field, _)| (event_name.as_str(), field.name.as_str()))
        })
    }

    pub fn list_values(&self, event_name: &str, data: &[u8]) -> Option<Vec<String>> {
        let EventTopics { fields, is_topic } = self.0.get(event_name)?;
        let decoded = collect_json(|output| {
            Decoder::decode_exactly(data, output, |decoder| {
                decoder.decode_array(fields.iter().map(|field| &field.value_type))
            })
        });
        let Ok(Value::Array(field_values)) = decoded else {
            return None;
        };
        let mut values = Vec::new();
        for (value, _) in (field_values.into_iter().zip(is_topic)).filter(|(_, flag)| **flag) {
            collect_values(value, &mut values);
        }
        values.retain(|value| value.len() <= MAX_TOPIC_BYTES);
        values.sort_unstable();
        values.dedup();
        Some(values)
    }
}

fn is_topic_type(value_type: &Type) -> bool {
    match value_type {
        Type::Option(element) | Type::List(element) | Type::Array { element, .. } => {
            is_topic_type(element)
        }
        _ => value_type.is_key_part(),
    }
}

fn describe_invalid_topic(event: &Event, field_name: &str) -> AbiError {
    AbiError::InvalidAbi(format!(
        "topic `{field_name}` of event `{}`: expected a field that is an integer, bool, name, \
         string or bytes, or an option, list or array of those",
        event.name
    ))
}

fn collect_values(value: Value, values: &mut Vec<String>) {
    match value {
        Value::Null => {}
        Value::String(text) => values.push(text),
        Value::Array(elements) => {
            (elements.into_iter()).for_each(|element| collect_values(element, values));
        }
        scalar => values.push(scalar.to_string()),
    }
}
