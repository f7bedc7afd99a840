//! Compiles each module in a child process of this same program, under bounds that the kernel keeps.
//!
//! The compiler's time and memory cannot be told from a module's size, and it cannot be stopped from
//! within. The child reads the WebAssembly from its standard input, and writes the machine code to its
//! standard output. `journal/decisions/tenants.md` has the numbers.
//!
//! No module is refused for anything that depends on how busy the machine is. Running out of time is the
//! machine's failure, and memory counts against a module only when one thread compiles it, in a fixed order.

use std::io::{self, Read, Write};
use std::process::{Child, Output, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::ThreadId;
use std::{env, thread};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};
use reprise_os::process::{self, Death};
use reprise_sandbox::{Compilation, Compiler, HostFault, Interrupt, LoadError, Runtime, Source};
use reprise_types::limits::time_to_compile;

use super::code_cache::CodeCache;
use crate::limits::{
    COMPILE_CPU, COMPILE_MEMORY_BYTES, COMPILE_MEMORY_PER_BYTE, COMPILER_NICENESS,
    COMPILER_THREADS, INTERRUPT_TICK, LOGGED_COMPILATIONS, LOGGED_MODULE_LEEWAY,
    MAX_MACHINE_CODE_BYTES, STACK_BYTES,
};

/// A program that runs a node must call [`compile_for_parent`] when this is its first argument.
pub const COMPILER_ARGUMENT: &str = "compile-for-parent";
/// The child's exit code when it has written what is wrong with the module, and no code.
const INVALID: i32 = 65;
/// Further arguments of the child: the module is from a log, and only one thread is to compile it.
const LOGGED: &str = "logged";
const SERIAL: &str = "serial";

#[derive(Default)]
struct ChildCompiler {
    /// The threads that want a module from a log compiled, in order. The first few have their turns.
    line: Mutex<Vec<ThreadId>>,
    line_moved: Condvar,
    cache: Option<CodeCache>,
}

/// A thread's place in that line.
struct Place<'a>(&'a ChildCompiler);

impl ChildCompiler {
    /// Any number of worlds may want their modules at once, and each compiler may take a gigabyte.
    fn wait_for_turn(&self) -> io::Result<Place<'_>> {
        let (me, place) = (thread::current().id(), Place(self));
        let mut line = self.line.lock();
        line.push(me);
        while !line.iter().take(LOGGED_COMPILATIONS).any(|it| *it == me) {
            if Interrupt::is_raised_here() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            self.line_moved.wait_for(&mut line, INTERRUPT_TICK);
        }
        Ok(place)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        (self.0.line.lock()).retain(|it| *it != thread::current().id());
        self.0.line_moved.notify_all();
    }
}

/// A runtime for a node.
pub(crate) fn runtime(cache: Option<CodeCache>) -> Result<Arc<Runtime>, HostFault> {
    Runtime::with_compiler(Arc::new(ChildCompiler {
        cache,
        ..ChildCompiler::default()
    }))
}

// SAFETY: the bytes come over a pipe from this same program, which exits with success only once it
// has written all that `Runtime::compile` gave. The cache gives back only what this program gave it.
unsafe impl Compiler for ChildCompiler {
    fn compile(&self, wasm: &[u8], source: Source) -> Result<Vec<u8>, LoadError> {
        let Some(entry) = self.cache.as_ref().and_then(|it| it.entry(wasm)) else {
            return self.compile_afresh(wasm, source);
        };
        // What is cached may have been compiled under looser bounds than a request's.
        if source == Source::Log
            && let Some(code) = entry.read()
        {
            return Ok(code);
        }
        self.compile_afresh(wasm, source)
            .inspect(|it| entry.write(it))
    }
}

impl ChildCompiler {
    fn compile_afresh(&self, wasm: &[u8], source: Source) -> Result<Vec<u8>, LoadError> {
        let fault = |why: String| HostFault(format!("the compiler's process failed: {why}"));
        let run = || match run_child(wasm, source, Compilation::Parallel)? {
            output if matches!(Death::of(output.status), Some(Death::Aborted)) => {
                run_child(wasm, source, Compilation::Serial)
            }
            output => Ok(output),
        };
        let output = match source {
            Source::Request => run(),
            Source::Log => self.wait_for_turn().and_then(|_place| run()),
        };
        let output = output.map_err(|error| fault(error.to_string()))?;
        let (status, stderr) = (output.status, String::from_utf8_lossy(&output.stderr));

        let excess = match (status.code(), Death::of(status), source) {
            (Some(0), _, Source::Request) if output.stdout.len() > MAX_MACHINE_CODE_BYTES => {
                format!("gives over {} MiB of code", MAX_MACHINE_CODE_BYTES >> 20)
            }
            (Some(0), ..) => return Ok(output.stdout),
            (Some(INVALID), ..) => {
                return Err(String::from_utf8_lossy(&output.stdout).into_owned().into());
            }
            // That is how a program in Rust ends when it is refused memory.
            (_, Some(Death::Aborted), Source::Request) => {
                format!("takes over {} MiB of memory", memory_bytes(wasm) >> 20)
            }
            _ => return Err(fault(format!("{status}: {:.200}", stderr.trim())).into()),
        };
        Err(format!(
            "compiling the module {excess}; make it smaller, or split its largest functions"
        )
        .into())
    }
}

fn memory_bytes(wasm: &[u8]) -> u64 {
    COMPILE_MEMORY_BYTES + COMPILE_MEMORY_PER_BYTE * wasm.len() as u64
}

fn run_child(wasm: &[u8], source: Source, compilation: Compilation) -> io::Result<Output> {
    let mut command = process::own_command(COMPILER_ARGUMENT)?;
    command.args((source == Source::Log).then_some(LOGGED));
    command.args((compilation == Compilation::Serial).then_some(SERIAL));
    // What the allocator reserves counts against the bound, and by default that is a gigabyte.
    process::clear_environment(&mut command).env("MIMALLOC_ARENA_RESERVE", "32MiB");
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    // Ctrl-C at the node's terminal must not look like a failure of the machine.
    let mut child = process::detach(command.stderr(Stdio::piped())).spawn()?;

    // It reads everything before it writes. If it has died first, its status says why.
    let sent = child.stdin.take().expect("it is piped").write_all(wasm);
    // A world that is waiting for its module has an executor's thread, which it must give up if it is deleted.
    let stdout =
        read_unless(&mut child, Interrupt::is_raised_here).inspect_err(|_| _ = child.kill());
    let mut output = child.wait_with_output()?;
    output.stdout = stdout?;
    match output.status.code() {
        Some(0 | INVALID) => sent.map(|()| output),
        _ => Ok(output),
    }
}

/// All that the child writes, if that is still wanted.
pub(crate) fn read_unless(
    child: &mut Child,
    is_unwanted: impl Fn() -> bool,
) -> io::Result<Vec<u8>> {
    let (mut pipe, (sender, read)) = (child.stdout.take().expect("it is piped"), mpsc::channel());
    let builder = thread::Builder::new().name("compile".to_owned());
    crate::spawn_detached(builder, move || {
        let mut bytes = Vec::new();
        _ = sender.send(pipe.read_to_end(&mut bytes).map(|_| bytes));
    })?;
    while !is_unwanted() {
        if let Ok(bytes) = read.recv_timeout(INTERRUPT_TICK) {
            return bytes;
        }
    }
    Err(io::ErrorKind::Interrupted.into())
}

/// The whole life of the child.
pub fn compile_for_parent() -> Result<()> {
    process::die_with_parent()?;
    let mut wasm = Vec::new();
    io::stdin().read_to_end(&mut wasm)?;
    let is_told = |word| env::args().any(|it| it == word);
    let source = if is_told(LOGGED) {
        Source::Log
    } else {
        Source::Request
    };
    confine(source, &wasm)?;

    let count = match is_told(SERIAL) {
        true => 1,
        false => (thread::available_parallelism().map_or(0, usize::from) / 2)
            .min(wasm.len() >> 20)
            .max(COMPILER_THREADS),
    };
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count);
    threads.build_global()?;
    let compile = move || Runtime::new(Compilation::Parallel)?.compile(&wasm);
    let compiling = thread::Builder::new()
        .stack_size(STACK_BYTES)
        .spawn(compile)?;
    let (bytes, code) = match compiling.join().map_err(|_| anyhow!("it panicked"))? {
        Ok(machine_code) => (machine_code, 0),
        Err(LoadError::Invalid(problem)) => (problem.into_bytes(), INVALID),
        Err(LoadError::Host(fault)) => return Err(fault.into()),
    };
    io::stdout().write_all(&bytes)?;
    io::stdout().flush()?;
    std::process::exit(code)
}

/// The time is the processor's, so that a busy machine refuses no more than an idle one. A module that
/// one node has accepted must load on every other, and a world may be waiting for it.
fn confine(source: Source, wasm: &[u8]) -> io::Result<()> {
    let leeway = match source {
        Source::Request => {
            process::lower_priority(COMPILER_NICENESS)?;
            1
        }
        Source::Log => LOGGED_MODULE_LEEWAY,
    };
    process::forbid_core_dumps()?;
    process::limit_processor_time((COMPILE_CPU + time_to_compile(wasm.len())).as_secs() * leeway)?;
    process::limit_memory(memory_bytes(wasm) * leeway)
}
