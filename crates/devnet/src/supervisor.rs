//! The background process of a running devnet.
//!
//! It holds the port reservations that it inherited, enforces CPU limits with SIGSTOP and SIGCONT,
//! and kills the nodes if their directory is deleted or their foreground command dies.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::Devnet;
use crate::control::{ControlState, lock_signals};
use crate::process::{ProcessId, kill_processes};

const IDLE_INTERVAL: Duration = Duration::from_millis(50);
const THROTTLE_INTERVAL: Duration = Duration::from_millis(2);
/// A stopped node continues when it has earned its share of this period. Each signal wakes all of
/// its threads, so shorter periods would use up much of the share.
const RESUME_PERIOD: Duration = Duration::from_millis(20);
/// An idle node accumulates its share of at most this period.
const BURST_PERIOD: Duration = RESUME_PERIOD.saturating_mul(2);

/// Supervises the devnet in `directory` until it is stopped.
pub fn run_supervisor(directory: &Path) -> anyhow::Result<()> {
    let devnet = Devnet::open(directory)?;
    let mut supervisor = Supervisor::default();
    while Devnet::exists(directory) {
        if let Err(error) = supervisor.run_iteration(directory) {
            tracing::warn!("{error:#}");
            std::thread::sleep(IDLE_INTERVAL);
        }
        if supervisor.has_dead_owner() {
            // Checked again under the lock, because a new command can have adopted the devnet.
            let _lock = devnet.lock_directory()?;
            supervisor.reload_state(directory)?;
            if supervisor.has_dead_owner() {
                supervisor.kill_nodes()?;
                (supervisor.state.supervisor, supervisor.state.owner) = (None, None);
                return devnet.clear_partitions(&mut supervisor.state);
            }
        }
        std::thread::sleep(if supervisor.throttles.is_empty() {
            IDLE_INTERVAL
        } else {
            THROTTLE_INTERVAL
        });
    }
    supervisor.kill_nodes()
}

#[derive(Default)]
struct Supervisor {
    state: ControlState,
    /// The file that `state` was read from. Its link count drops to 0 when a command replaces it.
    state_file: Option<File>,
    throttles: BTreeMap<ProcessId, Throttle>,
}

impl Supervisor {
    fn has_dead_owner(&self) -> bool {
        self.state
            .owner
            .as_ref()
            .is_some_and(|owner| !owner.is_alive())
    }

    fn kill_nodes(&mut self) -> anyhow::Result<()> {
        kill_processes(
            &self
                .state
                .nodes
                .values_mut()
                .filter_map(|node| node.process.take())
                .collect::<Vec<_>>(),
        )
    }

    fn run_iteration(&mut self, directory: &Path) -> anyhow::Result<()> {
        let _signal_lock = lock_signals(directory)?;
        let is_current = self
            .state_file
            .as_ref()
            .is_some_and(|file| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0));
        if !is_current && ControlState::get_path(directory).exists() {
            self.reload_state(directory)?;
        }
        self.throttles
            .iter_mut()
            .try_for_each(|(process, throttle)| throttle.enforce_limit(process))
    }

    fn reload_state(&mut self, directory: &Path) -> anyhow::Result<()> {
        let file = File::open(ControlState::get_path(directory))?;
        self.state = serde_json::from_str(&std::io::read_to_string(&file)?)?;
        self.state_file = Some(file);
        let mut previous_throttles = std::mem::take(&mut self.throttles);
        for node in self.state.nodes.values().filter(|node| !node.is_paused) {
            let Some(process) = &node.process else {
                continue;
            };
            match (node.max_cores, previous_throttles.remove(process)) {
                (Some(max_cores), previous) => {
                    let throttle = previous.unwrap_or_else(|| Throttle::new(process));
                    self.throttles.insert(
                        process.clone(),
                        Throttle {
                            max_cores,
                            is_stopped: None,
                            ..throttle
                        },
                    );
                }
                (None, Some(_)) => process.send_signal(Signal::SIGCONT)?,
                (None, None) => {}
            }
        }
        Ok(())
    }
}

/// A token bucket of CPU seconds. The process stops when the balance becomes negative.
struct Throttle {
    max_cores: f64,
    balance_seconds: f64,
    sampled_at: Instant,
    cpu_time: Duration,
    /// `None` if a command can have signalled the process since the last sample.
    is_stopped: Option<bool>,
}

impl Throttle {
    fn new(process: &ProcessId) -> Self {
        Self {
            max_cores: 0.0,
            balance_seconds: 0.0,
            sampled_at: Instant::now(),
            cpu_time: process.get_cpu_time().unwrap_or_default(),
            is_stopped: None,
        }
    }

    fn enforce_limit(&mut self, process: &ProcessId) -> anyhow::Result<()> {
        let Some(cpu_time) = process.get_cpu_time() else {
            return Ok(());
        };
        let should_stop = self.record_sample(Instant::now(), cpu_time);
        if self.is_stopped.replace(should_stop) != Some(should_stop) {
            process.send_signal(if should_stop {
                Signal::SIGSTOP
            } else {
                Signal::SIGCONT
            })?;
        }
        Ok(())
    }

    /// Returns whether the process has used more than its share.
    fn record_sample(&mut self, now: Instant, cpu_time: Duration) -> bool {
        let earned_seconds = (now - self.sampled_at).as_secs_f64() * self.max_cores;
        let used_seconds = cpu_time.saturating_sub(self.cpu_time).as_secs_f64();
        self.balance_seconds = (self.balance_seconds + earned_seconds - used_seconds)
            .min(BURST_PERIOD.as_secs_f64() * self.max_cores);
        (self.sampled_at, self.cpu_time) = (now, cpu_time);
        self.balance_seconds
            < match self.is_stopped {
                Some(true) => RESUME_PERIOD.as_secs_f64() * self.max_cores,
                _ => 0.0,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_busy_threads_get_the_configured_share_even_after_an_idle_hour() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut throttle = Throttle {
            max_cores: 0.25,
            balance_seconds: 0.0,
            sampled_at: now,
            cpu_time,
            is_stopped: None,
        };
        now += Duration::from_secs(3_600);
        let mut stop_count = 0;
        for _ in 0..5_000 {
            let is_stopped = throttle.record_sample(now, cpu_time);
            stop_count +=
                u32::from(throttle.is_stopped.replace(is_stopped) == Some(false) && is_stopped);
            if !is_stopped {
                cpu_time += 4 * THROTTLE_INTERVAL;
            }
            now += THROTTLE_INTERVAL;
        }
        assert!(
            (2_490..=2_520).contains(&cpu_time.as_millis()),
            "{cpu_time:?}"
        );
        assert!(stop_count <= 500, "{stop_count} stops in 10 s");
    }
}
