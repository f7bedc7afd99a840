//! From a restore's flags to its plan. Nothing here changes the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reprise_archive::Archive;
use reprise_directory::Ledger;
use reprise_past::Point;
use reprise_past::restore::{
    Facts, Plan, Recordings, Refusal, Replaced, Request, Scope, Wanted, wanted_by,
};

use super::choice::{self, Origin, Records};
use super::directory::{self, Fence, unless_gone};
use super::jobs::{REQUESTS, Threads, side_by_side};
use super::listing::Lister;
use super::restore::Restore;
use super::site::Site;
use super::terms::{self, Holder};
use crate::access::Access;
use crate::output::Output;

/// A running cluster is given this many of its archive's intervals, and this much more, to vouch for a recent time.
const PATIENCE_INTERVALS: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(3);
const LEAST_PAUSE: Duration = Duration::from_millis(200);

pub(super) struct Planner<'a> {
    flags: &'a Restore,
    output: Output,
}

/// A plan, and what it was made from.
pub(super) struct Decision {
    pub plan: Plan,
    pub recordings: Recordings,
    /// Those that were chosen for the named worlds.
    pub origins: Vec<Origin>,
    /// The cluster before the plan.
    pub site: Site,
    /// Those of the names and the lines that the plan takes, by name.
    pub holders: BTreeMap<String, Holder>,
    /// Whether the worlds go closed to a cluster that has had nothing to do with theirs.
    pub is_staging: bool,
}

impl<'a> Planner<'a> {
    pub(super) fn new(flags: &'a Restore, output: Output) -> Self {
        Self { flags, output }
    }

    /// The plan for the cluster as it is, while all of its worlds serve.
    pub(super) fn decide(&self) -> Result<Decision> {
        self.survey_and_plan(&[])
            .or_else(|error| match error.downcast_ref() {
                Some(Refusal::NamesTaken(names)) if self.flags.all => self.survey_and_plan(names),
                _ => Err(error),
            })
    }

    fn survey_and_plan(&self, needed: &[String]) -> Result<Decision> {
        let (flags, site) = (self.flags, self.flags.site(needed)?);
        // An archive that is behind or failing must show before any world is fenced.
        if flags.replace
            || (site.ledger.as_ref()).map_or(Ok(false), |it| flags.shares_archive(it))?
        {
            side_by_side(&site.replaced, REQUESTS, |it| {
                unless_gone(directory::await_archive_of(&flags.world_of(it)))
            })?;
        }
        self.plan(site, &BTreeMap::new())
    }

    /// `fences` are by nonce. A running cluster may have yet to vouch for a time that has only just passed.
    pub(super) fn plan(&self, site: Site, fences: &BTreeMap<u64, Fence>) -> Result<Decision> {
        let replaced = Vec::from_iter(site.replaced.iter().map(|it| Replaced {
            nonce: it.nonce,
            fence: fences.get(&it.nonce).map(|it| (it.number, it.index)),
        }));
        let interval = self.flags.source.interval()?;
        let give_up_at = Instant::now() + interval * PATIENCE_INTERVALS + PATIENCE;
        let is_running =
            |it: &Ledger| it.newest.0 > 0 && self.flags.shares_archive(it).unwrap_or(false);
        loop {
            let began = Instant::now();
            let decision = self
                .output
                .during("replaying", || self.plan_once(&site, replaced.clone()));
            let refusal = decision
                .as_ref()
                .err()
                .and_then(|it| it.downcast_ref::<Refusal>());
            if began >= give_up_at
                || !refusal.is_some_and(Refusal::may_pass_soon)
                || !site.ledger.as_ref().is_some_and(is_running)
            {
                return decision;
            }
            thread::sleep((interval / 2).max(LEAST_PAUSE));
        }
    }

    fn plan_once(&self, site: &Site, replaced: Vec<Replaced>) -> Result<Decision> {
        let flags = self.flags;
        let mut recordings = flags.source.recordings(Arc::new(Threads(flags.jobs)))?;
        let except = BTreeSet::from_iter(flags.except.iter().cloned());
        let (origins, wanted) = self.choose(site, &mut recordings)?;
        let is_staging = self.is_staging(site, &wanted, &recordings)?;
        let mut request = Request {
            max_rollback: flags.max_rollback,
            assumes_idle: flags.assume_idle,
            accepts_loss: flags.accept_loss || is_staging,
            ledger: site.ledger.clone(),
            replaced,
            cluster: flags.source_cluster,
            is_drill: flags.dry_run,
            ..Request::new(Scope::Named(wanted), flags.at)
        };
        if flags.all {
            request.scope = Scope::All {
                except: except.clone(),
            };
        }
        let mut plan = self.ask(&recordings, request, &except)?;
        let holders = terms::settle(flags, site, &recordings, &mut plan)?;
        Ok(Decision {
            plan,
            recordings,
            origins,
            site: site.clone(),
            holders,
            is_staging,
        })
    }

    /// Asks the planner, and again with what it turns out to need.
    fn ask(
        &self,
        recordings: &Recordings,
        mut request: Request,
        except: &BTreeSet<String>,
    ) -> Result<Plan> {
        let flags = self.flags;
        let mut plan = recordings.plan(&request);
        // A cluster that has never restored anything has nothing of its own that could be meant.
        let fresh = (request.ledger.as_ref())
            .filter(|it| it.generation == 0 && flags.at == Point::End && !flags.replace);
        if let (Err(Refusal::AmbiguousCluster(all)), Some(ledger)) = (&plan, fresh)
            && let [other] = Vec::from_iter(all.iter().filter(|it| **it != ledger.cluster))[..]
        {
            request.cluster = Some(*other);
            plan = recordings.plan(&request);
        }
        let refusal = match plan {
            Err(refusal) if self.wants_listing(&refusal, &request, recordings)? => refusal,
            plan => return Ok(plan?),
        };
        // A listing is only a guess at which worlds there were, and would delete each that it had missed.
        if flags.replace {
            ensure!(refusal == Refusal::NoDirectory, refusal);
            anyhow::bail!(
                "no directory in the archive has a world at that point, so nothing has been replaced; `reprise backups` \
                 shows the times that it has. For a time before revision 8, restore into an empty cluster, or name the \
                 worlds with --world and --with"
            );
        }
        let lister = Lister {
            source: &flags.source,
            facts: recordings,
            at: if flags.all { flags.at } else { Point::End },
            margin: request.margin(recordings.archive_interval()?),
            jobs: flags.jobs,
            cluster: flags.source_cluster,
            except,
            assumes_deleted: flags.assume_deleted,
            accepts_loss: flags.accept_loss,
        };
        request.listing = Some(match lister.list() {
            Err(_) if refusal != Refusal::NoDirectory => return Err(refusal.into()),
            listing => listing?,
        });
        Ok(recordings.plan(&request)?)
    }

    /// Whether the source cluster has no directory, and all of its worlds must be known. So they must for the first
    /// trader that a new cluster takes from the one that it replaces, since that makes the others pending.
    fn wants_listing(
        &self,
        refusal: &Refusal,
        request: &Request,
        facts: &dyn Facts,
    ) -> Result<bool> {
        let (Refusal::Disagreement { .. }, Scope::Named(wanted), Some(ledger)) =
            (refusal, &request.scope, &request.ledger)
        else {
            return Ok(*refusal == Refusal::NoDirectory);
        };
        if ledger.generation > 0 || !self.flags.shares_archive(ledger)? {
            return Ok(false);
        }
        let cluster = facts.birth(&wanted[0].from)?.map(|it| it.cluster);
        Ok(!facts
            .clusters()?
            .iter()
            .any(|it| it.has_directory && Some(it.id) == cluster))
    }

    /// The life that each named world comes from.
    fn choose(
        &self,
        site: &Site,
        recordings: &mut Recordings,
    ) -> Result<(Vec<Origin>, Vec<Wanted>)> {
        let (flags, source) = (self.flags, &self.flags.source);
        let mut names = flags.names();
        if !flags.all {
            choice::check_lives(source, names.iter().copied().chain([Archive::DIRECTORY]))?;
        }
        names.retain(|it| {
            site.filled
                .iter()
                .all(|filled| filled != flags.new_name(it))
        });
        let (mut origins, mut wanted) = (Vec::new(), Vec::new());
        for old in names {
            let name = flags.new_name(old).to_owned();
            if let Some(pending) = self.as_pending(site, old)? {
                wanted.push(pending);
                continue;
            }
            let is_chosen_by_time = flags.replace || !flags.with.is_empty();
            let facts = is_chosen_by_time.then_some(&*recordings as &dyn Facts);
            // Under another name it is no match, whatever became of its line.
            let archive = (name == old).then_some(&*recordings as &dyn Facts);
            let records = (site.ledger.as_ref()).map(|ledger| Records { ledger, archive });
            let origin = Origin::choose(source, old, flags.at, facts, records)?;
            if source.is_folder() {
                recordings.add_folder(
                    origin.life.nonce,
                    origin.open(source)?.recording,
                    origin.home,
                );
            }
            let (from, settings) = (origin.life.clone(), origin.settings_as(&name));
            wanted.push(Wanted {
                name,
                from,
                settings,
            });
            origins.push(origin);
        }
        Ok((origins, wanted))
    }

    /// The life that a pending name waits for, unless the flags ask for some other state.
    fn as_pending(&self, site: &Site, old: &str) -> Result<Option<Wanted>> {
        let name = self.flags.new_name(old);
        let ledger = site.ledger.as_ref().filter(|_| !self.flags.chooses_state());
        let wanted = ledger.and_then(|it| Some(wanted_by(it, it.pending.get(name)?)));
        let wanted = wanted.transpose()?.map(|it| it.0);
        Ok(wanted.filter(|it| name == old || it.from.name == old))
    }

    /// Whether closed worlds go to a cluster that has had nothing to do with theirs, where no peer of theirs can be.
    fn is_staging(&self, site: &Site, wanted: &[Wanted], facts: &dyn Facts) -> Result<bool> {
        let is_closed = matches!(self.flags.access(), Some(Access::Closed(_)));
        let Some(ledger) = site
            .ledger
            .as_ref()
            .filter(|_| is_closed && !wanted.is_empty())
        else {
            return Ok(false);
        };
        let known = BTreeSet::from_iter(
            ledger
                .replaced
                .iter()
                .map(|it| it.cluster)
                .chain([ledger.cluster]),
        );
        for world in wanted {
            if facts
                .birth(&world.from)?
                .is_some_and(|it| known.contains(&it.cluster))
            {
                return Ok(false);
            }
        }
        Ok(!self.flags.shares_archive(ledger)?)
    }
}
