//! The signals that stop a node or reload its certificate.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use meterchain_api::Api;
use tokio::signal::unix::{SignalKind, signal};
use tracing::info;

static IS_TERMINATING: AtomicBool = AtomicBool::new(false);

/// Returns whether [`handle_signals`] has received SIGTERM.
pub fn is_terminating() -> bool {
    IS_TERMINATING.load(Ordering::Relaxed)
}

/// Keeps SIGHUP from ending the process while it starts. Tokio never removes a signal handler.
pub fn catch_hangups() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    let _guard = runtime.enter();
    // A launcher can leave SIGCHLD ignored, which discards the exit status of the compiler.
    drop(signal(SignalKind::child())?);
    signal(SignalKind::hangup()).map(drop)
}

/// Returns when the node should stop: at SIGINT, or after SIGTERM once its players have left.
pub async fn handle_signals(api: &Api) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let drain = async {
        terminate.recv().await;
        IS_TERMINATING.store(true, Ordering::Relaxed);
        info!("moving the players to other nodes before stopping");
        api.drain_connections().await;
    };
    let reload = async {
        while hangup.recv().await.is_some() {
            info!("SIGHUP reloads only the TLS certificate; other settings need a restart");
            api.reload_certificate();
        }
    };
    tokio::select! {
        () = drain => {}
        () = reload => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    const CHILD_VARIABLE: &str = "METERCHAIN_TEST_IGNORES_SIGCHLD";

    #[test]
    fn child_has_an_exit_status_although_the_launcher_ignores_sigchld() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            super::catch_hangups().unwrap();
            return assert!(Command::new("true").status().unwrap().success());
        }
        let output = Command::new("bash")
            .args(["-c", r#"trap '' CHLD; exec "$0" launcher_ignores_sigchld"#])
            .arg(std::env::current_exe().unwrap())
            .env(CHILD_VARIABLE, "1")
            .output();
        let stdout = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(stdout.contains("1 passed"), "{stdout}");
    }
}
