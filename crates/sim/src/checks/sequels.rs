//! What comes after a game's history has been broken off: by an accepted loss, or by a deletion after
//! which another world has its name.
//!
//! Such a *sequel* is a [`History`] without a model. Its states and its calls are read from a replay of
//! its log, so it cannot show that the world is right, but only that clients are told what it holds.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::input::{Call, Input, Invocation};
use reprise_types::{
    Epoch, ErrorCode, LogIndex, NodeId, Outcome, Position, Sequence, SessionId, WorldId,
};
use reprise_wal::Entry;
use reprise_world::{NoticeBody, Output};

use super::{Checked, Checker, History, Promise, Realm, require};
use crate::model::{Row, State};

/// What is noted of a sequel's inputs.
#[derive(Default)]
pub(crate) struct Sequel {
    /// The last position of the earlier history that it has kept.
    pub(crate) inherits: Position,
    /// Each time that a call has run.
    runs: BTreeMap<(SessionId, Sequence), Vec<(Call, Outcome)>>,
    pub(crate) has_turned_away: bool,
    state: Option<State>,
    /// Each input's events, and the tables that decide who may see them, unless it ran several transactions.
    events: BTreeMap<Position, (Vec<Event>, Option<State>)>,
}

/// Its table's name, and its row, packed and then unpacked.
type Event = (String, Vec<u8>, Row);

/// A forfeit world's entries, until and after it has committed one in a new era.
#[derive(Default)]
pub(super) struct Revival {
    executed: BTreeMap<(LogIndex, Epoch), Entry>,
    history: Option<History>,
}

impl Sequel {
    /// Takes an input that began at `position`, with its transcript, and returns the state after it.
    pub(super) fn note(
        &mut self,
        (position, input): (Position, &Input),
        tables: &Tables,
        output: &Output,
    ) -> State {
        let transactions = || output.transcript.iter().flatten();
        if let Input::Call(call) = input {
            // A call also runs while its session has no connection, and there is then no reply.
            let outcome = transactions().find(|it| it.position == position).map(|it| {
                let result = it.finished.result.clone();
                Outcome { position, result }
            });
            let runs = self.runs.entry((call.session, call.sequence)).or_default();
            runs.extend(outcome.map(|it| (call.clone(), it)));
        }
        self.has_turned_away |= output.notices.iter().any(|it| {
            matches!(&it.body, NoticeBody::Rejected(why) | NoticeBody::Detached(why)
                if why.code == ErrorCode::Forbidden)
        });
        let before = self.state.take().filter(|_| !output.published);
        let changes = || (transactions().flat_map(|it| &it.changes)).chain(&output.changes);
        let is_changed = |table| changes().any(|it| it.table == table);
        let state = self.state.insert(State::read(tables, before, is_changed));
        let all = (transactions().flat_map(|it| &it.events)).map(|it| {
            let name = state.schema().table(it.table).name.clone();
            (
                name,
                it.row.to_vec(),
                state.unpack(it.table, &it.row).into(),
            )
        });
        let is_exact = transactions().count() == 1;
        (self.events).insert(position, (all.collect(), is_exact.then(|| state.clone())));
        state.clone()
    }
}

impl History {
    /// The events after one position, up to and including another, each with the tables that it met if they are known.
    pub(super) fn events_in(
        &self,
        after: Position,
        last: Position,
    ) -> impl Iterator<Item = (&Event, Option<&State>)> {
        let modelled = (self.runs_in(after, last)).map(|run| (&run.events, Some(&run.state)));
        let replayed = (self.sequel.iter())
            .flat_map(move |it| it.events.range(Position(after.0 + 1)..))
            .take_while(move |it| *it.0 <= last)
            .map(|(_, (events, state))| (events, state.as_ref()));
        (modelled.chain(replayed))
            .flat_map(|(events, state)| events.iter().map(move |it| (it, state)))
    }

    /// What came of a call, each time that it has run here and was not inherited.
    pub(super) fn new_outcomes(
        &self,
        (sessions, sequence): (&[SessionId], Sequence),
        meant: &Invocation,
    ) -> Vec<&Outcome> {
        let Some(sequel) = &self.sequel else {
            return Vec::new();
        };
        let is_meant =
            |it: &Invocation| it.name() == meant.name() && it.arguments == meant.arguments;
        let runs = (sessions.iter()).filter_map(|it| sequel.runs.get(&(*it, sequence)));
        (runs.flatten())
            .filter(|(call, _)| call.invocation.as_ref().is_some_and(is_meant))
            .map(|(_, outcome)| outcome)
            .filter(|it| it.position > sequel.inherits)
            .collect()
    }
}

impl Checker {
    /// The histories that have followed a game's, the latest last.
    pub(crate) fn sequels(&self, realm: Realm) -> impl Iterator<Item = &History> {
        let name = &self.histories[realm].name;
        let later = self.histories[realm + 1..].iter();
        let revived = self.revivals.get(&realm).and_then(|it| it.history.as_ref());
        revived
            .into_iter()
            .chain(later.filter(move |it| it.name == *name))
    }

    /// The directory's, as it is after any loss.
    pub(crate) fn directory(&self) -> &History {
        self.sequels(0).next().unwrap_or(&self.histories[0])
    }

    /// A copy of a forfeit world is about to execute an entry. Until one of them executes the new era's
    /// first, it is not known whose log goes on.
    pub(super) fn follow_revival(
        &mut self,
        node: NodeId,
        world: WorldId,
        index: LogIndex,
        entry: &Entry,
    ) -> Checked {
        let (realm, is_revived) = (
            self.realm(world)?,
            self.ledger.is_revived_in(world, entry.epoch),
        );
        let (old, revival) = (
            &self.histories[realm],
            self.revivals.entry(realm).or_default(),
        );
        if revival.history.is_none() && is_revived {
            let (mut history, mut is_shared) = (old.sequel(self.runtime.clone()), true);
            for earlier in (1..index.0).map(LogIndex) {
                let epoch = self.ledger.epoch_on(node, world, earlier);
                let kept = old
                    .entry(earlier)
                    .filter(|it| epoch.is_none_or(|epoch| it.epoch == epoch));
                let entry = kept.or_else(|| revival.executed.get(&(earlier, epoch?)));
                let skipped = || format!("node {node} skips entry {earlier} of {}", old.name);
                history.extend(entry.ok_or_else(|| Promise::Survival.broken(skipped()))?)?;
                is_shared &= kept.is_some();
                if is_shared {
                    history.inherit(history.position());
                    history.unread.clear();
                }
            }
            revival.history = Some(history);
        }
        match &mut revival.history {
            None => _ = revival.executed.insert((index, entry.epoch), entry.clone()),
            // A copy that has yet to hear of the loss may still be running the old log.
            Some(_) if old.entry(index) == Some(entry) => {}
            Some(history) if history.is_new(node, index, entry)? => {
                history.extend(entry)?;
                let changes = std::mem::take(&mut history.unread);
                self.follow_directory(changes)?;
                self.forget_lost_worlds(realm);
            }
            Some(_) => {}
        }
        Ok(())
    }

    /// Nothing is promised of a world that was listed only in what the directory has given up.
    fn forget_lost_worlds(&mut self, revived: Realm) {
        let is_listed =
            |&it: &WorldId| reprise_directory::world(self.directory().tables(), it).is_some();
        let worlds = self.worlds().skip(1).map(|it| it.0);
        for world in Vec::from_iter(worlds.filter(|it| revived == 0 && !is_listed(it))) {
            self.ledger.delete(world);
        }
    }

    /// Promise 4, for a copy of a forfeit world that has got beyond what was given up.
    pub(crate) fn revived_copy_matches(
        &self,
        node: NodeId,
        world: WorldId,
        copy: &reprise_world::World,
    ) -> Checked {
        let realm = self.realm(world)?;
        let revived = self.revivals.get(&realm).and_then(|it| it.history.as_ref());
        let Some(history) = revived.filter(|_| copy.era() > self.histories[realm].era()) else {
            return Ok(());
        };
        require!(
            Promise::OnlyForward,
            copy.position() > self.histories[realm].position(),
            "{} uses position {} again after a loss",
            history.name,
            copy.position()
        );
        history.copy_matches(node, copy.position(), copy.hashes())
    }
}

#[cfg(test)]
mod tests {
    use reprise_client::Verdict;
    use reprise_sandbox::{Compilation, Runtime};
    use reprise_types::input::{Action, Attach, Batch, Claim, Keyed, Origin};
    use reprise_types::{BootId, Bytes, Identity, Timestamp, wire};

    use super::*;
    use crate::checks::SessionCalls;
    use crate::workloads::modules;

    #[test]
    fn a_call_that_runs_after_its_socket_has_closed_counts_as_run() {
        let runtime = Runtime::new(Compilation::Serial).unwrap();
        let first = History::of_quiet_world("bank".into(), runtime.clone());
        let mut sequel = first.sequel(runtime);
        let mut log = |input| {
            let batch = Batch::new(Timestamp(1), [0; 16], vec![input]);
            let entry = Entry::sealed(Epoch(1), &wire::encode(&batch));
            sequel.extend(&entry).unwrap();
            sequel.position()
        };
        let (node, boot, ticket) = (NodeId(1), BootId(1), 1);
        let origin = Origin { node, boot, ticket };
        log(Input::Keyed(Box::new(Keyed {
            origin,
            caller: Identity::OWNER,
            key: 1,
            action: Action::Publish {
                module: modules::named("bank"),
                metering: reprise_sandbox::METERING_VERSION,
                ceiling_us: None,
                destroy: Vec::new(),
            },
        })));
        let attach = Attach {
            origin,
            identity: Identity::OWNER,
            claim: Claim::Open { nonce: 1 },
            attachment: 1,
        };
        let session = SessionId(log(Input::Attach(attach.into())).0);
        log(Input::Detach {
            session,
            attachment: 1,
            for_good: false,
        });
        let invocation = Invocation {
            reducer: "check_balances".into(),
            arguments: Bytes::new(),
        };
        let position = log(Input::Call(Call {
            session,
            sequence: Sequence(1),
            after: Sequence(0),
            acknowledged: Sequence(0),
            invocation: Some(invocation.clone()),
        }));

        let is_believed = |position| {
            let (mut calls, value) = (SessionCalls::default(), Bytes::new());
            calls.welcomed(session);
            calls.made(Sequence(1), invocation.clone(), &sequel);
            let verdict = Verdict::Committed {
                position,
                value: value.into(),
            };
            (calls.settled_in_one(Sequence(1), verdict, &[&first, &sequel])).is_ok()
        };
        assert!(is_believed(position));
        assert!(!is_believed(Position(position.0 - 1)));
    }
}
