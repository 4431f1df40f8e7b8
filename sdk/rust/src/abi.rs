//! Type descriptions, and their conversion to the ABI's JSON at compile time.
//!
//! Each declaration puts one JSON document in the `meterchain.abi`, `.topics`, `.tables` or `.maps`
//! section, and the linker concatenates them. None of this code is part of a built contract.

use crate::Name;

/// The description of a [`Data`](crate::Data) type.
#[derive(Clone, Copy, Debug)]
pub enum Type {
    /// A type that the ABI names with one word, such as `u64`.
    Primitive(&'static str),
    /// `Option<T>`.
    Option(&'static Type),
    /// `Vec<T>`.
    List(&'static Type),
    /// `BTreeMap<K, V>`, with the type of a pair. The ABI describes it as a list.
    Map(&'static Type),
    /// `[T; N]`.
    Array(&'static Type, usize),
    /// A struct's name and fields.
    Struct(&'static str, Fields),
    /// An enum's name and variant names.
    Enum(&'static str, &'static [&'static str]),
    /// An enum's name, and the name and the data of each variant.
    DataEnum(&'static str, &'static [(&'static str, Option<Type>)]),
    /// The elements of a tuple.
    Tuple(&'static [Type]),
}

impl Type {
    pub(crate) const fn is_string(self) -> bool {
        matches!(self, Self::Primitive(name) if matches!(name.as_bytes(), b"string"))
    }
}

/// Returns whether any of `part_types` is a string.
pub(crate) const fn has_string(part_types: &[Type]) -> bool {
    matches!(part_types, [first, rest @ ..] if first.is_string() || has_string(rest))
}

/// The length of the digest before each string in the key of a hashed table.
pub(crate) const KEY_DIGEST_BYTES: usize = 8;

/// Field names and types, in encoding order.
pub type Fields = &'static [(&'static str, Type)];

/// What a field is in a row that ends before it.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub enum FieldDefault {
    /// Such a row is invalid.
    None,
    /// `Default::default()` of a type for which that is encoded as zero bytes.
    Zero,
    /// An integer, a `bool` or a variant without data, cast to `u128`.
    Scalar(u128),
}

/// Tells the entries of one definition of an index from those of another.
#[doc(hidden)]
pub type IndexIdentity = [u8; 16];

/// `contract build` replaces this identity with a digest of the whole module.
#[doc(hidden)]
pub const MODULE_IDENTITY_PLACEHOLDER: &IndexIdentity = b"~module~digest~~";

#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct IndexDeclaration {
    pub name: &'static str,
    pub identity: &'static IndexIdentity,
    /// Whether it has `#[table]`, so that clients can list it.
    pub is_listed: bool,
}

#[doc(hidden)]
#[derive(Clone, Copy)]
pub enum Declaration {
    /// A table's name, the type of its value, the default of each field, and whether it is hashed.
    Rows(&'static str, Type, &'static [FieldDefault], bool),
    /// A table's name, the action that builds its indexes, and the indexes.
    Indexes(&'static str, &'static str, &'static [IndexDeclaration]),
    /// The name of an index with `#[table]`, which some table must update.
    ListedIndex(&'static str),
    /// The name, the arguments, the return type and whether it is a view.
    Action(&'static str, Fields, Type, bool),
    /// The name, the key's parts in two slices, the type of the value, and whether it is hashed.
    Table(&'static str, [&'static [Type]; 2], Type, bool),
    /// The name and the type of a table's value or of an action's arguments. It is empty without a map.
    Maps(&'static str, Type),
    Event(Type),
    /// The names of an event's struct and of one of its fields.
    Topic(&'static str, &'static str),
    Error(&'static str, u32),
}

impl Declaration {
    pub const fn describe_maps(self) -> Self {
        match self {
            Self::Table(name, _, value_type, _) => Self::Maps(name, value_type),
            _ => panic!("only a table declares its maps"),
        }
    }

    pub const fn get_json_length(self) -> usize {
        match self.write_json::<0>() {
            JsonWriter {
                map_count: Some(0), ..
            } => 0,
            writer => writer.length,
        }
    }

    pub const fn to_json<const LENGTH: usize>(self) -> [u8; LENGTH] {
        self.write_json().bytes
    }

    const fn write_json<const CAPACITY: usize>(self) -> JsonWriter<CAPACITY> {
        let mut writer = JsonWriter {
            bytes: [0; CAPACITY],
            length: 0,
            map_count: None,
        };
        if let Self::Action(..) | Self::Table(..) | Self::Event(_) | Self::Error(..) = self {
            writer.write_text(r#"{"version":1,"#);
        }
        match self {
            Self::Rows(table, value_type, defaults, is_hashed) => {
                if let Type::Struct(_, fields) = value_type {
                    writer.write_defaults(table, fields, defaults);
                }
                if is_hashed {
                    writer.write_text(r#"{"hashed_tables":[""#);
                    writer.write_text(table).write_text(r#""]}"#);
                }
                return writer;
            }
            Self::Indexes(table, action, mut indexes) => {
                while let [index, rest @ ..] = indexes {
                    writer.write_index(table, action, index);
                    indexes = rest;
                }
                return writer;
            }
            Self::ListedIndex(name) => {
                writer.write_text(r#"{"listed_indexes":[""#);
                writer.write_text(name).write_text(r#""]}"#);
                return writer;
            }
            Self::Topic(event, field) => {
                writer.write_text("{").write_snake_case_string(event);
                writer.write_text(":[").write_identifier(field);
                writer.write_text("]}");
                return writer;
            }
            Self::Maps(name, value_type) => {
                writer.map_count = Some(0);
                writer.write_text("[").write_identifier(name);
                writer
                    .write_text(",")
                    .write_type(value_type)
                    .write_text("]");
                return writer;
            }
            Self::Action(name, arguments, return_type, is_view) => {
                assert!(
                    Name::parse(name.as_bytes()).is_some(),
                    "an action name has at most 32 lowercase ASCII characters, and does not start with `_`"
                );
                writer.write_text(r#""actions":["#).open_named_object(name);
                writer.write_text(r#","args":"#).write_fields(arguments);
                writer.write_text(r#","returns":"#).write_type(return_type);
                if is_view {
                    writer.write_text(r#","is_view":true"#);
                }
            }
            Self::Table(name, [leading_parts, trailing_parts], value_type, is_hashed) => {
                writer.write_text(r#""tables":[{"name":""#);
                writer.write_text(name).write_text(r#"","key":["#);
                writer.write_key_parts(leading_parts, is_hashed);
                if !leading_parts.is_empty() {
                    writer.write_separator(trailing_parts);
                }
                writer.write_types(trailing_parts);
                writer.write_text(r#"],"value":"#).write_type(value_type);
            }
            Self::Event(Type::Struct(name, fields)) => {
                writer
                    .write_text(r#""events":[{"name":"#)
                    .write_snake_case_string(name);
                writer.write_text(r#","fields":"#).write_fields(fields);
            }
            Self::Event(_) => panic!("an event must be a struct"),
            Self::Error(name, code) => {
                writer
                    .write_text(r#""errors":[{"name":"#)
                    .write_snake_case_string(name);
                writer.write_text(r#","code":"#).write_number(code as u64);
            }
        }
        writer.write_text("}]}");
        writer
    }
}

#[doc(hidden)]
pub const fn get_event_name(struct_name: &str) -> Name {
    let mut writer = JsonWriter {
        bytes: [0; Name::MAX_LENGTH],
        length: 0,
        map_count: None,
    };
    writer.write_snake_case(struct_name);
    let (text, _) = writer
        .bytes
        .split_at_checked(writer.length)
        .expect("an event name has at most 32 characters in snake case");
    Name::parse(text).expect("an event name is ASCII and starts with a letter")
}

/// Removes the `r#` of a raw identifier.
const fn strip_raw_prefix(identifier: &str) -> &str {
    match identifier.as_bytes() {
        [b'r', b'#', ..] => identifier.split_at(2).1,
        _ => identifier,
    }
}

/// Returns the encoded length of `Default::default()`, for the types that encode it as zero bytes.
pub(crate) const fn count_zero_bytes(value_type: Type) -> usize {
    match value_type {
        Type::Primitive(name) => match name.as_bytes() {
            b"bool" | [_, b'8'] => 1,
            [_, b'1', b'6'] => 2,
            b"string" | [_, b'3', b'2'] => 4,
            [_, b'6', b'4'] => 8,
            [_, b'1', b'2', b'8'] => 16,
            _ => panic!("a `Name` has no default; append an `Option<Name>`"),
        },
        Type::Option(_) => 1,
        Type::List(_) | Type::Map(_) => 4,
        Type::Array(element, length) => count_zero_bytes(*element) * length,
        Type::Tuple([]) => 0,
        Type::Tuple([first, rest @ ..]) => {
            count_zero_bytes(*first) + count_zero_bytes(Type::Tuple(rest))
        }
        Type::Struct(..) | Type::Enum(..) | Type::DataEnum(..) => panic!(
            "the ABI cannot hold the `Default` of a struct or an enum; append an `Option`, or name a variant with `#[data(default = Kind::Plain)]`"
        ),
    }
}

/// Stores the first `CAPACITY` bytes written and counts all of them.
struct JsonWriter<const CAPACITY: usize> {
    bytes: [u8; CAPACITY],
    length: usize,
    /// The maps written so far, or `None` if they are written as lists.
    map_count: Option<usize>,
}

impl<const CAPACITY: usize> JsonWriter<CAPACITY> {
    const fn write_byte(&mut self, byte: u8) -> &mut Self {
        if self.length < CAPACITY {
            self.bytes[self.length] = byte;
        }
        self.length += 1;
        self
    }

    const fn write_text(&mut self, text: &str) -> &mut Self {
        let mut bytes = text.as_bytes();
        while let [byte, rest @ ..] = bytes {
            self.write_byte(*byte);
            bytes = rest;
        }
        self
    }

    const fn write_number(&mut self, number: u64) -> &mut Self {
        if number >= 10 {
            self.write_number(number / 10);
        }
        self.write_byte(b'0' + (number % 10) as u8)
    }

    const fn write_separator<T>(&mut self, remaining_items: &[T]) -> &mut Self {
        self.write_text(if remaining_items.is_empty() { "" } else { "," })
    }

    /// Writes the first `byte_count` bytes of `number`, in little-endian order.
    const fn write_hex(&mut self, mut number: u128, mut byte_count: usize) -> &mut Self {
        const DIGITS: &[u8; 16] = b"0123456789abcdef";
        while byte_count > 0 {
            self.write_byte(DIGITS[(number >> 4 & 15) as usize]);
            self.write_byte(DIGITS[(number & 15) as usize]);
            (number, byte_count) = (number >> 8, byte_count - 1);
        }
        self
    }

    const fn write_defaults(&mut self, table: &str, fields: Fields, defaults: &[FieldDefault]) {
        let mut index = 0;
        while index < defaults.len() {
            let ((name, field_type), default) = (fields[index], defaults[index]);
            index += 1;
            let (number, byte_count) = match (default, field_type) {
                (FieldDefault::None, _) => {
                    assert!(
                        self.length == 0,
                        "each field after one with `#[data(default)]` needs a default too"
                    );
                    continue;
                }
                (FieldDefault::Zero, _) => (0, count_zero_bytes(field_type)),
                (FieldDefault::Scalar(tag), Type::Enum(..)) => (tag, 1),
                (FieldDefault::Scalar(number), _) => (number, count_zero_bytes(field_type)),
            };
            self.write_text(r#"{"defaults":[{"table":""#);
            self.write_text(table).write_text(r#"","field":"#);
            self.write_identifier(name).write_text(r#","value_hex":""#);
            self.write_hex(number, byte_count).write_text(r#""}]}"#);
        }
    }

    const fn write_index(&mut self, table: &str, action: &str, index: &IndexDeclaration) {
        let Ok(identity) = str::from_utf8(index.identity) else {
            panic!("an identity is ASCII");
        };
        self.write_text(r#"{"indexes":[{"name":""#);
        self.write_text(index.name).write_text(r#"","table":""#);
        self.write_text(table).write_text(r#"","identity":""#);
        self.write_text(identity).write_text(r#"","action":""#);
        self.write_text(action).write_text(r#"","is_listed":"#);
        self.write_text(if index.is_listed { "true" } else { "false" });
        self.write_text("}]}");
    }

    /// Writes `identifier` as a JSON string.
    const fn write_identifier(&mut self, identifier: &str) -> &mut Self {
        let name = strip_raw_prefix(identifier);
        self.write_byte(b'"').write_text(name).write_byte(b'"')
    }

    /// Converts `BossDefeated` to `boss_defeated`.
    const fn write_snake_case(&mut self, identifier: &str) -> &mut Self {
        let mut bytes = strip_raw_prefix(identifier).as_bytes();
        while let [byte, rest @ ..] = bytes {
            self.write_byte(byte.to_ascii_lowercase());
            if matches!(bytes, [b'a'..=b'z' | b'0'..=b'9', b'A'..=b'Z', ..]) {
                self.write_byte(b'_');
            }
            bytes = rest;
        }
        self
    }

    const fn write_snake_case_string(&mut self, identifier: &str) -> &mut Self {
        self.write_byte(b'"')
            .write_snake_case(identifier)
            .write_byte(b'"')
    }

    const fn open_named_object(&mut self, name: &str) -> &mut Self {
        self.write_text(r#"{"name":"#).write_identifier(name)
    }

    const fn write_fields(&mut self, mut fields: Fields) -> &mut Self {
        self.write_text("[");
        while let [(name, field_type), rest @ ..] = fields {
            self.open_named_object(name)
                .write_text(r#","type":"#)
                .write_type(*field_type);
            self.write_text("}").write_separator(rest);
            fields = rest;
        }
        self.write_text("]")
    }

    /// A digest is a part of its own, so a reader that knows only this section finds no wrong row.
    const fn write_key_parts(&mut self, mut parts: &[Type], is_hashed: bool) {
        while let [part, rest @ ..] = parts {
            if is_hashed && part.is_string() {
                self.write_type(Type::Array(&Type::Primitive("u8"), KEY_DIGEST_BYTES));
                self.write_text(",");
            }
            self.write_type(*part).write_separator(rest);
            parts = rest;
        }
    }

    const fn write_types(&mut self, mut types: &[Type]) -> &mut Self {
        while let [first, rest @ ..] = types {
            self.write_type(*first).write_separator(rest);
            types = rest;
        }
        self
    }

    const fn write_type(&mut self, value_type: Type) -> &mut Self {
        match value_type {
            Type::Primitive(name) => self.write_identifier(name),
            Type::Option(inner) => self
                .write_text(r#"{"option":"#)
                .write_type(*inner)
                .write_text("}"),
            Type::Map(pair) if self.map_count.is_some() => {
                self.map_count = Some(self.map_count.unwrap() + 1);
                self.write_text(r#"{"map":"#)
                    .write_type(*pair)
                    .write_text("}")
            }
            Type::List(element) | Type::Map(element) => self
                .write_text(r#"{"list":"#)
                .write_type(*element)
                .write_text("}"),
            Type::Array(element, length) => {
                self.write_text(r#"{"array":{"element":"#)
                    .write_type(*element);
                self.write_text(r#","length":"#)
                    .write_number(length as u64)
                    .write_text("}}")
            }
            Type::Struct(name, fields) => {
                self.write_text(r#"{"struct":"#).open_named_object(name);
                self.write_text(r#","fields":"#)
                    .write_fields(fields)
                    .write_text("}}")
            }
            Type::Enum(name, mut variants) => {
                self.write_text(r#"{"enum":"#)
                    .open_named_object(name)
                    .write_text(r#","variants":["#);
                while let [variant, rest @ ..] = variants {
                    self.write_snake_case_string(variant).write_separator(rest);
                    variants = rest;
                }
                self.write_text("]}}")
            }
            Type::DataEnum(name, mut variants) => {
                self.write_text(r#"{"enum":"#)
                    .open_named_object(name)
                    .write_text(r#","variants":["#);
                while let [(variant, data), rest @ ..] = variants {
                    match data {
                        None => self.write_snake_case_string(variant),
                        Some(data) => self
                            .write_text(r#"{"name":"#)
                            .write_snake_case_string(variant)
                            .write_text(r#","type":"#)
                            .write_type(*data)
                            .write_text("}"),
                    }
                    .write_separator(rest);
                    variants = rest;
                }
                self.write_text("]}}")
            }
            Type::Tuple(elements) => self
                .write_text(r#"{"tuple":["#)
                .write_types(elements)
                .write_text("]}"),
        }
    }
}
