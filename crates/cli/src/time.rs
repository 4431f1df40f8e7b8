//! Conversions between slots and the times that people read and type.

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use meterchain_types::{get_block_time_us, get_slot};

/// RFC 3339 has no year after 9999.
const MAX_TIME: Duration = Duration::from_secs(253_402_300_799);

/// Parses a delay from now, such as `90min`, or a future UTC time.
pub fn parse_time_as_slot(text: &str) -> anyhow::Result<u64> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let time = match humantime::parse_duration(text) {
        Ok(delay) => now.saturating_add(delay),
        Err(_) => humantime::parse_rfc3339(text)
            .ok()
            .context("expected a delay such as 2h, or a UTC time such as 2027-03-01T09:00:00Z")?
            .duration_since(SystemTime::UNIX_EPOCH)?,
    };
    ensure!(
        (now..=MAX_TIME).contains(&time),
        "expected a time between now and the year 9999"
    );
    Ok(get_slot(time.as_micros().try_into()?))
}

/// Returns the block time of `slot` in UTC.
pub fn format_slot_time(slot: u64) -> String {
    match get_block_time_us(slot)
        .map(Duration::from_micros)
        .filter(|time| *time <= MAX_TIME)
    {
        Some(time) => humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + time).to_string(),
        None => format!("slot {slot}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_round_trip_and_ambiguous_ones_are_refused() {
        assert_eq!(
            format_slot_time(parse_time_as_slot("2127-03-01T09:00:00Z").unwrap()),
            "2127-03-01T09:00:00Z"
        );
        assert_eq!(format_slot_time(u64::MAX), format!("slot {}", u64::MAX));
        for text in [
            "2127-03-01T09:00:00",
            "2001-03-01T09:00:00Z",
            "60",
            "99999years",
        ] {
            assert!(parse_time_as_slot(text).is_err(), "{text}");
        }
    }
}
