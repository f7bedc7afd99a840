//! Sends panics and the `log` crate's lines to the host.

use std::panic::{self, PanicHookInfo};

use log::{Level, LevelFilter, Log, Metadata, Record};
use reprise_types::LogLevel;
use reprise_types::abi::host;

struct Logger;

pub(super) fn install() {
    panic::set_hook(Box::new(report_panic));
    log::set_logger(&Logger).expect("nothing runs before the module is prepared");
    log::set_max_level(LevelFilter::Debug);
}

fn report_panic(panic: &PanicHookInfo<'_>) {
    let message = panic.payload_as_str().unwrap_or("the reducer panicked");
    let text = match panic.location() {
        Some(place) => format!("{message}, at {place}"),
        None => message.to_owned(),
    };
    // SAFETY: the pointer is good for its length.
    unsafe { host::panic(text.as_ptr(), text.len() as u32) }
}

impl Log for Logger {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &Record<'_>) {
        let level = match record.level() {
            Level::Trace | Level::Debug => LogLevel::Debug,
            Level::Info => LogLevel::Info,
            Level::Warn => LogLevel::Warn,
            Level::Error => LogLevel::Error,
        };
        let text = record.args().to_string();
        // SAFETY: the pointer is good for its length.
        unsafe { host::log(level as u32, text.as_ptr(), text.len() as u32) }
    }

    fn flush(&self) {}
}
