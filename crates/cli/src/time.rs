//! Conversions between slots and the times that people read and type.

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use meterchain_types::{SLOT_DURATION_US, get_block_time_us, get_slot};

/// RFC 3339 has no year after 9999.
const MAX_TIME: Duration = Duration::from_secs(253_402_300_799);

/// A time on the command line. It is resolved with the chain's clock, not with the local one.
#[derive(Clone, Copy, Debug)]
pub enum FutureTime {
    Delay { slot_count: u64 },
    Absolute { slot: u64 },
}

impl std::str::FromStr for FutureTime {
    type Err = anyhow::Error;

    /// Parses a delay from now, such as `90min`, or a time with `Z` or an offset.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        Self::parse_with_rounding(text, get_slot)
    }
}

impl FutureTime {
    fn parse_with_rounding(text: &str, round_to_slot: fn(u64) -> u64) -> anyhow::Result<Self> {
        let convert_to_slots = |time: Duration| {
            ensure!(time <= MAX_TIME, "expected a time before the year 9999");
            Ok(round_to_slot(time.as_nanos().div_ceil(1_000).try_into()?))
        };
        if let Ok(delay) = humantime::parse_duration(text) {
            return convert_to_slots(delay).map(|slot_count| Self::Delay { slot_count });
        }
        let time = (text.parse::<jiff::Timestamp>().ok()).context(
            "expected a delay such as 2h, or a time with Z or an offset, such as 2027-03-01T09:00:00Z",
        )?;
        convert_to_slots(SystemTime::try_from(time)?.duration_since(SystemTime::UNIX_EPOCH)?)
            .map(|slot| Self::Absolute { slot })
    }

    pub fn resolve_slot(self, current_slot: u64) -> anyhow::Result<u64> {
        let slot = match self {
            Self::Delay { slot_count } => current_slot + slot_count,
            Self::Absolute { slot } => slot,
        };
        ensure!(
            slot >= current_slot,
            "expected a time after the chain's time {}, got {}",
            format_slot_time(current_slot),
            format_slot_time(slot)
        );
        Ok(slot)
    }
}

/// A time on the command line that bounds a search of the history.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub enum PastTime {
    Age { slot_count: u64 },
    Absolute { slot: u64 },
}

impl std::str::FromStr for PastTime {
    type Err = anyhow::Error;

    /// Parses an age, such as `90min`, a time, or a date, which stands for its start in UTC.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        // A bound selects the first block at or after it.
        let parse_time = |text| {
            FutureTime::parse_with_rounding(text, |time_us| time_us.div_ceil(SLOT_DURATION_US))
        };
        let midnight = format!("{text}T00:00:00Z");
        let time = parse_time(text).or_else(|_| parse_time(&midnight));
        // A bare 0 would be the present, and not the start of the chain.
        let time = time.ok().filter(|_| text.trim().parse::<f64>().is_err());
        Ok(match time.context("expected an age such as 2h, a date such as 2027-03-01, or a time with Z or an offset, such as 2027-03-01T09:00:00+02:00")? {
            FutureTime::Delay { slot_count } => Self::Age { slot_count },
            FutureTime::Absolute { slot } => Self::Absolute { slot },
        })
    }
}

impl PastTime {
    pub fn resolve_slot(self, current_slot: u64) -> u64 {
        match self {
            Self::Age { slot_count } => current_slot.saturating_sub(slot_count),
            Self::Absolute { slot } => slot,
        }
    }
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

    const CURRENT_SLOT: u64 = 3_600_000_000;

    fn parse_time_as_slot(text: &str) -> anyhow::Result<u64> {
        text.parse::<FutureTime>()?.resolve_slot(CURRENT_SLOT)
    }

    #[test]
    fn a_delay_starts_at_the_chain_time() {
        assert_eq!(parse_time_as_slot("1min").unwrap(), CURRENT_SLOT + 120);
    }

    #[test]
    fn times_round_trip_and_ambiguous_ones_are_refused() {
        assert_eq!(
            format_slot_time(parse_time_as_slot("2127-03-01T09:00:00Z").unwrap()),
            "2127-03-01T09:00:00Z"
        );
        for text in ["2127-03-01T11:00:00+02:00", "2127-03-01 03:30-0530"] {
            let slot = parse_time_as_slot(text).unwrap();
            assert_eq!(format_slot_time(slot), "2127-03-01T09:00:00Z");
        }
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
