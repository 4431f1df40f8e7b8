//! The rejoin gate: it keeps a producer with an old or empty disk from voting twice in a view.
//!
//! A restored backup looks like a valid disk, so every start of an engine is treated as if the
//! disk were stale. The producer polls its peers, and [`rules`] derives from their replies the
//! views in which it may already have voted.

pub(crate) mod journal;
pub(crate) mod journal_end;
pub(crate) mod owner;
pub(crate) mod poll;
pub(crate) mod record;
pub mod rules;
pub(crate) mod state;
