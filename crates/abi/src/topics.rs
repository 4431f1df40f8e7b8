//! Topics: the event fields by whose values streams, history and exports find an event.
//!
//! They have a custom section of their own, so that declaring them changes no validity rule.

use std::collections::{BTreeMap, BTreeSet};

use crate::abi::find_item;
use crate::decode::Decoder;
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

    /// Every node runs this for every event, so it neither builds JSON for other fields, whose names
    /// can multiply the event's size, nor allocates for a topic.
    pub fn visit_values(&self, event_name: &str, data: &[u8], mut visit: impl FnMut(&str)) {
        let Some(EventTopics { fields, is_topic }) = self.0.get(event_name) else {
            return;
        };
        let mut visit_topic = |value: &str| {
            if value.len() <= MAX_TOPIC_BYTES {
                visit(value);
            }
        };
        let mut read_fields = |should_visit: bool| {
            Decoder::decode_exactly(data, &mut Vec::new(), |decoder| {
                (fields.iter().zip(is_topic)).try_for_each(|(field, is_topic)| {
                    match should_visit && *is_topic {
                        true => decoder.visit_scalars(&field.value_type, &mut visit_topic),
                        false => decoder.skip_value(&field.value_type),
                    }
                })
            })
        };
        // Data that does not decode has no topics, so it is checked first.
        let _ = read_fields(false).and_then(|()| read_fields(true));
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
