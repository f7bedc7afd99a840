//! What the primary remembers of a guest from one connection to the next.
//!
//! A gateway knows only its own connection, on which a guest who comes back is new. And by the time
//! that the game hears of a departure, there may be no connection to say whose address it was.

use std::net::IpAddr;
use std::time::Duration;

use reprise_actor::Payer;
use reprise_limits::ShareId;
use reprise_types::{Identity, Moment};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Guests(FxHashMap<Identity, Guest>);

#[derive(Default)]
struct Guest {
    /// The last that a gateway has named.
    address: Option<IpAddr>,
    seen_at: Moment,
    /// When a gateway last said that they were past their probation. Coming back does not renew this,
    /// or one connection could keep any number of identities in good standing.
    passed_at: Option<Moment>,
    /// Whether their last input that named an address went to their own account all the same.
    has_own_account: bool,
}

impl Guests {
    /// Notes an input of a guest's session, and says whether it goes to their own account, as it does if they
    /// have passed within `memory`. Inputs keep their order only within an account, so that changes while none waits.
    pub(super) fn note(
        &mut self,
        payer: &Payer,
        memory: Duration,
        is_waiting_in: impl FnOnce(ShareId) -> bool,
        now: Moment,
    ) -> bool {
        let guest = self.0.entry(payer.caller).or_default();
        guest.seen_at = now;
        let Some(address) = payer.address else {
            guest.passed_at = Some(now);
            return true;
        };
        guest.address = Some(address);
        let has_passed = guest.passed_at.is_some_and(|at| now < at + memory);
        let present = match guest.has_own_account {
            true => ShareId::Identity(payer.caller),
            false => ShareId::Address(address),
        };
        if has_passed != guest.has_own_account && !is_waiting_in(present) {
            guest.has_own_account = has_passed;
        }
        guest.has_own_account
    }

    pub(super) fn address_of(&self, guest: Identity) -> Option<IpAddr> {
        self.0.get(&guest)?.address
    }

    pub(super) fn forget_idle(&mut self, memory: Duration, now: Moment) {
        self.0.retain(|_, it| now < it.seen_at + memory);
    }

    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
