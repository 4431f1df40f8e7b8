//! Recognizes an index whose closure is its whole definition.
//!
//! A closure that only selects fields means the same in every version that has the same text. Any
//! call, constant or operator can have its meaning elsewhere in the module.

use proc_macro::{Delimiter, TokenStream, TokenTree};

/// Returns the text of the closure, if `item` is `… = Index::new(name, closure);` and the closure
/// only selects fields of its parameters.
pub fn find_field_selection(item: TokenStream) -> Option<String> {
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
    let mut bindings = Vec::new();
    let is_selection = name.last().is_some_and(|token| is_symbol(token, ","))
        && collect_bindings(parameters, &mut bindings)
        && selects_fields(body, &bindings);
    is_selection.then(|| format!("|{}|{}", join_tokens(parameters), join_tokens(body)))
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
/// `*` before it and fields or `.clone()` after it.
fn selects_fields(body: &[TokenTree], bindings: &[String]) -> bool {
    let operands = body.split(|token| is_symbol(token, ","));
    (operands.filter(|operand| !operand.is_empty())).all(|operand| {
        let mut segments = operand.split(|token| is_symbol(token, "."));
        let is_root = match segments.next() {
            Some([operators @ .., root]) if operators.iter().all(|token| is_symbol(token, "*")) => {
                match root {
                    TokenTree::Group(group) => {
                        selects_fields(&Vec::from_iter(group.stream()), bindings)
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
