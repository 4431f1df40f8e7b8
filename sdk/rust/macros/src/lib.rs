//! The attributes and derives of `meterchain-sdk`.
//!
//! Each one passes its item to a declarative macro in the SDK's `expand` module, so that the
//! compiler does the parsing and this crate needs no dependency.

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

/// Exports a function as an action and adds it to the ABI.
///
/// The parameters implement `Data`. The function returns nothing, a `Data` value, or a `Result`
/// whose error is a `ContractError`. The attribute also defines `name::call(arguments)`, which
/// builds a typed `Call` for tests and for other contracts.
#[proc_macro_attribute]
pub fn action(_attribute: TokenStream, item: TokenStream) -> TokenStream {
    TokenStream::from_iter([item.clone(), forward_item("__expand_action", item)])
}

/// Adds a `const NAME: Table<K, V>` to the ABI, which lets clients read its rows as JSON.
#[proc_macro_attribute]
pub fn table(_attribute: TokenStream, item: TokenStream) -> TokenStream {
    TokenStream::from_iter([item.clone(), forward_item("__expand_table", item)])
}

/// Implements `Data` for a struct with named fields, or for an enum whose variants have no data.
#[proc_macro_derive(Data)]
pub fn derive_data(item: TokenStream) -> TokenStream {
    forward_item("__expand_data", item)
}

/// Implements `Data` and `Event` for a struct with named fields, and adds the event to the ABI.
#[proc_macro_derive(Event)]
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

fn forward_item(macro_name: &str, item: TokenStream) -> TokenStream {
    let mut invocation: TokenStream = format!("::meterchain_sdk::{macro_name}!")
        .parse()
        .expect("a macro path is a valid token stream");
    invocation.extend([TokenTree::Group(Group::new(Delimiter::Brace, item))]);
    invocation
}
