//! The main thread's part: it writes the node's reports, so that a blocked terminal stalls no
//! actor, and decides when the process ends.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::{io, thread};

use anyhow::{Error, Result, anyhow};
use reprise_node::{ReplicatorEvent, Report, Severity};
use reprise_types::Escaped;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::front::http::Front;
use crate::front::metrics::Gauges;
use crate::limits;
use crate::runtime::mailbox::Mailbox;
use crate::settings::Settings;
use crate::storage::disk::FoundingNotes;

/// How the other threads reach the main one.
#[derive(Clone)]
pub(crate) struct Supervisor(UnboundedSender<Result<Report>>);

/// Reports, until an error ends the node.
pub(crate) struct Reports {
    receiver: UnboundedReceiver<Result<Report>>,
    gauges: Arc<Gauges>,
    notes: FoundingNotes,
}

/// Why a node has stopped, if it has not failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was asked to.
    Stopped,
    /// Its id has been retired, or its disk declared lost.
    Dismissed,
    /// What it holds in memory is of no use, so it should start again.
    Again,
}

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];

/// Whether one of those has come, even if the node was no longer there to hear it.
static IS_ASKED_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// For a process that is about to replace itself, and would forget that it has been asked to stop.
/// From now on such a signal ends it at once.
pub fn may_start_again() -> bool {
    for signal in STOP_SIGNALS {
        // SAFETY: the default action runs none of our code.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    !IS_ASKED_TO_STOP.load(Ordering::SeqCst)
}

impl Supervisor {
    pub(crate) fn new(gauges: Arc<Gauges>, settings: &Settings) -> (Self, Reports) {
        let (sender, receiver) = unbounded_channel();
        (
            Self(sender),
            Reports {
                receiver,
                gauges,
                notes: settings.founding.clone(),
            },
        )
    }

    pub(crate) fn report(&self, report: Report) {
        // If nobody is listening, the process is already exiting.
        _ = self.0.send(Ok(report));
    }

    /// Ends the node.
    pub(crate) fn fail(&self, error: Error) {
        _ = self.0.send(Err(error));
    }

    /// Starts a thread that the node cannot live without.
    pub(crate) fn spawn(
        &self,
        name: &'static str,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let sender = self.0.clone();
        let watched = move || {
            let error: Error = match catch_unwind(AssertUnwindSafe(work)) {
                Ok(Ok(())) => return,
                Ok(Err(error)) => error,
                Err(panic) => anyhow!(panic_message(&*panic)),
            };
            _ = sender.send(Err(error.context(format!("the {name} thread failed"))));
        };
        let builder = thread::Builder::new().name(name.to_owned());
        let builder = builder.stack_size(limits::STACK_BYTES);
        builder.spawn(watched).map(drop)
    }
}

impl Reports {
    /// Serves the public port, and returns when the process should exit.
    pub(crate) async fn supervise(
        mut self,
        front: Arc<Front>,
        listener: TcpListener,
        replicator: &Mailbox<ReplicatorEvent>,
    ) -> Result<Exit> {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        for signal in STOP_SIGNALS {
            signal_hook::flag::register(signal, IS_ASKED_TO_STOP.clone())?;
        }
        let accepting = tokio::spawn(front.clone().serve(listener));
        tokio::select! {
            ended = self.until_drained() => return ended,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }

        tracing::info!("asked to stop; handing over");
        accepting.abort();
        replicator.post([ReplicatorEvent::HandOver]);
        let finished = async { tokio::join!(self.until_drained(), front.close()) };
        let Ok((ended, _closed)) = timeout(limits::HAND_OVER_TIMEOUT, finished).await else {
            tracing::warn!("stopping, though not everything has been handed over");
            return Ok(Exit::Stopped);
        };
        sleep(limits::EXIT_GRACE).await;
        ended.map(|_| Exit::Stopped)
    }

    async fn until_drained(&mut self) -> Result<Exit> {
        while let Some(report) = self.receiver.recv().await.transpose()? {
            self.gauges.note(&report);
            if let Report::Founding(id) = report {
                self.notes.keep(id);
            }
            let (event, world) = report.subject();
            let world = world.and_then(|world| self.gauges.actors.name(world));
            let text = Escaped(&report);
            match report.severity() {
                Severity::Info => tracing::info!(event, world, "{text}"),
                Severity::Warning => tracing::warn!(event, world, "{text}"),
                Severity::Error => tracing::error!(event, world, "{text}"),
            }
            match report {
                Report::Drained => break,
                Report::Retired | Report::DeclaredLost => return Ok(Exit::Dismissed),
                Report::Outgrown | Report::Restored => return Ok(Exit::Again),
                _ => {}
            }
        }
        Ok(Exit::Stopped)
    }
}

pub(crate) fn panic_message(panic: &(dyn Any + Send)) -> String {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or_else(|| panic.downcast_ref().copied());
    message.unwrap_or("it panicked").to_owned()
}
