//! The host's way into an instance's two memories: the module's own, and its panel.
//!
//! The runtime lends one memory at a time, and finds it through a chain of six loads. Every import
//! needs both, so their addresses are kept. This is sound because a memory moves or changes size
//! only by growing. The panel cannot grow; the module's `memory.grow` says so in the panel; and the
//! host grows a memory only here.

use std::ptr::NonNull;
use std::sync::atomic::Ordering::Relaxed;

use wasmtime::{AsContextMut, Memory, Store, StoreContextMut};

use crate::HostFault;
use crate::host::Host;
use crate::interrupt::{Floor, interrupted};
use crate::panel::{self, Panel};

/// Kept in the [`Host`] of the store that owns the memories, and never taken out of it.
pub(crate) struct Memories {
    handle: Option<Memory>,
    /// Out of date only while the panel says that the module has tried to grow it.
    own: NonNull<[u8]>,
    panel: NonNull<[u8]>,
    floor: Option<Floor>,
}

// SAFETY: the addresses are used only by whoever has the store, on whichever thread.
unsafe impl Send for Memories {}

impl Memories {
    /// For a store that has no instance yet.
    pub(crate) fn none() -> Self {
        let empty = NonNull::slice_from_raw_parts(NonNull::dangling(), 0);
        Self {
            handle: None,
            own: empty,
            panel: empty,
            floor: None,
        }
    }

    #[inline(always)]
    pub(crate) fn floor(&self) -> Floor {
        self.floor.expect("a module has no start function")
    }

    /// Fails once a call has been interrupted. The floor is never lowered, so the machine must be dropped.
    #[inline(always)]
    pub(crate) fn check_floor(&self) -> Result<(), HostFault> {
        // SAFETY: this is in the store that owns the panel.
        match unsafe { self.floor().0.as_ref() }.load(Relaxed) {
            0 => Ok(()),
            _ => Err(interrupted()),
        }
    }
}

/// Notes the memories of a new instance of a rewritten module.
pub(crate) fn attach(runtime: &mut Store<Host>, own: Memory, panel: Memory) {
    let ty = panel.ty(&*runtime);
    assert_eq!(ty.maximum(), Some(ty.minimum()), "the panel cannot grow");
    let panel = address(runtime.as_context_mut(), panel);
    // SAFETY: the panel has at least a page.
    let counts = unsafe { panel.cast::<u8>().add(panel::OWN) };
    runtime.data_mut().memories = Memories {
        handle: Some(own),
        own: address(runtime.as_context_mut(), own),
        panel: NonNull::slice_from_raw_parts(counts, panel.len() - panel::OWN),
        floor: Some(Floor(panel.cast())),
    };
}

/// The module's memory, its panel and the host, all at once.
#[inline(always)]
pub(crate) fn split(
    runtime: &mut impl AsContextMut<Data = Host>,
) -> (&mut [u8], Panel<'_>, &mut Host) {
    let mut runtime = runtime.as_context_mut();
    // SAFETY: the store is borrowed for as long as the result is, so no code of the module runs.
    let mut panel = Panel(unsafe { runtime.data_mut().memories.panel.as_mut() });
    if panel.has_tried_to_grow() {
        look_again(runtime.as_context_mut());
    }
    let host: *mut Host = runtime.data_mut();
    // SAFETY: likewise, and the address is now up to date.
    unsafe { ((*host).memories.own.as_mut(), panel, &mut *host) }
}

/// Adds pages to the module's memory.
pub(crate) fn grow(runtime: &mut Store<Host>, pages: u64) -> wasmtime::Result<()> {
    let grown = handle(runtime.data()).grow(&mut *runtime, pages);
    look_again(runtime.as_context_mut());
    grown.map(drop)
}

#[cold]
fn look_again(mut runtime: StoreContextMut<'_, Host>) {
    let own = handle(runtime.data());
    runtime.data_mut().memories.own = address(runtime.as_context_mut(), own);
}

fn handle(host: &Host) -> Memory {
    (host.memories.handle).expect("a module has no start function")
}

fn address(runtime: StoreContextMut<'_, Host>, memory: Memory) -> NonNull<[u8]> {
    let start =
        NonNull::new(memory.data_ptr(&runtime)).expect("even an empty memory has an address");
    NonNull::slice_from_raw_parts(start, memory.data_size(&runtime))
}
