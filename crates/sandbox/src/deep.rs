//! A second attempt, on a far larger stack, at a call that ran out of the native one.
//!
//! Some modules' frames are larger than they weigh. Such a module is not admitted where that can be
//! seen, but one may be in a log. A frame's real size differs between machines and so may decide no
//! outcome: the call is given room until our own count stops it.

use wasmtime::{InstancePre, Linker};

use crate::HostFault;
use crate::host::Host;
use crate::limits::{DEEP_STACK_BYTES, THREAD_STACK_BYTES};

const EXHAUSTED: &str = "the module's frames are far larger than they weigh, and the native stack \
                         ran out; rewind the world, and publish another module";

pub(crate) fn exhausted() -> HostFault {
    HostFault(EXHAUSTED.into())
}

pub(crate) fn is_exhausted(fault: &HostFault) -> bool {
    fault.0 == EXHAUSTED
}

/// The same code for `linker`, whose engine allows it [`DEEP_STACK_BYTES`].
pub(crate) fn relink(
    code: &wasmtime::Module,
    linker: &Linker<Host>,
) -> Result<InstancePre<Host>, HostFault> {
    // SAFETY: the bytes are just what `serialize` gave.
    let code = unsafe { wasmtime::Module::deserialize(linker.engine(), code.serialize()?) }?;
    Ok(linker.instantiate_pre(&code)?)
}

/// Code from [`relink`] may be run only in here. The stack's memory is given back afterwards.
pub(crate) fn on_deep_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::grow(DEEP_STACK_BYTES + THREAD_STACK_BYTES, work)
}
