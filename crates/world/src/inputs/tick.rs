//! What time does: it fires timers, sees players out and drops old receipts.
//!
//! Each of the three has its own allowance, so none can starve the others, and a tick is short, so
//! together they cannot starve calls. What is left over keeps [`World::next_due`] in the past.

use reprise_sandbox::HostFault;
use reprise_types::{Features, SessionId, TableId, Timestamp, Trigger, probe};

use crate::limits::{MAX_TICK_STEPS, MAX_TICK_WORK_US, TIMER_BYTES_PER_US};
use crate::sessions::Presence;
use crate::{Output, World};

/// The work that one due thing took, or `None` if there was nothing to do.
type Stepped = Result<Option<u32>, HostFault>;

/// How much of one of its allowances a tick has used.
#[derive(Debug, Default)]
pub(crate) struct Spent {
    steps: u32,
    work_us: u32,
    /// The tables whose timers come last, until half of it is used. The other half is theirs if they are older.
    bursts: Vec<TableId>,
}

impl Spent {
    fn add(&mut self, work_us: u32) {
        (self.steps, self.work_us) = (self.steps + 1, self.work_us + work_us);
        let is_half_used = self.steps >= MAX_TICK_STEPS / 2 || self.work_us >= MAX_TICK_WORK_US / 2;
        if is_half_used && !std::mem::take(&mut self.bursts).is_empty() {
            self.work_us = self.work_us.min(MAX_TICK_WORK_US / 2);
        }
        if !self.is_within_allowance() {
            probe::reached("world: a tick used its whole allowance");
        }
    }

    fn is_within_allowance(&self) -> bool {
        self.steps < MAX_TICK_STEPS && self.work_us < MAX_TICK_WORK_US
    }
}

impl World {
    /// Receipts go if their expiry is no later than `cutoff`.
    pub(super) fn tick(
        &mut self,
        kinds: &[Trigger],
        cutoff: Timestamp,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        self.fire_timers(kinds, out)?;
        if self.clock.unfinished_tick.is_some() {
            return Ok(());
        }
        if !self.game.is_paused() {
            self.expire_sessions(cutoff, out)?;
        }
        self.expire_keys(cutoff, out);
        Ok(())
    }

    pub(super) fn fire_timers(
        &mut self,
        kinds: &[Trigger],
        out: &mut Output,
    ) -> Result<(), HostFault> {
        let mut spent = self.clock.unfinished_tick.take().unwrap_or_else(|| Spent {
            bursts: self.game.timer_bursts(kinds, &self.clock),
            ..Spent::default()
        });
        while spent.is_within_allowance() {
            if out.is_full() {
                self.clock.unfinished_tick = Some(spent);
                break;
            }
            match self.fire_timer(kinds, &mut spent.bursts, out)? {
                Some(work_us) => spent.add(work_us),
                None => break,
            }
        }
        Ok(())
    }

    fn expire_sessions(&mut self, cutoff: Timestamp, out: &mut Output) -> Result<(), HostFault> {
        let mut spent = Spent::default();
        while spent.is_within_allowance()
            && let Some(work_us) = self.expire_session(cutoff, out)?
        {
            spent.add(work_us);
        }
        Ok(())
    }

    fn fire_timer(
        &mut self,
        kinds: &[Trigger],
        bursts: &mut Vec<TableId>,
        out: &mut Output,
    ) -> Stepped {
        if self.clock.has_halted() {
            return Ok(None);
        }
        let bytes_before = out.part_bytes;
        let ran = self.game.fire_timer(kinds, bursts, &mut self.clock, out)?;
        out.timers_fired += u32::from(ran.is_some());

        // No budget pays for deleting or advancing the timer's own row.
        let least_us = match Features::at(self.revision()).timers_pay_for_bytes {
            true => ((out.part_bytes - bytes_before) / TIMER_BYTES_PER_US) as u32,
            false => 0,
        };
        Ok(ran.map(|ran| ran.work_us.max(least_us)))
    }

    fn expire_session(&mut self, cutoff: Timestamp, out: &mut Output) -> Stepped {
        let leaving = (self.sessions.next_departure()).filter(|(at, _)| *at <= self.clock.time);
        let expired = self.sessions.next_expiry().filter(|(at, _)| *at <= cutoff);
        match leaving.into_iter().chain(expired).min() {
            Some((_, id)) if self.clock.has_halted() && self.would_disconnect(id) => Ok(None),
            Some((_, id)) => match self.announce_leaver(id, out)? {
                Some(work_us) if self.clock.has_halted() => Ok(Some(work_us)),
                arrival_us => Ok(Some(arrival_us.unwrap_or(0) + self.move_on(id, out)?)),
            },
            None => Ok(None),
        }
    }

    /// Whether moving a session on would run a reducer, and so take a position.
    fn would_disconnect(&self, id: SessionId) -> bool {
        let has_reducer = self
            .tables()
            .schema()
            .reducer_for(Trigger::Disconnect)
            .is_some();
        has_reducer && (self.sessions.get(id)).is_some_and(|it| it.presence.is_present())
    }

    /// Takes a session to its next stage. The player leaves whatever the reducer makes of it.
    fn move_on(&mut self, id: SessionId, out: &mut Output) -> Result<u32, HostFault> {
        let mut session = self.sessions.take(id);
        if !session.presence.is_present() {
            probe::reached("world: a session expired");
            return Ok(0);
        }

        let (caller, until) = ((session.identity, id), self.clock.receipt_expiry());
        let (account, presence) = (session.account(), session.presence);
        if session.presence.is_revoked() {
            self.sessions.insert(session.revoked(until));
        } else if !session.presence.has_ended() {
            session.presence = Presence::Absent { until };
            self.sessions.insert(session);
        }
        let ran = self.run_leavers_hook(presence, |world| {
            (world.game).disconnect(caller, account, &mut world.clock, out)
        })?;
        Ok(ran.work_us)
    }
}
