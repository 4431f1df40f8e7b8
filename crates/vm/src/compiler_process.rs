//! Runs the compiler in a child process with limits on its time and memory.
//!
//! No formula bounds an optimizing compiler on every input, and a failed allocation aborts the whole
//! process. A child can simply be lost.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use meterchain_platform::{ProcessUsage, make_process_expendable};
use meterchain_types::LocalFault;

use crate::native::compiler::{MemoryLayout, compile_artifact};

/// The first argument of a child. The second is the parent's [`MemoryLayout`].
const CHILD_ARGUMENT: &str = "--compile-contract-from-stdin";
const MAX_CPU_TIME: Duration = Duration::from_secs(10);
const MAX_RESIDENT_BYTES: u64 = 384 << 20;
const USAGE_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// The exit code of a child that reports [`CompilerFailure::Module`].
const MODULE_FAILURE_EXIT_CODE: i32 = 65;

/// Why a module has no native code.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CompilerFailure {
    /// The module exceeds a limit of the compiler, so another attempt would fail too.
    #[error("the module cannot be compiled: {0}")]
    Module(String),
    /// The child could not start, was killed or timed out.
    #[error("the compiler failed and will be started again: {0}")]
    Process(String),
}

impl From<LocalFault> for CompilerFailure {
    fn from(fault: LocalFault) -> Self {
        Self::Process(fault.to_string())
    }
}

impl From<std::io::Error> for CompilerFailure {
    fn from(error: std::io::Error) -> Self {
        Self::Process(error.to_string())
    }
}

/// An executable whose `main` begins with [`serve_compile_request`].
#[derive(Clone, Debug)]
pub struct CompilerProcess {
    executable: PathBuf,
    /// The real time after which a child is killed.
    pub timeout: Duration,
    /// The delay after a module's first failed child. It doubles with each further failure.
    pub retry_delay: Duration,
}

impl CompilerProcess {
    /// Uses `executable`, which must be the same build as this process.
    pub fn new(executable: PathBuf) -> Self {
        Self {
            executable,
            // A child has a low priority, so it can need several times its CPU time.
            timeout: MAX_CPU_TIME.saturating_mul(3),
            retry_delay: Duration::from_secs(1),
        }
    }

    /// Uses this process's executable. On Linux that works even after an upgrade has replaced it.
    pub fn from_current_executable() -> Self {
        Self::new(match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe().unwrap_or_default(),
        })
    }

    pub(crate) fn compile_artifact(
        &self,
        instrumented: &Bytes,
    ) -> Result<Vec<u8>, CompilerFailure> {
        let mut child = Command::new(&self.executable)
            .args([CHILD_ARGUMENT, MemoryLayout::get_current().get_name()])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let output = self.exchange_data(&mut child, instrumented.clone());
        if output.is_err() {
            // This fails only if the child has exited already.
            let _ = child.kill();
        }
        let status = child.wait()?;
        let (artifact, message) = output?;
        let message = message.trim();
        match status.code() {
            Some(0) => Ok(artifact),
            Some(MODULE_FAILURE_EXIT_CODE) => Err(CompilerFailure::Module(message.to_owned())),
            _ => Err(CompilerFailure::Process(format!("{status} {message}"))),
        }
    }

    /// Returns the stdout and the stderr of `child`, which closes both only by exiting.
    fn exchange_data(&self, child: &mut Child, input: Bytes) -> std::io::Result<(Vec<u8>, String)> {
        let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
        let (Some(mut stdin), Some(mut stdout), Some(stderr)) = pipes else {
            return Err(std::io::Error::other("the child has no pipes"));
        };
        let exchange = move || {
            // The child reads all input before it writes. If it dies first, its status says why.
            let _ = stdin.write_all(&input);
            drop(stdin);
            let mut artifact = Vec::new();
            stdout.read_to_end(&mut artifact)?;
            Ok((artifact, std::io::read_to_string(stderr)?))
        };
        let (sender, receiver) = mpsc::channel();
        (std::thread::Builder::new().name("compiler_pipes".into()))
            .spawn(move || sender.send(exchange()))?;
        receiver.recv_timeout(self.timeout).unwrap_or_else(|_| {
            let message = format!("no result within {:?}", self.timeout);
            Err(std::io::Error::other(message))
        })
    }
}

/// Returns at once, unless a [`CompilerProcess`] started this process. It then compiles and exits.
pub fn serve_compile_request() {
    let mut arguments = std::env::args_os().skip(1);
    if (arguments.next()).is_none_or(|argument| argument != CHILD_ARGUMENT) {
        return;
    }
    make_process_expendable();
    MemoryLayout::select_by_name(&arguments.next().unwrap_or_default().to_string_lossy());
    let (exit_code, message) = match compile_within_limits() {
        Ok(()) => std::process::exit(0),
        Err(CompilerFailure::Module(message)) => (MODULE_FAILURE_EXIT_CODE, message),
        Err(CompilerFailure::Process(message)) => (1, message),
    };
    eprintln!("{message}");
    std::process::exit(exit_code);
}

fn compile_within_limits() -> Result<(), CompilerFailure> {
    let mut instrumented = Vec::new();
    std::io::stdin().read_to_end(&mut instrumented)?;
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || sender.send(compile_artifact(&instrumented)))?;
    loop {
        match receiver.recv_timeout(USAGE_CHECK_INTERVAL) {
            Ok(artifact) => {
                let mut output = std::io::stdout().lock();
                output.write_all(&artifact?)?;
                return Ok(output.flush()?);
            }
            Err(RecvTimeoutError::Disconnected) => {
                return Err(CompilerFailure::Module("the compiler panicked".into()));
            }
            Err(RecvTimeoutError::Timeout) => {}
        }
        let usage = ProcessUsage::measure();
        if usage.cpu_time > MAX_CPU_TIME {
            return Err(CompilerFailure::Module(format!(
                "it needs more than {MAX_CPU_TIME:?} of CPU time"
            )));
        }
        if usage.resident_bytes > MAX_RESIDENT_BYTES {
            return Err(CompilerFailure::Module(format!(
                "it needs more than {MAX_RESIDENT_BYTES} bytes of memory"
            )));
        }
    }
}
