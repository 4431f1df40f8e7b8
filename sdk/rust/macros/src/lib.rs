//! The attributes and derives of `meterchain-sdk`.
//!
//! Each one passes its item to a declarative macro in the SDK's `expand` module, so that the
//! compiler does the parsing and this crate needs no dependency.

mod index_definition;

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

/// Exports a function as an action and adds it to the ABI.
///
/// The parameters implement `Data`. The function returns nothing, a `Data` value, or a `Result`
/// whose error is a `ContractError`. The attribute also defines `name::call(arguments)`, which
/// builds a typed `Call` for tests and for other contracts.
#[proc_macro_attribute]
pub fn action(_attribute: TokenStream, item: TokenStream) -> TokenStream {
    expand_function("__expand_action", item)
}

/// Like [`macro@action`], for a function that only reads. Clients call it without a sender.
///
/// A view panics if it writes, emits an event, draws, asks for the sender or calls an action.
#[proc_macro_attribute]
pub fn view(_attribute: TokenStream, item: TokenStream) -> TokenStream {
    expand_function("__expand_view", item)
}

/// Adds a constant `Table`, `IndexedTable` or `Index` to the ABI, which lets clients read its rows as
/// JSON and `contract deploy` check its upgrades. Only an index can do without it.
///
/// A `Table` whose key has a `String` needs `#[table(ordered)]` for scans.
#[proc_macro_attribute]
pub fn table(attribute: TokenStream, item: TokenStream) -> TokenStream {
    let is_ordered = !attribute.is_empty();
    if is_ordered && attribute.to_string() != "ordered" {
        return parse_tokens(r#"compile_error!("expected `#[table]` or `#[table(ordered)]`");"#);
    }
    let identity = match index_definition::find_field_selection(item.clone()) {
        Some(selection) => selection.expand_identity(),
        None => parse_tokens("::core::option::Option::None"),
    };
    // No function has this name, and no other table has these tokens. Comments do not count.
    let tokens = (item.clone().into_iter()).skip_while(|token| token.to_string() != "const");
    let digest = compute_digest(&TokenStream::from_iter(tokens).to_string());
    let names = parse_tokens(&format!(r#""build-indexes.{digest:016x}" {is_ordered}"#));
    let arguments = [names, identity, parse_tokens(";"), item];
    forward_item("__expand_table", TokenStream::from_iter(arguments))
}

/// Implements `Data` for a struct with named fields, or for an enum.
///
/// A field that is appended to a table's row needs a value for the rows that lack it.
/// `#[data(default)]` gives it zero, `false`, `None` or an empty collection, and
/// `#[data(default = VALUE)]` a constant integer, `bool` or variant of an enum without data.
#[proc_macro_derive(Data, attributes(data))]
pub fn derive_data(item: TokenStream) -> TokenStream {
    forward_item("__expand_data", item)
}

/// Implements `Data` and `Event` for a struct with named fields, and adds the event to the ABI.
///
/// `#[topic]` on a field lets streams, history and exports find the event by that field's value.
#[proc_macro_derive(Event, attributes(data, topic))]
pub fn derive_event(item: TokenStream) -> TokenStream {
    TokenStream::from_iter([
        derive_data(item.clone()),
        forward_item("__expand_event", item),
    ])
}

/// Implements `ContractError` for an enum with explicit codes, and adds their names to the ABI.
#[proc_macro_derive(ContractError)]
pub fn derive_contract_error(item: TokenStream) -> TokenStream {
    forward_item("__expand_error", item)
}

/// Applies a linker attribute on WebAssembly, unless this crate is a contract project that another
/// one depends on. That one uses its types, and must not export its actions or declare its ABI.
#[doc(hidden)]
#[proc_macro_attribute]
pub fn __export(attribute: TokenStream, item: TokenStream) -> TokenStream {
    if is_dependency_project() {
        return item;
    }
    let attribute = append_group("unsafe", Delimiter::Parenthesis, attribute);
    let mut arguments = parse_tokens(r#"target_arch = "wasm32","#);
    arguments.extend(attribute);
    let condition = append_group("cfg_attr", Delimiter::Parenthesis, arguments);
    TokenStream::from_iter([append_group("#", Delimiter::Bracket, condition), item])
}

/// Expands to `items` only in a contract project that another one depends on.
#[doc(hidden)]
#[proc_macro]
pub fn __keep_in_dependency(items: TokenStream) -> TokenStream {
    TokenStream::from_iter(is_dependency_project().then_some(items))
}

#[allow(
    clippy::disallowed_methods,
    reason = "Cargo passes its settings in the environment"
)]
fn is_dependency_project() -> bool {
    std::env::var("CARGO_CRATE_NAME").is_ok_and(|name| name == "contract")
        && std::env::var_os("CARGO_PRIMARY_PACKAGE").is_none()
}

/// Keeps the function `item`, and passes it on with its name, which has no `r#`, and its symbol.
fn expand_function(macro_name: &str, item: TokenStream) -> TokenStream {
    let texts = item.clone().into_iter().map(|token| token.to_string());
    let identifier = texts.skip_while(|text| text != "fn").nth(1);
    let identifier = identifier.unwrap_or_default();
    let name = identifier.trim_start_matches("r#");
    let names = parse_tokens(&format!("{name:?} {:?}", select_symbol(name)));
    let arguments = TokenStream::from_iter([names, item.clone()]);
    TokenStream::from_iter([item, forward_item(macro_name, arguments)])
}

/// An export is a linker symbol too, so an action called `round` would run for each `f64::round`. The
/// symbol of such an action starts with a capital letter, which `contract build` changes back.
fn select_symbol(action: &str) -> String {
    /// The C functions that the compiler calls, without the suffixes for other sizes of float.
    const RUNTIME_FUNCTIONS: &str = "acos acosh asin asinh atan atan2 atanh bcmp cbrt ceil copysign \
        cos cosh erf erfc exp exp2 expm1 fabs fdim floor fma fmax fmaximum fmaximum_num fmin fminimum \
        fminimum_num fmod hypot ldexp lgamma_r lgammaf_r log log10 log1p log2 memcmp memcpy memmove \
        memset pow rint round roundeven sin sinh sqrt strlen tan tanh tgamma trunc";
    let is_runtime_function = (RUNTIME_FUNCTIONS.split(' ')).any(|function| {
        matches!(
            action.strip_prefix(function),
            Some("" | "f" | "f16" | "f128")
        )
    });
    match is_runtime_function {
        true => action[..1].to_uppercase() + &action[1..],
        false => action.into(),
    }
}

/// FNV-1a. The hashers of `std` may change between releases, which would rebuild every index.
fn compute_digest(text: &str) -> u64 {
    text.bytes().fold(0xcbf2_9ce4_8422_2325, |digest, byte| {
        (digest ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}

fn forward_item(macro_name: &str, item: TokenStream) -> TokenStream {
    append_group(
        &format!("::meterchain_sdk::{macro_name}!"),
        Delimiter::Brace,
        item,
    )
}

fn append_group(prefix: &str, delimiter: Delimiter, content: TokenStream) -> TokenStream {
    let mut tokens = parse_tokens(prefix);
    tokens.extend([TokenTree::Group(Group::new(delimiter, content))]);
    tokens
}

fn parse_tokens(text: &str) -> TokenStream {
    text.parse().expect("the text is a valid token stream")
}
