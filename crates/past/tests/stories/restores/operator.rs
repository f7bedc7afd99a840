//! What `reprise restore` does: it plans, writes the record, and fills the pending names.

use std::sync::Arc;

use reprise_directory::{self as directory, Filling, Place};
use reprise_past::Point;
use reprise_past::restore::{
    Failure, LifeId, Plan, Planned, Reason, Recordings, Refusal, Replaced, Request, Scope, Serial,
    Wanted,
};
use reprise_types::input::{Action, Succession};
use reprise_types::{Identity, Position};

use super::{Fleet, Without};
use crate::studio::RUNTIME;

pub(super) fn all(at: Point) -> Request {
    all_except(&[], at)
}

pub(super) fn all_except(names: &[&str], at: Point) -> Request {
    let except = names.iter().map(|&it| it.to_owned()).collect();
    Request::new(Scope::All { except }, at)
}

pub(super) fn wanted(name: &str, from: &LifeId) -> Wanted {
    Wanted {
        name: name.to_owned(),
        from: from.clone(),
        settings: Default::default(),
    }
}

/// These lives, each under its own name.
pub(super) fn lives(lives: &[&LifeId], at: Point) -> Request {
    Request::new(
        Scope::Named(lives.iter().map(|it| wanted(&it.name, it)).collect()),
        at,
    )
}

pub(super) fn renamed(life: &LifeId, name: &str, at: Point) -> Request {
    Request::new(Scope::Named(vec![wanted(name, life)]), at)
}

pub(super) fn accepting_loss(request: Request) -> Request {
    Request {
        accepts_loss: true,
        ..request
    }
}

pub(super) fn names(plan: &Plan) -> Vec<&str> {
    plan.worlds.iter().map(|it| &*it.name).collect()
}

/// The worlds of a plan that have gone back to agree.
pub(super) fn rolled_back(plan: &Plan) -> Vec<&str> {
    let worlds = plan.worlds.iter().filter(|it| it.position < it.asked);
    worlds.map(|it| &*it.name).collect()
}

impl Fleet {
    /// The last lives that have had these names.
    pub(super) fn named(&self, names: &[&str], at: Point) -> Request {
        let all = Vec::from_iter(names.iter().map(|it| self.life(it)));
        lives(&Vec::from_iter(&all), at)
    }

    /// The same, in place of those that are live.
    pub(super) fn replacing(&self, names: &[&str], at: Point) -> Request {
        let live = names.iter().filter_map(|it| self.worlds.get(*it));
        Request {
            replaced: live
                .map(|it| Replaced {
                    nonce: it.address.nonce,
                    fence: None,
                })
                .collect(),
            ..self.named(names, at)
        }
    }

    pub(super) fn recordings(&self) -> Recordings {
        Recordings::new(Some(self.bucket.clone()), RUNTIME.clone(), Arc::new(Serial))
    }

    /// A dry run with no cluster.
    pub(super) fn drill(&self, request: Request) -> Result<Plan, Refusal> {
        self.recordings().plan(&self.with_lack(request))
    }

    fn with_lack(&self, request: Request) -> Request {
        let without = match self.without {
            Some(Without::Rule(rule)) => Some(rule),
            _ => None,
        };
        Request { without, ..request }
    }

    /// A dry run, once the cluster has written a heartbeat.
    pub(super) fn plan(&mut self, request: Request) -> Result<Plan, Refusal> {
        self.heartbeat();
        self.plan_from(&self.recordings(), request)
    }

    pub(super) fn plan_from(
        &self,
        recordings: &Recordings,
        mut request: Request,
    ) -> Result<Plan, Refusal> {
        request.ledger = request.ledger.or_else(|| Some(self.ledger()));
        recordings.plan(&self.with_lack(request))
    }

    /// Writes the record, and fills nothing.
    pub(super) fn record(&mut self, request: Request) -> Plan {
        self.record_from(|fleet| fleet.recordings(), request)
    }

    pub(super) fn record_from(
        &mut self,
        recordings: impl Fn(&Self) -> Recordings,
        mut request: Request,
    ) -> Plan {
        let (run, mut names) = (self.draw(), Vec::new());
        for replaced in &mut request.replaced {
            let game = self
                .worlds
                .values_mut()
                .find(|it| it.address.nonce == replaced.nonce)
                .unwrap();
            game.catch_up();
            let (id, last) = (game.address.id, game.last());
            names.push(game.address.name.clone());
            self.commit(directory::fence(id, run));
            replaced.fence = directory::fence_of(self.tables(), id).map(|it| (it.number, last));
        }
        self.heartbeat();
        let plan = self
            .plan_from(&recordings(self), request)
            .unwrap_or_else(|it| panic!("{it}"));
        names.iter().for_each(|it| self.end(it));
        let calls = plan
            .record
            .iter()
            .flat_map(|it| directory::record_calls(run, Identity::OWNER, it));
        calls.for_each(|it| self.commit(it));
        plan
    }

    /// It must succeed.
    pub(super) fn restore(&mut self, request: Request) -> Plan {
        self.restore_from(|fleet| fleet.recordings(), request)
    }

    pub(super) fn restore_from(
        &mut self,
        recordings: impl Fn(&Self) -> Recordings,
        request: Request,
    ) -> Plan {
        let plan = self.record_from(&recordings, request);
        let recordings = recordings(self);
        for world in &plan.worlds {
            self.create_pending(world);
            self.fill(world, &recordings);
        }
        plan
    }

    /// The first half of a filling, after which the world has no module yet.
    pub(super) fn create_pending(&mut self, world: &Planned) {
        let filling = Filling {
            name: world.name.clone(),
            source: Place {
                life: world.from.nonce,
                position: world.position,
            },
            nonce: self.draw(),
            cluster: self.cluster,
            caller: Identity::OWNER,
            ..Filling::default()
        };
        self.commit(directory::fill(&filling));
        self.begin(&world.name);
    }

    fn fill(&mut self, world: &Planned, recordings: &Recordings) {
        if world.position > Position(0) {
            let mut state = recordings.state(&world.from, world.position).unwrap().world;
            state.bequeath(
                Some((&world.from.name, world.from.nonce)),
                Succession::Latest,
            );
            state.prepare_successor(false);
            self.send_state(&state, &world.name);
        }
    }

    /// A copy has no record, and begins a line of its own.
    pub(super) fn copy(&mut self, life: &LifeId, name: &str, at: Point) {
        let plan = self
            .plan(Request::new(Scope::Copies(vec![wanted(name, life)]), at))
            .unwrap();
        assert!(plan.record.is_none());
        let mut state = self
            .recordings()
            .state(life, plan.worlds[0].position)
            .unwrap()
            .world;
        state.bequeath(Some((&life.name, life.nonce)), Succession::Copy);
        state.disown_messages();
        self.create(name);
        self.send_state(&state, name);
    }

    fn send_state(&mut self, state: &reprise_world::World, name: &str) {
        for step in state.restoration(1 << 20).unwrap() {
            let now = self.tick();
            self.game(name).ask(now, Action::Restore(step));
        }
    }

    /// The reasons for which a restore is refused, each as a word and the peer that it names.
    pub(super) fn objections(&mut self, request: Request) -> Vec<String> {
        let Err(Refusal::Disagreement { objections, .. }) = self.plan(request) else {
            panic!("no world disagrees");
        };
        let shown = objections.into_iter().map(|it| match it.reason {
            Reason::Live(peer) => format!("live {peer}"),
            Reason::NotCovered(peer) => format!("uncovered {peer}"),
            Reason::KeepsItsSide(peer) => format!("keeps {peer}"),
            Reason::NotCounted(peer) => format!("undone {peer}"),
            Reason::Foreign(peer) => format!("foreign {peer}"),
            Reason::Unrecorded(peer) => format!("unrecorded {peer}"),
            Reason::Incomplete(peer) => format!("incomplete {peer}"),
            Reason::Unreadable(peer, _) => format!("unreadable {peer}"),
            Reason::Superseded => format!("superseded {}", it.world),
        });
        Vec::from_iter(std::collections::BTreeSet::from_iter(shown))
    }

    /// The other worlds that a refusal asks for, and those that it asks to have deleted.
    pub(super) fn needed(&mut self, request: Request) -> (Vec<String>, Vec<String>) {
        match self.plan(request) {
            Err(Refusal::Disagreement {
                needed, to_delete, ..
            }) => (needed, to_delete),
            other => panic!("{other:?}"),
        }
    }

    /// The same request with the loss accepted, once it has been refused for want of that.
    pub(super) fn giving_up(&mut self, request: Request) -> Request {
        let refusal = self.plan(request.clone()).unwrap_err();
        assert!(matches!(refusal, Refusal::ExceptedFailed(_)), "{refusal}");
        accepting_loss(request)
    }

    /// The one world that cannot be brought to the point, and why.
    pub(super) fn failure(&mut self, request: Request) -> (String, Failure) {
        match self.plan(request) {
            Err(Refusal::Failed(mut all)) if all.len() == 1 => all.pop_first().unwrap(),
            other => panic!("{other:?}"),
        }
    }
}
