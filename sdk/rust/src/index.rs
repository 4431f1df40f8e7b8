//! Secondary indexes, and the stored progress of their builds.
//!
//! An index is complete only if its progress row says so for the identity that this module has.
//! Code with another identity restarts the progress before it writes a row or an entry.

use alloc::vec::Vec;
use core::panic::Location;

use crate::abi::{Declaration, IndexDeclaration, IndexIdentity, MODULE_IDENTITY_PLACEHOLDER};
use crate::key::{decode_whole_key, encode_row_key};
use crate::store::{find_key, has_row, read_bytes, remove_row, write_bytes};
use crate::type_probes::CloneReceiver;
use crate::view_guard::run_index_function;
use crate::{Data, Key, Table, TableAttribute};

/// Starts the key of each progress row. No table has this name, because it is no identifier.
const PROGRESS_PREFIX: &str = ".index\0";

/// Orders the rows of an [`IndexedTable<K, V>`](crate::IndexedTable) by a key `I` that is computed
/// from each row alone.
///
/// It is stored as a table without values, whose key is `I` followed by `K`. With the `#[table]`
/// attribute, clients can list it.
///
/// `contract deploy` builds an index whose definition may have changed, and reading it aborts with
/// [`SdkError::IndexIncomplete`](crate::SdkError::IndexIncomplete) until then. An index with
/// `#[table]` whose closure only selects fields, such as `|_, hero| (hero.class.clone(), hero.level)`,
/// changes only with that text, unless the contract's own code takes part: a `Deref` or a hand-written
/// `Data` in the row, or a type of the contract that is cloned or part of a key. Any other index may change with each new module.
pub type Index<K, V, I> = IndexOf<fn(&K, &V) -> I>;

/// An [`Index`] with any type of key.
pub type AnyIndex<K, V> = IndexOf<dyn IndexFunction<K, V>>;

/// An [`Index`] with the function `F`.
pub struct IndexOf<F: ?Sized> {
    pub(crate) declaration: IndexDeclaration,
    /// Tells this index from another one of the same name.
    pub(crate) source_location: &'static Location<'static>,
    function: F,
}

/// The function of an [`Index`].
pub trait IndexFunction<K, V> {
    /// Appends the index's key for a row to `output`.
    fn encode_index_key(&self, key: &K, value: &V, output: &mut Vec<u8>);

    /// Advances `input` past a key of the index.
    fn skip_index_key(&self, input: &mut &[u8]) -> Option<()>;
}

impl<K, V, I: Key> IndexFunction<K, V> for fn(&K, &V) -> I {
    fn encode_index_key(&self, key: &K, value: &V, output: &mut Vec<u8>) {
        run_index_function(|| self(key, value)).encode_key(output);
    }

    fn skip_index_key(&self, input: &mut &[u8]) -> Option<()> {
        I::decode_key(input).map(drop)
    }
}

impl<K: Key, V: Data, I: Key> Index<K, V, I> {
    #[doc(hidden)]
    pub const IS_INDEXED: bool = false;

    /// Creates the index called `name`, which no other table or index of the contract has.
    #[track_caller]
    pub const fn new(name: &'static str, compute_key: fn(&K, &V) -> I) -> Self {
        Self {
            declaration: IndexDeclaration {
                name,
                identity: MODULE_IDENTITY_PLACEHOLDER,
                is_listed: false,
            },
            source_location: Location::caller(),
            function: compute_key,
        }
    }

    #[doc(hidden)]
    pub const fn declare(mut index: Self, attribute: TableAttribute) -> Self {
        index.declaration.is_listed = true;
        // Such code can change while the closure's text stays the same.
        let has_contract_code =
            K::HAS_CONTRACT_TYPE || V::HAS_CONTRACT_CODE || I::HAS_CONTRACT_TYPE;
        if let (Some(identity), false) = (attribute.identity, has_contract_code) {
            index.declaration.identity = identity;
        }
        index
    }

    /// Returns whether the `.clone()` that `_probe` describes can be the contract's own method.
    #[doc(hidden)]
    pub const fn has_contract_clone<R: CloneReceiver>(_probe: fn(&K, &V) -> R) -> bool {
        R::HAS_CONTRACT_CODE
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        let key_types = [I::PART_TYPES, K::PART_TYPES];
        Declaration::Table(self.declaration.name, key_types, <()>::TYPE, false)
    }

    #[doc(hidden)]
    pub const fn get_row_declaration(&self) -> Declaration {
        Declaration::ListedIndex(self.declaration.name)
    }
}

/// The stored value is the identity, the phase's byte, and the last key that the phase has passed.
struct Progress {
    phase: Phase,
    cursor: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Complete,
    /// Removes each entry that does not match its row.
    Pruning,
    /// Adds the entry of each row.
    Filling,
}

impl Progress {
    fn start_phase(phase: Phase) -> Self {
        let cursor = Vec::new();
        Self { phase, cursor }
    }
}

impl<K: Key, V: Data> AnyIndex<K, V> {
    /// Returns the stored key of the entry for a row.
    pub(crate) fn encode_entry(&self, key: &K, value: &V) -> Vec<u8> {
        let mut entry = encode_row_key(self.declaration.name, &());
        self.function.encode_index_key(key, value, &mut entry);
        key.encode_key(&mut entry);
        entry
    }

    /// Returns the row that `entry` names, unless it is absent or `entry` has other types.
    pub(crate) fn read_row(&self, table: &Table<K, V>, entry: &[u8]) -> Option<(K, V)> {
        let mut parts = &entry[self.declaration.name.len() + 1..];
        self.function.skip_index_key(&mut parts)?;
        let key = decode_whole_key(parts)?;
        let value = table.get(&key)?;
        Some((key, value))
    }

    /// Returns whether the entries are exactly those of the rows. It writes nothing.
    pub(crate) fn is_complete(&self, table: &Table<K, V>) -> bool {
        let progress = self.read_progress(table);
        (progress.unwrap_or_else(|| self.create_progress(table))).phase == Phase::Complete
    }

    /// Must precede a write of a row. Returns whether the index is complete.
    pub(crate) fn prepare_write(&self, table: &Table<K, V>) -> bool {
        self.load_progress(table).phase == Phase::Complete
    }

    /// Continues the build, and subtracts each visited key from `step_count`. Writes maintain their
    /// own entries meanwhile, so no key that a phase has passed needs another visit.
    pub(crate) fn build(&self, table: &Table<K, V>, step_count: &mut u32) {
        let mut progress = self.load_progress(table);
        while progress.phase != Phase::Complete && *step_count > 0 {
            *step_count -= 1;
            self.run_build_step(table, &mut progress);
            if progress.phase == Phase::Complete || *step_count == 0 {
                self.write_progress(table, &progress);
            }
        }
    }

    fn run_build_step(&self, table: &Table<K, V>, progress: &mut Progress) {
        let (name, next_phase) = match progress.phase {
            Phase::Pruning => (self.declaration.name, Phase::Filling),
            _ => (table.name, Phase::Complete),
        };
        let cursor = (!progress.cursor.is_empty()).then_some(&progress.cursor[..]);
        let Some(stored_key) = find_key::<false>(&encode_row_key(name, &()), cursor) else {
            *progress = Progress::start_phase(next_phase);
            return;
        };
        let encode_entry = |(key, value): (K, V)| self.encode_entry(&key, &value);
        if progress.phase == Phase::Pruning {
            if self.read_row(table, &stored_key).map(encode_entry).as_ref() != Some(&stored_key) {
                remove_row(&stored_key);
            }
        } else if let Some(entry) = table.read_row(&stored_key).map(encode_entry)
            && !has_row(&entry)
        {
            write_bytes(&entry, &[]);
        }
        progress.cursor = stored_key;
    }

    /// Returns the progress, after it has replaced that of another identity.
    fn load_progress(&self, table: &Table<K, V>) -> Progress {
        self.read_progress(table).unwrap_or_else(|| {
            let progress = self.create_progress(table);
            self.write_progress(table, &progress);
            progress
        })
    }

    /// An index without rows and entries needs no build.
    fn create_progress(&self, table: &Table<K, V>) -> Progress {
        let is_empty = |name| find_key::<false>(&encode_row_key(name, &()), None).is_none();
        Progress::start_phase(
            match is_empty(table.name) && is_empty(self.declaration.name) {
                true => Phase::Complete,
                false => Phase::Pruning,
            },
        )
    }

    /// Returns `None` unless the stored progress is that of this identity.
    fn read_progress(&self, table: &Table<K, V>) -> Option<Progress> {
        read_bytes(&self.encode_progress_key(table), |bytes| {
            let (tag, cursor) = bytes.strip_prefix(&self.read_identity())?.split_first()?;
            let phases = [Phase::Complete, Phase::Pruning, Phase::Filling];
            Some(Progress {
                phase: *phases.get(usize::from(*tag))?,
                cursor: cursor.to_vec(),
            })
        })?
    }

    fn write_progress(&self, table: &Table<K, V>, progress: &Progress) {
        let parts = [
            &self.read_identity()[..],
            &[progress.phase as u8],
            &progress.cursor,
        ];
        write_bytes(&self.encode_progress_key(table), &parts.concat());
    }

    fn encode_progress_key(&self, table: &Table<K, V>) -> Vec<u8> {
        let parts = [
            PROGRESS_PREFIX,
            table.name,
            "\0",
            self.declaration.name,
            "\0",
        ];
        parts.concat().into_bytes()
    }

    /// The tools replace an identity in the built module, so the compiler must not inline its bytes.
    fn read_identity(&self) -> IndexIdentity {
        // SAFETY: the pointer comes from a reference.
        unsafe { core::ptr::read_volatile(self.declaration.identity) }
    }
}
