//! The module's exports, and what else exists only in WebAssembly.

mod heap;
mod registry;
mod reporting;

use std::sync::OnceLock;

use reprise_types::abi::{self, Context, host};
use reprise_types::type_names::{self, Vocabulary};
use reprise_types::{Reader, wire};

use self::registry::Registry;
use crate::Tx;

static REGISTRY: OnceLock<Registry> = OnceLock::new();

unsafe extern "C" {
    /// Made by the linker. Since we call it, the linker does not do so on every call.
    fn __wasm_call_ctors();
}

#[unsafe(no_mangle)]
extern "C" fn reprise_prepare() {
    reporting::install();
    // SAFETY: the host prepares a module once, so no constructor has run.
    unsafe { __wasm_call_ctors() };
    REGISTRY.get_or_init(Registry::gather);
    heap::reserve();
}

#[unsafe(no_mangle)]
extern "C" fn reprise_describe() {
    let heritage = registry().heritage();
    let mut reads = Vec::from_iter(heritage.iter().map(|it| &it.reads[..]));
    // One list more says that they are declared, and not guessed.
    reads.push(&[]);
    let (schema, types) = type_names::gather(|| registry().schema());
    let vocabulary = Vocabulary {
        types,
        errors: type_names::labelled(Registry::errors),
    };
    let description = wire::encode(&(schema, &heritage, reads, vocabulary));
    finish(abi::FINISH_VALUE, &description);
}

#[unsafe(no_mangle)]
extern "C" fn reprise_call(reducer: u32, input_length: u32) {
    let mut input = Vec::with_capacity(input_length as usize);
    // SAFETY: the host writes exactly that many bytes.
    unsafe {
        host::input(input.as_mut_ptr());
        input.set_len(input_length as usize);
    }
    let (context, arguments) = input.split_first_chunk().expect("input has a context");

    let mut tx = Tx::new(Context::from_bytes(context));
    let reducer = registry().reducers[reducer as usize];
    let timers = reducer
        .timers
        .map(|it| it())
        .filter(|it| it.every.is_some());
    tx.fired = timers.map(|it| (it.id(), arguments.to_vec()));
    match (reducer.run)(&mut tx, &mut Reader::new(arguments)) {
        Ok(value) if value.is_empty() => {}
        Ok(value) => finish(abi::FINISH_VALUE, &value),
        Err(error) => finish(abi::FINISH_ERROR, error.message().as_bytes()),
    }
}

fn registry() -> &'static Registry {
    REGISTRY.get().expect("the module has been prepared")
}

fn finish(how: u32, bytes: &[u8]) {
    // SAFETY: the pointer is good for its length.
    unsafe { host::finish(how, bytes.as_ptr(), bytes.len() as u32) }
}
