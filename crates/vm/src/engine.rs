//! The entry point for calls, and the choice between the interpreter and native code.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use meterchain_platform::{Activity, CpuClock, SystemClock};
use meterchain_types::{ErrorCode, Hash, LocalFault, Name, Rules};
use parking_lot::Mutex;

use crate::code_cache::CodeCache;
use crate::compile_queue::{CompileQueue, Prefetch};
use crate::compile_trigger::compute_hot_work;
use crate::contract::{Code, CodeKey, Contract, PreparedModule};
use crate::frame::Frame;
use crate::instance::LoadedContract;
use crate::interpreter::InterpretedCode;
use crate::native::NativeCode;
use crate::native::compiler::compile_artifact;
use crate::native_stack::run_on_stack;
use crate::session::Session;
use crate::{Call, CodeUse, CompilerProcess, Execution, Halt, Host};

/// The default capacity of the code cache.
pub const DEFAULT_CACHE_BYTES: usize = 256 << 20;

/// The time to instrument and to translate one instrumented byte of the slowest kind of code.
const LOAD_NS_PER_BYTE: u64 = 80;
/// How much instrumentation lengthens such code.
const MAX_CODE_EXPANSION: usize = 8;

static SHARED_ENGINE: OnceLock<Engine> = OnceLock::new();

/// When and where an [`Engine`] compiles. A contract without native code is interpreted.
#[derive(Clone, Debug)]
pub enum Compilation {
    /// In child processes, while calls go on. No call waits for the compiler. A node uses this.
    Background(CompilerProcess),
    /// In this process at a contract's first call, unless the module is expensive to compile. It
    /// starts no thread and no process, so tests and simulations are reproducible.
    Inline,
    /// Never.
    Disabled,
}

enum Compiler {
    Background(Arc<CompileQueue>),
    /// The lock makes concurrent misses compile once.
    Inline(Mutex<()>),
    Disabled,
}

/// Runs contracts on any number of threads at once. Clones share one code cache, whose
/// contents never affect a result.
#[derive(Clone)]
pub struct Engine {
    cache: Arc<CodeCache>,
    compiler: Arc<Compiler>,
}

impl Default for Engine {
    /// Returns an engine with [`Compilation::Inline`] and its own cache.
    fn default() -> Self {
        Self::new(Compilation::Inline, DEFAULT_CACHE_BYTES)
    }
}

impl Engine {
    /// Creates an engine that evicts the least recently used code above `cache_bytes`.
    pub fn new(compilation: Compilation, cache_bytes: usize) -> Self {
        let cache = Arc::new(CodeCache::new(cache_bytes));
        let compiler = Arc::new(match compilation {
            Compilation::Background(process) => {
                Compiler::Background(Arc::new(CompileQueue::new(process, Arc::clone(&cache))))
            }
            Compilation::Inline => Compiler::Inline(Mutex::default()),
            Compilation::Disabled => Compiler::Disabled,
        });
        Self { cache, compiler }
    }

    /// Returns the process-wide engine: the default one, unless [`Self::isolate_compiler`] came first.
    pub fn shared() -> Self {
        SHARED_ENGINE.get_or_init(Self::default).clone()
    }

    /// Makes the process-wide engine compile in child processes of this executable. `main` must
    /// call it before it reads its arguments, and it does not return in such a child.
    pub fn isolate_compiler() {
        crate::compiler_process::serve_compile_request();
        let compilation = Compilation::Background(CompilerProcess::from_current_executable());
        SHARED_ENGINE.get_or_init(|| Self::new(compilation, DEFAULT_CACHE_BYTES));
    }

    /// Returns whether a call to the code with `code_hash` would run as native code at once.
    pub fn is_compiled(&self, rules: &Rules, code_hash: &Hash) -> bool {
        self.cache.has_native_code(&CodeKey::new(rules, *code_hash))
    }

    /// Returns whether the background compiler has work.
    pub fn is_compiling(&self) -> bool {
        matches!(&*self.compiler, Compiler::Background(queue) if queue.is_busy())
    }

    /// Returns the activity that is busy while the background compiler works on a module.
    pub fn get_compilation_activity(&self) -> Activity {
        match &*self.compiler {
            Compiler::Background(queue) => queue.activity.clone(),
            _ => Activity::default(),
        }
    }

    /// Hints that the deployed `code` will be called soon, as every node does when it starts. A
    /// background compiler returns at once.
    pub fn prefetch_code(&self, rules: &'static Rules, code_hash: Hash, code: Bytes) {
        self.prefetch_from_slot(rules, 0, code_hash, code);
    }

    /// Counts the work of a sealed block in `slot`. Only such work makes native code shared.
    pub fn record_block_uses(&self, rules: &'static Rules, slot: u64, code_uses: Vec<CodeUse>) {
        for code_use in code_uses {
            match code_use {
                CodeUse::Prefetch { code_hash, code } => {
                    self.prefetch_from_slot(rules, slot, code_hash, code);
                }
                CodeUse::Call { code_hash, fuel } => {
                    self.record_block_call(CodeKey::new(rules, code_hash), slot, fuel);
                }
            }
        }
    }

    fn record_block_call(&self, key: CodeKey, slot: u64, fuel: u64) {
        let (Compiler::Background(queue), Some(contract)) =
            (&*self.compiler, self.cache.find_contract(&key))
        else {
            return;
        };
        let (module, usage) = (&contract.module, &contract.module.block_usage);
        if !usage.is_hot() && usage.add_fuel(fuel) >= compute_hot_work(module.instrumented.len()) {
            usage.mark_hot(slot);
            // The queue locks the trigger, so the guard must be dropped first.
            let is_interpreted =
                (contract.get_trigger().map(|mut trigger| trigger.mark_hot())).is_some();
            if is_interpreted {
                queue.add_hot_contract(key);
            }
        }
    }

    fn prefetch_from_slot(&self, rules: &'static Rules, slot: u64, code_hash: Hash, code: Bytes) {
        match &*self.compiler {
            Compiler::Background(queue) => queue.add_prefetch(Prefetch {
                rules,
                code_hash,
                code,
                slot,
            }),
            // The first call meets a failure again, and reports it.
            _ => drop(self.prepare_contract(rules, code_hash, &code, || Ok(()))),
        }
    }

    /// Runs the calls of one transaction. An `Err` says nothing about the transaction.
    pub fn call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault> {
        let mut session = Session::new(self, host, call);
        let result = run_on_stack(|| {
            if let Some(max_fuel) = session.host.get_settlement_fuel() {
                session.begin_settlement(max_fuel)?;
            }
            session.run_leading_calls()?;
            let frame = Frame::new(&mut session, call.contract, call.args);
            let return_value = frame.run_action(call.action)?;
            session.run_deferred_calls()?;
            Ok(return_value)
        })?;
        session.into_execution(result)
    }

    pub(crate) fn load_contract(
        &self,
        session: &mut Session<'_>,
        name: &Name,
    ) -> Result<LoadedContract, Halt> {
        let code_hash = (session.host.find_code_hash(name)?).ok_or(ErrorCode::UnknownContract)?;
        session.check_module_budget(&code_hash)?;
        let key = CodeKey::new(session.call.rules, code_hash);
        let cached = LoadedContract::take_idle(self.cache.id, &key, false)
            .or_else(|| self.cache.find_contract(&key).map(LoadedContract::new));
        let loaded = match cached {
            Some(loaded) => {
                session.count_module(code_hash, loaded.contract.module.size.byte_count)?;
                let loaded = self.select_shared_code(session, loaded)?;
                let module = &loaded.contract.module;
                session
                    .check_deferred_entry(code_hash, estimate_translation_ns(&loaded.contract))
                    .inspect_err(|_| {
                        // The nodes that have not cached the module prefetch it here.
                        if module.is_cheap_to_compile {
                            let fuel = compute_hot_work(module.instrumented.len());
                            self.report_call(session, module, fuel);
                        }
                    })?;
                loaded
            }
            None => {
                let contract = self.load_from_state(session, name, code_hash)?;
                self.select_shared_code(session, LoadedContract::new(contract))?
            }
        };
        self.cache.record_use(&loaded.contract);
        if let (true, load_ns @ 1..) = (
            session.is_in_last_action(),
            estimate_translation_ns(&loaded.contract),
        ) {
            session.host.expect_load(load_ns);
        }
        (session.host).record_module(&code_hash, loaded.contract.module.size)?;
        Ok(loaded)
    }

    /// Replaces native code that the voters may not have with interpreted code, in a leader's run.
    fn select_shared_code(
        &self,
        session: &mut Session<'_>,
        loaded: LoadedContract,
    ) -> Result<LoadedContract, LocalFault> {
        if !(loaded.contract.is_unshared(session.call.slot) && session.host.requires_shared_code())
        {
            return Ok(loaded);
        }
        let module = Arc::clone(&loaded.contract.module);
        self.cache.record_use(&loaded.contract);
        loaded.store_idle();
        let cached = LoadedContract::take_idle(self.cache.id, &module.key, true).or_else(|| {
            self.cache
                .find_fallback(&module.key)
                .map(LoadedContract::new)
        });
        if let Some(fallback) = cached {
            return Ok(fallback);
        }
        let was_paused = session.set_meter_paused(true);
        let code = InterpretedCode::new(&module);
        session.set_meter_paused(was_paused);
        let mut fallback = Contract::new(module, Code::Interpreted(code?), self.cache.id);
        fallback.is_fallback = true;
        Ok(LoadedContract::new(self.cache.insert_contract(fallback)))
    }

    fn report_call(&self, session: &mut Session<'_>, module: &PreparedModule, fuel: u64) {
        if matches!(*self.compiler, Compiler::Background(_)) && !module.block_usage.is_hot() {
            let code_hash = module.key.code_hash;
            (session.host).record_code_use(CodeUse::Call { code_hash, fuel });
        }
    }

    /// A sender does not pay for this node's cache misses, so the meter is paused.
    fn load_from_state(
        &self,
        session: &mut Session<'_>,
        name: &Name,
        code_hash: Hash,
    ) -> Result<Arc<Contract>, Halt> {
        let was_paused = session.set_meter_paused(true);
        let mut load_contract = || {
            let code = session.host.load_code(name, &code_hash)?;
            session.count_module(code_hash, code.len())?;
            let load_ns = match *self.compiler {
                // What a reproducible engine has cached must not decide an outcome.
                Compiler::Inline(_) => 0,
                _ => estimate_load_ns(code.len().saturating_mul(MAX_CODE_EXPANSION)),
            };
            session
                .check_deferred_entry(code_hash, load_ns)
                .inspect_err(|_| {
                    // Otherwise every later call after a draw would be ended for the same reason.
                    if let Compiler::Background(_) = *self.compiler {
                        let code = code.clone();
                        (session.host).record_code_use(CodeUse::Prefetch { code_hash, code });
                    }
                })?;
            self.prepare_contract(session.call.rules, code_hash, &code, || {
                session.host.check_interruption()
            })
        };
        let contract = load_contract();
        session.set_meter_paused(was_paused);
        contract
    }

    /// Runs an action of a contract that [`Self::load_contract`] returned.
    pub(crate) fn run_action(
        &self,
        loaded: LoadedContract,
        action_index: usize,
        frame: &mut Frame<'_, '_>,
    ) -> Result<(), Halt> {
        let is_native = matches!(loaded.contract.code, Code::Native(_));
        let queue = match &*self.compiler {
            Compiler::Background(queue)
                if !(is_native && loaded.contract.module.block_usage.is_hot()) =>
            {
                queue
            }
            _ => return loaded.run_action(action_index, frame),
        };
        let contract = Arc::clone(&loaded.contract);
        // A sender does not pay for this node's delay in compiling.
        let is_awaiting_compiler =
            (contract.get_trigger()).is_some_and(|trigger| !trigger.is_uncompilable());
        let was_paused = (!is_native).then(|| frame.session.set_meter_paused(is_awaiting_compiler));
        let (start_fuel, start_ns) = (frame.session.get_fuel(), SystemClock.thread_cpu_ns());
        let result = loaded.run_action(action_index, frame);
        let cpu_ns = SystemClock.thread_cpu_ns().saturating_sub(start_ns);
        if let Some(was_paused) = was_paused {
            frame.session.set_meter_paused(was_paused);
        }
        // A large reservation needs native code for its draw, however little of it is used.
        let reserved_fuel =
            (frame.session.reserved_fuel).filter(|_| frame.session.callers.is_empty());
        let fuel =
            (frame.session.get_fuel().max(reserved_fuel.unwrap_or(0))).saturating_sub(start_fuel);
        self.report_call(frame.session, &contract.module, fuel);
        let is_due = contract.get_trigger().is_some_and(|mut trigger| {
            trigger.record_call(fuel, cpu_ns);
            trigger.get_priority().is_some()
        });
        if is_due && !self.cache.has_native_code(&contract.module.key) {
            queue.add_hot_contract(contract.module.key);
        }
        result
    }

    /// Returns the cached contract for `code`, which it creates if necessary.
    fn prepare_contract(
        &self,
        rules: &'static Rules,
        code_hash: Hash,
        code: &[u8],
        mut check_interruption: impl FnMut() -> Result<(), Halt>,
    ) -> Result<Arc<Contract>, Halt> {
        let inline_guard = match &*self.compiler {
            Compiler::Inline(lock) => Some(lock.lock()),
            _ => None,
        };
        if let Some(contract) = self.cache.find_contract(&CodeKey::new(rules, code_hash)) {
            return Ok(contract);
        }
        let module = PreparedModule::new(rules, code_hash, code, || match inline_guard {
            // A reproducible run must read its clocks equally often, whatever is cached.
            Some(_) => Ok(()),
            None => check_interruption(),
        })?;
        let code = if inline_guard.is_some() && module.is_cheap_to_compile {
            let artifact = compile_artifact(&module.instrumented)?;
            Code::Native(NativeCode::load_artifact(&artifact)?)
        } else {
            Code::Interpreted(InterpretedCode::new(&module)?)
        };
        Ok((self.cache).insert_contract(Contract::new(Arc::new(module), code, self.cache.id)))
    }
}

/// The interpreter translates each function at its first call.
fn estimate_translation_ns(contract: &Contract) -> u64 {
    match contract.code {
        Code::Native(_) => 0,
        Code::Interpreted(_) => estimate_load_ns(contract.module.instrumented.len()),
    }
}

fn estimate_load_ns(instrumented_bytes: usize) -> u64 {
    LOAD_NS_PER_BYTE.saturating_mul(instrumented_bytes.try_into().unwrap_or(u64::MAX))
}
