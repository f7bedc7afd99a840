//! An operator who restores a world from the archive in the middle of the storm, as `reprise restore`
//! would. The new world has no players, but its copies are held to the same hashes as any other's.

use std::time::Duration;

use reprise_node::{GatewayEvent, GatewayId, Request};
use reprise_past::Point;
use reprise_types::input::Restoration;
use reprise_types::input::Succession;
use reprise_types::probe::reached;
use reprise_types::{Error, Moment, RequestId};
use serde_json::Value as Json;

use super::steps::{Headway, Steps};
use crate::checks::{Checked, Realm};
use crate::cluster::Mail;
use crate::settings::ADMIN_TOKEN;
use crate::simulation::{Event, Simulation};

const NAME: &str = "restored";
/// A request's id is this, less the number of steps that are left, and less `IDS_OF_A_TRY` in a second try.
const LAST_REQUEST: u64 = 1 << 48;
/// About how many steps the rows are cut into, at most.
const MOST_STEPS: u64 = 12;
const MOST_TABLES: u64 = reprise_types::limits::MAX_TABLES as u64;
const IDS_OF_A_TRY: u64 = 2 * MOST_TABLES;
/// A step that has not been answered is sent again, to any node.
const TIMEOUT: Duration = Duration::from_millis(400);

pub(super) struct Restorer {
    source: Realm,
    steps: Steps,
    /// The steps as they were before the first was sent.
    plan: Steps,
    retry_at: Moment,
}

impl Restorer {
    fn request(&self) -> RequestId {
        let earlier = IDS_OF_A_TRY * u64::from(self.steps.is_second_try);
        RequestId(LAST_REQUEST - earlier - self.steps.left.len() as u64)
    }
}

pub(crate) fn is_restorers(request: RequestId) -> bool {
    (LAST_REQUEST - 2 * IDS_OF_A_TRY..LAST_REQUEST).contains(&request.0)
}

impl Simulation {
    /// Begins once the archive has something to restore, and gives up when the storm ends, unless on a second try.
    pub(crate) fn restore(&mut self) {
        if self.has_restorer_gone() {
            return;
        }
        self.agenda.after(TIMEOUT, Event::Restore);
        if self.backups().restorer.is_none() {
            self.backups().restorer = self.plan_restore();
        }
        let now = self.now();
        if (self.backups().restorer.as_ref()).is_some_and(|it| it.retry_at <= now) {
            self.send_step();
        }
    }

    /// The world whose state this one was given, if it is the restored one.
    pub(crate) fn restored_from(&self, name: &str) -> Option<Realm> {
        let restorer = self.backups.as_ref()?.restorer.as_ref()?;
        (name == NAME).then_some(restorer.source)
    }

    pub(crate) fn next_restore_step(&self) -> Option<&Restoration> {
        self.backups.as_ref()?.restorer.as_ref()?.steps.left.front()
    }

    /// A second try is seen through to its end.
    pub(crate) fn owed_to_restorer(&self) -> Option<String> {
        let steps = &self.backups.as_ref()?.restorer.as_ref()?.steps;
        let left = steps.left.len();
        (steps.is_second_try && left > 0)
            .then(|| format!("a restore that was begun again has {left} steps left"))
    }

    fn has_restorer_gone(&self) -> bool {
        self.is_calm() && self.owed_to_restorer().is_none()
    }

    pub(crate) fn restore_steps_left(&self) -> Option<usize> {
        Some(self.backups.as_ref()?.restorer.as_ref()?.steps.left.len())
    }

    fn plan_restore(&mut self) -> Option<Restorer> {
        let realm = self.dice.within(1..=self.settings.worlds);
        let archive = self
            .backups
            .as_ref()?
            .archive_of(&self.checker.histories[realm])?;
        let nonce = archive.life().nonce;
        let mut world = self.past(archive).state_at(Point::End).ok()?.world;
        world.bequeath(Some((NAME, nonce)), Succession::AllAt(world.time()));
        let step_bytes = world.tables().logical_bytes() / self.dice.within(1..=MOST_STEPS) + 1;
        let steps = world.restoration(step_bytes as usize)?.collect();
        let plan = Steps::new(NAME, &world, steps);
        Some(Restorer {
            source: realm,
            steps: plan.clone(),
            plan,
            retry_at: self.now(),
        })
    }

    fn send_step(&mut self) {
        let (now, node) = (self.now(), self.settings.any_node(&mut self.dice));
        let gateway = GatewayId(self.dice.within(0..self.settings.gateways));
        let restorer = self.backups().restorer.as_mut().expect("it has begun");
        let Some(kind) = restorer.steps.next() else {
            return;
        };
        restorer.retry_at = now + TIMEOUT;

        let id = restorer.request();
        let request = Box::new(Request {
            nonce: None,
            address: None,
            world: NAME.to_owned(),
            token: Some(ADMIN_TOKEN.into()),
            kind,
        });
        self.deliver(
            node,
            Mail::Gateway(gateway, GatewayEvent::Request { id, request }),
        );
    }

    pub(crate) fn step_answered(&mut self, id: RequestId, answer: Result<Json, Error>) -> Checked {
        let restorer = self.backups.as_mut().and_then(|it| it.restorer.as_mut());
        let Some(restorer) = restorer.filter(|it| it.request() == id) else {
            return Ok(());
        };
        if (answer.as_ref()).is_err_and(|it| restorer.steps.is_undone_by_a_loss(it, &self.checker))
        {
            restorer.steps = restorer.plan.clone();
            restorer.steps.is_second_try = true;
            self.agenda.after(TIMEOUT, Event::Restore);
            self.send_step();
            return Ok(());
        }
        let is_second_try = restorer.steps.is_second_try;
        match restorer.steps.on_answer(answer, &self.checker)? {
            Headway::Step if !self.has_restorer_gone() => self.send_step(),
            Headway::Opened if is_second_try => {
                reached("sim: a restore is begun again after a loss, and opens")
            }
            Headway::Opened => reached("sim: a world is restored during the storm"),
            Headway::Step | Headway::None => {}
        }
        Ok(())
    }
}
