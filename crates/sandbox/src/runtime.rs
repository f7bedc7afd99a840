//! The compiler and its settings, and the modules that it has already compiled.

use std::sync::{Arc, Mutex};

use wasmtime::{Config, Engine, Linker};

use crate::host::{self, Host};
use crate::limits::{MAX_UNUSED_MODULES, NATIVE_STACK_BYTES};
use crate::{HostFault, LoadError, METERING_VERSION, Module};

/// Where modules are compiled. It makes no difference to what they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compilation {
    /// On the thread that loads them.
    Serial,
    /// On the threads of `rayon`'s global pool.
    Parallel,
}

/// Loads modules. One serves a whole process.
pub struct Runtime {
    linker: Linker<Host>,
    /// The most recently wanted last.
    slots: Mutex<Vec<Arc<Slot>>>,
}

/// Locked while its module compiles, so that 400 worlds starting at once compile it only once.
struct Slot {
    hash: [u8; 32],
    module: Mutex<Option<Arc<Module>>>,
}

impl Runtime {
    /// Sets up the compiler for this machine.
    pub fn new(compilation: Compilation) -> Result<Arc<Self>, HostFault> {
        let mut config = Config::new();
        config
            .parallel_compilation(compilation == Compilation::Parallel)
            .cranelift_nan_canonicalization(true)
            .max_wasm_stack(NATIVE_STACK_BYTES)
            // A module's data is small, and copying it is cheaper than mapping and faulting it.
            .memory_init_cow(false)
            // Nothing reads native backtraces, and a failing call should not pay for one.
            .wasm_backtrace_max_frames(None)
            .generate_address_map(false);

        Ok(Arc::new(Self {
            linker: host::linker(&Engine::new(&config)?)?,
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

        let slot = self.slot(blake3::hash(wasm).into());
        let mut module = slot.module.lock().expect("loading does not panic");
        if let Some(module) = &*module {
            return Ok(module.clone());
        }
        let built = Module::build(&self.linker, wasm, slot.hash)?;
        Ok(module.insert(Arc::new(built)).clone())
    }

    fn slot(&self, hash: [u8; 32]) -> Arc<Slot> {
        let mut slots = self.slots.lock().expect("finding a slot does not panic");
        let slot = match slots.iter().position(|slot| slot.hash == hash) {
            Some(place) => slots.remove(place),
            None => {
                let unused = slots.iter().filter(|slot| slot.is_unused()).count();
                let excess = unused.saturating_sub(MAX_UNUSED_MODULES);
                let oldest_unused = slots.extract_if(.., |slot| slot.is_unused());
                oldest_unused.take(excess).for_each(drop);
                let module = Mutex::new(None);
                Arc::new(Slot { hash, module })
            }
        };
        slots.push(slot.clone());
        slot
    }
}

impl Slot {
    fn is_unused(&self) -> bool {
        let is_only_here = |module: &Arc<Module>| Arc::strong_count(module) == 1;
        (self.module.try_lock()).is_ok_and(|module| module.as_ref().is_none_or(is_only_here))
    }
}
