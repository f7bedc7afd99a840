//! The thread that reads the log back, slowly, so that damage is found while memory can still mend it.

use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use reprise_wal::{Flaw, Log, LogError, Scrub};

use crate::limits;
use crate::runtime::supervisor::Supervisor;

/// The log thread's end of the conversation.
pub(crate) struct Scrubber {
    passes: Sender<Scrub>,
    news: Receiver<News>,
}

enum News {
    Ready,
    Found(Flaw),
}

impl Scrubber {
    pub(crate) fn start(supervisor: &Supervisor) -> io::Result<Self> {
        let ((passes, to_make), (tell, news)) = (mpsc::channel(), mpsc::channel());
        supervisor.spawn("scrubber", move || {
            scrub(&to_make, &tell);
            Ok(())
        })?;
        Ok(Self { passes, news })
    }

    /// Acts on what the thread has said, without waiting for it.
    pub(super) fn attend(&self, log: &mut Log) -> Result<(), LogError> {
        for news in self.news.try_iter() {
            match news {
                News::Ready => _ = self.passes.send(log.scrub()),
                News::Found(flaw) => {
                    if let Some(file) = log.rewrite(flaw)? {
                        tracing::error!(
                            "{file} is damaged. Nothing is lost, since it is being written again \
                             from memory, but this disk may be failing"
                        );
                    }
                }
            }
        }
        Ok(())
    }
}

/// Ends when the log's thread does.
fn scrub(passes: &Receiver<Scrub>, news: &Sender<News>) -> Option<()> {
    loop {
        thread::sleep(limits::SCRUB_REST);
        news.send(News::Ready).ok()?;
        for step in passes.recv().ok()? {
            if let Some(flaw) = step {
                news.send(News::Found(flaw)).ok()?;
            }
            thread::sleep(limits::SCRUB_PAUSE);
        }
    }
}
