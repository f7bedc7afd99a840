//! The compiler and its settings, and the modules that it has already compiled.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZero;
use std::sync::{Arc, Mutex, OnceLock};

use wasmtime::{Config, Engine, Linker};

use crate::error::require;
use crate::host::{self, Host};
use crate::interpreters::Interpreters;
use crate::limits::{
    DEEP_STACK_BYTES, MAX_BACKTRACE_FRAMES, MAX_UNUSED_MODULE_BYTES, MAX_UNUSED_MODULES,
    NATIVE_STACK_BYTES, NODE_NATIVE_STACK_BYTES,
};
use crate::module::Compiled;
use crate::profiler::Sampling;
use crate::resources::Resources;
use crate::rewrite::{Rewritten, check_size, rewrite};
use crate::script::{self, Scripted};
use crate::{
    HostFault, LoadError, METERING_VERSION, Module, Profiler, backtrace, compile_cost,
    native_frames,
};

/// Where modules are compiled. It makes no difference to what they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compilation {
    /// On the thread that loads them.
    Serial,
    /// On the threads of `rayon`'s global pool.
    Parallel,
}

/// Where a module has come from, which decides what becomes of one that is too costly to compile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A request. The module may be refused for it.
    Request,
    /// A log or a snapshot. It has been accepted, so the failure is this machine's own.
    Log,
}

/// Compiles modules somewhere else, such as in another process.
///
/// # Safety
///
/// The bytes that it returns are run as machine code. They must be just what [`Runtime::compile`]
/// gave for that module, in this same program.
pub unsafe trait Compiler: Send + Sync {
    /// A module from a log is [`LoadError::Invalid`] only if [`Runtime::compile`] said so.
    fn compile(&self, wasm: &[u8], source: Source) -> Result<Vec<u8>, LoadError>;
}

/// Loads modules. One serves a whole process.
pub struct Runtime {
    linker: Linker<Host>,
    /// For [second attempts](crate::deep).
    deep_linker: Arc<Linker<Host>>,
    /// Without one, it compiles in this process, and with no bound but the module's own limits.
    compiler: Option<Arc<dyn Compiler>>,
    profiler: Option<Arc<Profiler>>,
    interpreters: Interpreters,
    /// The most recently wanted last.
    slots: Mutex<Vec<Arc<Slot>>>,
}

/// Locked while its module compiles, so that 400 worlds starting at once compile it only once.
struct Slot {
    hash: [u8; 32],
    module: Mutex<Option<Arc<Module>>>,
    /// Why it was not admitted, so that a retry costs nothing. It binds no module that is in a log.
    refusal: OnceLock<String>,
}

impl Runtime {
    /// Sets up the compiler for this machine.
    pub fn new(compilation: Compilation) -> Result<Arc<Self>, HostFault> {
        Self::start(compilation, None, NATIVE_STACK_BYTES, None)
    }

    /// A runtime whose calls are sampled. They have the same outcomes, and take several times as long.
    pub fn with_profiler(profiler: Arc<Profiler>) -> Result<Arc<Self>, HostFault> {
        Self::start(
            Compilation::Parallel,
            None,
            NATIVE_STACK_BYTES,
            Some(profiler),
        )
    }

    /// A node's runtime, which compiles nothing itself. A thread that uses it must have
    /// [`NODE_THREAD_STACK_BYTES`](crate::NODE_THREAD_STACK_BYTES) of stack free.
    pub fn with_compiler(compiler: Arc<dyn Compiler>) -> Result<Arc<Self>, HostFault> {
        Self::start(
            Compilation::Serial,
            Some(compiler),
            NODE_NATIVE_STACK_BYTES,
            None,
        )
    }

    fn start(
        compilation: Compilation,
        compiler: Option<Arc<dyn Compiler>>,
        stack_bytes: usize,
        profiler: Option<Arc<Profiler>>,
    ) -> Result<Arc<Self>, HostFault> {
        Ok(Arc::new(Self {
            linker: linker(compilation, stack_bytes, profiler.is_some())?,
            deep_linker: Arc::new(linker(compilation, DEEP_STACK_BYTES, profiler.is_some())?),
            compiler,
            profiler,
            interpreters: Interpreters::default(),
            slots: Mutex::default(),
        }))
    }

    /// Checks, rewrites, compiles and prepares a module, unless that has already been done.
    pub fn load(&self, wasm: &[u8], metering: u32) -> Result<Arc<Module>, LoadError> {
        if metering != METERING_VERSION {
            // A newer node may know these rules, so this says nothing about the module.
            let problem = format!("metering version {metering} is unknown; upgrade this node");
            return Err(HostFault(problem).into());
        }
        self.find_or_build(wasm, Source::Log)
    }

    /// Loads a module that is offered for publishing, unless it costs too much to compile or could
    /// overflow the native stack.
    pub fn admit(&self, wasm: &[u8]) -> Result<Arc<Module>, LoadError> {
        let module = self.find_or_build(wasm, Source::Request)?;
        require!(
            module.fits_the_stack(),
            "the module could overflow the native stack; split its largest functions, or nest calls \
             less deeply while it is prepared"
        );
        Ok(module)
    }

    /// Has every module compiled and prepared again when it is next loaded. Those in use are not affected.
    pub fn forget_modules(&self) {
        self.interpreters.clear();
        self.slots
            .lock()
            .expect("finding a slot does not panic")
            .clear();
    }

    /// Differs between machines on which one program would make different machine code.
    pub fn target(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        let settings = self.linker.engine().precompile_compatibility_hash();
        settings.hash(&mut hasher);
        hasher.finish()
    }

    /// Does all that loading does, and returns the machine code. This is a [`Compiler`]'s work.
    pub fn compile(&self, wasm: &[u8]) -> Result<Vec<u8>, LoadError> {
        let compiled = compile_for(&self.linker, wasm)?;
        // An interpreter comes without its script.
        if !script::is_interpreter(&compiled.code) {
            self.prepare(&compiled, &[], [0; 32])?;
        }
        let mut code = compiled.code.serialize().map_err(HostFault::from)?;
        code.push(compiled.has_true_weights.into());
        Ok(code)
    }

    fn find_or_build(&self, wasm: &[u8], source: Source) -> Result<Arc<Module>, LoadError> {
        let slot = self.slot(Module::hash_of(wasm));
        let mut module = slot.module.lock().expect("loading does not panic");
        if let Some(module) = module.as_ref().filter(|it| it.is_intact()) {
            return Ok(module.clone());
        }
        if let (Some(problem), Source::Request) = (slot.refusal.get(), source) {
            return Err(problem.clone().into());
        }
        let built = self.build(wasm, source, slot.hash);
        if let Err(LoadError::Invalid(problem)) = &built {
            slot.refusal.get_or_init(|| problem.clone());
        }
        let built = self.add_source_lines(built?, wasm)?;
        Ok(module.insert(Arc::new(built)).clone())
    }

    fn add_source_lines(&self, mut module: Module, wasm: &[u8]) -> Result<Module, LoadError> {
        module.lines = backtrace::line_table_of(wasm);
        // Only the rewriting pass needs these.
        module.lines.sites = Vec::new();
        if let Some(profiler) = &self.profiler {
            module.sampling = Some(Box::new(Sampling::new(profiler.clone(), wasm)?));
        }
        Ok(module)
    }

    fn build(&self, wasm: &[u8], source: Source, hash: [u8; 32]) -> Result<Module, LoadError> {
        let Some(Scripted {
            interpreter,
            script,
        }) = script::split(wasm)
        else {
            return self.prepare(&self.machine_code(wasm, source)?, &[], hash);
        };
        check_size(wasm)?;
        let compile = || self.machine_code(interpreter, source);
        let compiled = self.interpreters.find_or_compile(interpreter, compile)?;
        self.prepare(&compiled, script, hash)
    }

    fn machine_code(&self, wasm: &[u8], source: Source) -> Result<Compiled, LoadError> {
        if source == Source::Request {
            compile_cost::check(wasm)?;
        }
        let Some(compiler) = &self.compiler else {
            return compile_for(&self.linker, wasm);
        };
        let (linker, mut code) = (&self.linker, compiler.compile(wasm, source)?);
        let has_true_weights = code.pop() == Some(1);
        // SAFETY: a `Compiler` returns only what `Module::serialize` gave in this program.
        let loaded = unsafe { wasmtime::Module::deserialize(linker.engine(), code) };
        Ok(Compiled {
            code: loaded.map_err(HostFault::from)?,
            has_true_weights,
            resources: Resources::of(wasm)?,
        })
    }

    fn prepare(
        &self,
        compiled: &Compiled,
        script: &[u8],
        hash: [u8; 32],
    ) -> Result<Module, LoadError> {
        Module::build(
            &self.linker,
            self.deep_linker.clone(),
            compiled,
            script,
            hash,
        )
    }

    fn slot(&self, hash: [u8; 32]) -> Arc<Slot> {
        let mut slots = self.slots.lock().expect("finding a slot does not panic");
        let slot = match slots.iter().position(|slot| slot.hash == hash) {
            Some(place) => slots.remove(place),
            None => {
                drop_oldest_unused(&mut slots);
                let (module, refusal) = Default::default();
                Arc::new(Slot {
                    hash,
                    module,
                    refusal,
                })
            }
        };
        slots.push(slot.clone());
        slot
    }
}

fn linker(
    compilation: Compilation,
    stack_bytes: usize,
    is_profiled: bool,
) -> wasmtime::Result<Linker<Host>> {
    let mut config = Config::new();
    config
        .parallel_compilation(compilation == Compilation::Parallel)
        .cranelift_nan_canonicalization(true)
        .max_wasm_stack(stack_bytes)
        // Nothing is asynchronous, but the engine insists that this be no less.
        .async_stack_size(stack_bytes)
        // A module's data is small, and copying it is cheaper than mapping and faulting it.
        .memory_init_cow(false)
        // Only a profiler reads native backtraces, and a failing call should not pay for one.
        .wasm_backtrace_max_frames(NonZero::new(MAX_BACKTRACE_FRAMES).filter(|_| is_profiled))
        .generate_address_map(is_profiled);
    host::linker(&Engine::new(&config)?)
}

fn compile_for(linker: &Linker<Host>, wasm: &[u8]) -> Result<Compiled, LoadError> {
    let Rewritten {
        wasm: rewritten,
        weights,
    } = rewrite(wasm)?;
    let code = wasmtime::Module::new(linker.engine(), rewritten).map_err(HostFault::from)?;
    Ok(Compiled {
        has_true_weights: weights.is_some_and(|it| native_frames::are_within(&code, &it)),
        code,
        resources: Resources::of(wasm)?,
    })
}

fn drop_oldest_unused(slots: &mut Vec<Arc<Slot>>) {
    let (mut count, mut bytes) = (0, 0);
    slots.reverse();
    slots.retain(|slot| {
        slot.unused_bytes().is_none_or(|more| {
            (count, bytes) = (count + 1, bytes + more);
            count <= MAX_UNUSED_MODULES && bytes <= MAX_UNUSED_MODULE_BYTES
        })
    });
    slots.reverse();
}

impl Slot {
    /// The memory that it holds, unless it is in use.
    fn unused_bytes(&self) -> Option<usize> {
        match &*self.module.try_lock().ok()? {
            Some(module) => (Arc::strong_count(module) == 1).then(|| module.bytes()),
            None => Some(0),
        }
    }
}
