//! What a restore asks of its cluster's directory: the ledger, the record, and the fences around worlds that it replaces.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use reprise_directory::{Allowance, FENCE_LEASE, Ledger, Life, Place, Record, RoomRequest};
use reprise_os::signal::STOP_SIGNALS;
use reprise_types::{LogIndex, WorldNonce, wire};
use serde_json::Value as Json;
use signal_hook::flag;
use signal_hook::low_level::emulate_default_handler;

use crate::api::{Cluster, Refusal, Request, Target};
use crate::output::plain;

/// How long the archive is given to catch up with the directory, or with a fenced world.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// A fence is renewed this many times within its lease.
const RENEWALS: u32 = 6;
/// How soon a command that holds fences notices that it has been told to stop.
const SIGNAL_PAUSE: Duration = Duration::from_millis(50);

/// What counts in the cluster now. It fails, and says what is needed, if the cluster cannot record a restore.
pub(super) fn ledger(cluster: &Cluster) -> Result<Ledger> {
    let answer = match cluster.send(&Request::get("restores")) {
        Err(refusal) if refusal.is_not_found() => anyhow::bail!(
            "this cluster runs an earlier release, which cannot record a restore; upgrade its nodes, or use the \
             `reprise` that they run"
        ),
        answer => answer?,
    };
    Ok(wire::decode(&hex::decode(plain(&answer["ledger"]))?)?)
}

/// What the caller's restore will be held to. A node of an earlier release cannot say.
pub(super) fn allowance(cluster: &Cluster) -> Result<Option<Allowance>> {
    match cluster.send(&Request::get("restores/allowance")) {
        Err(refusal) if refusal.is_not_found() => Ok(None),
        answer => Ok(Some(wire::decode(&hex::decode(plain(
            &answer?["allowance"],
        ))?)?)),
    }
}

/// Fails unless the nodes have room.
pub(super) fn check_room(cluster: &Cluster, request: &RoomRequest) -> Result<(), Refusal> {
    let request = Request::post("restores/allowance/room", wire::encode(request));
    cluster.send(&request.repeatable()).map(drop)
}

/// The state that a name is pending for, or that its world was created to be given.
pub(super) fn source_of(ledger: &Ledger, name: &str) -> Option<Place> {
    let created = || ledger.worlds.values().find(|it| it.name == name)?.parent;
    (ledger.pending.get(name).map(|it| ledger.source(it))).or_else(created)
}

/// The lives that count in a life's line, and that it does not come from. The earliest is first.
pub(super) fn lives_beyond(ledger: &Ledger, life: u64) -> Vec<&Life> {
    let path = |last| {
        successors(ledger.life(last), |it| ledger.life(it.parent?.life)).take(ledger.lives.len())
    };
    let tip = ledger.life(life).and_then(|it| ledger.lines.get(&it.line));
    let own = BTreeSet::from_iter(path(life).map(|it| it.nonce));
    let mut others = Vec::from_iter(
        tip.into_iter()
            .flat_map(|it| path(it.life))
            .filter(|it| !own.contains(&it.nonce)),
    );
    others.reverse();
    others
}

/// Whether any restore of a life's line has accepted a loss.
pub(super) fn has_accepted_loss(ledger: &Ledger, life: u64) -> bool {
    let line = ledger.life(life).and_then(|it| ledger.lines.get(&it.line));
    line.is_some_and(|it| it.has_accepted_loss)
}

/// Puts a record into effect, all at once.
pub(super) fn write(cluster: &Cluster, record: &Record) -> Result<(), Refusal> {
    let (id, parts) = (rand::random::<u64>(), record.parts());
    let commit = Request::post(format!("restores/{id}?parts={}", parts.len()), "");
    for (index, part) in parts.into_iter().enumerate() {
        cluster.send(&Request::put(format!("restores/{id}/parts/{index}"), part))?;
    }
    cluster.send(&commit.repeatable()).map(drop)
}

/// Waits until the cluster's archive, if it has one, has the directory as it is now. A cluster that was lost before
/// that would be restored as if no record had been written, although its new worlds had been played.
pub(super) fn await_archive(cluster: &Cluster, accepts_loss: bool) -> Result<()> {
    let ask = || cluster.send(&Request::post("restores/archived", "").repeatable());
    if !accepts_loss {
        let advice = "mend the cluster's archive and run this again, or add --accept-loss";
        return patiently(ask).map(drop).context(advice);
    }
    if let Err(refusal) = ask() {
        eprintln!("note: {refusal}");
    }
    Ok(())
}

/// Waits until the archive has a live world as it is now.
pub(super) fn await_archive_of(world: &Target) -> Result<()> {
    let position = world.send(Request::get("status"))?["position"].as_u64();
    let path = format!("archived?position={}", position.unwrap_or(0));
    let answer = patiently(|| world.send(Request::post(&path, "").repeatable()))?;
    anyhow::ensure!(
        answer["archived"] == true,
        "`{}` is not archived, so it cannot be replaced; delete it first",
        world.world
    );
    Ok(())
}

/// Creates the world of a pending name, on nodes that have room for so many bytes unless it is forced. It may be repeated.
pub(super) fn create(
    name: &Target,
    source: Place,
    bytes: u64,
    is_forced: bool,
) -> Result<(Target, Json), Refusal> {
    let (life, position) = (WorldNonce(source.life), source.position);
    let path = format!("?fill={life}&position={position}&bytes={bytes}&force={is_forced}");
    let answer = name.send(Request::put(path, ""))?;
    Ok((name.pinned_by(&answer), answer))
}

/// The fences of one run. A fenced world runs nothing, so a record can delete it just as it was read.
pub(super) struct Fences<'a> {
    pub cluster: &'a Cluster,
    pub id: u64,
}

/// One world's, as its primary tells of it.
#[derive(serde::Deserialize)]
pub(super) struct Fence {
    #[serde(rename = "fence")]
    pub number: u64,
    /// The last entry that the world may run.
    pub index: LogIndex,
    pub has_module: bool,
}

impl Fences<'_> {
    /// Keeps the fences that `work` puts up for as long as it takes, and then lifts those whose worlds are left. So it
    /// does if the command is told to stop, which a second signal makes it do at once.
    pub(super) fn during<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (stops_at_once, signal) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
        for number in STOP_SIGNALS {
            flag::register_conditional_default(number, stops_at_once.clone())?;
            flag::register_usize(number, signal.clone(), number as usize)?;
            flag::register(number, stops_at_once.clone())?;
        }
        let stop_if_told = || {
            if let number @ 1.. = signal.load(Ordering::SeqCst) {
                self.lift();
                _ = emulate_default_handler(number as i32);
            }
        };
        let (done, is_done) = mpsc::channel::<()>();
        let renew = move || {
            let mut renewed_at = Instant::now();
            while is_done.recv_timeout(SIGNAL_PAUSE) == Err(RecvTimeoutError::Timeout) {
                stop_if_told();
                if renewed_at.elapsed() >= FENCE_LEASE / RENEWALS {
                    // A fence that lapses only has the record refused.
                    _ = (self.cluster)
                        .send(&Request::put(format!("restores/{}/fences", self.id), ""));
                    renewed_at = Instant::now();
                }
            }
        };
        let outcome = thread::scope(|scope| {
            let renewer = scope.spawn(renew);
            let outcome = work();
            drop(done);
            renewer.join().expect("it does not panic");
            outcome
        });
        self.lift();
        stops_at_once.store(true, Ordering::SeqCst);
        stop_if_told();
        outcome
    }

    /// It returns once the world's archive has all that comes before the fence.
    pub(super) fn put_up(&self, world: &Target) -> Result<Fence> {
        let ask = || world.send(Request::put(format!("fence?restore={}", self.id), ""));
        Ok(serde_json::from_value(patiently(ask)?)?)
    }

    /// Gives the fence's number at once, for a world that is known to run nothing more.
    pub(super) fn force(&self, world: &Target) -> Result<u64> {
        let answer = world.send(Request::put(
            format!("fence?restore={}&force=true", self.id),
            "",
        ))?;
        (answer["fence"].as_u64()).context("the node does not say which fence it is")
    }

    pub(super) fn lift(&self) {
        if let Err(refusal) = (self.cluster).send(&Request::delete(format!("restores/{}", self.id)))
        {
            let seconds = FENCE_LEASE.as_secs();
            eprintln!(
                "note: a world that is still fenced serves again within {seconds} s: {refusal}"
            );
        }
    }
}

/// A match may expire at any moment.
pub(super) fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(Refusal::is_not_found) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn patiently(ask: impl Fn() -> Result<Json, Refusal>) -> Result<Json, Refusal> {
    let give_up_at = Instant::now() + ARCHIVE_TIMEOUT;
    loop {
        match ask() {
            Err(refusal) if refusal.is_transient() && Instant::now() < give_up_at => {}
            answer => return answer,
        }
    }
}
