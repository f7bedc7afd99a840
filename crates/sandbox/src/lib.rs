//! Runs a world's module so that every copy gets the same outcome, whatever the module does.
//!
//! A [`Runtime`] checks a module, rewrites it to meter itself, and compiles it into a [`Module`].
//! Each world calls it through an [`Instance`], and every call starts from the same memory.
//!
//! An outcome depends only on the module, the tables and the [`CallContext`]: never on earlier
//! calls, the machine, or the version of the compiler underneath. Whatever could differ between
//! machines is a [`HostFault`] instead. `crates/sandbox/README.md` states the rules.

mod backtrace;
mod compile_cost;
mod deep;
mod error;
mod host;
mod image;
mod instance;
mod interpreters;
mod interrupt;
mod limits;
mod machine;
mod memories;
mod module;
mod native_frames;
mod panel;
mod price;
mod profiler;
mod resources;
mod rewrite;
mod runtime;
mod script;
mod spares;
mod verdict;

pub use error::{HostFault, LoadError};
pub use host::outside::{OutsideCall, Surroundings};
pub use instance::{CallContext, Emitted, Ending, Event, Finished, Instance};
pub use interrupt::Interrupt;
pub use limits::{
    DEFAULT_BUDGET_US, DEFAULT_CEILING_US, NODE_THREAD_STACK_BYTES, THREAD_STACK_BYTES,
};
pub use module::Module;
pub use profiler::{Profile, Profiler};
pub use runtime::{Compilation, Compiler, Runtime, Source};

/// The newest version of the rules that are compiled into a module. A publish records the version that
/// it was made under.
pub const METERING_VERSION: u32 = 1;
