//! Unsent log belongs to the node, and not to the copy. Before a copy gives up committed entries that it has not seen
//! archived, be it for a peer's snapshot, a new era or its own end, it hands them to the node's
//! [spools](crate::host::spools) under their life.
//!
//! That waits for the disk, and never for the archive. If the disk has no room, the node keeps them in memory.

use std::sync::Arc;

use reprise_actor::{ArchiveNews, Archiving, Pending, Report};
use reprise_archive::{Destination, Spooled, Timeline};
use reprise_replication::Log;
use reprise_replication::rules::era;
use reprise_types::outside::Address;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, WorldId};

use super::Archiver;
use super::gather::Gatherer;
use super::spooler::spool_of;
use crate::host::backlog::Share;
use crate::host::context::Context;
use crate::host::requests::HostRequest;
use crate::host::spools::Segment;

/// What a handover needs to know of its copy.
pub(crate) struct Parting<'a> {
    pub log: &'a Log,
    pub commit: LogIndex,
    pub epoch: Epoch,
    /// The last entry that the copy has run.
    pub run: LogIndex,
    /// As the copy's log has it.
    pub nonce: Option<u64>,
    /// As its state has it.
    pub address: &'a Address,
}

/// How much of its log a copy hands over. A restore to the end of an archive must meet no input that cannot be run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    /// What the copy has run itself.
    Run,
    /// All that is committed, since another copy has run it, or the archive's end will stay where it is.
    Committed,
}

#[derive(Default)]
pub(super) struct Handover {
    /// An era, and the last entry that the copy had run in it. Once a later era has begun, that may be what has
    /// committed any further ones.
    run: Option<(u64, LogIndex)>,
    /// The last entry of that life that the node has been given.
    handed: Option<(Timeline, LogIndex)>,
    gatherer: Gatherer,
    /// A segment, and whether the disk has taken it.
    writing: Option<(Segment, Pending<bool>)>,
}

impl Parting<'_> {
    /// The era that has committed all of the log that is committed, if it is still the copy's.
    fn era(&self) -> Option<u64> {
        let committed = self.log.at(self.commit).map(|it| era(it.epoch));
        committed.filter(|it| *it == era(self.epoch))
    }
}

impl Archiver {
    /// Notes how far the copy has come. Returns whether it has followed a new era, and has yet to hand the last one over.
    pub(crate) fn has_left_its_era(&mut self, copy: &Parting<'_>) -> bool {
        let run = &mut self.handover.run;
        let has_left = run.is_some_and(|it| it.0 < era(copy.epoch));
        if !has_left {
            *run = (*run).max(copy.era().map(|era| (era, copy.run.min(copy.commit))));
        }
        has_left
    }

    /// Goes on handing over what the archive may lack. Returns whether that is done, so that the copy may let go of it.
    pub(crate) fn hand_over(
        &mut self,
        copy: &Parting<'_>,
        extent: Extent,
        context: &mut Context<'_>,
    ) -> bool {
        let process = context.host.process.clone();
        let has_left_its_era = self.has_left_its_era(copy);
        if let Some(settings) = &process.config.archiving {
            self.collect_spooled(settings, context);
            if self.spooler.is_busy() || !self.collect_handed(settings, context) {
                return false;
            }
            let committed = copy
                .era()
                .filter(|_| extent == Extent::Committed && !has_left_its_era);
            let end = committed
                .map(|era| (era, copy.commit))
                .or(self.handover.run);
            if let Some((era, last)) = end.filter(|_| self.is_liable(context))
                && let Some(to) = self.destination(era, copy, context)
                && let Some((log, entries)) = self.unsent(to.life, last, copy.log)
            {
                self.hand_segment(to, log, entries, settings, context);
                return false;
            }
        }
        if has_left_its_era {
            self.handover.run = None;
            // The new era may have a log of its own to hand over.
            context.again();
        }
        !has_left_its_era
    }

    /// A copy that has just restarted may have to give its log up before its first turn at archiving.
    fn is_liable(&self, context: &Context<'_>) -> bool {
        self.is_on_duty
            || context.votes() && (context.world != WorldId::DIRECTORY || self.known.is_some())
    }

    /// If the world's name is not known yet, the sender asks the directory for it.
    fn destination(
        &self,
        era: u64,
        copy: &Parting<'_>,
        context: &Context<'_>,
    ) -> Option<Destination> {
        let Destination { world, life } = match &self.archive {
            Some(archive) => archive.destination(),
            None => {
                let life =
                    Timeline::first(copy.nonce.filter(|_| context.world != WorldId::DIRECTORY)?);
                let own = (copy.address.nonce == life.nonce).then(|| copy.address.name.clone());
                let listed = context.host.directory.name_and_life(context.world);
                let world = own.or(listed.filter(|it| it.1 == life).map(|it| it.0));
                Destination { world, life }
            }
        };
        let lives = self
            .known
            .map(|it| it.life)
            .into_iter()
            .chain([(life.era, life.branch)]);
        let branch = lives
            .filter(|it| it.0 == era)
            .map(|it| it.1)
            .max()
            .unwrap_or(0);
        let life = Timeline {
            era,
            branch,
            ..life
        };
        Some(Destination { world, life })
    }

    /// The first entries up to `last` that neither that life nor the node is known to have, and the run that holds them.
    fn unsent<'a>(
        &self,
        life: Timeline,
        last: LogIndex,
        log: &'a Log,
    ) -> Option<(&'a Log, (LogIndex, LogIndex))> {
        let handed = self
            .handover
            .handed
            .filter(|it| it.0 == life)
            .map(|it| it.1);
        let (salvaged, settled) = match self.life() == Some(life) {
            true => (self.salvage.settled(), self.log.settled()),
            false => Default::default(),
        };
        // A later life that had the first entry would begin there, and be left with the hole.
        let salvaged = salvaged.max(LogIndex((life.era > 0).into()));
        let mut runs = (log.earlier().iter().map(|it| (it, salvaged))).chain([(log, settled)]);
        runs.find_map(|(run, settled)| {
            let after = settled
                .max(run.base().index)
                .max(handed.unwrap_or_default());
            let last = last.min(run.last().index);
            (after < last).then_some((run, (after, last)))
        })
    }

    fn hand_segment(
        &mut self,
        to: Destination,
        log: &Log,
        entries: (LogIndex, LogIndex),
        settings: &Archiving,
        context: &mut Context<'_>,
    ) {
        let Some(stretch) = self
            .handover
            .gatherer
            .gather(entries, log, settings, context)
        else {
            return;
        };
        reached("node: a copy hands its unsent log to the node");
        self.handover.handed = Some((to.life, stretch.last()));
        let segment = Arc::new((to, stretch));
        if context.host.is_disk_full(context.config().node) {
            context.again();
            return self.keep_in_memory(segment, settings, context);
        }
        let (spool, kept) = (spool_of(context), segment.clone());
        let keep = move || spool.keep(&kept.0, Spooled::HandedOver, &kept.1).is_ok();
        self.handover.writing = Some((segment, context.spawn("hand the log over", keep)));
    }

    /// Returns whether no segment is being written.
    fn collect_handed(&mut self, settings: &Archiving, context: &mut Context<'_>) -> bool {
        let Some(is_kept) = self.handover.writing.as_ref().and_then(|it| it.1.take()) else {
            return self.handover.writing.is_none();
        };
        let (segment, _) = self
            .handover
            .writing
            .take()
            .expect("its job has just ended");
        context.request(HostRequest::Spooled);
        match is_kept {
            true => context.discard(segment),
            false => self.keep_in_memory(segment, settings, context),
        }
        true
    }

    /// A handover may be left unfinished, if the copy turns out to go on as it is.
    pub(super) fn finish_handing(&mut self, context: &mut Context<'_>) {
        if self.handover.writing.is_some()
            && let Some(settings) = &context.host.process.clone().config.archiving
        {
            self.collect_handed(settings, context);
        }
    }

    fn keep_in_memory(
        &mut self,
        segment: Segment,
        settings: &Archiving,
        context: &mut Context<'_>,
    ) {
        let (world, last) = (context.world, segment.1.last());
        let bytes = segment
            .1
            .entries
            .iter()
            .map(|it| it.data.len() as u64)
            .sum();
        // The log's own share is about to go.
        self.share.set(0, &context.host.backlog);
        let mut share = Share::default();
        if share.set(bytes, &context.host.backlog) > settings.backlog_bytes {
            return self.report_forsaken(last, context);
        }
        reached("node: log that is handed over waits in memory");
        context.request(HostRequest::SpoolInMemory(segment, share));
        let news = ArchiveNews::OnlyInMemory(last);
        context.report(Report::Archive { world, news });
    }
}
