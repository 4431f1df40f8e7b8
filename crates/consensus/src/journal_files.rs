//! Creates the journal file of the next view ahead of time.
//!
//! The engine keeps one file per view and creates it at its first vote. Creation takes three
//! syncs, first on the leader and then on each voter, all between the seal and finality.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::{BlobVersion, Clock, Error, Spawner, Storage};
use tokio::sync::Mutex;

use crate::gate::journal::PARTITION_PREFIX;

/// Leaves the disk to the votes of the current view.
const CREATION_DELAY: Duration = Duration::from_millis(200);

/// The highest view opened in each journal. The lock also serializes opens, because the runtime
/// refuses to open a file that is already open.
#[derive(Clone, Default)]
pub(crate) struct JournalFiles(Arc<Mutex<BTreeMap<String, u64>>>);

impl JournalFiles {
    /// Opens a blob. If it is an empty journal file, the next one is created in the background.
    pub async fn open_blob<E: Storage + Spawner + Clock>(
        &self,
        context: &E,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        let mut highest_views = self.0.lock().await;
        let (blob, length, version) = context
            .open_versioned(partition, name, versions.clone())
            .await?;
        if length == 0
            && partition.starts_with(PARTITION_PREFIX)
            && let Ok(view) = name.try_into().map(u64::from_be_bytes)
            && highest_views.get(partition) < Some(&view)
        {
            highest_views.insert(partition.to_owned(), view);
            let (lock, partition) = (self.0.clone(), partition.to_owned());
            context.child("next_file").spawn(move |context| async move {
                context.sleep(CREATION_DELAY).await;
                let highest_views = lock.lock().await;
                if highest_views[&partition] == view {
                    // The engine reports an error when it opens the file itself.
                    drop(
                        context
                            .open_versioned(&partition, &(view + 1).to_be_bytes(), versions)
                            .await,
                    );
                }
            });
        }
        Ok((blob, length, version))
    }
}
