//! The machine code of the interpreters that were most recently used.

use std::sync::{Arc, Mutex};

use crate::limits::MAX_INTERPRETERS;
use crate::module::Compiled;
use crate::{LoadError, Module};

/// Locked while its interpreter compiles, so that many scripts arriving at once compile it only once.
type Slot = Arc<Mutex<Option<Compiled>>>;

/// A module keeps its own handle on its code, so one that is dropped from here goes on running.
#[derive(Default)]
pub(crate) struct Interpreters {
    /// By the hash of their WebAssembly, the most recently wanted last.
    slots: Mutex<Vec<([u8; 32], Slot)>>,
}

impl Interpreters {
    pub(crate) fn find_or_compile(
        &self,
        wasm: &[u8],
        compile: impl FnOnce() -> Result<Compiled, LoadError>,
    ) -> Result<Compiled, LoadError> {
        let slot = self.slot(Module::hash_of(wasm));
        let mut compiled = slot.lock().expect("compiling does not panic");
        match &*compiled {
            Some(compiled) => Ok(compiled.clone()),
            None => Ok(compiled.insert(compile()?).clone()),
        }
    }

    pub(crate) fn clear(&self) {
        self.slots
            .lock()
            .expect("finding a slot does not panic")
            .clear();
    }

    fn slot(&self, hash: [u8; 32]) -> Slot {
        let mut slots = self.slots.lock().expect("finding a slot does not panic");
        let slot = match slots.iter().position(|it| it.0 == hash) {
            Some(place) => slots.remove(place).1,
            None => Slot::default(),
        };
        if slots.len() == MAX_INTERPRETERS {
            slots.remove(0);
        }
        slots.push((hash, slot.clone()));
        slot
    }
}
