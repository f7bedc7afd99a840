//! The pass against generated modules: it must not change what one does, or miss one of its writes.

use arbitrary::Unstructured;
use proptest::prelude::*;
use reprise_types::{FailureKind, abi};
use wasmtime::{Config, Engine, Instance, Store};

use super::rewrite;
use crate::machine::Machine;
use crate::{LoadError, host, price};

const EXPORTS: &str = r#"(module
    (func (export "reprise_describe"))
    (func (export "reprise_call") (param i32 i32))
    (memory (export "memory") 1 4))"#;

/// With branches and traps, most generated functions end before they write anything, so they can be
/// left out.
fn generate(entropy: &[u8], may_branch: bool, may_trap: bool) -> Vec<u8> {
    use wasm_smith::InstructionKind::*;
    let mut kinds = vec![Numeric, Variable, Parametric, Memory];
    kinds.extend(may_branch.then_some(Control));

    let config = wasm_smith::Config {
        exports: Some(wat::parse_str(EXPORTS).unwrap()),
        allowed_instructions: wasm_smith::InstructionKinds::new(&kinds),
        disallow_traps: !may_trap,
        allow_start_export: false,
        max_imports: 0,
        max_memories: 0,
        max_table_elements: 100,
        max_element_segments: 0,
        max_data_segments: 0,
        max_types: 8,
        max_funcs: 4,
        max_globals: 8,
        max_instructions: 1_000,
        memory_offset_choices: wasm_smith::MemoryOffsetChoices(1, 0, 0),
        bulk_memory_enabled: false,
        exceptions_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let module = wasm_smith::Module::new(config, &mut Unstructured::new(entropy));
    module.unwrap().to_bytes()
}

fn engine() -> Engine {
    let mut config = Config::new();
    Engine::new(config.cranelift_nan_canonicalization(true)).unwrap()
}

/// Whether the module as it was published returns, and the memory that it leaves.
fn run_plain(wasm: &[u8], argument: u32) -> (bool, Vec<u8>) {
    let mut store = Store::new(&engine(), ());
    let module = wasmtime::Module::new(store.engine(), wasm).unwrap();
    let instance = Instance::new(&mut store, &module, &[]).unwrap();
    let call = instance.get_typed_func::<(u32, u32), ()>(&mut store, abi::CALL);
    let has_returned = call.unwrap().call(&mut store, (argument, 0)).is_ok();
    let memory = instance.get_memory(&mut store, "memory").unwrap();
    (has_returned, memory.data(&store).to_vec())
}

fn start(wasm: &[u8]) -> Machine {
    let linker = host::linker(&engine()).unwrap();
    let compiled = wasmtime::Module::new(linker.engine(), rewrite(wasm).unwrap().wasm).unwrap();
    Machine::new(&linker.instantiate_pre(&compiled).unwrap()).unwrap()
}

/// Returns whether the call wrote to memory.
fn check(wasm: &[u8], argument: u32) -> bool {
    let mut machine = start(wasm);
    let image = machine.capture(0);

    let ran = machine
        .run_reducer(argument, 100 * price::MICROSECOND)
        .unwrap();
    let after = machine.capture(0);
    let kind = ran.0.as_ref().err().map(|failure| failure.kind);
    if matches!(kind, None | Some(FailureKind::Trap)) {
        assert!(run_plain(wasm, argument) == (kind.is_none(), after.memory.to_vec()));
    }

    if !machine.has_grown(&image) {
        machine.reset(&image, ran.0.is_err()).unwrap();
        assert!(machine.capture(0).memory == image.memory);
        assert_eq!(
            machine.run_reducer(argument, 100 * price::MICROSECOND),
            Ok(ran)
        );
        assert!(machine.capture(0).memory == after.memory);
    }
    after.memory != image.memory
}

#[test]
fn generated_modules_do_what_they_did_and_are_reset_exactly() {
    let mut writers = 0;
    for seed in 0..600_u32 {
        let mut entropy = [0; 8_000];
        let mut stream = blake3::Hasher::new()
            .update(&seed.to_le_bytes())
            .finalize_xof();
        stream.fill(&mut entropy);
        println!("seed {seed}");
        writers += u32::from(check(
            &generate(&entropy, seed % 2 == 0, seed % 3 == 0),
            seed,
        ));
    }
    assert!(writers > 60, "only {writers} modules wrote anything");
}

/// A call that pays in every way that an instruction can, and then ends as `reducer` says.
const SPENDER: &str = r#"(module
    (memory 1 4)
    (table funcref (elem $count))
    (func $count (param $left i32)
        (loop (br_if 0 (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
    (func $dive (call $dive))
    (func (export "reprise_describe"))
    (func (export "reprise_call") (param $reducer i32) (param i32)
        (call $count (i32.const 10))
        (memory.fill (i32.const 0) (i32.const 7) (i32.const 1000))
        (call_indirect (param i32) (i32.const 20) (i32.const 0))
        (if (local.get $reducer) (then (drop (memory.grow (i32.const 1)))))
        (block (block (block (block (block (br_table 4 4 0 1 2 3 (local.get $reducer)))
            (drop (i32.load (i32.const -1))))
            (call $count (i32.const 0)))
            (call $dive))
            (drop (memory.grow (i32.const 9))))))"#;

/// These figures are version 1 of the metering rules. However the pass counts, they must not change.
#[test]
fn the_fuel_that_is_left_is_exact_however_a_call_ends() {
    use FailureKind::*;
    let wasm = wat::parse_str(SPENDER).unwrap();
    let ends = [0, 1, 2, 3, 4, 5].map(|reducer| {
        let (result, fuel) = start(&wasm).run_reducer(reducer, 1_000_000).unwrap();
        (result.err().map(|failure| failure.kind), fuel)
    });
    let expected = [
        (None, 998_370),
        (None, 518_304),
        (Some(Trap), 518_299),
        (Some(OutOfBudget), -9),
        (Some(TooDeep), 387_264),
        (Some(OutOfMemory), 518_238),
    ];
    assert_eq!(ends, expected);
}

proptest! {
    /// A module that we accept and the compiler does not would stop every copy of its world.
    #[test]
    fn a_damaged_module_is_refused_or_comes_out_valid(
        entropy in prop::collection::vec(any::<u8>(), 2_000),
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 50),
    ) {
        let (whole, engine) = (generate(&entropy, true, true), engine());
        for (place, byte) in damage {
            let mut wasm = whole.clone();
            *place.get_mut(&mut wasm) = byte;
            match rewrite(&wasm) {
                Ok(rewritten) => wasmtime::Module::validate(&engine, &rewritten.wasm).unwrap(),
                Err(error) => prop_assert!(matches!(error, LoadError::Invalid(_))),
            }
        }
    }
}
