//! The functions that a module may import, which [`abi`] describes.
//!
//! Each pays from the same budget as the module's own instructions, trusts none of its arguments,
//! and marks the cards that it writes to.

mod boxes;
mod budget;
mod guest;
mod messages;
pub(crate) mod outside;
mod tables;

use std::cell::Cell;
use std::sync::Arc;

use reprise_store::Store;
use reprise_types::limits::MAX_RESULT_BYTES;
use reprise_types::{Bytes, Failure, LogLevel, Position, Revision, Sequence, SessionId, abi};
use wasmtime::{Caller, Engine, Linker};

use self::guest::Guest;
use crate::memories::{self, Memories};
use crate::verdict::{Stopped, misuse};
use crate::{Ending, Event, price};

/// What the imports work on during a call.
pub(crate) struct Host {
    pub(crate) memories: Memories,
    /// The world's store during a call, and an empty one otherwise.
    pub(crate) store: Box<Store>,
    pub(crate) rows_read: Cell<u32>,
    pub(crate) input: Vec<u8>,
    /// An interpreter's script while it is prepared, and empty otherwise.
    pub(crate) script: Vec<u8>,
    /// What the transaction's seed is derived from.
    pub(crate) seed: ([u8; 16], Position),
    pub(crate) revision: Revision,
    /// Whether the call is of a migration function, whose effects no world would keep.
    pub(crate) sees_only_its_row: bool,
    pub(crate) session: Option<SessionId>,
    pub(crate) sequence: Option<Sequence>,
    pub(crate) endings: Vec<Ending>,
    /// The instance's, during a call of a module that imports `outside`.
    pub(crate) outside: Option<Box<outside::OutsideCall>>,
    pub(crate) events: Vec<Event>,
    pub(crate) event_bytes: usize,
    pub(crate) logs: Vec<(LogLevel, String)>,
    /// What the module last gave to `finish`.
    pub(crate) outcome: Result<Bytes, Failure>,
    pub(crate) max_result_bytes: usize,
    /// What a profiler's run lacks of the call's budget. The module is not told, so that it does as it will in earnest.
    pub(crate) withheld_fuel: i64,
    /// The work that the call's imports have done.
    pub(crate) import_work: i64,
    /// The import whose own work used up the budget.
    pub(crate) last_import: Option<&'static str>,
}

impl Host {
    pub(crate) fn new() -> Self {
        Self {
            memories: Memories::none(),
            store: Box::new(Store::new(Arc::default())),
            rows_read: Cell::new(0),
            input: Vec::new(),
            script: Vec::new(),
            seed: Default::default(),
            revision: Revision::FIRST,
            sees_only_its_row: false,
            session: None,
            sequence: None,
            endings: Vec::new(),
            outside: None,
            events: Vec::new(),
            event_bytes: 0,
            logs: Vec::new(),
            outcome: Ok(Bytes::new()),
            max_result_bytes: MAX_RESULT_BYTES,
            withheld_fuel: 0,
            import_work: 0,
            last_import: None,
        }
    }

    /// Fails unless the call is in a world, and so has `what` to use.
    #[inline(always)]
    fn check_reach(&self, what: &str) -> Result<(), Failure> {
        match self.sees_only_its_row {
            false => Ok(()),
            true => Err(misuse(format_args!(
                "used {what} in a migration function, which sees only its row; use an upgrade reducer for that"
            ))),
        }
    }
}

/// Defines every import. The rewriting pass has its own list of their types, to refuse others by.
pub(crate) fn linker(engine: &Engine) -> wasmtime::Result<Linker<Host>> {
    let mut linker = Linker::new(engine);
    macro_rules! import {
        ($name:ident($($parameter:ident),*) as $($argument:expr),*) => {
            let import = |caller: Caller<'_, Host>, $($parameter: u32),*| {
                serve(caller, stringify!($name), |host, guest| host.$name(guest, $($argument),*))
            };
            linker.func_wrap(abi::IMPORTS, stringify!($name), import)?;
        };
    }

    import!(script(out, room) as (out, room));
    import!(input(out) as out);
    import!(seed(out) as out);
    import!(session() as);
    import!(end_sessions(player, text, length) as player, (text, length));
    import!(
        get(table, index, key, length, out, room) as (table, index),
        (key, length),
        (out, room)
    );
    import!(count(table) as table);
    import!(
        insert(table, row, length, number) as table,
        (row, length),
        number
    );
    import!(update(table, row, length) as table, (row, length));
    import!(upsert(table, row, length) as table, (row, length));
    import!(delete(table, key, length) as table, (key, length));
    import!(emit(table, row, length) as table, (row, length));
    outside::define(&mut linker).and_then(|()| budget::define(&mut linker))?;
    import!(log(level, text, length) as level, (text, length));
    import!(finish(how, bytes, length) as how, (bytes, length));
    import!(panic(text, length) as (text, length));
    import!(scan(
        table, index, flags, lower, lower_length, upper, upper_length, after, after_length,
        out, room, max_rows
    ) as tables::Scan {
        index: (table, index),
        flags,
        lower: (lower, lower_length),
        upper: (upper, upper_length),
        after: (after, after_length),
        out: (out, room),
        max_rows,
    });
    import!(scan_box(
        table, index, flags, lower, lower_length, upper, upper_length, after, after_length,
        out, room, max_rows, offset, bounds, bounds_length
    ) as tables::Scan {
        index: (table, index),
        flags,
        lower: (lower, lower_length),
        upper: (upper, upper_length),
        after: (after, after_length),
        out: (out, room),
        max_rows,
    }, (offset, (bounds, bounds_length)));
    import!(count_range(
        table, index, flags, lower, lower_length, upper, upper_length, after, after_length,
        max_rows, offset, bounds, bounds_length
    ) as tables::Scan {
        index: (table, index),
        flags,
        lower: (lower, lower_length),
        upper: (upper, upper_length),
        after: (after, after_length),
        out: (0, 0),
        max_rows,
    }, (offset, (bounds, bounds_length)));
    Ok(linker)
}

#[inline(always)]
fn serve<T>(
    mut caller: Caller<'_, Host>,
    name: &'static str,
    import: impl FnOnce(&mut Host, &mut Guest<'_>) -> Result<T, Failure>,
) -> wasmtime::Result<T> {
    let (memory, mut panel, host) = memories::split(&mut caller);
    host.memories.check_floor()?;

    let fuel_before = panel.fuel();
    let mut guest = Guest::new(memory, fuel_before);
    let result = (guest.pay(price::HOST_CALL)).and_then(|()| import(host, &mut guest));
    let (fuel, written) = guest.finish();

    panel.set_fuel(fuel);
    host.import_work += fuel_before - fuel;
    if let Some(written) = written {
        panel.mark(written);
    }
    result.map_err(|failure| {
        host.last_import = (fuel_before >= 0).then_some(name);
        Stopped(failure).into()
    })
}
