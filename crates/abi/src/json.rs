//! Parses JSON arguments without the losses of an ordinary parser.

use std::collections::BTreeSet;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// JSON in which an integer beyond 64 bits has become a decimal string, instead of being rounded,
/// and in which no object has a repeated key. It can be deserialized only from JSON text.
#[derive(Clone, Debug, PartialEq)]
pub struct ExactJson(pub Value);

impl<'de> Deserialize<'de> for ExactJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <Box<RawValue>>::deserialize(deserializer)?;
        let text = quote_large_integers(text.get()).map_err(Error::custom)?;
        serde_json::from_str(&text).map(Self).map_err(Error::custom)
    }
}

/// `text` must be valid JSON. Fails for a repeated key.
fn quote_large_integers(mut text: &str) -> Result<String, String> {
    let (mut output, mut object_keys) = (String::with_capacity(text.len()), Vec::new());
    while !text.is_empty() {
        let token;
        (token, text) = text.split_at(measure_token(text.as_bytes()));
        match token {
            "{" => object_keys.push(BTreeSet::new()),
            "}" => drop(object_keys.pop()),
            _ if token.starts_with('"') && text.trim_ascii_start().starts_with(':') => {
                let key: String = serde_json::from_str(token).map_err(|error| error.to_string())?;
                if object_keys.last_mut().is_some_and(|keys| !keys.insert(key)) {
                    return Err(format!("duplicate field {token}"));
                }
            }
            _ => {}
        }
        let is_large_integer = token.parse::<u64>().is_err()
            && token.parse::<i64>().is_err()
            && (token.trim_start_matches('-').bytes()).all(|byte| byte.is_ascii_digit());
        match is_large_integer {
            true => output.extend(["\"", token, "\""]),
            false => output.push_str(token),
        }
    }
    Ok(output)
}

/// Returns the length of the string or number that `text` starts with, or else 1.
fn measure_token(text: &[u8]) -> usize {
    match text[0] {
        b'"' => {
            let mut index = 1;
            while text[index] != b'"' {
                index += if text[index] == b'\\' { 2 } else { 1 };
            }
            index + 1
        }
        b'-' | b'0'..=b'9' => (text.iter())
            .take_while(|byte| matches!(byte, b'-' | b'+' | b'.' | b'e' | b'E' | b'0'..=b'9'))
            .count(),
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse_json(text: &str) -> Result<Value, String> {
        let parsed: Result<ExactJson, _> = serde_json::from_str(text);
        parsed.map(|json| json.0).map_err(|error| error.to_string())
    }

    #[test]
    fn only_integers_beyond_64_bits_become_strings() {
        let (large, small) = (u128::MAX.to_string(), i128::MIN.to_string());
        let text = format!(
            r#"{{"a": [{large}, {small}, {}, -1, 1e30, true], "é\"": "\\", "b": "\" {large}"}}"#,
            u64::MAX
        );
        let expected = json!({
            "a": [large, small, u64::MAX, -1, 1e30, true], "é\"": "\\", "b": format!("\" {large}"),
        });
        assert_eq!(parse_json(&text), Ok(expected));
    }

    #[test]
    fn repeated_key_is_refused_only_within_one_object() {
        assert!(parse_json(r#"{"a": {"a": "a", "b": 1}, "b": [{"a": 1}, {"a": 2}]}"#).is_ok());
        let error = parse_json(r#"{"a": 1, "b": {}, "\u0061" : 2}"#).unwrap_err();
        assert!(error.starts_with("duplicate field"), "{error}");
    }
}
