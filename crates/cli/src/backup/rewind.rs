//! `reprise rewind`: a world that has stopped at a poison input is replaced by a new one of the same
//! name, which has the state from just before that input.
//!
//! A record deletes the old world and reserves its name, so messages wait for the new one. The state is first
//! restored as a spare world under a temporary name, which keeps it on as many machines as before. It is also saved
//! in a file, from which the same command carries on if it is cut short.
//!
//! **Whatever can be refused for want of room comes before the deletion.** So the rows are put once more into a
//! *trial* world, beside the spare. The new world then takes the room that the trial and the old world have left,
//! whatever the nodes' estimates say by then.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use reprise_directory::{Extent, Ledger, Life, Line, PendingName, Place, Record, Removal};
use reprise_os::fs::{OpenOptionsExt, sync_folder};
use reprise_past::Word;
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::input::{Restoration, Succession};
use reprise_types::limits::{LEAST_CAP_BYTES, UNCAPPED_QUOTA_BYTES};
use reprise_types::settings::WorldSettings;
use reprise_types::{Digest, Position, WorldId, wire};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::directory::{self, Fences};
use super::transfer::{STEP_BYTES, is_live, send};
use super::{peers, settings};
use crate::access::Access;
use crate::api::{Refusal, Request, Target};
use crate::output::{Output, list, plain};
use crate::past::live::latest_position;

/// How long a fence may take to go up or come down.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The same with `--accept-loss`, when the world may well have no primary.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(5);
/// The setting by which a spare shows that its rewind has been cancelled.
const CANCELLED: &str = "reprise-rewind-cancelled";
/// A spare has this while it is filled. The world may be over its own quota, and all its rows must come back even so.
const AMPLE_QUOTA_BYTES: u64 = 1 << 50;
const POLL: Duration = Duration::from_millis(70);

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise rewind --world meadow --data /var/lib/reprise")]
pub(crate) struct Rewind {
    /// The data folder of any of the world's voters, which may be running
    #[arg(long, value_name = "DIR", required_unless_present = "cancel")]
    data: Option<PathBuf>,
    /// Go ahead even if some copy may have run further, so that acknowledged writes may be undone
    #[arg(long)]
    accept_loss: bool,
    /// Lift the fence of a rewind that was cut short, so that a fixed binary can take the world on
    #[arg(long, conflicts_with_all = ["data", "accept_loss"])]
    cancel: bool,
    #[command(flatten)]
    target: Target,
}

/// All that is needed to make the new world.
#[derive(Serialize, Deserialize)]
struct Saved {
    position: Position,
    /// The name of the world that holds the same state meanwhile.
    spare: String,
    /// The old world's, if it had one of its own.
    quota_bytes: Option<u64>,
    /// The nodes that had them.
    read_copies: Vec<String>,
    steps: Vec<Restoration>,
    /// The old world's. It follows the rest in the file, and a file that ends without it is of an open world.
    #[serde(skip)]
    access: Access,
    /// It follows that, if the world can reach the outside or has any settings.
    #[serde(skip)]
    outside: Option<SavedOutside>,
    /// It comes last, and is for what the fields above leave out.
    #[serde(skip)]
    settings: WorldSettings,
    /// How far the state has heard from each life, by name and nonce. It is only for the deletion, and is not in the file.
    #[serde(skip)]
    heard: Vec<(String, u64, Position)>,
}

#[derive(Serialize, Deserialize)]
struct SavedOutside {
    /// The hash that a status shows. That of the last step covers the outbox too.
    tables_hash: Digest,
    /// The JSON from [`peers::record_of`].
    record: String,
}

/// What the old world's copies say.
#[derive(Default)]
struct Survey {
    rewind: Option<reprise_past::Rewind>,
    read_copies: Vec<String>,
}

impl Rewind {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        let Some(data) = &self.data.take().filter(|_| !self.cancel) else {
            return self.unfence(output);
        };
        let name = self.target.clone();
        let world = &name.world;
        let file = data.join(format!("rewind-{world}"));
        // A lesser token might delete the world, and then be unable to make it again.
        let tokens = self.target.cluster.send(&Request::get("tokens"));
        tokens.context("a rewind needs the cluster's own admin token")?;
        directory::ledger(&self.target.cluster)?;

        let Survey {
            rewind,
            read_copies,
        } = match name.listed() {
            Err(refusal) if refusal.is_not_found() => Survey::default(),
            old => {
                self.target = old?;
                self.survey()?
            }
        };
        let saved = match rewind.map(|it| self.clear_away(data, &it, read_copies, &file, output)) {
            Some(Ok(saved)) => saved,
            // An earlier run's deletion may have taken effect meanwhile.
            Some(Err(error))
                if !file.exists() || !self.target.listed().is_err_and(|it| it.is_not_found()) =>
            {
                return Err(error);
            }
            _ => self.take_up(&name, &file)?,
        };

        let opened = saved.restore(&name, self.accept_loss, output);
        let opened = opened.with_context(|| saved.advice(&file))?;
        saved.discard(&self.named(&saved.spare));
        saved.discard(&self.named(&saved.trial()));
        // It goes last, since only with it can another run finish.
        fs::remove_file(&file)?;

        saved.report(&name, &opened, output)
    }

    /// Puts the state in the spare and in the file, and then deletes the stopped world.
    fn clear_away(
        &self,
        data: &Path,
        rewind: &reprise_past::Rewind,
        read_copies: Vec<String>,
        file: &Path,
        output: Output,
    ) -> Result<Saved> {
        let (saved, used_bytes) =
            output.during("replaying", || self.replay(data, rewind, read_copies))?;
        for name in [&saved.spare, &saved.trial()] {
            (saved.check_dispensable(&self.named(name))).context("nothing has been deleted")?;
        }
        let prepared = self.prepare(&saved, used_bytes, output);
        // If the old world has gone, another run needs the spare.
        if prepared.is_err() && self.target.listed().is_ok() {
            saved.discard(&self.named(&saved.spare));
        }
        prepared.context("nothing has been deleted")?;
        (saved.write(file)).with_context(|| format!("cannot write {}", file.display()))?;
        (self.delete_stopped(rewind, &saved)).with_context(|| saved.advice(file))?;
        Ok(saved)
    }

    /// Reads what an earlier run left. A file outlives a rewind that is cancelled, so only its spare shows that it counts.
    fn take_up(&self, name: &Target, file: &Path) -> Result<Saved> {
        let (saved, has_opened) = read_saved(name, file)?;
        let spare = self.named(&saved.spare);
        ensure!(
            has_opened || self.accept_loss || is_live(&spare)? && !is_cancelled(&spare)?,
            "{} is of a rewind that was cancelled, or whose spare has gone, so the world may have been played on since \
             position {}. To go back there all the same, add --accept-loss",
            file.display(),
            saved.position
        );
        Ok(saved)
    }

    /// Asks every copy. Fails if something might be lost, and that has not been accepted.
    fn survey(&self) -> Result<Survey> {
        let copies = match self.target.send(Request::get("copies")) {
            Err(refusal) if refusal.is_not_found() => return Ok(Survey::default()),
            answer => answer?,
        };
        let read_copies = settings::read_copies(&copies);
        let departed = (copies["departed"].as_str()).map(|it| (it.to_owned(), Word::Departed));
        let copies = list(&copies["copies"]);
        let words = copies.iter().map(|it| (plain(&it["node"]), self.ask(it)));
        let rewind = reprise_past::Rewind::plan(&Vec::from_iter(words.chain(departed)));

        if let Some(rewind) = &rewind {
            ensure!(
                rewind.risks.is_empty() || self.accept_loss,
                "going back to position {} may undo acknowledged writes: {}. To do it all the same, \
                 add --accept-loss",
                rewind.position(),
                rewind.risks.join(", and ")
            );
        }
        Ok(Survey {
            rewind,
            read_copies,
        })
    }

    /// A proxy, or a node that has just dropped its copy, may pass the question on. One copy must not count twice.
    fn ask(&self, copy: &Json) -> Word {
        let status = (self.target).send_to(&plain(&copy["url"]), Request::get("status"));
        let status = status.ok().filter(|it| it["node"] == copy["node"]);
        status.map_or(Word::Silent, |it| Word::in_status(&it))
    }

    /// Also says how large the state is.
    fn replay(
        &self,
        data: &Path,
        rewind: &reprise_past::Rewind,
        read_copies: Vec<String>,
    ) -> Result<(Saved, u64)> {
        let kept = reprise_server::read_kept_log(data, &self.target.world, self.target.nonce)?;
        let threads = thread::available_parallelism().map_or(1, usize::from);
        let mut world = rewind
            .replay(kept, Runtime::new(Compilation::Parallel)?, threads)?
            .world;

        let from = self.target.nonce.map(|it| (&*self.target.world, it.0));
        world.bequeath(from, Succession::Chosen);
        let ledger = directory::ledger(&self.target.cluster)?;
        let had_loss = from.is_some_and(|it| directory::has_accepted_loss(&ledger, it.1));
        world.prepare_successor(had_loss || self.accept_loss);
        let steps = world
            .paused_restoration(STEP_BYTES)
            .context("the world had no module")?;
        let settings = settings::of(&self.target)?;
        let saved = Saved {
            position: world.position(),
            spare: format!("rewind-{}-{}", rewind.stop.world.0, world.position().0),
            quota_bytes: settings::own_quota(&world),
            read_copies,
            steps: steps.collect(),
            access: Access::with(settings.testers.as_deref()),
            settings,
            heard: (world.outside().correspondents())
                .map(|(&nonce, it)| (it.name.clone(), nonce, it.position))
                .collect(),
            outside: (world.can_reach_outside() || world.outside().bytes() > 0).then(|| {
                SavedOutside {
                    tables_hash: world.hashes().state,
                    record: peers::record_of(world.outside()).to_string(),
                }
            }),
        };
        Ok((saved, world.room().used_bytes))
    }

    fn named(&self, name: &str) -> Target {
        Target::named(name.to_owned(), self.target.cluster.clone())
    }

    /// Does all that can be refused for want of room. A spare that an earlier run opened will do.
    fn prepare(&self, saved: &Saved, used_bytes: u64, output: Output) -> Result<()> {
        let (spare, trial) = (self.named(&saved.spare), self.named(&saved.trial()));
        let access = &saved.access;
        let context = |it: &Target| format!("cannot restore as {}", it.world);
        if !is_live(&spare)? {
            let restore = || {
                let spare = access.create(&spare, saved.bytes(), false)?;
                saved.fill(&spare, AMPLE_QUOTA_BYTES, output)
            };
            restore().with_context(|| context(&spare))?;
        }
        if is_cancelled(&spare)? {
            spare.send_once(Request::delete(format!("settings/{CANCELLED}")))?;
        }
        // The old world may have been closed since an earlier run made the spare.
        if Access::of(&spare)? != *access {
            access.give_to(&spare)?;
        }
        // The stopped world leaves the room of its copies, but they have already let go of their rows.
        if used_bytes > LEAST_CAP_BYTES {
            // One that an earlier run opened takes no rows.
            let fill = || {
                let trial = access.create(&trial, saved.bytes(), true)?;
                saved.fill(&trial, AMPLE_QUOTA_BYTES, output)
            };
            if is_live(&trial)? {
                saved.discard(&trial);
            }
            let filled = fill().with_context(|| context(&trial));
            saved.discard(&trial);
            filled.context("a rewind needs room to hold the world twice")?;
        }
        Ok(())
    }

    /// Someone may have installed a fixed binary during the replay, or may yet. So the copies are asked
    /// again, once the world is fenced and their answers can no longer go out of date.
    fn delete_stopped(&self, rewind: &reprise_past::Rewind, saved: &Saved) -> Result<()> {
        let place = |it: &reprise_past::Rewind| (it.stop.world, it.position());
        let timeout = if self.accept_loss {
            BRIEF_TIMEOUT
        } else {
            TIMEOUT
        };
        let deadline = Instant::now() + timeout;
        let is_lossless = loop {
            let now = self
                .survey()?
                .rewind
                .filter(|it| place(it) == place(rewind));
            let now = now.context(
                "the world is no longer stopped where it was, so it has not been deleted",
            )?;
            if now.is_fenced {
                break now.risks.is_empty();
            }
            if Instant::now() > deadline {
                ensure!(
                    self.accept_loss,
                    "the world cannot be fenced, so it might yet run further. To rewind it all the \
                     same, add --accept-loss"
                );
                break false;
            }
            self.tell_copies(|| Request::put("fence", ""))?;
            thread::sleep(POLL);
        };
        // Only a deletion of its own finds out how far a copy has run beyond the input.
        let deleted = match is_lossless {
            true => self.delete_by_record(saved),
            false => self.target.delete(self.accept_loss).map_err(Into::into),
        };
        deleted.context("the stopped world cannot be deleted, which --accept-loss would force")
    }

    fn delete_by_record(&self, saved: &Saved) -> Result<()> {
        let (cluster, fences) = (&self.target.cluster, fences_of(&self.target));
        fences.during(|| {
            let fence = match self.accept_loss {
                true => fences.force(&self.target)?,
                false => fences.put_up(&self.target)?.number,
            };
            let ledger = directory::ledger(cluster)?;
            let mut record = saved.record(&self.target.world, &ledger, false)?;
            let heard = (saved.heard.iter()).filter(|it| ledger.may_be_live(&it.0, it.1));
            record.removals.push(Removal {
                world: record.lives[0].id,
                fence,
                last: Position(saved.position.0 + 1),
                heard: heard.cloned().collect(),
            });
            Ok(directory::write(cluster, &record)?)
        })
    }

    fn unfence(&self, output: Output) -> Result<()> {
        let (world, deadline) = (&self.target.world, Instant::now() + TIMEOUT);
        // A world that has stopped cannot say what its schema is, but does not deny having one.
        let copies = self.target.send(Request::get("copies"));
        let has_none = |copy: &Json| {
            let schema = (self.target).send_to(
                &plain(&copy["url"]),
                Request::get("schema").within(BRIEF_TIMEOUT),
            );
            schema.is_err_and(|it| it.is_not_found()) && self.ask(copy) == Word::NotStopped
        };
        let is_gone = match copies {
            Err(refusal) if refusal.is_not_found() => true,
            copies => list(&copies?["copies"]).iter().any(has_none),
        };
        ensure!(
            !is_gone,
            "there is no stopped world `{world}` to go back to. If a rewind has deleted it, its state is in that \
             rewind's spare world; publish nothing, and run the rewind again"
        );
        self.mark_spares_as_cancelled()?;
        fences_of(&self.target.listed()?).lift();
        while self.tell_copies(|| Request::delete("fence"))? {
            ensure!(
                Instant::now() < deadline,
                "{world} is still fenced; has it a primary?"
            );
            thread::sleep(POLL);
        }
        output.show(&json!({"world": world, "fenced": false}), || {
            format!("{world} is not fenced")
        })
    }

    fn mark_spares_as_cancelled(&self) -> Result<()> {
        let listed = self.target.cluster.send(&Request::get("worlds"))?;
        let worlds = list(&listed["worlds"]);
        let own = worlds.iter().find(|it| it["name"] == self.target.world);
        let id = own.and_then(|it| it["id"].as_u64()).map(WorldId);
        let names = worlds.iter().map(|it| plain(&it["name"]));
        for spare in names.filter(|it| id.is_some() && rewound_id(it) == id) {
            let world = self.named(&spare);
            if is_live(&world)? {
                world.send_once(Request::put(format!("settings/{CANCELLED}"), "true"))?;
            }
            eprintln!("note: the rewind has left the world {spare}, which you may delete");
        }
        Ok(())
    }

    /// Only the primary acts, and any copy may be that. Returns whether one says that the world is fenced.
    fn tell_copies(&self, request: impl Fn() -> Request) -> Result<bool> {
        let copies = self.target.send(Request::get("copies"))?;
        let send = |copy: &Json| self.target.send_to(&plain(&copy["url"]), request());
        let answers = Vec::from_iter(list(&copies["copies"]).iter().flat_map(send));
        ensure!(
            !answers.is_empty(),
            "no copy of {} can be reached",
            self.target.world
        );
        Ok(answers.iter().any(|it| !list(&it["worlds"]).is_empty()))
    }
}

/// Whether this is the name of a spare, or of a trial.
pub(super) fn is_temporary(world: &str) -> bool {
    rewound_id(world).is_some()
}

/// The id of the world that a spare or a trial of this name was made from.
pub(super) fn rewound_id(world: &str) -> Option<WorldId> {
    let spare = world.strip_suffix("-trial").unwrap_or(world);
    let (id, position) = spare.strip_prefix("rewind-")?.split_once('-')?;
    position.parse::<u64>().ok()?;
    id.parse().ok().map(WorldId)
}

/// Every rewind of one world has the same fence, so a run need not wait for that of one which has died.
fn fences_of(world: &Target) -> Fences<'_> {
    Fences {
        cluster: &world.cluster,
        id: world.nonce.map_or(0, |it| it.0),
    }
}

fn is_cancelled(spare: &Target) -> Result<bool> {
    let outside = spare.send(Request::get("outside"))?;
    Ok(list(&outside["settings"])
        .iter()
        .any(|it| it["name"] == CANCELLED))
}

/// Also says whether the new world has opened. It fails if the name has a live world that is in any other state.
fn read_saved(name: &Target, file: &Path) -> Result<(Saved, bool)> {
    let world = &name.world;
    let needless = format!("no copy of `{world}` has stopped at an input");
    ensure!(file.exists(), needless);
    let saved = Saved::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    match saved.check_dispensable(name) {
        Err(error) if !error.is::<Refusal>() => bail!(
            "{needless}, and it is live. An earlier rewind left {} and the world {}. If `{world}` is the rewound \
             world, remove those two. To go on from them instead, delete the world first, with all that was written to it",
            file.display(),
            saved.spare
        ),
        outcome => outcome.map(|it| (saved, it.is_some())),
    }
}

fn set_quota(world: &Target, bytes: Option<u64>) -> Result<()> {
    world.send(match bytes {
        Some(bytes) => Request::put(format!("quota?bytes={bytes}"), ""),
        None => Request::delete("quota"),
    })?;
    Ok(())
}

impl Saved {
    fn bytes(&self) -> u64 {
        (self.steps.len() * STEP_BYTES) as u64
    }

    /// The name of the world that shows that there is room for a second.
    fn trial(&self) -> String {
        format!("{}-trial", self.spare)
    }

    /// Anyone may take the name of a spare or a trial, or write to one. It must then be neither relied on nor deleted.
    /// Only a rewind pauses a world of such a name. Returns the position at which it was found so, if it is live.
    fn check_dispensable(&self, world: &Target) -> Result<Option<u64>> {
        let Some(Restoration::OpenPaused { state, .. }) = self.steps.last() else {
            bail!("the saved state has no end");
        };
        let state = self.outside.as_ref().map_or(*state, |it| it.tables_hash);
        // The copy that answers may be behind. A module with no tables has no rows to lose.
        let deadline = Instant::now() + BRIEF_TIMEOUT;
        while is_live(world)? {
            let has_tables = !list(&world.send(Request::get("schema"))?["tables"]).is_empty();
            let acknowledged = has_tables.then(|| latest_position(world)).transpose()?;
            let status = world.send(Request::get("status"))?;
            if status["hash"] == state.to_string()
                && status["paused"] != false
                && status["position"].as_u64().map(Position) >= acknowledged
            {
                return Ok(status["position"].as_u64());
            }
            ensure!(
                Instant::now() < deadline,
                "the rewind needs the name {}, and the world that has it is not paused in the state \
                 to go back to. Fork that world if you want it, and delete it",
                world.world
            );
            thread::sleep(POLL);
        }
        Ok(None)
    }

    /// The deletion names the position that was checked, so it spares a world that is written to meanwhile.
    fn delete_if_dispensable(&self, world: &Target) -> Result<()> {
        self.check_dispensable(world)?;
        // A quota goes by name, and would outlive the world.
        drop(set_quota(world, None));
        // Any input takes a position, even one that changes no row.
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let earlier = world.send(Request::get("status"))?["position"].as_u64();
            let position = self.check_dispensable(world)?.or(earlier);
            match world.delete_if_idle(position.context("its copy has stopped")?) {
                Err(it) if it.is_conflict() && Instant::now() < deadline => thread::sleep(POLL),
                outcome => return Ok(outcome?),
            }
        }
    }

    /// The rewind goes the same way whether or not this succeeds.
    fn discard(&self, world: &Target) {
        let discarded = match world.listed() {
            Err(refusal) if refusal.is_not_found() => return,
            Err(refusal) => Err(refusal.into()),
            Ok(world) => self.delete_if_dispensable(&world),
        };
        if let Err(error) = discarded {
            eprintln!(
                "note: the world {} has not been deleted: {error}",
                world.world
            );
        }
    }

    /// The stopped world's nonce, and the position to go back to.
    fn source(&self) -> Result<Place> {
        let parent = self.steps.iter().find_map(|step| match step {
            Restoration::Ancestors(all) => all.last().filter(|it| it.position == self.position),
            _ => None,
        });
        let parent = parent.context("an earlier release began this rewind, and must finish it")?;
        Ok(Place {
            life: parent.nonce,
            position: parent.position,
        })
    }

    /// The record that ends the stopped world's line at that position, and reserves the name for it.
    fn record(&self, name: &str, ledger: &Ledger, has_accepted_loss: bool) -> Result<Record> {
        let source = self.source()?;
        let id = rewound_id(&self.spare).context("the saved state names no spare")?;
        let first = || Life::first(name, source.life, ledger.cluster, id);
        let life = ledger.life(source.life).cloned().unwrap_or_else(first);
        Ok(Record {
            after: ledger.generation,
            lines: vec![Line {
                line: life.line,
                life: life.nonce,
                extent: Extent::Through(source.position),
                has_accepted_loss,
            }],
            pending: vec![PendingName {
                name: name.to_owned(),
                line: life.line,
                terms: WorldSettings {
                    testers: self.access.testers(),
                    ..self.settings.clone()
                }
                .into(),
            }],
            lives: vec![life],
            ..Record::default()
        })
    }

    /// Makes the new world, unless an earlier run has opened it. Every step may be repeated.
    fn restore(&self, name: &Target, accepts_loss: bool, output: Output) -> Result<Json> {
        if let Some(position) = self.check_dispensable(name)? {
            return Ok(position.into());
        }
        // No record tells of a deletion that accepted a loss, until now.
        let ledger = directory::ledger(&name.cluster)?;
        if directory::source_of(&ledger, &name.world) != Some(self.source()?) {
            directory::write(&name.cluster, &self.record(&name.world, &ledger, true)?)?;
        }
        directory::await_archive(&name.cluster, accepts_loss)?;
        self.make(name, output)
    }

    /// Nothing here is refused for want of room.
    fn make(&self, name: &Target, output: Output) -> Result<Json> {
        let new = &directory::create(name, self.source()?, self.bytes(), true)?.0;
        settings::add_read_copies(new, &self.read_copies);
        self.fill(new, UNCAPPED_QUOTA_BYTES, output)
    }

    /// A world may be over its own quota, and all its rows must come back even so. Returns the position that it opens at.
    fn fill(&self, new: &Target, quota_bytes: u64, output: Output) -> Result<Json> {
        let (last, rest) = (self.steps.split_last()).context("the saved state is empty")?;
        let mut beginning = None;
        let mut send_under = |quota_bytes, steps: &[Restoration]| {
            set_quota(new, quota_bytes)?;
            let (count, steps) = (steps.len() as u64, steps.iter().cloned());
            send(steps, count, &mut beginning, new, Duration::ZERO, output)
        };
        send_under(Some(quota_bytes), rest)?;
        send_under(self.quota_bytes, std::slice::from_ref(last))
    }

    fn report(&self, new: &Target, opened: &Json, output: Output) -> Result<()> {
        let (world, position) = (&new.world, self.position);
        let mut json = json!({"world": world, "position": position, "opened_at": opened});
        let mut text = format!(
            "{world} is as it was at position {position}, and is paused until you publish to it"
        );
        if let Some(outside) = &self.outside {
            let record: Json = outside.record.parse()?;
            let waiting = record["waiting"].clone();
            let peers = peers::Records::or_none(&new.cluster).disagreements(new, Some(record));
            text += &format!(
                "\nits outbox is held, with {waiting} waiting, until `reprise outbox release`"
            );
            text.extend(peers.iter().map(|it| format!("\n{it}")));
            json["outbox"] = json!({"held": true, "waiting": waiting, "peers": peers});
        }
        output.show(&json, || text)
    }

    fn advice(&self, file: &Path) -> String {
        format!(
            "the state at position {} is kept in {} and in the world {}; run this command again",
            self.position,
            file.display(),
            self.spare
        )
    }

    /// The file appears whole or not at all. It needs no checksum, since the new world checks its hash.
    fn write(&self, path: &Path) -> std::io::Result<()> {
        let draft = path.with_extension("draft");
        let mut options = File::options();
        let mut file = options
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&draft)?;
        file.write_all(&wire::encode(&(
            self,
            &self.access,
            &self.outside,
            &self.settings,
        )))?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        sync_folder(path.parent().expect("it is in the data folder"))
    }

    fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path)?;
        let mut rest = &bytes[..];
        let mut saved: Self = wire::take(&mut rest)?;
        if !rest.is_empty() {
            saved.access = wire::take(&mut rest)?;
        }
        if !rest.is_empty() {
            saved.outside = wire::take(&mut rest)?;
        }
        if !rest.is_empty() {
            saved.settings = wire::decode(rest)?;
        }
        Ok(saved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_saved_file_keeps_a_world_closed_even_if_its_spare_has_gone() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("rewind-staging");
        let saved = Saved {
            position: Position(7),
            spare: "rewind-1-7".into(),
            quota_bytes: None,
            read_copies: Vec::new(),
            steps: Vec::new(),
            access: Access::Closed(vec!["tester".into()]),
            outside: None,
            settings: WorldSettings::default(),
            heard: Vec::new(),
        };

        saved.write(&path).unwrap();
        assert_eq!(Saved::read(&path).unwrap().access, saved.access);

        fs::write(&path, wire::encode(&saved)).unwrap();
        assert_eq!(Saved::read(&path).unwrap().access, Access::Open);
    }
}
