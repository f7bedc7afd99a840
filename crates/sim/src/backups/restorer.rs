//! An operator who restores a world from the archive in the middle of the storm, as `reprise restore`
//! would. The new world has no players, but its copies are held to the same hashes as any other's.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_node::{GatewayEvent, GatewayId, Request, RequestKind};
use reprise_past::Point;
use reprise_types::input::Restoration;
use reprise_types::probe::reached;
use reprise_types::{Digest, Error, ErrorCode, Moment, Position, RequestId};
use serde_json::Value as Json;

use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::settings::ADMIN_TOKEN;
use crate::simulation::{Event, Simulation};

const NAME: &str = "restored";
/// A request's id is this, less the number of steps that are left.
const LAST_REQUEST: u64 = 1 << 48;
/// About how many steps the rows are cut into, at most.
const MOST_STEPS: u64 = 12;
const MOST_TABLES: u64 = reprise_types::limits::MAX_TABLES as u64;
/// A step that has not been answered is sent again, to any node.
const PATIENCE: Duration = Duration::from_millis(400);

pub(super) struct Restorer {
    steps: VecDeque<Restoration>,
    hash: Digest,
    retry_at: Moment,
}

impl Restorer {
    fn request(&self) -> RequestId {
        RequestId(LAST_REQUEST - self.steps.len() as u64)
    }
}

pub(crate) fn is_restorers(request: RequestId) -> bool {
    (LAST_REQUEST - 2 * MOST_TABLES..LAST_REQUEST).contains(&request.0)
}

impl Simulation {
    /// Begins once the archive has something to restore, and gives up when the storm ends.
    pub(crate) fn restore(&mut self) {
        if self.is_calm() {
            return;
        }
        self.agenda.after(PATIENCE, Event::Restore);
        if self.backups().restorer.is_none() {
            self.backups().restorer = self.plan_restore();
        }
        let now = self.now();
        if (self.backups().restorer.as_ref()).is_some_and(|it| it.retry_at <= now) {
            self.send_step();
        }
    }

    fn plan_restore(&mut self) -> Option<Restorer> {
        let realm = self.dice.within(1..=self.settings.worlds);
        let archive = self
            .backups
            .as_ref()?
            .archive_of(&self.checker.histories[realm])?;
        let world = self.past(archive).state_at(Point::End).ok()?.world;
        let step_bytes = world.tables().logical_bytes() / self.dice.within(1..=MOST_STEPS) + 1;
        Some(Restorer {
            steps: world.restoration(step_bytes as usize)?.collect(),
            hash: world.hashes().state,
            retry_at: self.now(),
        })
    }

    fn send_step(&mut self) {
        let (now, node) = (self.now(), self.settings.any_node(&mut self.dice));
        let gateway = GatewayId(self.dice.within(0..self.settings.gateways));
        let restorer = self.backups().restorer.as_mut().expect("it has begun");
        let Some(step) = restorer.steps.front().cloned() else {
            return;
        };
        restorer.retry_at = now + PATIENCE;

        let id = restorer.request();
        let key = Some(id.to_string());
        let request = Box::new(Request {
            address: None,
            world: NAME.to_owned(),
            token: Some(ADMIN_TOKEN.into()),
            kind: RequestKind::Restore { step, key },
        });
        self.deliver(
            node,
            Mail::Gateway(gateway, GatewayEvent::Request { id, request }),
        );
    }

    pub(crate) fn step_answered(&mut self, id: RequestId, answer: Result<Json, Error>) -> Checked {
        let restorer = self.backups().restorer.as_mut().expect("it has begun");
        if id != restorer.request() {
            return Ok(());
        }
        let position = match answer {
            Ok(answer) => Position(answer["position"].as_u64().unwrap_or_default()),
            Err(error) if error.code.is_transient() || error.code == ErrorCode::Unknown => {
                return Ok(());
            }
            Err(error) => {
                restorer.steps.clear();
                return self.excuse_refused_step(NAME, &error);
            }
        };
        restorer.steps.pop_front();
        let (is_done, hash) = (restorer.steps.is_empty(), restorer.hash);
        if is_done {
            reached("sim: a world is restored during the storm");
            let history = self.checker.histories.iter().rfind(|it| it.name == NAME);
            let opened_with = history.and_then(|it| it.hashes_at(position));
            require!(
                Promise::Backup,
                opened_with.is_some_and(|it| it.state == hash),
                "a world with the hash {hash} is restored at position {position} as {opened_with:x?}"
            );
        } else if !self.is_calm() {
            self.send_step();
        }
        Ok(())
    }

    /// A quota may be too small. And once a step's receipt has expired, a repeat
    /// of it can begin the restore afresh or find the world open.
    pub(crate) fn excuse_refused_step(&self, name: &str, error: &Error) -> Checked {
        reached("sim: a step of a restore is refused");
        let has_expired = self
            .checker
            .histories
            .iter()
            .any(|it| it.name == name && it.receipt_ages.has_expired_any());
        require!(
            Promise::Backup,
            error.message.contains("quota") || has_expired,
            "a step of a restore fails: {error}"
        );
        Ok(())
    }
}
