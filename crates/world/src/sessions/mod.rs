//! All of a world's sessions, with the indexes and the hash that follow from them.
//!
//! Every call writes to its session, so sessions are plain structs and not rows. Each is behind its
//! own `Arc`: a frozen world shares them, and the first write afterwards copies only that one.

mod holdings;
mod receipts;
mod session;
mod trails;

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use reprise_store::{Trail, prefetch};
use reprise_types::input::Call;
use reprise_types::{BootId, Identity, NodeId, SessionId, Timestamp};
use rustc_hash::FxHashMap;
use triomphe::Arc;

pub(crate) use holdings::Holdings;
pub(crate) use receipts::{Receipts, Turn};
pub(crate) use session::{KeptAccount, Presence, Session};
pub(crate) use trails::Trails;

/// The most calls that can be expected at once.
pub(crate) const LOOK_AHEAD: usize = 64;

#[derive(Default)]
pub(crate) struct Sessions {
    /// Boxed, so that the map is small enough to stay in the cache and a slot can be fetched ahead of need.
    by_id: FxHashMap<SessionId, Box<Slot>>,
    by_opening: BTreeMap<(Identity, u64), SessionId>,
    by_process: BTreeMap<(NodeId, BootId), BTreeSet<SessionId>>,
    by_departure: BTreeSet<(Timestamp, SessionId)>,
    by_expiry: BTreeSet<(Timestamp, SessionId)>,
    holdings: Holdings,
    /// How many of the sessions have an account.
    accounts: usize,
    /// The sum of the sessions' hashes.
    hash: u128,
}

struct Slot {
    session: Arc<Session>,
    hash: u128,
    trails: Trails,
}

impl Slot {
    #[inline]
    fn trail(&self, call: &Call) -> Option<&Trail> {
        self.trails.get(&call.invocation.as_ref()?.reducer)
    }
}

impl Sessions {
    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn hash(&self) -> u128 {
        self.hash
    }

    pub(crate) fn take_changed_guests(&mut self) -> std::collections::BTreeSet<Identity> {
        std::mem::take(&mut self.holdings.changed_guests)
    }

    pub(crate) fn have_accounts(&self) -> bool {
        self.accounts > 0
    }

    pub(crate) fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub(crate) fn get(&self, id: SessionId) -> Option<&Session> {
        self.by_id.get(&id).map(|slot| &*slot.session)
    }

    /// Of every session, in order.
    pub(crate) fn ids(&self) -> BTreeSet<SessionId> {
        self.by_opening.values().copied().collect()
    }

    /// Whose each session is, in no particular order.
    pub(crate) fn callers(&self) -> impl Iterator<Item = (SessionId, Identity)> {
        (self.by_opening.iter()).map(|(&(identity, _), &id)| (id, identity))
    }

    pub(crate) fn opened_with(&self, identity: Identity, nonce: u64) -> Option<SessionId> {
        self.by_opening.get(&(identity, nonce)).copied()
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = (NodeId, BootId, usize)> {
        (self.by_process.iter()).map(|(&(node, boot), sessions)| (node, boot, sessions.len()))
    }

    pub(crate) fn first_attached_to(&self, node: NodeId, boot: BootId) -> Option<SessionId> {
        self.by_process.get(&(node, boot))?.first().copied()
    }

    /// The sessions in which a player's calls run, or will once `connect` has seen them.
    pub(crate) fn open_to(&self, player: Identity) -> impl Iterator<Item = SessionId> {
        let theirs = self.by_opening.range((player, 0)..=(player, u64::MAX));
        let sessions = theirs.filter_map(|(_, id)| self.get(*id));
        sessions
            .filter(|it| it.presence.announced().is_open())
            .map(|it| it.id)
    }

    /// The sessions that a player has been seen to leave, and may yet resume.
    pub(crate) fn left_by(&self, player: Identity) -> impl Iterator<Item = SessionId> {
        let theirs = self.by_opening.range((player, 0)..=(player, u64::MAX));
        let sessions = theirs.filter_map(|(_, id)| self.get(*id));
        (sessions.filter(|it| matches!(it.presence, Presence::Absent { .. }))).map(|it| it.id)
    }

    /// Each session that the game has seen arrive and not leave, in order.
    pub(crate) fn present(&self) -> Vec<(Identity, SessionId)> {
        let sessions = self.by_opening.values().filter_map(|id| self.get(*id));
        let present = sessions.filter(|it| it.presence.is_present());
        present.map(|it| (it.identity, it.id)).collect()
    }

    /// The session whose player the game will next see leave, and when.
    pub(crate) fn next_departure(&self) -> Option<(Timestamp, SessionId)> {
        self.by_departure.first().copied()
    }

    /// The abandoned session that will next expire, and its expiry.
    pub(crate) fn next_expiry(&self) -> Option<(Timestamp, SessionId)> {
        self.by_expiry.first().copied()
    }

    /// Adds a session whose id is not in use.
    pub(crate) fn insert(&mut self, mut session: Session) {
        session.receipts.trim();
        self.holdings.add(&session);
        self.accounts += usize::from(session.account.is_some());
        let id = session.id;
        self.by_opening
            .insert((session.identity, session.nonce), id);
        match session.presence {
            Presence::Attached(origin) => {
                let process = self.by_process.entry((origin.node, origin.boot));
                process.or_default().insert(id)
            }
            Presence::Awaited { until }
            | Presence::Unannounced { until, .. }
            | Presence::Ended { at: until }
            | Presence::Revoking { at: until } => self.by_departure.insert((until, id)),
            Presence::Absent { until } | Presence::Revoked { until } => {
                self.by_expiry.insert((until, id))
            }
        };

        let hash = session.hash();
        self.hash = self.hash.wrapping_add(hash);
        let session = Arc::new(session);
        let trails = Trails::default();
        self.by_id.insert(
            id,
            Box::new(Slot {
                session,
                hash,
                trails,
            }),
        );
    }

    /// Takes a session out: for good, or to change anything but its receipts and put it back.
    pub(crate) fn take(&mut self, id: SessionId) -> Session {
        let Slot { session, hash, .. } =
            *self.by_id.remove(&id).expect("the session was looked up");
        self.hash = self.hash.wrapping_sub(hash);
        self.holdings.remove(&session);
        self.accounts -= usize::from(session.account.is_some());

        self.by_opening.remove(&(session.identity, session.nonce));
        match session.presence {
            Presence::Attached(origin) => self.leave_process((origin.node, origin.boot), id),
            Presence::Awaited { until }
            | Presence::Unannounced { until, .. }
            | Presence::Ended { at: until }
            | Presence::Revoking { at: until } => _ = self.by_departure.remove(&(until, id)),
            Presence::Absent { until } | Presence::Revoked { until } => {
                _ = self.by_expiry.remove(&(until, id))
            }
        }
        Arc::unwrap_or_clone(session)
    }

    /// Starts to fetch what [`warm`](Self::warm) will read for each of these calls.
    pub(crate) fn expect<'a>(&self, calls: impl Iterator<Item = &'a Call>) {
        // With nothing between the lookups, the processor waits for several at once.
        let slot = |call: &'a Call| Some((self.by_id.get(&call.session)?, call));
        let slots: ArrayVec<_, LOOK_AHEAD> = calls.filter_map(slot).collect();
        slots.iter().for_each(|(slot, _)| prefetch::<Slot>(slot));
        for (slot, call) in slots {
            prefetch(&*slot.session);
            slot.trail(call).inspect(|&trail| prefetch(trail));
        }
    }

    /// Starts to fetch the receipt that the call is likely to drop, and returns its trail.
    #[inline]
    pub(crate) fn warm(&self, call: &Call) -> Option<&Trail> {
        let slot = self.by_id.get(&call.session)?;
        slot.session.receipts.warm();
        slot.trail(call)
    }

    /// Lets `work` change the receipts of a session, if it exists and is open.
    #[inline]
    pub(crate) fn with_receipts<T>(
        &mut self,
        id: SessionId,
        work: impl FnOnce(Identity, Presence, &mut Receipts, &mut Trails, &Holdings) -> T,
    ) -> Option<T> {
        let slot = (self.by_id.get_mut(&id)).filter(|it| it.session.presence.is_open())?;
        let session = Arc::make_mut(&mut slot.session);
        let weight = session.receipts.weight();
        let result = work(
            session.identity,
            session.presence,
            &mut session.receipts,
            &mut slot.trails,
            &self.holdings,
        );
        let growth = session.receipts.weight().wrapping_sub(weight);
        self.holdings.change(session, growth.cast_signed());

        let before = std::mem::replace(&mut slot.hash, session.hash());
        self.hash = self.hash.wrapping_sub(before).wrapping_add(slot.hash);
        Some(result)
    }

    /// Every session as it is now, in no particular order.
    pub(crate) fn freeze(&self) -> Vec<Arc<Session>> {
        let slots = self.by_id.values();
        slots.map(|slot| Arc::clone(&slot.session)).collect()
    }

    /// The opposite of [`freeze`](Self::freeze).
    pub(crate) fn restore(frozen: Vec<Arc<Session>>) -> Self {
        let mut sessions = Self::default();
        for mut session in frozen.into_iter().map(Arc::unwrap_or_clone) {
            session.receipts.recount();
            sessions.insert(session);
        }
        sessions
    }

    /// What [`hash`](Self::hash) was when these were frozen, worked out afresh.
    pub(crate) fn hash_of(frozen: Vec<Arc<Session>>) -> u128 {
        let hashes = frozen.into_iter().map(Arc::unwrap_or_clone).map(|mut it| {
            it.receipts.recount();
            it.account = it.account().as_deref().map(KeptAccount::new);
            it.hash()
        });
        hashes.fold(0, u128::wrapping_add)
    }

    /// Some session, for a bit to be flipped in.
    pub(crate) fn pick_mut(&mut self, choice: u64) -> Option<&mut Session> {
        let place = choice.checked_rem(self.len() as u64)?;
        let id = self.by_opening.values().nth(place as usize)?;
        Some(Arc::make_mut(&mut self.by_id.get_mut(id)?.session))
    }

    fn leave_process(&mut self, process: (NodeId, BootId), id: SessionId) {
        let attached = self.by_process.get_mut(&process);
        let attached = attached.expect("every attached session is indexed");
        attached.remove(&id);
        if attached.is_empty() {
            self.by_process.remove(&process);
        }
    }
}
