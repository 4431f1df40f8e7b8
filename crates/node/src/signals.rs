//! The signals that stop a node or reload its certificate.

use std::io;

use meterchain_api::Api;
use tokio::signal::unix::{SignalKind, signal};
use tracing::info;

/// Keeps SIGHUP from ending the process while it starts. Tokio never removes a signal handler.
pub fn catch_hangups() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    let _guard = runtime.enter();
    signal(SignalKind::hangup()).map(drop)
}

/// Returns when the node should stop: at SIGINT, or after SIGTERM once its players have left.
pub async fn handle_signals(api: &Api) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let drain = async {
        terminate.recv().await;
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
