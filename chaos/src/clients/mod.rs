//! The load, and the recording of it. Each client is a thread with a file of its own.
//!
//! Some players use the real client and some speak the protocol themselves, so that a bug in the
//! client cannot hide one in the server. Others watch: they ask each node for its status, query it,
//! and copy out the chain of deeds.

mod caller;
mod caravans;
mod club;
mod failed_timers;
mod inspector;
mod ledger;
mod matches;
mod operator;
mod raw;
mod raw_view;
mod real;
mod restorer;
mod scribe;
mod socket;
mod support;

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_harness::wait_for;
use reprise_types::input::Invocation;
use reprise_types::{Data, Outcome};

use crate::http::{Http, PATIENCE, Target};
use crate::limits::RECOVERY;
use crate::record::{Answer, Note, Recorder, Time, now, world_folder};
pub(crate) use caravans::Caravans;
pub(crate) use club::Issuer;
pub(crate) use matches::Parties;
pub(crate) use operator::Tools;

/// Besides these there is a quiet one, which is often idle when a fault strikes.
const BUSY_WORLDS: usize = 3;
/// A fleet has more of those, so that there is something to balance.
const QUIET_WORLDS_IN_FLEET: usize = 7;
/// Of each of the two kinds, in a busy world.
const SOCKET_PLAYERS: usize = 4;
const QUIET_PAUSE: Time = 4_000_000;
/// A player with this many unsettled calls makes no more.
const MAX_UNSETTLED: usize = 128;

type Work = Box<dyn FnOnce(Seat) + Send>;

/// Clients at work.
pub(crate) struct Load {
    pub worlds: Vec<String>,
    /// If there is an operator.
    tools: Option<Arc<Tools>>,
    /// Stopped in this order, so that each group sees the end of the work of those before it.
    players: Group,
    scribes: Group,
    inspectors: Group,
}

#[derive(Default)]
struct Group {
    /// From when its last waits are counted. A client that is stuck sees this late.
    stop: Arc<OnceLock<Time>>,
    threads: Vec<JoinHandle<()>>,
}

/// What every client has.
struct Seat {
    target: Target,
    world: String,
    recorder: Recorder,
    random: ChaCha8Rng,
    stop: Arc<OnceLock<Time>>,
    /// The last act's tag. Each client counts up from a start of its own.
    tag: u64,
    /// The mean time between acts.
    pause: Time,
    next_act: Time,
    /// When it last had nothing to wait for, before it was told to stop.
    owed_nothing_at: Time,
    /// The last wait that took longer than a recovery may, and ended before it was told to stop.
    long_wait: Range<Time>,
}

impl Load {
    /// Publishes the module to new worlds, and starts making about `rate` calls a second in all.
    pub(crate) fn start(
        target: &Target,
        module: &[u8],
        tools: Option<Tools>,
        folder: &Path,
        rate: u64,
        seed: u64,
    ) -> Result<Self> {
        let run = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let quiet = if target.is_fleet {
            QUIET_WORLDS_IN_FLEET
        } else {
            1
        };
        let worlds: Vec<_> = (0..BUSY_WORLDS + quiet)
            .map(|it| format!("chaos{run}-{it}"))
            .collect();
        for world in &worlds {
            publish(&Http::new(target, world, RECOVERY), module)?;
        }

        let mut load = Self {
            worlds,
            tools: tools.map(Arc::new),
            players: Group::default(),
            scribes: Group::default(),
            inspectors: Group::default(),
        };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for index in 0..load.worlds.len() {
            load.populate(target, index, folder, rate, &mut random)?;
        }
        Ok(load)
    }

    fn populate(
        &mut self,
        target: &Target,
        index: usize,
        folder: &Path,
        rate: u64,
        random: &mut ChaCha8Rng,
    ) -> Result<()> {
        let (world, is_busy) = (&self.worlds[index], index < BUSY_WORLDS);
        let folder = folder.join(world_folder(index));
        fs::create_dir(&folder)?;
        let busy_pause = 1_000_000 * (BUSY_WORLDS * SOCKET_PLAYERS * 2) as u64 / rate;

        let mut seats = 0;
        let mut seat = |group: &mut Group, name: String, work: Work| {
            seats += 1;
            let seat = Seat {
                target: target.clone(),
                world: world.clone(),
                recorder: Recorder::create(&folder.join(name))?,
                random: ChaCha8Rng::from_rng(random),
                stop: group.stop.clone(),
                tag: seats << 40 | random.random_range(0..1 << 32),
                pause: if is_busy { busy_pause } else { QUIET_PAUSE },
                next_act: 0,
                owed_nothing_at: 0,
                long_wait: 0..0,
            };
            group.threads.push(thread::spawn(move || work(seat)));
            anyhow::Ok(())
        };

        for number in 0..if is_busy { SOCKET_PLAYERS } else { 1 } {
            let raw = Box::new(move |seat| raw::play(seat, number % 2 == 1));
            seat(&mut self.players, format!("raw-{number}"), raw)?;
            seat(
                &mut self.players,
                format!("real-{number}"),
                Box::new(real::play),
            )?;
        }
        for node in 0..target.urls.len() {
            let status = Box::new(move |seat| inspector::poll_status(seat, node));
            seat(&mut self.inspectors, format!("status-{node}"), status)?;
            if is_busy {
                let reader = Box::new(move |seat| inspector::query(seat, node));
                seat(&mut self.players, format!("reader-{node}"), reader)?;
                seat(
                    &mut self.players,
                    format!("caller-{node}"),
                    Box::new(caller::play),
                )?;
            }
        }
        for (name, work) in twin_clients(target, is_busy) {
            seat(&mut self.players, name.into(), work)?;
        }
        // The first world is restored but never upgraded, so that its views live long.
        if let Some(tools) = self.tools.as_ref().filter(|_| index <= BUSY_WORLDS) {
            let [one, other] = [tools.clone(), tools.clone()];
            let restorer = Box::new(move |seat| restorer::restore(seat, &one));
            seat(&mut self.players, "restorer".into(), restorer)?;
            let operator = Box::new(move |seat| match index {
                0 => operator::revoke(seat),
                _ => operator::upgrade(seat, &other),
            });
            seat(&mut self.players, "operator".into(), operator)?;
            let mender = Box::new(failed_timers::retry_failed_timers);
            seat(&mut self.players, "mender".into(), mender)?;
            let support = Box::new(support::write_by_sql);
            seat(&mut self.players, "support".into(), support)?;
            if target.is_fleet {
                let shuffler = Box::new(operator::shuffle_read_copies);
                seat(&mut self.players, "shuffler".into(), shuffler)?;
            }
        }
        seat(
            &mut self.scribes,
            "scribe".into(),
            Box::new(scribe::copy_deeds),
        )
    }

    /// Lets the last calls settle and the worlds come to rest, and closes the files.
    pub(crate) fn finish(self, mended: Time) -> Result<()> {
        self.players.finish(mended)?;
        self.scribes.finish(now())?;
        self.inspectors.finish(now())
    }
}

impl Group {
    fn finish(self, since: Time) -> Result<()> {
        self.stop.get_or_init(|| since);
        for thread in self.threads {
            thread.join().map_err(|_| anyhow!("a client panicked"))?;
        }
        Ok(())
    }
}

/// Clients that also go to the twin, if there may be one. It is recorded as one more node.
fn twin_clients(target: &Target, is_busy: bool) -> Vec<(&'static str, Work)> {
    let Some(url) = &target.twin else {
        return Vec::new();
    };
    let with_twin = |work: fn(Seat, usize)| -> Work {
        let (url, node) = (url.clone(), target.urls.len());
        Box::new(move |mut seat| {
            seat.target.urls.push(url);
            work(seat, node);
        })
    };
    let mut clients = vec![("status-twin", with_twin(inspector::poll_status))];
    if is_busy {
        clients.extend([
            ("reader-twin", with_twin(inspector::query)),
            ("caller-twin", with_twin(|seat, _| caller::play(seat))),
            ("raw-twin", with_twin(|seat, _| raw::play(seat, true))),
        ]);
    }
    clients
}

fn publish(http: &Http, module: &[u8]) -> Result<()> {
    let mut last = None;
    let attempt = || {
        let response = http.post(rand::random_range(0..http.nodes()), "publish", module);
        last = Some(format!("{response:?}"));
        response.done()?["position"].as_u64()
    };
    let position = wait_for("the module to be published", RECOVERY, attempt)
        .map_err(|error| error.context(last.unwrap_or_default()))?;
    wait_for("every copy to serve", RECOVERY, || {
        http.is_whole_at(position).then_some(())
    })
}

impl Seat {
    fn http(&self) -> Http {
        Http::new(&self.target, &self.world, PATIENCE)
    }

    fn note(&mut self, note: Note) {
        self.recorder.note(note);
    }

    fn is_stopping(&self) -> bool {
        self.stop.get().is_some()
    }

    /// Says that all that it has asked for has come. The load goes on while the cluster recovers, and what is
    /// first asked for then cannot have been late since the mending.
    fn note_nothing_owed(&mut self) {
        self.note_nothing_owed_at(now());
    }

    fn note_nothing_owed_at(&mut self, now: Time) {
        if self.is_stopping() {
            return;
        }
        let since = std::mem::replace(&mut self.owed_nothing_at, now);
        if is_too_long(since, now) {
            self.long_wait = since..now;
        }
    }

    /// From when its last wait is counted, once it is stopping.
    fn waiting_since(&self) -> Option<Time> {
        let mended = *self.stop.get()?;
        // The stop may come over 30 s after the mending, and what came too late by then still counts.
        let since = self.long_wait.start.max(mended);
        if is_too_long(since, self.long_wait.end) {
            return Some(since);
        }
        Some(self.owed_nothing_at.max(mended))
    }

    /// Whether it has been stopping for longer than any cluster should need.
    fn is_out_of_time(&self) -> bool {
        (self.waiting_since()).is_some_and(|since| is_too_long(since, now()))
    }

    /// Notes whether the last thing that this client waited for came.
    fn finish(mut self, what: &str, came: bool) {
        let since = self.waiting_since().unwrap_or_else(now);
        self.recorder.awaited(what, since, came);
    }

    fn any_node(&mut self) -> usize {
        self.random.random_range(0..self.target.urls.len())
    }

    fn one_in(&mut self, chances: u32) -> bool {
        self.random.random_ratio(1, chances)
    }

    /// The tag of a new act, if one is due. It is noted as sent.
    fn act(&mut self, unsettled: usize) -> Option<u64> {
        if now() < self.next_act || unsettled >= MAX_UNSETTLED || self.is_stopping() {
            return None;
        }
        // After a hold-up it makes a short burst, and not every act that it missed.
        let earliest = now().saturating_sub(self.pause.min(50_000));
        self.next_act = self.next_act.max(earliest) + self.random.random_range(0..=2 * self.pause);
        self.tag += 1;
        self.note(Note::Sent { tag: self.tag });
        Some(self.tag)
    }

    fn note_outcome(&mut self, tag: u64, outcome: Outcome) {
        let position = outcome.position.0;
        let answer = match outcome.result.map(|value| u64::from_packed(&value)) {
            Ok(Ok(digest)) => Answer::Committed { position, digest },
            Ok(Err(error)) => return self.note(Note::Nonsense(format!("act {tag}: {error}"))),
            Err(failure) => Answer::Failed {
                position: Some(position),
                failure: Some(failure),
            },
        };
        self.note(Note::Answered { tag, answer });
    }

    fn note_refusal(&mut self, tag: u64) {
        let answer = Answer::NeverRuns;
        self.note(Note::Answered { tag, answer });
    }
}

fn is_too_long(since: Time, until: Time) -> bool {
    Duration::from_micros(until.saturating_sub(since)) > RECOVERY
}

fn invocation(tag: u64) -> Invocation {
    Invocation {
        reducer: "act".into(),
        arguments: tag.to_packed().into(),
    }
}

fn sleep_ms(milliseconds: u64) {
    thread::sleep(Duration::from_millis(milliseconds));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Log;

    fn seat(group: &Group, file: &Path) -> Seat {
        Seat {
            target: Target {
                urls: Vec::new(),
                token: String::new(),
                is_fleet: false,
                twin: None,
            },
            world: String::new(),
            recorder: Recorder::create(file).unwrap(),
            random: ChaCha8Rng::seed_from_u64(0),
            stop: group.stop.clone(),
            tag: 0,
            pause: 0,
            next_act: 0,
            owed_nothing_at: 0,
            long_wait: 0..0,
        }
    }

    #[test]
    fn a_client_that_was_stuck_counts_its_wait_from_the_mending() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("stuck");
        let mut group = Group::default();
        let seat = seat(&group, &file);
        group.threads.push(thread::spawn(move || {
            while !seat.is_stopping() {
                sleep_ms(1);
            }
            seat.finish("an answer", true);
        }));

        let mended = now();
        sleep_ms(2);
        group.finish(mended).unwrap();
        let note = Log::read(&file).unwrap().lines().next().unwrap().note;
        assert!(matches!(note, Note::Awaited { since, .. } if since == mended));
    }

    #[test]
    fn a_wait_that_began_after_the_mending_is_counted_from_its_beginning() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("late");
        let group = Group::default();
        let mut seat = seat(&group, &file);

        let mended = now();
        sleep_ms(2);
        seat.note_nothing_owed();
        let asked = now();
        group.finish(mended).unwrap();
        // An answer that comes after the stop must not wipe out the wait for it.
        sleep_ms(2);
        seat.note_nothing_owed();
        seat.finish("an answer", true);

        let note = Log::read(&file).unwrap().lines().next().unwrap().note;
        assert!(matches!(note, Note::Awaited { since, .. } if mended < since && since <= asked));
    }

    #[test]
    fn an_answer_that_came_too_late_counts_although_it_came_before_the_stop() {
        // In seconds, with the mending at 100. The client is owed nothing at each of these moments.
        let counted_from = |moments: &[Time]| {
            let (folder, group) = (tempfile::tempdir().unwrap(), Group::default());
            let mut seat = seat(&group, &folder.path().join("late"));
            for at in moments {
                seat.note_nothing_owed_at(at * 1_000_000);
            }
            group.finish(100_000_000).unwrap();
            seat.waiting_since().unwrap() / 1_000_000
        };

        assert_eq!(counted_from(&[99, 131, 132]), 100);
        assert_eq!(counted_from(&[99, 105, 136, 137]), 105);
        assert_eq!(counted_from(&[60, 129, 150]), 150);
    }
}
