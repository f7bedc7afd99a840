//! A node's log, which goes to standard error. A thread of its own writes it, so that a reader who has
//! stalled holds up nothing else.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{panic, process, thread};

/// The lines that may wait for the reader. Any more are dropped, and counted.
const MAX_WAITING_LINES: u64 = 1 << 16;
/// How long a process that is ending waits for the reader.
const LAST_LINES_TIMEOUT: Duration = Duration::from_secs(1);

static LINES: LazyLock<Sender<Vec<u8>>> = LazyLock::new(|| {
    // A bounded channel would take the memory for all its lines at once.
    let (sender, lines) = channel();
    thread::spawn(move || write_lines(&lines));
    sender
});
static QUEUED: AtomicU64 = AtomicU64::new(0);
static WRITTEN: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum LogFormat {
    /// A line for people
    Text,
    /// An object on each line, with `timestamp`, `level`, `message`, `event` and `world`
    Json,
}

impl LogFormat {
    pub(super) fn install(self) {
        let logger = tracing_subscriber::fmt().with_target(false);
        let logger = logger.with_writer(|| Queue).log_internal_errors(false);
        match self {
            Self::Text => logger.init(),
            Self::Json => logger.json().flatten_event(true).init(),
        }
        // A thread that has failed must get as far as ending the node.
        panic::set_hook(Box::new(|panic| {
            let (thread, trace) = (thread::current(), Backtrace::capture());
            let name = thread.name().unwrap_or_default();
            enqueue(match trace.status() {
                BacktraceStatus::Captured => format!("thread '{name}' {panic}\n{trace}").into(),
                _ => format!("thread '{name}' {panic}\n").into(),
            });
            flush();
        }));
    }
}

/// Waits a little for the lines so far to be written.
pub(super) fn flush() {
    let (queued, began) = (QUEUED.load(Relaxed), Instant::now());
    while WRITTEN.load(Relaxed) < queued && began.elapsed() < LAST_LINES_TIMEOUT {
        thread::sleep(Duration::from_millis(1));
    }
}

/// For a node that has failed. It exits even if the reason cannot be printed.
pub(super) fn exit_soon() {
    thread::spawn(|| {
        thread::sleep(2 * LAST_LINES_TIMEOUT);
        process::exit(1);
    });
}

/// Takes a whole line with each write.
struct Queue;

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        enqueue(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn enqueue(line: Vec<u8>) {
    let waiting = QUEUED.load(Relaxed).saturating_sub(WRITTEN.load(Relaxed));
    match waiting < MAX_WAITING_LINES && LINES.send(line).is_ok() {
        true => QUEUED.fetch_add(1, Relaxed),
        false => DROPPED.fetch_add(1, Relaxed),
    };
}

fn write_lines(lines: &Receiver<Vec<u8>>) {
    for line in lines {
        _ = io::stderr().write_all(&line);
        let has_caught_up = WRITTEN.fetch_add(1, Relaxed) + 1 >= QUEUED.load(Relaxed);
        if has_caught_up && let dropped @ 1.. = DROPPED.swap(0, Relaxed) {
            tracing::warn!(
                "{dropped} lines of this log were dropped, since nothing was reading it"
            );
        }
    }
}
