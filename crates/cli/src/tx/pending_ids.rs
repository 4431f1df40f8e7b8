//! Logs the ids that `tx send` has sent, because in a pipe from `tx sign` nothing else shows them.
//!
//! A file or a terminal gets them before the request, which covers SIGKILL. A pipe blocks once it is
//! full, and its reader may ignore it, so beyond [`PIPE_BUDGET_BYTES`] of unread bytes it gets only
//! the ids whose results will not be printed. So does a socket, whose unread bytes are unknown.

use std::io::stderr;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use meterchain_types::{SignedTransaction, TransactionId};
use nix::sys::signal::{SigSet, Signal, raise};
use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

/// A full stderr delays the exit after a signal by this long.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);

/// A quarter of a Linux pipe's capacity. Ctrl-C also ends a reader such as `tee`, which loses later writes.
const PIPE_BUDGET_BYTES: usize = 16 << 10;
/// Exceeds the length of a log line without its ids.
const LINE_OVERHEAD_BYTES: usize = 128;

/// The first line number and the ids of each batch without printed results, if stderr is a pipe.
static PENDING_BATCHES: Mutex<Vec<Batch>> = Mutex::new(Vec::new());

type Batch = (u64, Vec<TransactionId>);

fn lock_batches() -> MutexGuard<'static, Vec<Batch>> {
    (PENDING_BATCHES.lock()).unwrap_or_else(PoisonError::into_inner)
}

fn get_stderr_type() -> FileType {
    fstat(stderr()).map_or(FileType::Unknown, |status| {
        FileType::from_raw_mode(status.st_mode)
    })
}

/// Node.js connects a child's stderr to a socket.
fn is_stderr_piped() -> bool {
    matches!(get_stderr_type(), FileType::Fifo | FileType::Socket)
}

/// Returns whether stderr is a pipe with room for `byte_count` more bytes. Other processes can share it.
fn has_pipe_capacity(byte_count: usize) -> bool {
    get_stderr_type() == FileType::Fifo
        && ioctl_fionread(stderr())
            .is_ok_and(|unread_count| unread_count as usize + byte_count <= PIPE_BUDGET_BYTES)
}

fn format_ids(ids: &[TransactionId]) -> String {
    Vec::from_iter(ids.iter().map(TransactionId::to_string)).join(" ")
}

/// Logs the latest batch first, because only its outcomes can be undecided.
fn log_batches(batches: &[Batch]) {
    for (line_number, ids) in batches.iter().rev() {
        let ids = format_ids(ids);
        tracing::warn!("no result was printed for the lines from {line_number} on, sent as {ids}");
    }
}

/// Precedes the request for `transactions`.
pub fn record_batch(first_line_number: u64, transactions: &[SignedTransaction]) {
    let ids = Vec::from_iter(transactions.iter().map(|signed| signed.id()));
    let text = format_ids(&ids);
    if is_stderr_piped() && !has_pipe_capacity(text.len() + LINE_OVERHEAD_BYTES) {
        lock_batches().push((first_line_number, ids));
    } else {
        tracing::info!("sending the lines from {first_line_number} on as {text}");
    }
}

/// Follows the output of the results of all recorded batches.
pub fn clear_batches() {
    lock_batches().clear();
}

/// Follows a failure to print results.
pub fn log_pending_ids() {
    let batches = std::mem::take(&mut *lock_batches());
    log_batches(&batches);
}

/// Logs the pending ids before SIGHUP, SIGINT or SIGTERM takes effect. Threads inherit the signal
/// mask, so this must precede every other thread.
///
/// Unlike a handler, `sigwait` leaves an ignored signal ignored, and the process still ends by the
/// signal, without which a shell's loop would continue after Ctrl-C.
pub fn log_pending_ids_on_signal() {
    let signals = SigSet::from_iter([Signal::SIGHUP, Signal::SIGINT, Signal::SIGTERM]);
    if !is_stderr_piped() || signals.thread_block().is_err() {
        return;
    }
    std::thread::spawn(move || {
        while let Ok(signal) = signals.wait() {
            // The lock keeps the command from sending another batch.
            let guard = lock_batches();
            let (batches, (sender, completion)) = (guard.clone(), mpsc::channel());
            std::thread::spawn(move || {
                log_batches(&batches);
                sender.send(())
            });
            completion.recv_timeout(LOG_TIMEOUT).ok();
            (raise(signal).and_then(|()| signals.thread_unblock()))
                .and_then(|()| signals.thread_block())
                .ok();
        }
    });
}
