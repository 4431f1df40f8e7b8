//! A variant of an enum. In an ABI document it is its name, or `{"name", "type"}` if it has data.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Field, Type};

/// One alternative of an enum.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Variant {
    /// The name in JSON.
    pub name: String,
    /// The type of the data that follows the tag.
    pub data_type: Option<Type>,
}

impl Serialize for Variant {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(data_type) = &self.data_type else {
            return serializer.serialize_str(&self.name);
        };
        let mut object = serializer.serialize_struct("Variant", 2)?;
        object.serialize_field("name", &self.name)?;
        object.serialize_field("type", data_type)?;
        object.end()
    }
}

/// An untagged enum would copy its input once for each level of nesting.
impl<'de> Deserialize<'de> for Variant {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(VariantVisitor)
    }
}

struct VariantVisitor;

impl<'de> Visitor<'de> for VariantVisitor {
    type Value = Variant;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a variant name, or an object with `name` and `type`")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Variant, E> {
        Ok(Variant {
            name: name.to_owned(),
            data_type: None,
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Variant, A::Error> {
        let Field { name, value_type } = Field::deserialize(MapAccessDeserializer::new(map))?;
        Ok(Variant {
            name,
            data_type: Some(value_type),
        })
    }
}
