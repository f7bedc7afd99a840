//! The one rule for where a world's executor and view actors run.
//!
//! Waking a thread costs more than a small world's turn does. So while a world is *light*, its executor
//! runs on the shard that has its players, and runs its view actors itself. A light world with no players
//! here runs in the same way on the pool. Any other has a thread of the pool for each actor, and those
//! threads may then get [cores of their own](crate::runtime::cores).

use std::mem;
use std::time::Duration;

use parking_lot::Mutex;
use reprise_node::GatewayId;
use reprise_types::Moment;

use crate::limits::{
    HOME_LIFETIME, LIGHT_WORLD_DIVISOR, LONG_TURN, MAX_EXILE, OVERRUN_EXILE_FACTOR, SHARD_OVERRUN,
    WORLD_LOAD_PERIOD,
};
use crate::runtime::clock;
use crate::runtime::cores::Claim;
use crate::runtime::stopwatch::thread_time;

/// The time that a world's executor and view actors have been taking, together.
#[derive(Default)]
pub(crate) struct Load {
    period_began_at: Moment,
    used: Duration,
    was_heavy: bool,
    /// It stays off the shards until then, because a turn has overrun.
    exiled_until: Moment,
    /// The gateway that it last had changes for, and when.
    home: Option<(GatewayId, Moment)>,
}

/// Times one turn. A thread that only waited for a core must not make its world look heavy, or a full machine
/// would send every world to the pool, and so add to its own load.
pub(crate) struct TurnTimer {
    pub(crate) began_at: Moment,
    /// The thread's own clock needs a system call, so a busy stage does not read it.
    had_run: Option<Duration>,
}

impl TurnTimer {
    pub(crate) fn start(claim: &Claim) -> Self {
        Self {
            began_at: clock::steady(),
            had_run: (!claim.wants_core()).then(thread_time),
        }
    }

    /// Adds the turn to its world's load.
    pub(crate) fn stop(&self, load: &Mutex<Load>, now: Moment) {
        let length = now.since(self.began_at);
        let had_run = self.had_run.filter(|_| length >= LONG_TURN);
        let length = had_run.map_or(length, |it| thread_time().saturating_sub(it));
        let mut load = load.lock();
        load.add_turn(length, now);
        if self.had_run.is_none() {
            // A stage that gets a core keeps its thread, which must not be a shard's.
            load.exiled_until = load.exiled_until.max(now + WORLD_LOAD_PERIOD);
        }
    }
}

impl Load {
    pub(crate) fn is_light(&self) -> bool {
        !self.was_heavy && self.used * LIGHT_WORLD_DIVISOR < WORLD_LOAD_PERIOD
    }

    /// The gateway whose shard should take its next turn, if any should.
    pub(crate) fn home(&self, now: Moment) -> Option<GatewayId> {
        let (gateway, told_at) = self.home?;
        (self.has_brief_turns(now) && now < told_at + HOME_LIFETIME).then_some(gateway)
    }

    /// Whether other worlds may be made to wait for its next turn.
    pub(crate) fn has_brief_turns(&self, now: Moment) -> bool {
        self.is_light() && now >= self.exiled_until
    }

    pub(crate) fn set_home(&mut self, gateway: GatewayId, now: Moment) {
        self.home = Some((gateway, now));
    }

    fn add_turn(&mut self, turn: Duration, end: Moment) {
        if turn >= SHARD_OVERRUN {
            let exile = (turn * OVERRUN_EXILE_FACTOR).min(MAX_EXILE);
            self.exiled_until = self.exiled_until.max(end + exile);
        }
        self.used += turn;
        let length = end.since(self.period_began_at);
        if length >= WORLD_LOAD_PERIOD {
            self.was_heavy = mem::take(&mut self.used) * LIGHT_WORLD_DIVISOR >= length;
            self.period_began_at = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends this share of each millisecond of a second. Returns where the next turn would run.
    fn work(load: &mut Load, second: u64, percent: u64) -> Option<GatewayId> {
        for millisecond in second * 1000..(second + 1) * 1000 {
            let start = Moment(0) + Duration::from_millis(millisecond);
            load.set_home(GatewayId(2), start);
            load.add_turn(Duration::from_micros(percent * 10), start);
        }
        load.home(Moment(0) + Duration::from_secs(second + 1))
    }

    #[test]
    fn a_world_leaves_its_shard_only_while_it_is_heavy() {
        let mut load = Load::default();
        assert_eq!(work(&mut load, 0, 15), Some(GatewayId(2)));
        assert_eq!(work(&mut load, 1, 40), None);
        assert!(!load.is_light());
        assert_eq!(work(&mut load, 2, 15), Some(GatewayId(2)));
    }

    #[test]
    fn a_turn_that_overruns_keeps_even_a_light_world_off_its_shard_for_a_while() {
        let mut load = Load::default();
        load.add_turn(Duration::from_millis(15), Moment(0));
        assert_eq!(work(&mut load, 0, 1), None);
        assert!(load.is_light());
        assert_eq!(work(&mut load, 1, 1), Some(GatewayId(2)));
    }

    #[test]
    fn one_very_long_turn_makes_a_world_heavy() {
        let mut load = Load::default();
        load.add_turn(WORLD_LOAD_PERIOD / 2, Moment(0));
        assert!(!load.is_light());
    }

    #[test]
    fn a_world_whose_players_have_gone_leaves_its_shard() {
        let mut load = Load::default();
        load.set_home(GatewayId(0), Moment(0));
        assert_eq!(load.home(Moment(0) + HOME_LIFETIME), None);
    }
}
