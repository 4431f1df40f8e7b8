//! Runs the compiler in a child process with limits on its time and memory.
//!
//! No formula bounds an optimizing compiler on every input, and a failed allocation aborts the whole
//! process. A child can simply be lost.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use meterchain_platform::{ProcessUsage, make_process_expendable};
use meterchain_types::LocalFault;

use crate::native::compiler::compile_artifact;
use crate::to_fault;

/// The only argument of a child.
const CHILD_ARGUMENT: &str = "--compile-contract-from-stdin";
const MAX_CPU_TIME: Duration = Duration::from_secs(10);
const MAX_RESIDENT_BYTES: u64 = 384 << 20;
const USAGE_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// An executable whose `main` begins with [`serve_compile_request`].
#[derive(Clone, Debug)]
pub struct CompilerProcess {
    executable: PathBuf,
}

impl CompilerProcess {
    /// Uses `executable`, which must be the same build as this process.
    pub fn new(executable: PathBuf) -> Self {
        Self { executable }
    }

    /// Uses this process's executable. On Linux that works even after an upgrade has replaced it.
    pub fn from_current_executable() -> Self {
        Self::new(match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe().unwrap_or_default(),
        })
    }

    pub(crate) fn compile_artifact(&self, instrumented: &[u8]) -> Result<Vec<u8>, LocalFault> {
        let mut child = Command::new(&self.executable)
            .arg(CHILD_ARGUMENT)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .map_err(|error| to_fault(format!("cannot start the compiler: {error}")))?;
        // The child reads all input before it writes. If it dies first, its status says why.
        let input_result = (child.stdin.take()).map(|mut input| input.write_all(instrumented));
        let output = child.wait_with_output().map_err(to_fault)?;
        if !output.status.success() {
            let message = String::from_utf8_lossy(&output.stderr);
            let status = output.status;
            return Err(to_fault(format!(
                "the compiler ended with {status}: {}",
                message.trim()
            )));
        }
        input_result.transpose().map_err(to_fault)?;
        Ok(output.stdout)
    }
}

/// Returns at once, unless a [`CompilerProcess`] started this process. It then compiles and exits.
pub fn serve_compile_request() {
    if std::env::args_os()
        .nth(1)
        .is_none_or(|argument| argument != CHILD_ARGUMENT)
    {
        return;
    }
    make_process_expendable();
    if let Err(message) = compile_within_limits() {
        eprintln!("{message}");
        std::process::exit(1);
    }
    std::process::exit(0);
}

fn compile_within_limits() -> Result<(), Box<dyn std::error::Error>> {
    let mut instrumented = Vec::new();
    std::io::stdin().read_to_end(&mut instrumented)?;
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(compile_artifact(&instrumented)));
    loop {
        match receiver.recv_timeout(USAGE_CHECK_INTERVAL) {
            Ok(artifact) => {
                let mut output = std::io::stdout().lock();
                output.write_all(&artifact?)?;
                return Ok(output.flush()?);
            }
            Err(RecvTimeoutError::Disconnected) => return Err("it panicked".into()),
            Err(RecvTimeoutError::Timeout) => {}
        }
        let usage = ProcessUsage::measure();
        if usage.cpu_time > MAX_CPU_TIME {
            return Err(format!("it needs more than {MAX_CPU_TIME:?} of CPU time").into());
        }
        if usage.resident_bytes > MAX_RESIDENT_BYTES {
            return Err(format!("it needs more than {MAX_RESIDENT_BYTES} bytes of memory").into());
        }
    }
}
