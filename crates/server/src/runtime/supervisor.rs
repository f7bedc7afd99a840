//! The main thread's part: it logs the node's reports, and decides when the process ends.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::{io, thread};

use anyhow::{Error, Result, anyhow};
use reprise_node::{ReplicatorEvent, Report, Severity};
use reprise_os::fs::HeldFolder;
use reprise_os::signal::{HANG_UP, Listener, STOP_SIGNALS, stop_at_once};
use reprise_types::Escaped;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::clock;
use super::log_pacing::LogPacing;
use crate::front::http::Front;
use crate::front::metrics::Gauges;
use crate::limits;
use crate::runtime::code_cache;
use crate::runtime::mailbox::Mailbox;
use crate::settings::Settings;
use crate::storage::disk::{FoundingNotes, is_mark_about_to_go};

/// How the other threads reach the main one.
#[derive(Clone)]
pub(crate) struct Supervisor(UnboundedSender<Result<Report>>);

/// Reports, until an error ends the node.
pub(crate) struct Reports {
    receiver: UnboundedReceiver<Result<Report>>,
    pacing: LogPacing,
    gauges: Arc<Gauges>,
    notes: FoundingNotes,
    has_mark: bool,
    data: HeldFolder,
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

/// Whether a signal to stop has come, even if the node was no longer there to hear it.
static IS_ASKED_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// For a process that is about to replace itself, and would forget that it has been asked to stop.
/// From now on such a signal ends it at once.
pub fn may_start_again() -> bool {
    stop_at_once();
    !IS_ASKED_TO_STOP.load(Ordering::SeqCst)
}

impl Supervisor {
    pub(crate) fn new(
        gauges: Arc<Gauges>,
        settings: &Settings,
        data: HeldFolder,
    ) -> (Self, Reports) {
        let (sender, receiver) = unbounded_channel();
        (
            Self(sender),
            Reports {
                pacing: LogPacing::default(),
                receiver,
                gauges,
                notes: settings.founding.clone(),
                has_mark: settings.mark_folder.is_some(),
                data,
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
        let [terminate, interrupt] = STOP_SIGNALS.map(Listener::new);
        let (mut terminate, mut interrupt) = (terminate?, interrupt?);
        // Hooks for logs and certificates send this, and it would otherwise kill the node.
        let _hangup = HANG_UP.map(Listener::new).transpose()?;
        for signal in STOP_SIGNALS {
            signal_hook::flag::register(signal, IS_ASKED_TO_STOP.clone())?;
        }
        tokio::spawn(front.clone().serve(listener));
        tokio::select! {
            ended = self.until(|_| false) => return ended,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }

        tracing::info!("asked to stop; handing over");
        let deadline = Instant::now() + limits::LAST_ANSWER_TIMEOUT;
        replicator.post([ReplicatorEvent::HandOver]);
        let drained = self.until(|it| matches!(it, Report::Drained));
        let drained = timeout(limits::HAND_OVER_TIMEOUT, drained);
        match tokio::join!(drained, timeout_at(deadline, front.close())) {
            (Ok(Err(error)), _) => return Err(error),
            (Ok(_), Ok(())) => {}
            _ => tracing::warn!("stopping, though not everything has been handed over"),
        }
        if timeout_at(deadline, front.finish_answers()).await.is_err() {
            tracing::warn!("stopping, though not every answer has been sent");
        }

        let expects_reboot = !self.has_mark || is_mark_about_to_go().await;
        replicator.post([ReplicatorEvent::Stop { expects_reboot }]);
        let stopped = self.until(|it| matches!(it, Report::Exiting { .. }));
        if let Ok(ended) = timeout(limits::NOTE_TIMEOUT, stopped).await {
            ended?;
            sleep(limits::EXIT_GRACE).await;
        }
        Ok(Exit::Stopped)
    }

    /// Meanwhile it logs any summary that falls due.
    async fn next(&mut self) -> Option<Result<Report>> {
        loop {
            let now = clock::steady();
            for (gist, count) in self.pacing.take_summary(now) {
                let text = Escaped(&gist);
                tracing::warn!(event = "omitted", "{count} more changes of copies: {text}");
            }
            let Some(due) = self.pacing.deadline() else {
                return self.receiver.recv().await;
            };
            if let Ok(report) = timeout(due.since(now), self.receiver.recv()).await {
                return report;
            }
        }
    }

    fn log(&self, report: &Report) {
        let (event, world) = report.subject();
        let world = world.and_then(|world| self.gauges.actors.name(world));
        let text = Escaped(report);
        match report.severity() {
            Severity::Info => tracing::info!(event, world, "{text}"),
            Severity::Warning => tracing::warn!(event, world, "{text}"),
            Severity::Error => tracing::error!(event, world, "{text}"),
        }
    }

    async fn until(&mut self, is_awaited: fn(&Report) -> bool) -> Result<Exit> {
        while let Some(report) = self.next().await.transpose()? {
            self.gauges.note(&report);
            match report {
                Report::Founding(id) => self.notes.keep(id),
                Report::Rebuilding { .. } | Report::Stopped { .. } => {
                    code_cache::clear(self.data.path())
                }
                _ => {}
            }
            if self.pacing.admit(&report, clock::steady()) {
                self.log(&report);
            }
            match report {
                _ if is_awaited(&report) => break,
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
