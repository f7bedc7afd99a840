//! Modules that are an interpreter followed by a script.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reprise_sandbox::{CallContext, Compiler, LoadError, NODE_THREAD_STACK_BYTES, Runtime, Source};
use reprise_types::limits::MAX_MODULE_BYTES;
use reprise_types::{FailureKind, Revision, abi, write_length};

use crate::game::*;

/// Keeps its script at address 2,000 and the length at 1,500.
const READS_ITS_SCRIPT: &str = r#"(func (export "reprise_prepare")
    (i32.store (i32.const 1500) (call $script (i32.const 2000) (i32.const 100))))"#;
const GIVES_ITS_SCRIPT: &str = "(call $give (i32.const 2000) (i32.load (i32.const 1500)))";

fn with_script(interpreter: &[u8], script: &[u8]) -> Vec<u8> {
    let name = abi::SCRIPT_SECTION.as_bytes();
    let mut wasm = [interpreter, &[0]].concat();
    write_length(&mut wasm, (1 + name.len() + script.len()) as u64);
    [&wasm, &[name.len() as u8][..], name, script].concat()
}

#[derive(Default)]
struct CountingCompiler(AtomicUsize);

// SAFETY: it returns just what `Runtime::compile` gave.
unsafe impl Compiler for CountingCompiler {
    fn compile(&self, wasm: &[u8], _: Source) -> Result<Vec<u8>, LoadError> {
        self.0.fetch_add(1, Relaxed);
        RUNTIME.compile(wasm)
    }
}

fn on_a_nodes_thread(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().stack_size(NODE_THREAD_STACK_BYTES + (1 << 20));
    thread.spawn(test).unwrap().join().unwrap();
}

#[test]
fn an_interpreter_is_compiled_once_and_each_module_runs_its_own_script() {
    on_a_nodes_thread(|| {
        let compiler = Arc::new(CountingCompiler::default());
        let runtime = Runtime::with_compiler(compiler.clone()).unwrap();
        let engine = interpreter(READS_ITS_SCRIPT, GIVES_ITS_SCRIPT);

        let scripts = [&b"first"[..], b"second", b""];
        let modules = scripts.map(|it| runtime.admit(&with_script(&engine, it)).unwrap());

        for (module, script) in modules.iter().zip(scripts) {
            assert_eq!(Game::running(module).value(&[]), script);
            assert_eq!(module.revision(), Revision(6));
        }
        assert_eq!(compiler.0.load(Relaxed), 1);
        let too_large = runtime.admit(&with_script(&engine, &vec![0; MAX_MODULE_BYTES]));
        assert!(matches!(too_large, Err(LoadError::Invalid(it)) if it.contains("is over")));
    });
}

#[test]
fn a_call_has_no_script() {
    let body = "(i32.store8 (i32.const 3000) (call $script (i32.const 0) (i32.const 0)))
        (call $give (i32.const 3000) (i32.const 1))";
    let module = load(&with_script(
        &interpreter(READS_ITS_SCRIPT, body),
        b"script",
    ));

    assert_eq!(Game::running(&module.unwrap()).value(&[]), [0]);
}

#[test]
fn an_interpreter_nests_deeper_than_another_module_and_is_stopped_by_the_count_on_any_thread() {
    const DIVES: &str = "(func $dive (param i32)
        (if (local.get 0) (then (call $dive (i32.sub (local.get 0) (i32.const 1))))))";
    let outcome = |runtime: &Runtime, make: fn(&str, &str) -> Vec<u8>, depth: u32| {
        let wasm = make(DIVES, &format!("(call $dive (i32.const {depth}))"));
        let context = CallContext {
            budget_us: 10_000,
            ..CONTEXT
        };
        let finished = Game::running(&runtime.admit(&wasm).unwrap()).call(context);
        finished.result.map(drop).map_err(|failure| failure.kind)
    };
    let check = move |runtime: &Runtime| {
        assert_eq!(outcome(runtime, module, 50_000), Err(FailureKind::TooDeep));
        assert_eq!(outcome(runtime, interpreter, 50_000), Ok(()));
        assert_eq!(
            outcome(runtime, interpreter, 70_000),
            Err(FailureKind::TooDeep)
        );
    };

    check(&RUNTIME);
    on_a_nodes_thread(move || {
        check(&Runtime::with_compiler(Arc::new(CountingCompiler::default())).unwrap());
    });
}

#[test]
fn an_interpreter_that_nests_without_end_while_it_is_prepared_is_refused() {
    let dives = r#"(func $dive (export "reprise_prepare") (call $dive))"#;

    let refusal = RUNTIME.admit(&with_script(&interpreter(dives, ""), b"script"));

    assert!(matches!(refusal, Err(LoadError::Invalid(it)) if it.contains("nested too deeply")));
}

#[test]
fn an_interpreter_whose_memory_grew_pays_for_each_card_that_it_prepared() {
    let fills = r#"(func (export "reprise_prepare")
        (memory.fill (i32.const 65536) (i32.const 1) (i32.const 51200)))"#;
    let work_us = |make: fn(&str, &str) -> Vec<u8>| {
        let module = load(&make(fills, "(drop (memory.grow (i32.const 1)))")).unwrap();
        Game::running(&module).call(CONTEXT).work_us
    };

    assert_eq!(work_us(interpreter) - work_us(module), 40);
}

#[test]
fn an_interpreters_instructions_cost_half_as_much_again() {
    let count = "(loop (br_if 0 (i32.ne (i32.const 240000)
        (local.tee $i (i32.add (local.get $i) (i32.const 1))))))";
    let work_us = |wasm: Vec<u8>| Game::running(&load(&wasm).unwrap()).call(CONTEXT).work_us;

    assert_eq!(
        [module("", count), interpreter("", count)].map(work_us),
        [161, 241]
    );
}
