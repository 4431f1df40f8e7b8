//! Recognizes an index whose closure is its whole definition.
//!
//! A closure that only selects fields means the same in every version that has the same text. Any
//! call, constant or operator can have its meaning elsewhere in the module.

use proc_macro::{Delimiter, TokenStream, TokenTree};

use crate::{append_group, compute_digest, parse_tokens};

/// An index's closure that only selects and clones fields.
pub struct FieldSelection {
    text: String,
    index_type: TokenStream,
    parameters: TokenStream,
    clone_receivers: Vec<TokenStream>,
}

impl FieldSelection {
    /// Returns a constant expression for the digest of the text. It is `None` if the type of a
    /// cloned value makes its `clone` a method of the contract.
    pub fn expand_identity(&self) -> TokenStream {
        let mut block = parse_tokens(
            "#[allow(unused)] use ::meterchain_sdk::type_probes::{KeyProbe as _, \
             KeyReferenceProbe as _, OtherProbe as _}; let has_contract_clone = false;",
        );
        for receiver in &self.clone_receivers {
            let reference = TokenStream::from_iter([parse_tokens("&"), receiver.clone()]);
            let probe = TokenStream::from_iter([
                parse_tokens("|"),
                self.parameters.clone(),
                append_group("|", Delimiter::Parenthesis, reference),
                parse_tokens(".__probe_clone()"),
            ]);
            block.extend([
                parse_tokens("#[allow(unused)] let has_contract_clone = has_contract_clone || <"),
                self.index_type.clone(),
                append_group(">::has_contract_clone", Delimiter::Parenthesis, probe),
                parse_tokens(";"),
            ]);
        }
        block.extend(parse_tokens(&format!(
            r#"use ::core::option::Option;
            if has_contract_clone {{ Option::None }} else {{ Option::Some(b"{:016x}") }}"#,
            compute_digest(&self.text)
        )));
        append_group("", Delimiter::Brace, block)
    }
}

/// Returns the closure, if `item` is `… = Index::new(name, closure);` and the closure
/// only selects fields of its parameters.
pub fn find_field_selection(item: TokenStream) -> Option<FieldSelection> {
    let tokens = Vec::from_iter(item);
    let [path @ .., TokenTree::Group(arguments), _semicolon] = &tokens[..] else {
        return None;
    };
    if !join_tokens(path).ends_with("=Index::new") {
        return None;
    }
    let arguments = Vec::from_iter(arguments.stream());
    let [name, parameters, body] =
        Vec::from_iter(arguments.split(|token| is_symbol(token, "|")))[..]
    else {
        return None;
    };
    let body = match body {
        [body @ .., last] if is_symbol(last, ",") => body,
        _ => body,
    };
    let index_type = (path.iter().skip_while(|token| !is_symbol(token, ":")))
        .skip(1)
        .take_while(|token| !is_symbol(token, "="));
    let (mut bindings, mut clone_receivers) = (Vec::new(), Vec::new());
    let is_selection = name.last().is_some_and(|token| is_symbol(token, ","))
        && collect_bindings(parameters, &mut bindings)
        && selects_fields(body, &bindings, &mut clone_receivers);
    is_selection.then(|| FieldSelection {
        text: format!("|{}|{}", join_tokens(parameters), join_tokens(body)),
        index_type: index_type.cloned().collect(),
        parameters: parameters.iter().cloned().collect(),
        clone_receivers,
    })
}

/// Returns whether `pattern` has only names, references and tuples.
fn collect_bindings(pattern: &[TokenTree], bindings: &mut Vec<String>) -> bool {
    pattern.iter().all(|token| match token {
        TokenTree::Ident(name) => {
            bindings.push(name.to_string());
            true
        }
        TokenTree::Group(group) => {
            group.delimiter() == Delimiter::Parenthesis
                && collect_bindings(&Vec::from_iter(group.stream()), bindings)
        }
        _ => is_symbol(token, ",&"),
    })
}

/// Returns whether `body` is a list of operands, each a binding or such a list in brackets, with
/// `*` before it and fields or `.clone()` after it. Adds what is cloned to `clone_receivers`.
fn selects_fields(
    body: &[TokenTree],
    bindings: &[String],
    clone_receivers: &mut Vec<TokenStream>,
) -> bool {
    let operands = body.split(|token| is_symbol(token, ","));
    (operands.filter(|operand| !operand.is_empty())).all(|operand| {
        let path = operand.iter().skip_while(|token| is_symbol(token, "*"));
        let path = Vec::from_iter(path.cloned());
        for (index, tokens) in path.windows(3).enumerate() {
            if join_tokens(tokens) == ".clone()" {
                clone_receivers.push(path[..index].iter().cloned().collect());
            }
        }
        let mut segments = operand.split(|token| is_symbol(token, "."));
        let is_root = match segments.next() {
            Some([operators @ .., root]) if operators.iter().all(|token| is_symbol(token, "*")) => {
                match root {
                    TokenTree::Group(group) => {
                        selects_fields(&Vec::from_iter(group.stream()), bindings, clone_receivers)
                    }
                    _ => bindings.contains(&root.to_string()),
                }
            }
            _ => false,
        };
        is_root
            && segments.all(|segment| {
                matches!(segment, [TokenTree::Ident(_) | TokenTree::Literal(_)])
                    || join_tokens(segment) == "clone()"
            })
    })
}

fn is_symbol(token: &TokenTree, symbols: &str) -> bool {
    matches!(token, TokenTree::Punct(punct) if symbols.contains(punct.as_char()))
}

/// Returns the text of `tokens` without white space.
fn join_tokens(tokens: &[TokenTree]) -> String {
    let text = String::from_iter(tokens.iter().map(TokenTree::to_string));
    text.split_whitespace().collect()
}
