//! Whole numbers as spreadsheets format them.

use anyhow::{Context, bail, ensure};

/// Parses a whole number, with any digit grouping and zero fraction that has only one reading.
pub fn parse_quantity(text: &str, group_marks: &[char]) -> anyhow::Result<u64> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let integer = match unsigned.rsplit_once(['.', ',']) {
        Some((integer, "0" | "00")) if !integer.contains(&unsigned[integer.len()..][..1]) => {
            integer
        }
        Some((left, right))
            if is_digits(left)
                && left.len() <= 3
                && is_digits(right)
                && right.len() == 3
                && !text.contains(group_marks) =>
        {
            bail!(
                "{text:?} is ambiguous, because its separator can be a decimal mark; write it without separators"
            )
        }
        _ => unsigned,
    };
    let separator = integer
        .chars()
        .find(|character| character.is_whitespace() || ",.'’_".contains(*character));
    let groups: Vec<_> = integer.split(separator.as_slice()).collect();
    let is_grouped = groups.len() == 1
        || (groups[0].len() <= 3 && groups[1..].iter().all(|group| group.len() == 3));
    if !is_grouped || !groups.iter().copied().all(is_digits) {
        let is_scientific =
            text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok();
        ensure!(
            !is_scientific,
            "{text:?} is in scientific notation, which can have lost digits; format the column as text or as a whole number"
        );
        bail!("expected a non-negative whole number, got {text:?}");
    }
    groups
        .concat()
        .parse()
        .ok()
        .with_context(|| format!("{text} exceeds the maximum {}", u64::MAX))
}
