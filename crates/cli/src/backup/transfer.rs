//! Sending a state to the cluster, as the first few inputs of a new world.

use std::collections::VecDeque;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reprise_directory::CRAMMED;
use reprise_past::State;
use reprise_types::input::{Restoration, Succession};
use reprise_types::settings::WorldSettings;
use reprise_types::{Position, Timestamp, wire};
use reprise_world::limits::NO_ROOM;
use serde_json::Value as Json;

use super::rewind::is_temporary;
use super::settings;
use crate::access::Access;
use crate::api::{Cluster, Refusal, Request, Target};
use crate::output::Output;

/// Small enough that the worlds which share a log with the new one hardly notice each.
pub(super) const STEP_BYTES: usize = 256 << 10;
const STEPS_IN_FLIGHT: usize = 8;
const ROOM_PAUSE: Duration = Duration::from_millis(250);

/// Only saves a long replay. It is the new world itself that refuses to be overwritten.
pub(super) fn vacant(world: String, cluster: Cluster) -> Result<Target> {
    let target = Target::named(world, cluster);
    let name = &target.world;
    ensure!(
        !is_live(&target)?,
        "`{name}` is live, and is never overwritten; choose a new name with --as"
    );
    Ok(target)
}

/// Whether a world has the name, and has been given a module.
pub(super) fn is_live(world: &Target) -> Result<bool, Refusal> {
    match world.send(Request::get("schema")) {
        Err(refusal) if refusal.is_not_found() => Ok(false),
        answer => answer.map(|_| true),
    }
}

/// Makes a world that takes no other's place, so no record tells of it. `original` is the name and nonce of the world
/// that the state is of, unless this is a fork. Returns the position that the copy opens at.
pub(super) fn copy(
    state: &mut State,
    original: Option<(&str, u64)>,
    name: &Target,
    settings: &WorldSettings,
    output: Output,
) -> Result<Json> {
    // The name may have been taken during the replay, by a world whose access must not change.
    let name = vacant(name.world.clone(), name.cluster.clone())?;
    let new = Access::with(settings.testers.as_deref()).create(&name, room_for(state), false)?;
    // A rewind's spare never sends, so it is no original that could deliver the messages that wait.
    if !is_temporary(&state.world.outside().address.name) {
        state.world.disown_messages();
    }
    state.world.bequeath(original, Succession::Copy);
    let opened_at = send_state(state, &new, (None, Duration::ZERO), output)?;
    if let Some(terms) = &settings.template {
        settings::make_template(&new, terms)?;
    }
    Ok(opened_at)
}

/// How much room a world is to have for this state.
pub(super) fn room_for(state: &State) -> u64 {
    step_count(state) * STEP_BYTES as u64
}

fn step_count(state: &State) -> u64 {
    state.world.tables().logical_bytes() / STEP_BYTES as u64 + 2
}

/// Gives a world that has no module the state, and returns the position that it opens at. Its time is no earlier than
/// `least_time`.
pub(super) fn send_state(
    state: &State,
    new: &Target,
    (least_time, room_timeout): (Option<Timestamp>, Duration),
    output: Output,
) -> Result<Json> {
    let steps = state.world.restoration(STEP_BYTES).map(|steps| {
        steps.map(move |mut step| {
            if let (Restoration::Carry { time, .. }, Some(least)) = (&mut step, least_time) {
                *time = least.max(*time);
            }
            step
        })
    });
    // A rewind takes a paused world under one of its own names for its own, and deletes it.
    let steps = (steps.context("the world had no module")?).map(|step| match step {
        Restoration::OpenPaused {
            counters,
            present,
            state,
        } if is_temporary(&new.world) => Restoration::Open {
            counters,
            present,
            state,
        },
        step => step,
    });
    send(
        steps,
        step_count(state),
        &mut None,
        new,
        room_timeout,
        output,
    )
}

/// Asks again while the nodes have no room. They take a few seconds to free that of a world which has been deleted.
pub(super) fn awaiting_room<T>(
    timeout: Duration,
    ask: impl Fn() -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    let give_up_at = Instant::now() + timeout;
    let is_for_room = |it: &Refusal| {
        [CRAMMED, NO_ROOM]
            .iter()
            .any(|words| it.to_string().contains(words))
    };
    loop {
        match ask() {
            Err(refusal) if is_for_room(&refusal) && Instant::now() < give_up_at => {
                thread::sleep(ROOM_PAUSE)
            }
            answer => return answer,
        }
    }
}

/// The new world must have been created. Returns the position that it opens at. `beginning` is where this run's first step
/// ran, once it has.
pub(super) fn send(
    steps: impl Iterator<Item = Restoration>,
    count: u64,
    beginning: &mut Option<Position>,
    new: &Target,
    room_timeout: Duration,
    output: Output,
) -> Result<Json> {
    let bar = output.bar("restoring", count);
    let take = |step: Restoration| {
        let request = || Request::post("restore", wire::encode(&step)).with_time_to_compile();
        awaiting_room(room_timeout, || new.send_once(request())).map_err(|it| {
            match it.is_malformed() {
                true => it.after("the cluster cannot read this state, and may need upgrading"),
                false => it,
            }
        })
    };
    let wait =
        |it: ScopedJoinHandle<'_, Result<Json, Refusal>>| it.join().expect("it does not panic");

    thread::scope(|scope| {
        let (mut in_flight, mut answer) = (VecDeque::new(), Json::Null);
        for mut step in steps {
            bar.inc(1);
            if let Some(position) = *beginning {
                step.name_beginning(position);
            }
            // Rows may overtake each other, but no other step.
            if matches!(step, Restoration::Rows { .. }) {
                let excess = in_flight.len().saturating_sub(STEPS_IN_FLIGHT - 1);
                in_flight
                    .drain(..excess)
                    .try_for_each(|it| wait(it).map(drop))?;
                in_flight.push_back(scope.spawn(move || take(step)));
            } else {
                in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
                let begins = matches!(step, Restoration::Begin { .. });
                answer = take(step)?;
                if begins {
                    *beginning = answer["position"].as_u64().map(Position);
                }
            }
        }
        in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
        Ok(answer["position"].take())
    })
}
