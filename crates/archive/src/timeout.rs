//! Timeouts for a store whose calls can block forever, as those of a network file system can.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

use super::{ObjectStore, WriteMode, compute_upload_time};

/// With this many calls past their timeout, further ones fail at once.
const MAX_BLOCKED_THREADS: usize = 8;
/// A listing or a sync may take this multiple of a read's timeout.
const SLOW_CALL_FACTOR: u32 = 12;

/// Runs each call of a store on a thread of its own, which it abandons after a timeout.
pub struct TimeoutStore<S> {
    store: Arc<S>,
    read_timeout: Duration,
    blocked_threads: Mutex<Vec<JoinHandle<()>>>,
}

impl<S: ObjectStore> TimeoutStore<S> {
    pub fn new(store: S, read_timeout: Duration) -> Self {
        Self {
            store: Arc::new(store),
            read_timeout,
            blocked_threads: Mutex::default(),
        }
    }

    fn run_call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce(&S) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut blocked_threads = self.blocked_threads.lock();
        blocked_threads.retain(|thread| !thread.is_finished());
        if blocked_threads.len() >= MAX_BLOCKED_THREADS {
            let message = format!("{} earlier calls are blocked", blocked_threads.len());
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        drop(blocked_threads);
        let (store, (sender, receiver)) = (self.store.clone(), mpsc::channel());
        let builder = std::thread::Builder::new().name("archive_call".to_owned());
        let thread = builder.spawn(move || drop(sender.send(call(&store))))?;
        receiver.recv_timeout(timeout).unwrap_or_else(|_| {
            self.blocked_threads.lock().push(thread);
            let message = format!("no answer within {timeout:?}");
            Err(io::Error::new(ErrorKind::TimedOut, message))
        })
    }
}

impl<S: ObjectStore> ObjectStore for TimeoutStore<S> {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let key = key.to_owned();
        self.run_call(self.read_timeout, move |store| {
            store.read_range(&key, range)
        })
    }

    fn write_object(
        &self,
        key: &str,
        content: Box<dyn Read + Send>,
        length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        let key = key.to_owned();
        let timeout = self.read_timeout * SLOW_CALL_FACTOR + compute_upload_time(length);
        self.run_call(timeout, move |store| {
            store.write_object(&key, content, length, mode)
        })
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let (prefix, timeout) = (prefix.to_owned(), self.read_timeout * SLOW_CALL_FACTOR);
        self.run_call(timeout, move |store| store.list_names(&prefix, limit))
    }
}
