//! What each kind of [`Input`] does to a world, a file for each.

mod attach;
mod begin;
mod call;
mod dated;
mod keyed;
mod look_ahead;
mod republish;
mod restore;
mod revise;
mod sent;
mod staging;
mod throttled;
mod tick;
mod unkeyed;
mod upgrade;

pub use self::keyed::{attempt_of, hash as hash_of_action};

use reprise_sandbox::HostFault;
use reprise_types::input::Input;
use reprise_types::{Position, Trigger};

use self::look_ahead::calls_among;
pub(crate) use self::restore::CarriedAccounts;
pub(crate) use self::revise::known;
pub(crate) use self::tick::Spent;
use crate::game::timers::ALL_TIMERS;
use crate::{Output, World};

impl World {
    /// The position of the last input since it was loaded, but for those that only aged or dropped receipts.
    pub fn last_use(&self) -> Position {
        self.clock.last_use
    }

    /// Returns how many have ended, which is all of them unless the output is full.
    pub(crate) fn apply_inputs(
        &mut self,
        inputs: &[Input],
        out: &mut Output,
        after_each: &mut impl FnMut(&Output),
    ) -> Result<usize, HostFault> {
        self.sessions.expect(calls_among(inputs));
        self.tables().warm_trees();
        for (done, input) in inputs.iter().enumerate() {
            if out.is_full() {
                return Ok(done);
            }
            self.look_ahead(inputs, done);
            self.apply_input(input, out)?;
            if self.clock.unfinished_tick.is_some() {
                return Ok(done);
            }
            after_each(out);
        }
        Ok(inputs.len())
    }

    #[inline]
    fn apply_input(&mut self, input: &Input, out: &mut Output) -> Result<(), HostFault> {
        if self.clock.unfinished_tick.is_none() {
            self.clock.begin_input();
        }
        self.carry_out(input, out)?;
        if !matches!(input, Input::Served(_) | Input::TickExpiring(_))
            || self.clock.has_run_reducer()
        {
            self.clock.last_use = self.clock.position;
        }
        if self.clock.unfinished_tick.is_some() {
            return Ok(());
        }
        if !self.game.endings.is_empty() {
            self.end_sessions(out);
        }
        match self.game.upgrades.candidate() {
            Some(_) => self.game.follow_upgrade(&self.clock, out),
            None => Ok(()),
        }
    }

    #[inline]
    fn carry_out(&mut self, input: &Input, out: &mut Output) -> Result<(), HostFault> {
        match *input {
            Input::Call(ref call) if self.sessions.have_accounts() => {
                self.settle_with_account(call, out)
            }
            Input::Call(ref call) => self.settle(call, None, out),
            Input::Keyed(ref keyed) => self.keyed(keyed, None, out),
            Input::Dated(ref keyed, date) => self.keyed_with_date(keyed, Some(date), out),
            Input::Attach(ref attach) => self.attach(attach, out),
            Input::AttachAs(ref attach, ref account) => {
                self.with_account(account, |world| world.attach(attach, out))
            }
            Input::KeyedAs(ref keyed, date, ref account) => {
                self.with_account(account, |world| world.keyed_with_date(keyed, date, out))
            }
            Input::KeyedNamed(ref keyed, date, bits) => {
                self.keyed_with_name(keyed, date, bits, out)
            }
            Input::Detach {
                session,
                attachment,
                for_good,
            } => self.detach(session, attachment, for_good, out),
            Input::Abandon(ref attach) => {
                self.abandon(attach, out);
                Ok(())
            }
            Input::NodeLost { node, boot } => {
                self.lose_node(node, boot, out);
                Ok(())
            }
            Input::Compiled { upgrade, node } => {
                self.game.upgrades.note_compiled(upgrade, node);
                Ok(())
            }
            Input::Upgrade { upgrade, budget_us } => self.step_upgrade(upgrade, budget_us, out),
            Input::UpgradeWithin {
                upgrade,
                budget_us,
                room_bytes,
            } => {
                self.game.upgrades.confine(upgrade, room_bytes);
                self.step_upgrade(upgrade, budget_us, out)
            }
            Input::Revise(ref pledges) => self.revise(pledges),
            Input::Begin(beginning) => self.begin(beginning, out),
            Input::Tick => self.tick(ALL_TIMERS, self.clock.time, out),
            Input::TickExpiring(cutoff) => self.tick(&[Trigger::Timer], cutoff, out),
            Input::BackgroundTick => self.fire_timers(&[Trigger::Background], out),
            Input::Throttled(ref throttled) => self.throttle(throttled, out),
            Input::Served(seen) => {
                self.service.mark(seen, self.clock.time);
                Ok(())
            }
            Input::InvalidateViews => Ok(()),
            Input::Outside(ref input) => self.game.hear_outside(input, &mut self.clock, out),
            Input::DefaultQuota(bytes) => {
                self.game.limits.default_quota_bytes = Some(bytes);
                Ok(())
            }
            Input::ReceiptLimit(bytes) => {
                self.game.limits.receipt_limit_bytes = bytes;
                Ok(())
            }
            Input::Cap(bytes) => {
                self.game.limits.cap_bytes = bytes;
                Ok(())
            }
        }
    }
}
