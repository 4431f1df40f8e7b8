//! The writes that a block has accepted, in serial order. Only the committing thread uses it.
//!
//! It decides whether a run that started before its turn has read what serial order gives it. The
//! check reads no memory that workers write, so it costs few cache misses.

use meterchain_metering::window::add_charge;
use meterchain_types::{Account, LocalFault, UsageWindow, encode};

use crate::block_state::BlockState;
use crate::records::decode_record;
use crate::shared_sums::{SharedSums, SponsorCharge};
use crate::transaction_state::Effects;
use crate::versioned_map::{KeyId, Value, VersionedMap, WriteVersion};

/// The sums are searched linearly, so they are flushed once there are more.
const MAX_SUM_COUNT: usize = 32;

#[derive(Clone, Copy, Default)]
struct CommittedKey {
    /// [`WriteVersion::UNKNOWN`] while the key has a sum that is not flushed.
    version: WriteVersion,
    /// The latest write that was not a sum.
    origin: WriteVersion,
}

/// The current value of a record that transactions add to.
enum Sum {
    StorageUsage(u64),
    Sponsor(Account),
}

/// What one transaction has written.
#[derive(Clone, Copy, Default)]
pub(crate) struct WriteCounts {
    pub write_count: usize,
    /// The keys that the block had not written before.
    pub new_key_count: u64,
}

/// Whether an early run equals the one at its turn.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Validation {
    Stale,
    Current,
    /// It does once its receipt has this `scaled_usage`.
    CurrentWithUsage(u128),
}

#[derive(Default)]
pub(crate) struct CommitLog {
    /// Indexed by [`KeyId`].
    keys: Vec<CommittedKey>,
    writes: Vec<(KeyId, WriteVersion)>,
    sums: Vec<(KeyId, Sum)>,
}

impl CommitLog {
    fn get_key(&self, id: KeyId) -> CommittedKey {
        self.keys.get(id.to_index()).copied().unwrap_or_default()
    }

    /// Returns whether the key had no write before.
    fn set_key(&mut self, id: KeyId, key: CommittedKey) -> bool {
        if id.to_index() >= self.keys.len() {
            let length = id.to_index().saturating_add(1).next_power_of_two();
            self.keys.resize(length, CommittedKey::default());
        }
        std::mem::replace(&mut self.keys[id.to_index()], key).version == WriteVersion::PARENT
    }

    /// Returns whether a transaction of the block has replaced the value of the key `id`.
    pub fn is_replaced(&self, id: KeyId) -> bool {
        self.get_key(id).origin != WriteVersion::PARENT
    }

    /// Returns the sum of the key `id`. `decode` gets its value in `state`, if it is not loaded yet.
    fn load_sum(
        &mut self,
        state: BlockState<'_>,
        id: KeyId,
        decode: impl FnOnce(&[u8], Option<&[u8]>) -> Result<Sum, LocalFault>,
    ) -> Result<&mut Sum, LocalFault> {
        let index = match self.sums.iter().position(|(known, _)| *known == id) {
            Some(index) => index,
            None => {
                let (map, index) = (&state.writes.map, self.sums.len());
                let value = map.read_value(id, self.get_key(id).version, state.parent)?;
                (self.sums).push((id, decode(map.get_key(id), value.as_deref())?));
                index
            }
        };
        Ok(&mut self.sums[index].1)
    }

    fn load_usage(&mut self, state: BlockState<'_>, id: KeyId) -> Result<&mut u64, LocalFault> {
        let decode = |key: &[u8], value: Option<&[u8]>| {
            (value.map_or(Ok(0), |value| decode_record(key, value))).map(Sum::StorageUsage)
        };
        match self.load_sum(state, id, decode)? {
            Sum::StorageUsage(usage_bytes) => Ok(usage_bytes),
            Sum::Sponsor(_) => unreachable!("the first byte of a key selects its kind of record"),
        }
    }

    fn load_window(
        &mut self,
        state: BlockState<'_>,
        id: KeyId,
    ) -> Result<&mut UsageWindow, LocalFault> {
        let decode = |key: &[u8], value: Option<&[u8]>| {
            let account = value.map(|value| decode_record(key, value)).transpose()?;
            Ok(Sum::Sponsor(account.unwrap_or_default()))
        };
        match self.load_sum(state, id, decode)? {
            Sum::Sponsor(account) => Ok(&mut account.window),
            Sum::StorageUsage(_) => {
                unreachable!("the first byte of a key selects its kind of record")
            }
        }
    }

    /// Checks the `effects` of the transaction whose turn it is, in a block at `slot`.
    pub fn validate(
        &mut self,
        state: BlockState<'_>,
        slot: u64,
        effects: &Effects,
    ) -> Result<Validation, LocalFault> {
        let has_current_reads = effects.reads.iter().all(|read| {
            let key = self.get_key(read.id);
            read.version
                == if read.ignores_sums {
                    key.origin
                } else {
                    key.version
                }
        });
        if !has_current_reads {
            return Ok(Validation::Stale);
        }
        for (check, verdict) in &effects.sums.quota_checks {
            if check.evaluate(*self.load_usage(state, check.usage_id)?) != *verdict {
                return Ok(Validation::Stale);
            }
        }
        if let Some((check, verdict)) = effects.sums.allowance_check
            && check.evaluate(self.load_window(state, check.account_id)?, slot) != verdict
        {
            return Ok(Validation::Stale);
        }
        let Some(charge) = effects.sums.sponsor_charge else {
            return Ok(Validation::Current);
        };
        let window = *self.load_window(state, charge.account_id)?;
        let window = (charge.charged_us).map_or(Ok(window), |us| add_charge(&window, slot, us));
        Ok(window.map_or(Validation::Stale, |window| {
            Validation::CurrentWithUsage(window.scaled_usage)
        }))
    }

    /// Accepts `effects`, which are valid.
    pub fn commit(
        &mut self,
        state: BlockState<'_>,
        slot: u64,
        effects: &Effects,
    ) -> Result<WriteCounts, LocalFault> {
        let mut counts = WriteCounts::default();
        let mut count_write = |is_new: bool| {
            counts.write_count = counts.write_count.saturating_add(1);
            counts.new_key_count = counts.new_key_count.saturating_add(is_new.into());
        };
        for &(id, version) in &effects.writes {
            let origin = version;
            count_write(self.set_key(id, CommittedKey { version, origin }));
            self.writes.push((id, version));
            // A write is also a read, so it is valid only if this sum has nothing to flush.
            self.sums.retain(|(known, _)| *known != id);
        }
        let SharedSums {
            storage_deltas,
            sponsor_charge,
            ..
        } = &effects.sums;
        let create_fault = || LocalFault::Corruption("a validated sum overflows".to_owned());
        for &(id, delta) in storage_deltas {
            let usage_bytes = self.load_usage(state, id)?;
            *usage_bytes = (usage_bytes.checked_add_signed(delta)).ok_or_else(create_fault)?;
            count_write(self.mark_changed(id));
        }
        if let Some(SponsorCharge {
            account_id,
            charged_us: Some(charged_us),
        }) = *sponsor_charge
        {
            let window = self.load_window(state, account_id)?;
            *window = add_charge(window, slot, charged_us).map_err(|_| create_fault())?;
            count_write(self.mark_changed(account_id));
        }
        if self.sums.len() > MAX_SUM_COUNT {
            self.flush_sums(&state.writes.map);
        }
        Ok(counts)
    }

    fn mark_changed(&mut self, id: KeyId) -> bool {
        let (version, origin) = (WriteVersion::UNKNOWN, self.get_key(id).origin);
        self.set_key(id, CommittedKey { version, origin })
    }

    /// Writes the changed sums to `map`, which then gives exact values to a run at its turn.
    pub fn flush_sums(&mut self, map: &VersionedMap) {
        while let Some((id, sum)) = self.sums.pop() {
            let CommittedKey { version, origin } = self.get_key(id);
            if version == WriteVersion::UNKNOWN {
                let value: Value = Some(match sum {
                    Sum::StorageUsage(usage_bytes) => usage_bytes.to_le_bytes()[..].into(),
                    Sum::Sponsor(account) => encode(&account).into(),
                });
                let version = map.write_sum(id, value, origin);
                self.set_key(id, CommittedKey { version, origin });
                self.writes.push((id, version));
            }
        }
    }

    /// Returns the number of writes so far.
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    /// Yields the latest write of each key that has one from the index `start` on. It omits a key
    /// whose sum is not flushed, since that gets a later write.
    pub fn iter_latest_writes(&self, start: usize) -> impl Iterator<Item = WriteVersion> {
        (self.writes[start..].iter())
            .filter(|(id, version)| self.get_key(*id).version == *version)
            .map(|(_, version)| *version)
    }
}
