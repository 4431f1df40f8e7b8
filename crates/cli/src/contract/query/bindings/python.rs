//! The module for `sdk/python`.

use heck::{ToSnakeCase, ToUpperCamelCase};
use meterchain_abi::{Abi, Action, Field, Table, Type, Variant};
use meterchain_types::Name;

use super::{Declaration, Declarations, Scope, create_event_type, get_primitive_name, join_items};

const RESERVED_TYPES: &str = "Call Event False Literal Never None Table True TypeAlias";
/// The keywords, and the names that the generated annotations and methods use.
const RESERVED_MEMBERS: &str = "and as assert async await break class continue def del elif else
    except finally for from global if import in is lambda nonlocal not or pass raise return try
    while with yield abi bool bytes int list mro self str tuple";
const IMPORTS: &str = "# ruff: noqa
from dataclasses import dataclass
from typing import Literal, Never, TypeAlias

from meterchain import Call, Event, Table, abi";

pub fn generate_module(contract: Name, abi: &Abi) -> String {
    let mut types = Scope::new(RESERVED_TYPES);
    let class = types.allocate_name(contract.as_str().to_upper_camel_case() + "Contract");
    let module = Module(Declarations::collect(abi, &mut types));
    let declarations = join_items(&module.0.0, "", |item| module.format_declaration(item));
    let mut members = Scope::new(RESERVED_MEMBERS);
    let actions = join_items(abi.actions(), "", |action| {
        module.format_action(action, &members.allocate_name(action.name.to_snake_case()))
    });
    let tables = join_items(abi.tables(), "", |table| {
        let member = members.allocate_name(table.name.to_snake_case() + "_table");
        module.format_table(table, &member)
    });
    let events = join_items(abi.events(), "", |event| {
        let member = members.allocate_name(event.name.to_snake_case() + "_event");
        let codec = module.format_codec(&create_event_type(event));
        let name = &event.name;
        format!("\n        self.{member} = Event(name, {name:?}, {codec})")
    });
    format!(
        "{IMPORTS}\n\n\n{declarations}class {class}:
    def __init__(self, name: str = \"{contract}\") -> None:
        self._name = name{tables}{events}{actions}"
    )
}

struct Module(Declarations);

impl Module {
    fn format_declaration(&self, declaration: &Declaration) -> String {
        let name = &declaration.name;
        match &declaration.value_type {
            Type::Struct { fields, .. } => {
                let attributes = join_items(name_fields(fields), "", |(member, field)| {
                    format!("    {member}: {}\n", self.format_type(&field.value_type))
                });
                let codecs = join_items(fields, ", ", |Field { name, value_type }| {
                    format!("({name:?}, {})", self.format_codec(value_type))
                });
                format!(
                    "{}_{name}: abi.Codec[{name}] = abi.Struct({name}, [{codecs}])\n\n\n",
                    format_data_class(name, &attributes)
                )
            }
            Type::Enum { variants, .. } => self.format_enum(declaration, variants),
            _ => unreachable!("only structs and enums are declared"),
        }
    }

    fn format_enum(&self, declaration: &Declaration, variants: &[Variant]) -> String {
        let (mut classes, mut alternatives, mut codecs) = (String::new(), Vec::new(), Vec::new());
        for (Variant { name, data_type }, class) in variants.iter().zip(&declaration.variant_names)
        {
            if let Some(data_type) = data_type {
                let attribute = format!("    value: {}\n", self.format_type(data_type));
                classes += &format_data_class(class, &attribute);
                alternatives.push(class.clone());
                let codec = self.format_codec(data_type);
                codecs.push(format!("({name:?}, {class}, {codec})"));
            } else {
                alternatives.push(format!("Literal[{name:?}]"));
                codecs.push(format!("{name:?}"));
            }
        }
        if variants.is_empty() {
            alternatives.push("Never".into());
        }
        let (name, union, codecs) = (
            &declaration.name,
            alternatives.join(" | "),
            codecs.join(", "),
        );
        format!(
            "{classes}{name}: TypeAlias = {union}\n_{name}: abi.Codec[{name}] = abi.Enum({codecs})\n\n\n"
        )
    }

    fn format_action(&self, action: &Action, member: &str) -> String {
        let fields = name_fields(&action.args);
        let keyword_marker = if fields.is_empty() { "" } else { ", *" };
        let parameters = join_items(&fields, "", |(parameter, field)| {
            format!(", {parameter}: {}", self.format_type(&field.value_type))
        });
        let arguments = join_items(&fields, ", ", |(parameter, Field { name, value_type })| {
            format!("({name:?}, {}, {parameter})", self.format_codec(value_type))
        });
        format!(
            "\n\n    def {member}(self{keyword_marker}{parameters}) -> Call[{}]:
        return Call.create(self._name, {:?}, {:?}, [{arguments}], {})",
            self.format_type(&action.returns),
            action.name,
            hex::encode(action.compute_fingerprint()),
            self.format_codec(&action.returns),
        )
    }

    fn format_table(&self, table: &Table, member: &str) -> String {
        let key_type = match &table.key[..] {
            [] => "tuple[()]".into(),
            [part] => self.format_type(part),
            parts => self.format_type(&Type::Tuple(parts.into())),
        };
        format!(
            "\n        self.{member}: Table[{key_type}, {}] = Table(name, {:?}, [{}], {})",
            self.format_type(&table.value),
            table.name,
            join_items(&table.key, ", ", |part| self.format_codec(part)),
            self.format_codec(&table.value),
        )
    }

    fn format_type(&self, value_type: &Type) -> String {
        match value_type {
            Type::Unit => "None".into(),
            Type::Bool => "bool".into(),
            Type::String | Type::Name => "str".into(),
            Type::Option(element) => format!("{} | None", self.format_type(element)),
            Type::List(element) | Type::Array { element, .. } => match **element {
                Type::U8 => "bytes".into(),
                _ => format!("list[{}]", self.format_type(element)),
            },
            Type::Tuple(elements) => {
                let elements = join_items(elements, ", ", |element| self.format_type(element));
                format!("tuple[{elements}]")
            }
            Type::Struct { .. } | Type::Enum { .. } => self.0.get_name(value_type).into(),
            _ => "int".into(),
        }
    }

    fn format_codec(&self, value_type: &Type) -> String {
        match value_type {
            Type::Option(element) => format!("abi.Option({})", self.format_codec(element)),
            Type::List(element) if **element == Type::U8 => "abi.BYTES".into(),
            Type::List(element) => format!("abi.List({})", self.format_codec(element)),
            Type::Array { element, length } => match **element {
                Type::U8 => format!("abi.Bytes({length})"),
                _ => format!("abi.List({}, {length})", self.format_codec(element)),
            },
            Type::Tuple(elements) => {
                let elements = join_items(elements, ", ", |element| self.format_codec(element));
                format!("abi.Tuple({elements})")
            }
            Type::Struct { .. } | Type::Enum { .. } => format!("_{}", self.0.get_name(value_type)),
            _ => format!("abi.{}", get_primitive_name(value_type).to_uppercase()),
        }
    }
}

fn name_fields(fields: &[Field]) -> Vec<(String, &Field)> {
    let mut scope = Scope::new(RESERVED_MEMBERS);
    (fields.iter())
        .map(|field| (scope.allocate_name(field.name.to_snake_case()), field))
        .collect()
}

fn format_data_class(name: &str, attributes: &str) -> String {
    let body = match attributes {
        "" => "    pass\n",
        _ => attributes,
    };
    format!("@dataclass(frozen=True)\nclass {name}:\n{body}\n\n")
}
