//! The bounds on a module and on a call. All but those of the last group decide outcomes, so
//! changing one makes a new version of the metering rules.

pub use reprise_types::budget::{DEFAULT_BUDGET_US, DEFAULT_CEILING_US};

/// The budget for describing a module, and for preparing one that declares no other.
pub(crate) const LOAD_BUDGET_US: u32 = 200_000;

/// WebAssembly's unit of memory.
pub(crate) const PAGE_BYTES: usize = 64 << 10;
/// A module's memory, however it came by it, unless it declares its own.
pub(crate) const MAX_MEMORY_PAGES: u64 = 512;
/// Writes are tracked in cards of `1 << CARD_SHIFT` bytes.
pub(crate) const CARD_SHIFT: u32 = 9;

/// The frames of all the calls in progress, as the rewriting pass weighs them.
pub(crate) const MAX_STACK_BYTES: u32 = 768 << 10;
/// The same for an interpreter. Its loop is one very large function, which weighs hundreds of times
/// what it really takes, and a script's calls nest through it.
pub(crate) const MAX_INTERPRETER_STACK_BYTES: u32 = 16 << 20;
/// One function's frame.
pub(crate) const MAX_FRAME_BYTES: u32 = 384 << 10;
/// One function's code. With this and the next few, a module that we accept is still within the
/// compiler's own limits once it has been rewritten.
pub(crate) const MAX_FUNCTION_BYTES: usize = 384 << 10;
/// One function's values times its branches. The compiler may track every value along every branch,
/// at some 35 bytes each, so without this a module of 100 KB could take gigabytes to compile.
pub(crate) const MAX_FUNCTION_TANGLE: u64 = 4_000_000;
/// The same for all of a module's functions together, which bounds the code that is kept.
pub(crate) const MAX_MODULE_TANGLE: u64 = 200_000_000;
/// Functions in a module, and likewise function types and places in its function table.
pub(crate) const MAX_FUNCTIONS: u64 = 100_000;
/// Imports of a module, which may name a function more than once.
pub(crate) const MAX_IMPORTS: usize = 64;
/// Globals in a module. The mutable ones are put back after every call.
pub(crate) const MAX_GLOBALS: u64 = 256;

/// What `reprise_describe` may give.
pub(crate) const MAX_SCHEMA_BYTES: usize = 1 << 20;
/// Events from one call.
pub(crate) const MAX_EVENTS: usize = 16_384;
/// All the events of one call.
pub(crate) const MAX_EVENT_BYTES: usize = 4 << 20;
/// The players whose sessions one call may end.
pub(crate) const MAX_ENDINGS: usize = 1024;
/// Log lines from one call. Any more are dropped.
pub(crate) const MAX_LOG_LINES: usize = 64;
/// An error, a panic's message or a log line. Any more is cut off.
pub(crate) const MAX_TEXT_BYTES: usize = 2048;

/// The sum of the squares of the branches in each function of a module that is offered. At this bound they
/// add about 40 s to compiling it.
pub(crate) const MAX_SQUARED_BRANCHES: u64 = 16_000_000_000;
/// The work that an interpreter may do to say where a call was stopped, unless the call's budget was less.
pub(crate) const BACKTRACE_BUDGET_US: u32 = 500;
/// The frames of a backtrace that are read.
pub(crate) const MAX_BACKTRACE_FRAMES: usize = 64;
/// The lines of source that a failure's message names.
pub(crate) const MAX_PLACES_IN_MESSAGE: usize = 4;
/// The name of a function or a file in a backtrace. Any more is cut off.
pub(crate) const MAX_SOURCE_NAME_BYTES: usize = 200;

/// The stack that a thread needs to have free when it calls a module.
pub const THREAD_STACK_BYTES: usize = NATIVE_STACK_BYTES + (256 << 10);
/// The runtime's own limit, which ours keeps a module from reaching. A frame is pushed before it is
/// counted, so there is room for one more.
pub(crate) const NATIVE_STACK_BYTES: usize =
    (MAX_STACK_BYTES + MAX_FRAME_BYTES) as usize + (64 << 10);
/// The same two on a node, where even an interpreter has room for all that its frames weigh. So no
/// module that was admitted can make its world's thread run each call twice. Only what is used takes memory.
pub const NODE_THREAD_STACK_BYTES: usize = NODE_NATIVE_STACK_BYTES + (256 << 10);
pub(crate) const NODE_NATIVE_STACK_BYTES: usize =
    NATIVE_STACK_BYTES + (MAX_INTERPRETER_STACK_BYTES - MAX_STACK_BYTES) as usize;
/// The runtime's limit for a second attempt at a call that did reach it. Only what is used takes memory.
pub(crate) const DEEP_STACK_BYTES: usize = 256 << 20;
/// Compiled modules that are kept although no world is using them, and their memory in all.
pub(crate) const MAX_UNUSED_MODULES: usize = 128;
pub(crate) const MAX_UNUSED_MODULE_BYTES: usize = 128 << 20;
/// Interpreters whose machine code is kept for the next script. Each release of an SDK has one.
pub(crate) const MAX_INTERPRETERS: usize = 4;
/// The machines that are kept of worlds that have gone, in all modules together, and those that one module is lent.
pub(crate) const MAX_SPARE_INSTANCES: usize = 256;
/// What a buffer may keep between calls.
pub(crate) const MAX_IDLE_BUFFER_BYTES: usize = 4096;

/// The messages and HTTP calls that one transaction may ask for.
pub(crate) const MAX_REQUESTS: usize = 1024;
/// An instance keeps this much of the memory that calls have used, even when its node is short.
pub(crate) const KEPT_TOUCHED_BYTES: usize = 1 << 20;
