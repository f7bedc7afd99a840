//! What `reprise restore` does with the model: it plans, and writes the record.

use reprise_directory as directory;
use reprise_past::Point;
use reprise_past::restore::{self, Plan, Refusal, Replaced, Request, Scope, Serial, Wanted};
use reprise_types::{Identity, LogIndex};

use crate::archive::Archive;
use crate::model::{Lack, LifeNumber, Model, nonce, number};

impl Model {
    /// A request for some lives, each under a name.
    pub(crate) fn named(&self, worlds: &[(&str, LifeNumber)], at: Point) -> Request {
        let wanted = |&(name, life): &(&str, LifeNumber)| Wanted {
            name: name.to_owned(),
            from: self.id_of(life),
            settings: Default::default(),
        };
        Request::new(Scope::Named(worlds.iter().map(wanted).collect()), at)
    }

    /// A dry run.
    pub(crate) fn plan(&self, request: &Request) -> Result<Plan, Refusal> {
        restore::plan(&Archive::of(self), &Serial, &self.completed(request))
    }

    pub(crate) fn completed(&self, request: &Request) -> Request {
        Request {
            ledger: Some(self.ledger()),
            without: match self.lacks {
                Some(Lack::Planner(rule)) => Some(rule),
                _ => None,
            },
            ..request.clone()
        }
    }

    /// Fences the worlds that are to be replaced, and then either writes the record or lifts the fences.
    pub(crate) fn restore(&mut self, request: &Request) -> Result<Plan, Refusal> {
        let (run, mut request) = (self.version, request.clone());
        for Replaced { nonce, fence } in &mut request.replaced {
            let life = number(*nonce);
            let (id, last) = (self.lives[life].id, LogIndex(self.lives[life].end() as u64));
            self.commit(directory::fence(id, run));
            self.archive(life);
            *fence = directory::fence_of(self.tables(), id).map(|it| (it.number, last));
        }
        let plan = self.plan(&request);
        self.say(|| format!("restore {}\n    {}", describe(&request), outcome(&plan)));
        match &plan {
            Ok(plan) => self.write(run, plan, &request),
            Err(_) if request.replaced.is_empty() => {}
            Err(_) => self.commit(directory::lift_fences(run)),
        }
        plan
    }

    fn write(&mut self, run: u64, plan: &Plan, request: &Request) {
        let before = (!plan.accepted.is_empty()).then(|| self.tips());
        let calls =
            (plan.record.iter()).flat_map(|it| directory::record_calls(run, Identity::OWNER, it));
        calls.for_each(|it| self.commit(it));
        (request.replaced.iter()).for_each(|it| self.seal(number(it.nonce)));
        before.iter().for_each(|it| self.excuse_changes(it));
        // The command waits until the archive has its record.
        self.archive_directory();

        let ledger = self.ledger();
        for world in &plan.worlds {
            let source = ledger.source(&ledger.pending[&world.name]);
            assert_eq!(
                (source.life, source.position),
                (world.from.nonce, world.position)
            );
        }
    }

    /// The next cluster has yet to be given anything.
    pub(crate) fn lose_cluster(&mut self) {
        self.say(|| "the cluster is lost".into());
        self.present().lost_at = Some(self.now);
        self.now += 1;
        self.found();
    }

    /// Goes on as if the last cluster had not been lost.
    pub(crate) fn find_cluster_again(&mut self) {
        self.say(|| "the cluster was not lost after all".into());
        self.clusters.pop();
        self.lives.retain(|it| it.cluster < self.clusters.len());
        self.present().lost_at = None;
        self.version += 1;
    }
}

pub(crate) fn all(at: Point) -> Request {
    let except = Default::default();
    Request::new(Scope::All { except }, at)
}

pub(crate) fn replaced(lives: impl IntoIterator<Item = LifeNumber>) -> Vec<Replaced> {
    let replaced = |life| Replaced {
        nonce: nonce(life),
        fence: None,
    };
    lives.into_iter().map(replaced).collect()
}

fn describe(request: &Request) -> String {
    let scope = match &request.scope {
        Scope::All { except } => format!("all but {except:?}"),
        Scope::Named(all) | Scope::Copies(all) => {
            format!(
                "{:?}",
                Vec::from_iter(all.iter().map(|it| (&it.name, number(it.from.nonce))))
            )
        }
    };
    let replaced = Vec::from_iter(request.replaced.iter().map(|it| number(it.nonce)));
    let at = request.at.time().map(|it| it.0 / 1_000_000 - 1_000_000);
    format!(
        "{scope} at {at:?}, replacing {replaced:?}, accepting loss: {}",
        request.accepts_loss
    )
}

fn outcome(plan: &Result<Plan, Refusal>) -> String {
    let plan = match plan {
        Ok(plan) => plan,
        Err(refusal) => return format!("{refusal:?}"),
    };
    let lines = plan.record.iter().flat_map(|it| &it.lines);
    let lines = Vec::from_iter(lines.map(|it| (number(it.life), it.extent)));
    let cut = plan.record.as_ref().and_then(|it| it.cut.as_ref());
    format!(
        "{lines:?}, spans {:?}, accepted {:?}",
        cut.map(|it| &it.spans),
        plan.accepted
    )
}
