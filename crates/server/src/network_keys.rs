//! Reads the network keys, and follows changes to their file.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use meterchain_crypto::derive_devnet_key;
use meterchain_node::{DEVNET_NETWORK_KEY_NAME, NETWORK_KEY_FILE};
use meterchain_transport::NetworkKeys;
use tracing::{info, warn};

use crate::files::read_key_list;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the seeds in `path`. Only a devnet may have a devnet's key.
pub(crate) fn read_network_keys(path: &Path, is_devnet: bool) -> anyhow::Result<Vec<[u8; 32]>> {
    let seeds = read_key_list(path).with_context(|| {
        format!(
            "relay.network_key_file: copy {NETWORK_KEY_FILE} from where `genesis create` wrote it"
        )
    })?;
    ensure!(
        is_devnet || !seeds.contains(&derive_devnet_key(DEVNET_NETWORK_KEY_NAME).to_seed()),
        "relay.network_key_file holds a devnet's key, which anyone can derive; create one with `meterchain key generate`"
    );
    Ok(seeds)
}

/// Returns the keys in `path`, and starts a thread that keeps them equal to the file. While the file
/// is missing or invalid, the last valid keys stay in force.
pub(crate) fn watch_network_keys(path: PathBuf, is_devnet: bool) -> anyhow::Result<NetworkKeys> {
    let seeds = read_network_keys(&path, is_devnet)?;
    let keys = NetworkKeys::new(&seeds);
    let (watched_keys, mut last_result) = (keys.clone(), Ok(seeds));
    let reload_keys = move || {
        let result = read_network_keys(&path, is_devnet).map_err(|error| format!("{error:#}"));
        match &result {
            _ if result == last_result => {}
            Ok(seeds) => {
                watched_keys.replace_keys(seeds);
                info!(key_count = seeds.len(), "reloaded the network keys");
            }
            Err(error) => warn!("keeping the previous network keys: {error}"),
        }
        last_result = result;
    };
    start_reload_thread(reload_keys)?;
    Ok(keys)
}

/// A panic ends only one attempt, because a removed key would otherwise stay in force unnoticed.
fn start_reload_thread(mut reload_keys: impl FnMut() + Send + 'static) -> std::io::Result<()> {
    let run = move || {
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            catch_unwind(AssertUnwindSafe(&mut reload_keys)).ok();
        }
    };
    (std::thread::Builder::new().name("network_keys".to_owned()))
        .spawn(run)
        .map(drop)
}

#[cfg(test)]
mod tests {
    #[test]
    fn reloading_continues_after_a_panic() {
        let (sender, attempts) = std::sync::mpsc::channel();
        super::start_reload_thread(move || assert!(sender.send(()).is_err())).unwrap();
        assert_eq!(attempts.iter().take(2).count(), 2);
    }
}
