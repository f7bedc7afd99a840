//! From a restore's flags to its record in the directory. Nothing in the cluster changes unless every check passes.
//!
//! Worlds that are to be replaced are checked while they serve, so that a refusal costs their players nothing. They are
//! then fenced, checked again to the very end of their logs, and deleted by the record itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use reprise_directory::{Extent, Ledger, Life, PendingName, Record, Removal};
use reprise_past::Point;
use reprise_past::restore::{
    Facts, LifeId, Plan, Recordings, Refusal, Replaced, Request, Scope, Wanted,
};
use reprise_types::{Position, WorldNonce};

use super::choice::{self, Origin, Records};
use super::directory::{self, Fences};
use super::jobs::{REQUESTS, Threads, side_by_side};
use super::listing::Lister;
use super::restore::Restore;
use super::settings;
use super::transfer::is_live;
use crate::access::Access;
use crate::api::Target;
use crate::output::Output;
use crate::past::lives;

/// A running cluster is given this many of its archive's intervals, and this much more, to vouch for a recent time.
const PATIENCE_INTERVALS: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(3);
const LEAST_PAUSE: Duration = Duration::from_millis(200);
/// How often the worlds that have been made meanwhile are fenced too.
const FENCING_ROUNDS: usize = 5;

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
    /// What counted before the plan.
    pub before: Option<Ledger>,
}

/// The cluster to restore into.
#[derive(Default)]
struct Site {
    /// There is none for a drill. It lacks the `empty` worlds, and has the name of each that a run created as pending.
    ledger: Option<Ledger>,
    /// The worlds with no module that stand in the way. A record that needs their places deletes them.
    empty: Vec<Life>,
    /// The live worlds that are to be replaced, or that a dry run takes to have been deleted.
    replaced: Vec<Life>,
    /// The named worlds that an earlier run has filled, if this one has the rest to fill.
    filled: Vec<String>,
}

impl<'a> Planner<'a> {
    pub(super) fn new(flags: &'a Restore, output: Output) -> Self {
        Self { flags, output }
    }

    /// Unless this is a dry run, the plan's record is in effect and in the archive by the time that it returns.
    pub(super) fn decide(&self) -> Result<Decision> {
        let (flags, cluster) = (self.flags, &self.flags.target.cluster);
        let (site, mut decision) = match self.survey_and_plan(&[]) {
            Err(error) => match error.downcast_ref() {
                Some(Refusal::NamesTaken(names)) if flags.all => self.survey_and_plan(names)?,
                _ => return Err(error),
            },
            planned => planned?,
        };
        if flags.dry_run {
            return Ok(decision);
        }

        if let Some(record) = &decision.plan.record {
            if site.replaced.is_empty() && site.empty.is_empty() {
                directory::write(cluster, record)?;
            } else {
                let fences = Fences {
                    cluster,
                    id: rand::random(),
                };
                decision = fences.during(|| self.replace(&site, decision, &fences))?;
            }
        }
        self.output.during("archiving the record", || {
            directory::await_archive(cluster, flags.accept_loss)
        })?;
        Ok(decision)
    }

    fn survey_and_plan(&self, needed: &[String]) -> Result<(Site, Decision)> {
        let site = self.site(needed)?;
        // An archive that is behind or failing must show before any world is fenced.
        let flags = self.flags;
        if flags.replace
            || site
                .ledger
                .as_ref()
                .map_or(Ok(false), |it| self.shares_archive(it))?
        {
            side_by_side(&site.replaced, REQUESTS, |it| {
                unless_gone(directory::await_archive_of(&self.world_of(it)))
            })?;
        }
        let unfenced = (site.replaced.iter()).map(|it| Replaced {
            nonce: it.nonce,
            fence: None,
        });
        let decision = self.plan(&site, unfenced.collect())?;
        Ok((site, decision))
    }

    /// Writes a record that deletes worlds.
    fn replace(
        &self,
        site: &Site,
        mut decision: Decision,
        fences: &Fences<'_>,
    ) -> Result<Decision> {
        if !site.replaced.is_empty() {
            drop(decision);
            let fencing = self.output.during("fencing", || self.fence(site, fences));
            let (fenced, ledger) = fencing.context("nothing has been deleted")?;
            let ledger = Some(self.without(ledger, &site.empty)?);
            decision = self.plan(
                &Site {
                    ledger,
                    ..Site::default()
                },
                fenced,
            )?;
        }
        let record = (decision.plan.record.as_mut()).context("another restore has come between")?;
        let in_the_way = Vec::from_iter(site.empty.iter().filter(|it| is_in_the_way(it, record)));
        let removals = side_by_side(in_the_way, REQUESTS, |life| {
            let Some(fence) = unless_gone(fences.put_up(&self.world_of(life)))? else {
                return Ok(None);
            };
            ensure!(
                !fence.has_module,
                "`{}` has just been given a module, and is never overwritten",
                life.name
            );
            let (world, last, heard) = (life.id, Position(0), Vec::new());
            Ok(Some(Removal {
                world,
                fence: fence.number,
                last,
                heard,
            }))
        })?;
        record.removals.extend(removals.into_iter().flatten());
        directory::write(fences.cluster, record)?;
        Ok(decision)
    }

    /// Also gives the ledger as it is once they all stand still. Until then matches may end, and others be made.
    fn fence(&self, site: &Site, fences: &Fences<'_>) -> Result<(Vec<Replaced>, Ledger)> {
        let (mut fenced, mut next) = (BTreeMap::new(), site.replaced.clone());
        for _ in 0..FENCING_ROUNDS {
            let put_up = |life: &Life| {
                Ok(unless_gone(fences.put_up(&self.world_of(life)))?.map(|it| (life.nonce, it)))
            };
            fenced.extend(side_by_side(&next, REQUESTS, put_up)?.into_iter().flatten());
            let ledger = self.ledger()?.context("the cluster gives no ledger")?;
            let is_new = |it: &&Life| {
                self.is_of_all(&ledger, it)
                    && !fenced.contains_key(&it.nonce)
                    && !site.empty.contains(it)
            };
            next = ledger.worlds.values().filter(is_new).cloned().collect();
            if next.is_empty() {
                fenced.retain(|nonce, _| ledger.worlds.contains_key(nonce));
                let replaced = (fenced.into_iter()).map(|(nonce, it)| Replaced {
                    nonce,
                    fence: Some((it.number, it.index)),
                });
                return Ok((replaced.collect(), ledger));
            }
        }
        bail!("worlds are being made as fast as they can be fenced; stop that, and run this again")
    }

    /// Whether --all means this live world.
    fn is_of_all(&self, ledger: &Ledger, life: &Life) -> bool {
        self.flags.all && ledger.covers(&life.name) && !self.flags.except.contains(&life.name)
    }

    fn world_of(&self, life: &Life) -> Target {
        Target {
            nonce: Some(WorldNonce(life.nonce)),
            ..self.flags.named(&life.name)
        }
    }

    /// The old names of the worlds that are restored by name.
    fn names(&self) -> BTreeSet<&str> {
        let flags = self.flags;
        let names = flags.with.iter().chain([&flags.target.world]);
        names.filter(|_| !flags.all).map(String::as_str).collect()
    }

    fn ledger(&self) -> Result<Option<Ledger>> {
        let (flags, cluster) = (self.flags, &self.flags.target.cluster);
        if !flags.has_cluster() {
            return Ok(None);
        }
        let ledger = match directory::ledger(cluster) {
            Err(error) if flags.dry_run => {
                eprintln!(
                    "note: this checks the archive alone, and the restore itself would fail: {error:#}"
                );
                return Ok(None);
            }
            ledger => ledger?,
        };
        // The plan reads this cluster's directory from the archive too.
        if !flags.source.is_folder() {
            directory::await_archive(cluster, flags.accept_loss || flags.dry_run)?;
        }
        let is_running = !ledger.worlds.is_empty()
            && ledger.pending.is_empty()
            && self.shares_archive(&ledger)?;
        let is_drill = flags.dry_run && flags.all && !flags.replace && is_running;
        Ok(Some(ledger).filter(|_| !is_drill))
    }

    /// Whether the ledger's cluster writes to the archive that is restored from.
    fn shares_archive(&self, ledger: &Ledger) -> Result<bool> {
        let source = &self.flags.source;
        Ok(!source.is_folder()
            && reprise_archive::Archive::directory(source.bucket()?, ledger.cluster)
                .birth()?
                .is_some())
    }

    /// `needed` are the names that a restore of every world has turned out to need.
    fn site(&self, needed: &[String]) -> Result<Site> {
        let flags = self.flags;
        let Some(ledger) = self.ledger()? else {
            return Ok(Site::default());
        };
        let names = BTreeSet::from_iter(self.names().into_iter().map(|it| flags.new_name(it)));
        let is_asked = |it: &&Life| self.is_of_all(&ledger, it) || names.contains(&*it.name);
        let asked = Vec::from_iter(ledger.worlds.values().filter(is_asked).cloned());
        let is_begun = |it: &Life| it.parent.is_some_and(|it| it.position > Position(0));
        let may_be_empty = |it: &Life| !flags.all || is_begun(it) || needed.contains(&it.name);
        let are_empty = side_by_side(&asked, REQUESTS, |life| {
            // One that cannot answer is left as it is.
            Ok(may_be_empty(life) && is_live(&self.world_of(life)).is_ok_and(|it| !it))
        })?;

        let (mut site, mut live) = (Site::default(), Vec::new());
        for (life, is_empty) in asked.into_iter().zip(are_empty) {
            match is_empty {
                true => site.empty.push(life),
                false => live.push(life),
            }
        }
        let ledger = self.without(ledger, &site.empty)?;
        let is_resumed = names.iter().any(|it| ledger.pending.contains_key(*it));
        if flags.replace || flags.dry_run && !flags.all {
            site.replaced = live;
        } else if !flags.all {
            if let Some(life) = live.iter().find(|it| !is_resumed || it.parent.is_none()) {
                bail!(never_overwritten(&life.name));
            }
            site.filled = live.into_iter().map(|it| it.name).collect();
        }
        site.ledger = Some(ledger);
        Ok(site)
    }

    /// Takes worlds with no module out of a ledger. If a run has created one, its name waits for that run's state again.
    fn without(&self, mut ledger: Ledger, empty: &[Life]) -> Result<Ledger> {
        for life in empty {
            ledger.worlds.remove(&life.nonce);
            // A match that has expired since the ledger was read has no module either.
            let settings = settings::of(&self.world_of(life)).map_err(Into::into);
            let Some(settings) = unless_gone(settings)? else {
                continue;
            };
            if let Some((source, tip)) = life.parent.zip(ledger.lines.get_mut(&life.line)) {
                (tip.life, tip.extent) = (source.life, Extent::Through(source.position));
                let (name, terms) = (life.name.clone(), settings.into());
                ledger.pending.insert(
                    name.clone(),
                    PendingName {
                        name,
                        line: life.line,
                        terms,
                    },
                );
            }
        }
        Ok(ledger)
    }

    /// A running cluster may have yet to vouch for a time that has only just passed.
    fn plan(&self, site: &Site, replaced: Vec<Replaced>) -> Result<Decision> {
        let interval = self.flags.source.interval()?;
        let give_up_at = Instant::now() + interval * PATIENCE_INTERVALS + PATIENCE;
        let is_running = |it: &Ledger| it.newest.0 > 0 && self.shares_archive(it).unwrap_or(false);
        loop {
            let began = Instant::now();
            let decision = self
                .output
                .during("replaying", || self.plan_once(site, replaced.clone()));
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
        let mut request = Request {
            max_rollback: flags.max_rollback,
            assumes_idle: flags.assume_idle,
            accepts_loss: flags.accept_loss || self.is_staging(site, &wanted, &recordings)?,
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
        self.check(site, &plan)?;
        self.check_source(site, &plan, &recordings)?;
        if let (Some(record), Some(access)) = (&mut plan.record, flags.access()) {
            give_access(record, &plan.worlds, &access, flags.all);
        }
        Ok(Decision {
            plan,
            recordings,
            origins,
            before: site.ledger.clone(),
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
        if ledger.generation > 0 || !self.shares_archive(ledger)? {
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
        let mut names = self.names();
        if !flags.all {
            choice::check_lives(source, names.iter().copied())?;
        }
        names.retain(|it| {
            site.filled
                .iter()
                .all(|filled| filled != flags.new_name(it))
        });
        let (mut origins, mut wanted) = (Vec::new(), Vec::new());
        for old in names {
            let name = flags.new_name(old).to_owned();
            if let Some(pending) = site.ledger.as_ref().and_then(|it| self.as_pending(it, old)) {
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
            let (from, settings) = (origin.life.clone(), flags.settings_for(&origin)?);
            wanted.push(Wanted {
                name,
                from,
                settings,
            });
            origins.push(origin);
        }
        Ok((origins, wanted))
    }

    /// A name that is pending is filled as its record says, unless the flags ask for some other state.
    fn as_pending(&self, ledger: &Ledger, old: &str) -> Option<Wanted> {
        let (flags, name) = (self.flags, self.flags.new_name(old));
        let pending = ledger.pending.get(name)?;
        let from = LifeId::from(ledger.life(ledger.source(pending).life)?);
        let is_plain =
            flags.at == Point::End && flags.source.life.is_empty() && !flags.source.is_folder();
        (is_plain && (name == old || from.name == old)).then(|| Wanted {
            name: name.to_owned(),
            from,
            settings: pending.terms.0.clone(),
        })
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
        Ok(!self.shares_archive(ledger)?)
    }

    /// Fails if --all finds only this cluster's own worlds, although it may have been founded to replace another.
    fn check_source(&self, site: &Site, plan: &Plan, facts: &dyn Facts) -> Result<()> {
        let is_idle = self.flags.all
            && self.flags.source_cluster.is_none()
            && plan.worlds.is_empty()
            && plan.record.is_none();
        let Some(ledger) = site
            .ledger
            .as_ref()
            .filter(|it| is_idle && it.generation == 0)
        else {
            return Ok(());
        };
        let others = facts
            .clusters()?
            .into_iter()
            .filter(|it| it.id != ledger.cluster);
        let others = Vec::from_iter(others.map(|it| it.id.to_string()));
        ensure!(
            others.is_empty(),
            "this cluster has no world of its own to restore; to restore another's, choose one of {} with --cluster",
            others.join(", ")
        );
        Ok(())
    }

    /// Fails if the plan is not what the flags meant.
    fn check(&self, site: &Site, plan: &Plan) -> Result<()> {
        let (flags, source) = (self.flags, &self.flags.source);
        if let (Some(name), Some(_)) = (site.filled.first(), &plan.record) {
            bail!(
                "{}. To finish an earlier restore instead, leave out --at",
                never_overwritten(name)
            );
        }
        for name in flags
            .except
            .iter()
            .filter(|it| !plan.left_out.contains_key(*it))
        {
            ensure!(
                !source.lives(name)?.is_empty(),
                lives::unknown_world(&source.bucket()?, name)
            );
        }
        let planned =
            BTreeMap::from_iter(plan.worlds.iter().map(|it| (it.from.nonce, &*it.from.name)));
        let live = site.ledger.iter().flat_map(|it| it.worlds.values());
        let restored = BTreeSet::from_iter(live.filter_map(|it| Some(it.parent?.life)));
        for life in source.life.iter().filter(|_| flags.all) {
            ensure!(
                planned.contains_key(&life.nonce) || restored.contains(&life.nonce),
                "life {life} is not of a world that is to be restored; --cluster chooses among clusters, and --at among \
                 one cluster's lives"
            );
        }
        Ok(())
    }
}

/// A match may expire at any moment.
fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(crate::api::Refusal::is_not_found) =>
        {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

fn never_overwritten(name: &str) -> String {
    format!(
        "`{name}` is live, and is never overwritten; add --replace, or choose a new name with --as"
    )
}

fn is_in_the_way(life: &Life, record: &Record) -> bool {
    record.cut.as_ref().is_some_and(|it| !it.keeps)
        || record.lines.iter().any(|it| it.line == life.line)
        || record.pending.iter().any(|it| it.name == life.name)
}

/// A record that is made for some worlds may make their whole cluster pending, and the others keep their own access.
fn give_access(
    record: &mut Record,
    worlds: &[reprise_past::restore::Planned],
    access: &Access,
    is_for_all: bool,
) {
    let names = BTreeSet::from_iter(worlds.iter().map(|it| &it.name));
    for pending in record
        .pending
        .iter_mut()
        .filter(|it| is_for_all || names.contains(&it.name))
    {
        pending.terms.0.testers = access.testers();
    }
}
