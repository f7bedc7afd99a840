//! Taking back what a state has told others, once it has been found wrong.
//!
//! A world's clients may have taken its rows to other nodes, so a doubt is logged, at which every node
//! has such views loaded again. The directory's state has spoken only to this node's gateways.
//!
//! A doubt that is owed is noted in an empty file, so that the next process asks for it if this one ends.

use reprise_actor::{Fault, Pending, ToGateway};
use reprise_limits::Retry;
use reprise_types::input::Input;
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, LogIndex, Position, WorldId};
use reprise_wal::Folder;

use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::host::requests::{DirectoryNews, HostRequest};

#[derive(Default)]
pub(crate) struct Retraction {
    /// The last entry that a wrong state was given, until a doubt has been seen after it.
    owed_after: Option<LogIndex>,
    /// Each primary is asked at once. Only a copy that serves again can tell that it must ask again.
    is_urgent: bool,
    asked_in: Epoch,
    retry: Retry,
    /// Whether the file is there, once that is known.
    is_noted: Option<bool>,
    noting: Option<Pending<bool>>,
}

impl Retraction {
    pub(super) fn begin(&mut self, fault: &Fault, delivery: &Delivery, context: &mut Context<'_>) {
        if context.world != WorldId::DIRECTORY {
            self.owed_after = self.owed_after.max(Some(delivery.delivered()));
            // Every copy may have stopped at the same input, and then none could run a doubt.
            self.is_urgent |= fault.place.is_none();
            self.asked_in = Epoch(0);
            context.again();
            return;
        }
        let host = &context.host;
        let is_corrupted = !host.agreed_directory.is_intact() || !host.directory.is_intact();
        if is_corrupted {
            context.request(HostRequest::Directory(DirectoryNews::Corrupted));
        }
        let host = &context.host;
        // A directory snapshot that nothing speaks against is better than none at all.
        let is_suspect = is_corrupted || fault.divergence.is_some();
        if (is_suspect || host.agreed_directory.position() > Position(0))
            && !planted("keep-wrong-listing")
        {
            let state = delivery.progress().generation;
            let news = || ToGateway::Withdrawn(state, host.agreed_directory.clone());
            (host.process).tell_gateways(context.world, context.effects, news);
        }
    }

    /// Settles what is owed, and keeps the file in step with that. The log ends at `last`.
    pub(crate) fn review(
        &mut self,
        last: LogIndex,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        if let Some(is_there) = self.noting.as_ref().and_then(Pending::take) {
            self.noting = None;
            if self.is_noted.replace(is_there).is_none() && is_there {
                reached("node: a doubt is owed since before a restart");
                self.owed_after = Some(last);
            }
        }
        // The log may have been cut back, and a doubt at its new end will do.
        let doubted = delivery.progress().checks.doubted;
        self.owed_after = (self.owed_after.map(|it| it.min(last))).filter(|it| *it >= doubted);
        let is_owed = self.owed_after.is_some();
        self.is_urgent &= is_owed;

        if context.world != WorldId::DIRECTORY
            && self.noting.is_none()
            && self.is_noted != Some(is_owed)
        {
            let (folder, name) = (context.folder(), format!("doubt-{}", context.world));
            let wanted = self.is_noted.map(|_| is_owed);
            self.noting =
                Some(context.spawn("note a doubt", move || note(&*folder, &name, wanted)));
        }
    }

    /// Whether it is known that nothing is owed.
    pub(super) fn is_settled(&self) -> bool {
        self.owed_after.is_none() && self.is_noted == Some(false)
    }

    /// The doubt to propose, if one is due. The world must have a primary.
    pub(crate) fn advance(
        &mut self,
        is_serving: bool,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> Option<Input> {
        self.owed_after?;
        let is_urgent = self.is_urgent && self.asked_in < epoch;
        if is_urgent {
            self.retry.reset();
        }
        let wait = context.tuning().input_retry;
        let is_due = (is_urgent || is_serving) && self.retry.fire(wait, context);
        is_due.then(|| {
            reached("node: a copy that was wrong has a doubt logged");
            self.asked_in = epoch;
            Input::InvalidateViews
        })
    }
}

/// Makes the file, removes it, or only looks. Says whether it is to be taken as there.
fn note(folder: &dyn Folder, name: &str, wanted: Option<bool>) -> bool {
    // If the disk fails, this process still knows what it owes.
    let _ = match wanted {
        None => return folder.open(name).is_ok(),
        Some(true) => folder.create(name).and_then(|_| folder.sync()),
        Some(false) => folder.remove(name),
    };
    wanted == Some(true)
}
