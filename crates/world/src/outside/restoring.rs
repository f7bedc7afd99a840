//! Carrying a world's dealings with the outside into a restored world, whose outbox is then held.

use reprise_types::input::Restoration;
use reprise_types::outside::{Address, Order, Provenance, StreamId, Target};
use reprise_types::probe::planted;
use reprise_types::{Bytes, Digest, Features, Revision, Timestamp, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::inbox::Inbox;
use super::webhooks::DeliveryId;
use super::{FailedOutcome, Lineage, Outgoing, Outside};
use crate::limits::{
    MAX_EXCEPTIONS, MAX_FAILED_OUTBOX_BYTES, MAX_OUTBOX_BYTES, MAX_REASON_BYTES,
    MAX_RESTORE_MARK_BYTES,
};

/// The setting by which revision 7 marked a world until all that were restored with it were open.
pub const RESTORE_SETTING: &str = "reprise-restore";

/// One piece of the state. These are in logs, so add variants last.
#[derive(Serialize, Deserialize)]
enum Piece {
    Order(Order),
    Outgoing(Outgoing),
    Failed(FailedOutcome),
    Inbox(StreamId, Inbox),
    Forgotten(Timestamp),
    Delivery(Timestamp, DeliveryId),
    Predecessor(u64),
    MayBeFork,
}

fn steps(pieces: impl Iterator<Item = Piece>, step_bytes: usize) -> Vec<Restoration> {
    let pieces = Vec::from_iter(pieces.map(|it| wire::encode(&it)));
    let steps = crate::game::in_steps(pieces.iter().map(Vec::as_slice), step_bytes);
    steps.map(Restoration::Outside).collect()
}

impl Outside {
    /// The nonce of the history that made the requests in the outbox, if there are any.
    fn origin(&self) -> Option<u64> {
        (self.outbox.waiting() > 0).then(|| self.predecessor.unwrap_or(self.address.nonce))
    }

    /// Adds all that a restore carries to the hash of the tables. With nothing to carry, that stays as it is.
    pub(crate) fn carried_hash(&self, tables: Digest) -> Digest {
        let parts = [
            self.outbox.entries.hash(),
            self.outbox.failed.hash(),
            self.origin().map_or(0, u128::from),
            self.inboxes.by_stream.hash(),
            self.inboxes.forgotten_through.map_or(0, |it| it.0 as u128),
            self.accepted.hash(),
            self.settings.hash(),
            self.secrets.hash(),
            self.webhooks.hash(),
            self.deliveries.hash(),
        ];
        match parts == [0; 10] {
            true => tables,
            false => Digest(xxh3_128(&wire::encode(&(tables, parts)))),
        }
    }

    /// The same for what a match gets from its template.
    pub(crate) fn template_hash(&self, tables: Digest) -> Digest {
        let inherited = Self {
            accepted: self.accepted.clone(),
            settings: self.settings.clone(),
            ..Self::default()
        };
        inherited.carried_hash(tables)
    }

    /// Ends a restore. The messages that the old world had for itself are now for this one, if it has the same name.
    pub(crate) fn succeed(&mut self) {
        if let Some(nonce) = self.predecessor.take() {
            self.outbox.rebind(&self.address.name, nonce, &self.address);
        }
    }

    /// The orders that give another world the same senders and settings.
    fn plain_orders(&self) -> impl Iterator<Item = Order> {
        let accepted = self.accepted().map(|it| Order::Accept(it.clone(), true));
        let settings = self
            .settings()
            .map(|it| Order::Setting(it.0.clone(), Some(it.1.clone())));
        accepted.chain(settings)
    }

    /// The steps that give a match only those. It has sent nothing that it could repeat, so its outbox is not held,
    /// unless this world is a fork or may be one. The match is told so if it can be, and is otherwise just never released.
    pub(crate) fn template(
        &self,
        step_bytes: usize,
        may_be_fork: bool,
        revision: Revision,
    ) -> Vec<Restoration> {
        let is_fork = self.is_fork() && !planted("matches-of-forks-send");
        let is_told = may_be_fork && Features::at(revision).knows_provenance;
        let release = (is_told || !may_be_fork).then_some(Order::Hold(false));
        let orders = self.plain_orders().chain(release).map(Piece::Order);
        let pieces = orders.chain(is_told.then_some(Piece::MayBeFork));
        let mut steps = steps(pieces, step_bytes);
        steps.extend(is_fork.then_some(Restoration::Provenance(Provenance {
            is_fork,
            unsent_after: None,
        })));
        steps
    }

    /// The steps that give a new world all this. A request keeps its stream and number, and so its key.
    pub(crate) fn restoration(&self, step_bytes: usize) -> Vec<Restoration> {
        let secrets = self
            .secrets
            .iter()
            .map(|it| Order::Secret(it.0.clone(), Some(it.1.clone())));
        let webhooks = self
            .webhooks()
            .map(|it| Order::Webhook(it.0.clone(), Some(it.1.clone())));
        // The mark comes last, since it alone may be beyond the limit on their number.
        let is_mark = |it: &Order| matches!(it, Order::Setting(name, _) if name == RESTORE_SETTING);
        let (mark, plain): (Vec<_>, Vec<_>) = self.plain_orders().partition(is_mark);
        let pieces = (plain
            .into_iter()
            .chain(secrets)
            .chain(webhooks)
            .chain(mark)
            .map(Piece::Order))
        .chain(
            self.outbox
                .entries
                .iter()
                .map(|it| Piece::Outgoing(it.1.clone())),
        )
        .chain(self.origin().map(Piece::Predecessor))
        .chain(self.outbox.failed().cloned().map(Piece::Failed))
        .chain(
            self.inboxes
                .by_stream
                .iter()
                .map(|it| Piece::Inbox(*it.0, it.1.clone())),
        )
        .chain(self.inboxes.forgotten_through.map(Piece::Forgotten))
        .chain(
            self.deliveries
                .by_time
                .iter()
                .map(|(it, ())| Piece::Delivery(it.0, it.1)),
        );
        let provenance = self.bequest.map(Restoration::Provenance);
        let doubt = (provenance.is_some() && self.lineage.may_be_fork).then_some(Piece::MayBeFork);
        let mut all = steps(pieces, step_bytes);
        all.extend(provenance);
        all.extend(steps(doubt.into_iter(), step_bytes));
        all
    }

    /// Takes one of those steps. It is its sender's word, so it is held to the usual bounds.
    pub(crate) fn put_back(&mut self, pieces: &[Bytes], revision: Revision) -> Result<(), String> {
        for piece in pieces {
            match wire::decode(piece).map_err(|it| it.to_string())? {
                Piece::Order(Order::Setting(name, Some(mark)))
                    if name == RESTORE_SETTING
                        && mark.len() <= MAX_RESTORE_MARK_BYTES
                        && Features::at(revision).guards_unfinished_restores =>
                {
                    self.settings.insert(name, mark);
                }
                Piece::Order(order) => *self = self.configured(&order)?,
                Piece::Outgoing(outgoing) => {
                    self.check(&outgoing, revision)?;
                    let queue = self.outbox.queue(outgoing.request.target.destination());
                    if queue.is_none_or(|it| it.last < outgoing.number) {
                        self.outbox.push(outgoing);
                    }
                }
                Piece::Failed(failed) => {
                    self.check(&failed.outgoing, revision)?;
                    self.outbox.keep_failed(failed);
                }
                Piece::Inbox(..) if piece.len() > 2 * MAX_EXCEPTIONS * MAX_REASON_BYTES => {
                    return Err("an inbox is larger than any world's".into());
                }
                Piece::Inbox(stream, inbox) => {
                    self.totals.received += 1;
                    self.inboxes.put(stream, inbox);
                }
                Piece::Predecessor(nonce) => self.predecessor = Some(nonce),
                Piece::MayBeFork if Features::at(revision).knows_provenance => {
                    self.lineage.may_be_fork = true;
                }
                Piece::MayBeFork => return Err("that step needs revision 8".into()),
                Piece::Forgotten(time) => self.inboxes.forgotten_through = Some(time),
                Piece::Delivery(time, id) => self.deliveries.add(time, id, revision),
            }
        }
        Ok(())
    }

    fn check(&self, outgoing: &Outgoing, revision: Revision) -> Result<(), String> {
        let most_bytes = match Features::at(revision).restores_failed_outboxes {
            true => MAX_FAILED_OUTBOX_BYTES,
            false => 2 * MAX_OUTBOX_BYTES,
        };
        if self.outbox.bytes() > most_bytes || !(1..1 << 62).contains(&outgoing.number) {
            return Err("the outbox is larger than any world's".into());
        }
        outgoing.request.check()
    }

    /// Whether a request that is not bound is known to have left in no history that counts. The history that made one
    /// of another stream went on. No restore undoes what it then sent to a service.
    pub(crate) fn has_never_left(&self, unbound: &Outgoing) -> bool {
        let target = &unbound.request.target;
        let is_vouched_for = (self.lineage.unsent_after).is_some_and(|it| unbound.number > it);
        Some(unbound.stream) == self.outbox.own_stream(target.destination())
            || is_vouched_for && matches!(target, Target::World { .. })
    }

    /// Readies a replayed state for the next life of its line.
    pub(crate) fn prepare_successor(&mut self, may_be_fork: bool, has_accepted_loss: bool) {
        self.forget_restore_mark();
        self.lineage.may_be_fork = may_be_fork;
        // Its messages to itself then follow the line, whatever name that gets.
        self.outbox
            .bind(&self.address.name, u64::MAX, &self.address);

        let worlds = self.outbox.queues().filter(|it| !it.0.contains('/'));
        let unbound = worlds.flat_map(|it| self.outbox.unbound(it.0, u64::MAX));
        let doubtful = unbound.filter(|it| !self.has_never_left(it));
        let last_doubtful = doubtful.map(|it| it.number).max().unwrap_or(0);
        self.bequest = Some(Provenance {
            is_fork: self.is_fork(),
            unsent_after: (!has_accepted_loss).then_some(last_doubtful),
        });
    }

    pub(crate) fn prepare_for_staging(&mut self, is_sure: bool) {
        self.lineage.may_be_fork |= !is_sure;
        (self.bequest.iter_mut()).for_each(|it| it.is_fork |= is_sure);
    }

    pub(crate) fn take_provenance(&mut self, provenance: Provenance) {
        (self.lineage.is_fork, self.lineage.may_be_fork) = (provenance.is_fork, false);
        if !planted("restores-leave-messages-in-doubt") {
            self.lineage.unsent_after = provenance.unsent_after;
        }
    }

    /// For a restore that has brought no provenance. A copy or a fork needs none, but a template that is still at
    /// revision 7 and the command of an earlier release cannot give one.
    pub(crate) fn settle_provenance(&mut self, is_match: bool, is_successor: bool) {
        let lineage = &mut self.lineage;
        if lineage.is_fork && lineage.may_be_fork {
            lineage.may_be_fork = is_match || is_successor;
            lineage.is_fork = !lineage.may_be_fork;
            // It opens as a match, and is then held again.
            self.is_held &= !is_match;
        }
    }

    /// Makes sure that none of the waiting messages leaves. Their streams and numbers are another world's, whose own
    /// attempts the receivers would then take for repeats.
    pub(crate) fn disown_messages(&mut self) {
        self.forget_restore_mark();
        let queues = self.outbox.queues().map(|it| it.0.clone());
        for name in Vec::from_iter(queues.filter(|it| !it.contains('/'))) {
            self.outbox.bind_all(&name, &Address::nowhere(&name));
        }
    }

    fn forget_restore_mark(&mut self) {
        self.settings.remove(&RESTORE_SETTING.to_owned());
    }

    /// A state with nothing but the same address.
    pub(crate) fn cleared(&self) -> Self {
        Self {
            address: self.address.clone(),
            ..Self::default()
        }
    }

    /// The state in which a restore begins.
    pub(crate) fn before_restore(&self, revision: Revision) -> Self {
        let features = Features::at(revision);
        Self {
            is_held: features.reaches_outside,
            lineage: Lineage {
                is_fork: features.knows_provenance,
                may_be_fork: features.knows_provenance,
                ..Lineage::default()
            },
            ..self.cleared()
        }
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Type;
    use reprise_types::outside::{Request, TypedValue};

    use super::*;

    #[test]
    fn a_full_outbox_whose_every_outcome_has_failed_is_restored() {
        let request = std::sync::Arc::new(Request {
            target: Target::World {
                name: "e".into(),
                reducer: "r".into(),
            },
            then: Some("t".into()),
            value: TypedValue {
                ty: Type::UNIT,
                packed: Bytes::new(),
            },
        });
        let mut old = Outside::default();
        for number in 1..=MAX_OUTBOX_BYTES / crate::limits::OUTGOING_OVERHEAD_BYTES / 4 * 3 {
            old.outbox.keep_failed(FailedOutcome {
                outgoing: Outgoing {
                    stream: StreamId([1; 16]),
                    number,
                    sent_at: Timestamp(0),
                    bound_to: None,
                    request: request.clone(),
                    timer_of: None,
                },
                outcome: vec![0; 2 * MAX_REASON_BYTES].into(),
                error: "x".repeat(MAX_REASON_BYTES),
            });
        }
        let restore = |revision| {
            let mut new = Outside::default();
            for step in old.restoration(1 << 20) {
                let Restoration::Outside(pieces) = step else {
                    continue;
                };
                new.put_back(&pieces, revision)?;
            }
            Ok::<_, String>(new.outbox.bytes())
        };

        assert_eq!(restore(Revision::NEWEST), Ok(old.outbox.bytes()));
        assert!(restore(Revision(8)).is_err());
    }
}
