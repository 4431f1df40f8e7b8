//! Decides which contracts are compiled in the background, and in which order.
//!
//! All work follows from a start, a call or a deployment, so an idle chain compiles nothing, however
//! many contracts it has.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_platform::{Activity, CpuClock, SystemClock};
use meterchain_types::{Hash, LocalFault, Rules};
use parking_lot::Mutex;

use crate::code_cache::CodeCache;
use crate::compiler_process::{CompilerFailure, CompilerProcess};
use crate::contract::{Code, CodeKey, Contract, PreparedModule};
use crate::native::NativeCode;

/// How many modules can wait that no call has needed yet. A newer one displaces the oldest.
pub const MAX_PREFETCH_COUNT: usize = 1_024;
/// Their total size, whose native code about fills the cache.
pub const MAX_PREFETCH_BYTES: usize = 16 << 20;

pub(crate) struct Prefetch {
    pub rules: &'static Rules,
    pub code_hash: Hash,
    pub code: Bytes,
    /// The slot of the block that made every node request it.
    pub slot: u64,
}

enum Job {
    Hot(Arc<PreparedModule>),
    Prefetch(Prefetch),
}

#[derive(Default)]
struct Jobs {
    /// Contracts whose interpretation has paid for compiling them.
    hot_keys: Vec<CodeKey>,
    prefetches: VecDeque<Prefetch>,
    has_thread: bool,
}

/// Compiles one module at a time, on a thread that exists while there is work.
pub(crate) struct CompileQueue {
    process: CompilerProcess,
    cache: Arc<CodeCache>,
    jobs: Mutex<Jobs>,
    pub activity: Activity,
}

impl CompileQueue {
    pub fn new(process: CompilerProcess, cache: Arc<CodeCache>) -> Self {
        Self {
            process,
            cache,
            jobs: Mutex::default(),
            activity: Activity::default(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.jobs.lock().has_thread
    }

    pub fn add_hot_contract(self: &Arc<Self>, key: CodeKey) {
        self.add_job(|jobs| {
            if !jobs.hot_keys.contains(&key) {
                jobs.hot_keys.push(key);
            }
        });
    }

    pub fn add_prefetch(self: &Arc<Self>, prefetch: Prefetch) {
        self.add_job(|jobs| {
            jobs.prefetches.truncate(MAX_PREFETCH_COUNT - 1);
            jobs.prefetches.push_front(prefetch);
            let mut total_bytes = 0_usize;
            jobs.prefetches.retain(|prefetch| {
                total_bytes = total_bytes.saturating_add(prefetch.code.len());
                total_bytes <= MAX_PREFETCH_BYTES
            });
        });
    }

    fn add_job(self: &Arc<Self>, add: impl FnOnce(&mut Jobs)) {
        let mut jobs = self.jobs.lock();
        add(&mut jobs);
        if !jobs.has_thread {
            let queue = Arc::clone(self);
            let builder = std::thread::Builder::new().name("compiler".into());
            // After a failure the next job tries again, and contracts are interpreted meanwhile.
            jobs.has_thread = builder.spawn(move || queue.run_jobs()).is_ok();
        }
    }

    fn run_jobs(&self) {
        while let Some(job) = self.take_job() {
            let code_hash = match &job {
                Job::Hot(module) => module.key.code_hash,
                Job::Prefetch(prefetch) => prefetch.code_hash,
            };
            let result = self.activity.track_work(|| match job {
                Job::Hot(module) => self.compile_module(module),
                Job::Prefetch(prefetch) => self.prefetch_module(&prefetch),
            });
            if let Err(error) = result {
                tracing::warn!(%code_hash, %error, "a contract runs in the interpreter");
            }
        }
    }

    /// Prefers the contract with the most interpreted work for its size.
    fn take_job(&self) -> Option<Job> {
        let mut jobs = self.jobs.lock();
        let mut hottest: Option<(u64, Arc<Contract>)> = None;
        jobs.hot_keys.retain(|key| {
            let Some(contract) = self.cache.find_contract(key) else {
                return false;
            };
            let Some(priority) =
                (contract.get_trigger()).and_then(|trigger| trigger.get_priority())
            else {
                return false;
            };
            if hottest.as_ref().is_none_or(|(most, _)| priority > *most) {
                hottest = Some((priority, contract));
            }
            true
        });
        let job = match hottest {
            Some((_, contract)) => Some(Job::Hot(Arc::clone(&contract.module))),
            None => jobs.prefetches.pop_front().map(Job::Prefetch),
        };
        jobs.has_thread = job.is_some();
        job
    }

    fn prefetch_module(&self, prefetch: &Prefetch) -> Result<(), CompilerFailure> {
        let key = CodeKey::new(prefetch.rules, prefetch.code_hash);
        let module = match self.cache.find_contract(&key) {
            Some(contract) => Arc::clone(&contract.module),
            None => Arc::new(PreparedModule::new::<LocalFault>(
                prefetch.rules,
                prefetch.code_hash,
                &prefetch.code,
                || Ok(()),
            )?),
        };
        // An expensive module would delay contracts that are in use.
        if module.is_cheap_to_compile {
            module.block_usage.mark_hot(prefetch.slot);
            if !self.cache.has_native_code(&key) {
                self.compile_module(module)?;
            }
        }
        Ok(())
    }

    fn compile_module(&self, module: Arc<PreparedModule>) -> Result<(), CompilerFailure> {
        let (key, start_ns) = (module.key, SystemClock.monotonic_ns());
        let artifact = self.process.compile_artifact(&module.instrumented);
        match artifact.and_then(|artifact| Ok(NativeCode::load_artifact(&artifact)?)) {
            Ok(code) => {
                let mut contract = Contract::new(module, Code::Native(code), self.cache.id);
                contract.compile_us =
                    Some(SystemClock.monotonic_ns().saturating_sub(start_ns) / 1_000);
                self.cache.insert_contract(contract);
                tracing::debug!(code_hash = %key.code_hash, "compiled a module");
                Ok(())
            }
            Err(error) => {
                if let Some(contract) = self.cache.find_contract(&key)
                    && let Some(mut trigger) = contract.get_trigger()
                {
                    trigger.record_failure(&error, self.process.retry_delay);
                }
                Err(error)
            }
        }
    }
}
