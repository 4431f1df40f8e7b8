//! Brings the node to the certified height: from recent blocks, by ranges, or from a snapshot.

mod backfill;
mod catch_up;
mod delivery;
mod digest_calls;
mod fetcher;
mod long_run;
mod progress;
mod range_request;
mod region;
mod relaying;
mod schedule;
mod serving;
mod shared_ranges;
mod snapshot;
mod snapshot_choice;
mod sources;
mod state;

pub use backfill::HistorySurvey;
pub(crate) use backfill::{MAX_EARLIER_RANGES, fetch_earlier_blocks, survey_histories};
pub(crate) use delivery::deliver_blocks;
pub(crate) use digest_calls::fetch_digest_calls;
pub(crate) use relaying::relay_newest_blocks;
pub(crate) use serving::{ServingQueue, read_range};
pub(crate) use shared_ranges::SharedRanges;
pub(crate) use state::SyncState;
pub use state::SyncStatus;
