//! The client for C and C++: the functions of `include/reprise.h`, over the Rust client.
//!
//! Every rule of sessions is the Rust core's. This crate only copies requests in and events out.
//!
//! # Safety
//!
//! Each function needs its pointers to be null or as the header describes them, and a client to be used by
//! one thread at a time.

#![allow(
    missing_docs,
    clippy::missing_safety_doc,
    reason = "the header has both"
)]

pub mod abi;
mod event;
mod handle;
mod input;
mod mailbox;
mod rows;
mod session;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr;
use std::time::{Duration, Instant};

use reprise_client::ViewChange;
use reprise_types::evolution::parse_type;
use reprise_types::type_names::read_refusal;
use reprise_types::{Error, ErrorCode, Reader, json};

use crate::abi::{Bytes, List, Text};
pub use crate::handle::Handle;
use crate::session::{Arguments, Request};

/// Far more than the JSON of the largest row.
const MAX_JSON_BYTES: usize = 256 << 20;

/// Why a client has stopped after a panic, which Rust has described on standard error.
fn broken() -> Error {
    ErrorCode::Unknown.because("the client has a bug, and has stopped")
}

fn closed() -> Error {
    ErrorCode::SessionExpired.because("the client was closed")
}

/// Gives nothing if there was a panic, which must not unwind into the game.
fn guarded<T>(act: impl FnOnce() -> Option<T>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(act)).ok().flatten()
}

unsafe fn with<T: Default>(client: *mut Handle, act: impl FnOnce(&mut Handle) -> T) -> T {
    // SAFETY: it is null or from `reprise_connect`, and no other thread is using it.
    guarded(|| unsafe { client.as_mut() }.map(act)).unwrap_or_default()
}

/// A request that cannot be read is refused with `code`.
unsafe fn ask(
    client: *mut Handle,
    code: ErrorCode,
    read: impl FnOnce() -> Result<Request, String>,
) -> u64 {
    let request = guarded(|| Some(read().map_err(|problem| code.because(problem))));
    // SAFETY: as the header requires.
    unsafe {
        with(client, |it| {
            it.ask(request.unwrap_or_else(|| Err(broken())))
        })
    }
}

fn call(reducer: String, arguments: Arguments, timeout_ms: u32) -> Request {
    let deadline = input::timeout(timeout_ms).map(|it| Instant::now() + it);
    Request::Call {
        reducer,
        arguments,
        deadline,
    }
}

/// Writes an answer and a zero if there is room, and returns its size.
unsafe fn give(answer: Option<Vec<u8>>, out: *mut u8, room: usize) -> isize {
    let Some(answer) = answer else { return -1 };
    if answer.len() < room && !out.is_null() {
        // SAFETY: there is room for both.
        unsafe {
            out.copy_from_nonoverlapping(answer.as_ptr(), answer.len());
            out.add(answer.len()).write(0);
        }
    }
    answer.len() as isize
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_connect(options: *const abi::Options) -> *mut Handle {
    // SAFETY: as the header requires.
    let settings = guarded(|| Some(unsafe { input::settings(options) }));
    let handle = guarded(|| Some(Handle::connect(settings.unwrap_or_else(|| Err(broken())))));
    handle.map_or(ptr::null_mut(), |it| Box::into_raw(Box::new(it)))
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_poll(client: *mut Handle) -> *const abi::Event {
    // SAFETY: as the header requires.
    unsafe { with(client, |it| it.poll().map_or(ptr::null(), ptr::from_ref)) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_wait(client: *mut Handle, timeout_ms: u32) -> usize {
    // SAFETY: as the header requires.
    unsafe {
        with(client, |it| {
            it.mailbox.wait(Duration::from_millis(timeout_ms.into()))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_call(
    client: *mut Handle,
    reducer: Text,
    first: *const u8,
    count: usize,
    timeout_ms: u32,
) -> u64 {
    // SAFETY: as the header requires.
    unsafe {
        ask(client, ErrorCode::BadArguments, || {
            let packed = input::items(&List { first, count }, "arguments")?.to_vec();
            Ok(call(
                input::text(reducer, "reducer")?,
                Arguments::Packed(packed),
                timeout_ms,
            ))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_call_json(
    client: *mut Handle,
    reducer: Text,
    arguments: Text,
    timeout_ms: u32,
) -> u64 {
    // SAFETY: as the header requires.
    unsafe {
        ask(client, ErrorCode::BadArguments, || {
            let text = input::optional_text(arguments, "arguments")?.unwrap_or_default();
            Ok(call(
                input::text(reducer, "reducer")?,
                Arguments::Json(text),
                timeout_ms,
            ))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_set_view(
    client: *mut Handle,
    first: *const Text,
    count: usize,
) -> u64 {
    // SAFETY: as the header requires.
    unsafe {
        ask(client, ErrorCode::BadQuery, || {
            let queries = input::texts(&List { first, count }, "queries")?;
            Ok(Request::View(ViewChange::Replace(queries)))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_change_view(
    client: *mut Handle,
    add: *const Text,
    add_count: usize,
    remove: *const Text,
    remove_count: usize,
) -> u64 {
    // SAFETY: as the header requires.
    unsafe {
        let read = |first, count, name| input::texts(&List { first, count }, name);
        ask(client, ErrorCode::BadQuery, || {
            let (add, remove) = (
                read(add, add_count, "add")?,
                read(remove, remove_count, "remove")?,
            );
            Ok(Request::View(ViewChange::Amend { add, remove }))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_query(client: *mut Handle, sql: Text, table: Text) -> u64 {
    // SAFETY: as the header requires.
    unsafe {
        ask(client, ErrorCode::BadQuery, || {
            let (sql, table) = (
                input::text(sql, "sql")?,
                input::optional_text(table, "table")?,
            );
            Ok(Request::Query { sql, table })
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_read_clock(client: *mut Handle, delay_us: u64) -> abi::Clock {
    // SAFETY: as the header requires.
    unsafe { with(client, |it| it.read_clock(Duration::from_micros(delay_us))) }.unwrap_or_default()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_set_fresh_token(client: *mut Handle, token: Text) -> bool {
    // SAFETY: as the header requires.
    unsafe {
        with(client, |it| {
            input::text(token, "token").is_ok_and(|token| it.set_fresh_token(token))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_close(client: *mut Handle) {
    // SAFETY: as the header requires.
    unsafe { with(client, Handle::close) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_destroy(client: *mut Handle) {
    // SAFETY: it is from `reprise_connect`, and the game has done with it.
    guarded(|| (!client.is_null()).then(|| drop(unsafe { Box::from_raw(client) })));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_to_json(
    ty: Text,
    packed: Bytes,
    out: *mut u8,
    room: usize,
) -> isize {
    // SAFETY: as the header requires.
    unsafe {
        let text = guarded(|| {
            let ty = parse_type(&input::plain_type(&input::text(ty, "type").ok()?))?;
            let packed = input::items(&packed, "packed").ok()?;
            let mut reader = Reader::new(packed);
            ty.take(&mut reader).and_then(|_| reader.finish()).ok()?;
            json::write_packed(&ty, packed, MAX_JSON_BYTES).ok()
        });
        give(text, out, room)
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn reprise_read_refusal(
    error: *const abi::Error,
    variant: Text,
    out: *mut u8,
    room: usize,
) -> isize {
    // SAFETY: as the header requires.
    unsafe {
        let packed = guarded(|| {
            let error = error
                .as_ref()
                .filter(|it| input::text(it.failure, "failure").as_deref() == Ok("Error"))?;
            let message = str::from_utf8(input::items(&error.message, "message").ok()?).ok()?;
            read_refusal(message, &input::text(variant, "variant").ok()?)
        });
        give(packed, out, room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::abi::{EventKind, Outcome};

    #[test]
    fn a_panic_does_not_reach_the_game_and_its_request_is_refused() {
        let mut handle = Handle::connect(Err(closed()));
        assert_eq!(handle.poll().map(|it| it.kind), Some(EventKind::Closed));

        // SAFETY: the handle is this thread's.
        let (count, request) = unsafe {
            let count: usize = with(&raw mut handle, |_| panic!("a bug"));
            (
                count,
                ask(&raw mut handle, ErrorCode::BadQuery, || panic!("a bug")),
            )
        };

        let settled = handle.poll().unwrap();
        assert_eq!(
            (count, settled.request, settled.outcome),
            (0, request, Outcome::Refused)
        );
    }
}
