//! Starting processes, and signalling them only after checking their identity.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::time::clock_getcpuclockid;
use nix::unistd::{Pid, setsid};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

static BOOT_ID: LazyLock<String> =
    LazyLock::new(|| procfs::sys::kernel::random::boot_id().unwrap_or_default());

/// Identifies one process, even after the kernel has reused its pid.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProcessId {
    pub pid: i32,
    start_ticks: u64,
    boot_id: String,
}

impl ProcessId {
    pub fn from_pid(pid: u32) -> anyhow::Result<Self> {
        let stat = Process::new(pid.try_into()?)?.stat()?;
        Ok(Self {
            pid: stat.pid,
            start_ticks: stat.starttime,
            boot_id: BOOT_ID.clone(),
        })
    }

    /// Returns whether the process can still hold files or sockets.
    pub fn is_alive(&self) -> bool {
        // The main thread becomes a zombie before the other threads have exited.
        self.boot_id == *BOOT_ID
            && Process::new(self.pid)
                .and_then(|process| process.stat())
                .is_ok_and(|stat| {
                    stat.starttime == self.start_ticks
                        && (!matches!(stat.state, 'Z' | 'X') || stat.num_threads > 1)
                })
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        match self
            .is_alive()
            .then(|| kill(Pid::from_raw(self.pid), signal))
        {
            None | Some(Err(Errno::ESRCH)) => Ok(()),
            Some(result) => {
                result.with_context(|| format!("cannot send {signal} to process {}", self.pid))
            }
        }
    }

    /// Returns the CPU time of all threads, or `None` after the exit.
    pub fn get_cpu_time(&self) -> Option<Duration> {
        clock_getcpuclockid(Pid::from_raw(self.pid))
            .and_then(|clock| clock.now())
            .ok()
            .map(Duration::from)
    }
}

/// Sends SIGKILL to all `processes` at once and waits until each has exited.
pub(crate) fn kill_processes(processes: &[ProcessId]) -> anyhow::Result<()> {
    processes
        .iter()
        .try_for_each(|process| process.send_signal(Signal::SIGKILL))?;
    let deadline = Instant::now() + EXIT_TIMEOUT;
    for process in processes {
        while process.is_alive() {
            ensure!(
                Instant::now() < deadline,
                "process {} has not exited {EXIT_TIMEOUT:?} after SIGKILL",
                process.pid
            );
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Runs this executable with `arguments` and `path` in a new session, with its output appended to `log_path`.
pub(crate) fn spawn_detached(
    arguments: &[&str],
    path: &Path,
    log_path: &Path,
) -> anyhow::Result<(Child, ProcessId)> {
    let log = File::options()
        .append(true)
        .create(true)
        .open(log_path)
        .with_context(|| format!("cannot open {}", log_path.display()))?;
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(arguments)
        .arg(path)
        .current_dir("/")
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log);
    // A process group would not do: the kernel sends SIGHUP to a stopped group when it is orphaned.
    #[expect(
        unsafe_code,
        reason = "the standard library has no stable way to start a session"
    )]
    // SAFETY: `setsid` is async-signal-safe, and the closure neither allocates nor locks.
    unsafe {
        command.pre_exec(|| Ok(setsid().map(drop)?));
    }
    let child = command
        .spawn()
        .with_context(|| format!("cannot run {command:?}"))?;
    let id = ProcessId::from_pid(child.id())?;
    Ok((child, id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_recorded_process_is_killed() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let id = ProcessId::from_pid(child.id()).unwrap();
        let earlier_process = ProcessId {
            start_ticks: id.start_ticks - 1,
            ..id.clone()
        };
        let earlier_boot = ProcessId {
            boot_id: "earlier".into(),
            ..id.clone()
        };
        kill_processes(&[earlier_process, earlier_boot]).unwrap();
        drop(child.stdin.take());
        assert!(child.wait().unwrap().success());
    }

    #[test]
    fn an_unreaped_process_counts_as_exited() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        kill_processes(&[ProcessId::from_pid(child.id()).unwrap()]).unwrap();
        assert!(!child.try_wait().unwrap().unwrap().success());
    }
}
