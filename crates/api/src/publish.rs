//! A publish: compiling the module, working out its plan, logging it, and waiting for the switch.

use std::sync::Arc;

use reprise_actor::{Done, Effect, Publication, RequestKind, Ticket, Until};
use reprise_directory::Grant;
use reprise_query::Catalog;
use reprise_sandbox::{LoadError, METERING_VERSION, Module, Runtime};
use reprise_types::input::Action;
use reprise_types::limits::MAX_MODULE_BYTES;
use reprise_types::upgrade::{NameChanges, Plan, Stage, Standing, is_destructive, review};
use reprise_types::{Bytes, Error, ErrorCode, Position, Revision, Type, WorldId};
use serde_json::json;

use crate::steps::Stepped;
use crate::{Api, describe};
use crate::{PendingRequest, Step, Wait};

impl Api<'_> {
    /// Finds what is wrong with a module before a world is created for it or it reaches a log.
    pub(crate) fn compile(
        &mut self,
        ticket: Ticket,
        pending: &mut PendingRequest,
        module: Bytes,
    ) -> Step {
        let (process, module) = (self.process.clone(), Arc::new(module));
        let offered = Arc::downgrade(&module);
        // A restore brings back a world as it was, even with a rule that lacks its index.
        let is_publish = matches!(pending.kind, RequestKind::Publish(_));
        pending.offered = Some(module);
        self.effects
            .push(Effect::compile_job(pending.caller, move || {
                let checked = check_module(&process.runtime, &offered.upgrade()?, is_publish);
                Some(ticket.done(WorldId::DIRECTORY, Done::Compiled(checked)))
            }));
        Step::Wait(Wait::Result)
    }

    /// Fails if the module is over its ceiling, or has something that would stop an older binary.
    pub(crate) fn check_compiled(
        &self,
        pending: &PendingRequest,
        ceiling_us: Option<u32>,
    ) -> Result<(), Error> {
        let module = pending.compiled.as_ref().expect("it is compiled first");
        let grant = self.grant_behind(pending)?;
        check_allowed(
            module,
            ceiling_us,
            grant.as_ref(),
            self.directory.revision(),
        )
    }

    pub(crate) fn publish(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        publication: &Publication,
    ) -> Stepped {
        if self.awaits_restore(world) {
            return Err(crate::restores::still_pending(&pending.name));
        }
        let route = self.host.route(world);
        let (live, revision) = (
            route.catalog().cloned(),
            route.status().and_then(|it| it.revision),
        );
        let (live, revision) = (live.as_deref(), revision.unwrap_or_default());
        if publication.until == Until::Planned {
            return pending.show_plan(live, &publication.destroy, revision, self.nonce_of(world));
        }
        let mut publish = action_of(publication);
        // Another publish may come first, and leave this one more to destroy than its plan has now.
        if let Action::Publish { destroy, .. } = &mut publish
            && self.may_mean_a_namesake(pending)
        {
            destroy.retain(|it| !is_destructive(it));
        }
        // The world will check this too, but only once every copy has compiled the module.
        let consent = pending.plan(live, &publication.destroy, revision).and_then(
            |Planned { plan, .. }| {
                let consent = plan.check_consent(&publication.destroy, revision);
                consent.map_err(|problem| ErrorCode::BadModule.because(problem))?;
                (plan.check_consent(&[], revision))
                    .or_else(|_| self.require_nonce(pending, "destroy its data"))
            },
        );
        if let Err(error) = consent {
            let (packing, returns) = self.pack_refusal(world, pending, error)?;
            let digest = Some(reprise_world::hash_of_action(&publish));
            let inquiry = Action::Sent { digest, packing };
            return self.propose(world, ticket, pending, inquiry, returns);
        }

        if let Some(step) = self.impose_quota(world, ticket, pending) {
            return step;
        }
        self.propose(world, ticket, pending, publish, Type::UNIT)
    }

    /// The world has taken a publish at `began`: as its first module, unless it has had an upgrade.
    pub(crate) fn follow_publish(
        &mut self,
        world: WorldId,
        began: Position,
        ticket: Ticket,
        pending: &mut PendingRequest,
    ) -> Stepped {
        if let Wait::Answer { input, .. } = &pending.wait
            && let Some(keyed) = input.decoded().and_then(|it| it.keyed())
        {
            pending.earlier_key = Some(keyed.key);
            pending.taken_publish = match &keyed.action {
                Action::Sent { digest, .. } => *digest,
                publish => Some(reprise_world::hash_of_action(publish)),
            };
        }
        let upgrade = self.host.route(world).upgrade();
        match upgrade.is_some_and(|it| it.began >= began) {
            true => self.follow_upgrade(world, began, ticket, pending),
            false => Ok(live_since(began)),
        }
    }

    pub(crate) fn follow_upgrade(
        &mut self,
        world: WorldId,
        began: Position,
        ticket: Ticket,
        pending: &PendingRequest,
    ) -> Stepped {
        let is_begun_enough = matches!(&pending.kind, reprise_actor::RequestKind::Publish(it) if it.until == Until::Begun);
        let standing = self.host.route(world).upgrade();
        match standing.filter(|it| it.began >= began) {
            // This copy may have skipped the upgrade's end, so only the receipt can say whether it went live.
            Some(later) if later.began > began => {
                let unknown = ErrorCode::Unknown.because(
                    "a later publish has followed this one, which may have gone live before it",
                );
                if !self.features_of(world).keeps_followed_upgrades {
                    return Err(unknown);
                }
                let (digest, packing) = (
                    pending.taken_publish,
                    reprise_types::input::Packing::Unfit(unknown),
                );
                self.propose(
                    world,
                    ticket,
                    pending,
                    Action::Sent { digest, packing },
                    Type::UNIT,
                )
            }
            Some(standing) if is_begun_enough => Ok(Step::Respond(
                json!({"upgrade": describe::upgrade(standing)}),
            )),
            Some(&Standing {
                stage: Stage::Switched(position),
                ..
            }) => Ok(live_since(position)),
            Some(Standing {
                stage: Stage::Failed(problem),
                ..
            }) => Err(ErrorCode::BadModule.because(problem)),
            _ => Ok(Step::Wait(Wait::Upgrade(began))),
        }
    }

    /// A world's upgrade has advanced.
    pub fn on_upgrade(&mut self, world: WorldId, standing: Arc<Standing>) {
        self.host.route(world).set_upgrade(standing);
        let waits =
            |it: &PendingRequest| it.world == Some(world) && matches!(it.wait, Wait::Upgrade(_));
        let waiting = self
            .requests
            .pending
            .iter()
            .filter(|(_, pending)| waits(pending));
        for ticket in waiting.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.proceed_with(ticket);
        }
    }
}

/// What a publish would do to a world.
struct Planned {
    plan: Plan,
    names: NameChanges,
    /// A sentence for each of the module's declarations that the plan has no use for.
    unused: Vec<String>,
}

impl PendingRequest {
    fn plan(
        &self,
        live: Option<&Catalog>,
        consents: &[String],
        revision: Revision,
    ) -> Result<Planned, Error> {
        let module = self.compiled.as_ref().expect("a publish is compiled first");
        let refuse = |problem| ErrorCode::BadModule.because(problem);
        let reviewed = live
            .and_then(Catalog::version)
            .map(|live| review(live, module.version(), consents, revision));
        let unused = reviewed.transpose().map_err(refuse)?.unwrap_or_default();

        let old = live.map(|it| it.schema().clone()).unwrap_or_default();
        let plan = Plan::at(revision, old, module.schema().clone(), module.heritage());
        let plan = plan.map_err(refuse)?;
        let retired = live
            .map(Catalog::retired_names)
            .cloned()
            .unwrap_or_default();
        let names = retired.after(&plan, consents, revision).map_err(refuse)?;
        Ok(Planned {
            plan,
            names,
            unused,
        })
    }

    pub(crate) fn show_plan(
        &self,
        live: Option<&Catalog>,
        consents: &[String],
        revision: Revision,
        nonce: Option<String>,
    ) -> Stepped {
        let Planned {
            plan,
            names,
            unused,
        } = self.plan(live, consents, revision)?;
        let is_new = live.is_none();
        let mut steps = if is_new {
            Vec::new()
        } else {
            let told = names.retired.for_clients(&plan.new);
            [plan.steps_for(&told, revision), names.steps].concat()
        };
        // The module that is already live changes nothing, and its upgrade reducer does not run.
        let module = self.compiled.as_ref().map(|it| it.hash());
        if live
            .and_then(Catalog::version)
            .map(|it| it.declarations.module)
            == module
        {
            steps.clear();
        }
        Ok(Step::Respond(
            json!({"nonce": nonce, "is_new": is_new, "steps": steps, "unused": unused}),
        ))
    }
}

pub(crate) fn action_of(publication: &Publication) -> Action {
    Action::Publish {
        module: publication.module.clone(),
        metering: METERING_VERSION,
        ceiling_us: publication.ceiling_us,
        destroy: publication.destroy.clone(),
    }
}

fn live_since(position: Position) -> Step {
    Step::Respond(json!({"position": position, "value": null}))
}

/// The checks that a node makes of the first step of a restore, for a caller with this grant.
pub fn check_restored_module(
    runtime: &Runtime,
    (module, ceiling_us): (&[u8], u32),
    grant: Option<&Grant>,
    live: Revision,
) -> Result<(), Error> {
    let module = check_module(runtime, module, false)?;
    check_allowed(&module, Some(ceiling_us), grant, live)
}

fn check_allowed(
    module: &Module,
    ceiling_us: Option<u32>,
    grant: Option<&Grant>,
    live: Revision,
) -> Result<(), Error> {
    if let Some(grant) = grant {
        crate::quotas::check_granted(grant, module, ceiling_us)?;
    }
    if live >= Revision::NEWEST {
        return Ok(());
    }
    let needed = (module.revision()).max(Catalog::new(module.schema().clone())?.revision());
    if needed > live {
        return Err(ErrorCode::Unavailable.because(format!(
            "the module needs revision {needed}, and the cluster is at {live}; it rises once \
             every node runs a new enough binary, without --max-revision"
        )));
    }
    Ok(())
}

fn check_module(runtime: &Runtime, module: &[u8], is_publish: bool) -> Result<Arc<Module>, Error> {
    if module.len() > MAX_MODULE_BYTES {
        return Err(
            ErrorCode::TooLarge.because(format!("a module is at most {MAX_MODULE_BYTES} bytes"))
        );
    }
    let module = runtime.admit(module).map_err(|error| match error {
        LoadError::Invalid(problem) => ErrorCode::BadModule.because(problem),
        LoadError::Host(fault) => ErrorCode::Unavailable.because(fault.to_string()),
    })?;
    let catalog = Catalog::new(module.schema().clone());
    let catalog = catalog.map_err(|error| ErrorCode::BadModule.because(error.message))?;
    if is_publish {
        catalog.check_indexes()?;
    }
    Ok(module)
}
