//! Bounding the memory that frozen views keep alive while reads wait or run.
//!
//! The world copies each leaf that it writes while a view shares it. So a view keeps the leaves that were copied
//! between its own freezing and the next view's, and those never come to more than the world. The newest view and
//! the costliest one are not counted: the first has cost nothing yet, and one long report must not get every other
//! read refused. The others share a pool, and no view is frozen that would overfill it.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use reprise_limits::{Class, MemoryPool, PoolPermit};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode};

use crate::limits::{FROZEN_LEFT_BY_ADMINISTRATORS_DIVISOR, NO_ROOM_WAIT, PLAYERS_FROZEN_DIVISOR};

/// The views that one actor has frozen for reads.
pub struct FrozenViews {
    pool: MemoryPool<()>,
    ledger: Arc<Mutex<Ledger>>,
}

/// Lets another actor see whether an actor's reads are over.
#[derive(Clone, Debug, Default)]
pub struct ReadJobs(Weak<Mutex<Ledger>>);

impl ReadJobs {
    /// Whether any waits or runs.
    pub fn are_under_way(&self) -> bool {
        // The actor has one reference, and each view another.
        self.0.strong_count() > 1
    }
}

struct Ledger {
    /// The views that are alive, by [`Tables::copied_bytes`] when they were frozen.
    versions: BTreeMap<u64, Version>,
    permit: PoolPermit<()>,
}

struct Version {
    views: usize,
    world_bytes: u64,
}

/// A world's tables as they once were. They count against the pool until this is dropped.
pub(crate) struct FrozenView {
    tables: Tables,
    ledger: Arc<Mutex<Ledger>>,
}

impl FrozenViews {
    /// There are none yet. `pool` is the node's.
    pub fn new(pool: &MemoryPool<()>) -> Self {
        let ledger = Ledger {
            versions: BTreeMap::new(),
            permit: pool.open_share((), Class::Guest),
        };
        Self {
            pool: pool.clone(),
            ledger: Arc::new(Mutex::new(ledger)),
        }
    }

    /// The jobs that hold these views, now or later.
    pub fn jobs(&self) -> ReadJobs {
        ReadJobs(Arc::downgrade(&self.ledger))
    }

    /// Fails if there is no room for another version. An actor may hold only a part of what the others leave, and its
    /// players a smaller part, so one world's readers cannot shut out another's.
    pub(crate) fn freeze(
        &self,
        tables: &Tables,
        is_administrator: bool,
    ) -> Result<FrozenView, Error> {
        let mut ledger = lock(&self.ledger);
        let before = ledger.permit.bytes();
        ledger.add(tables);
        let own = ledger.permit.bytes();
        let left = (self.pool.size() + own).saturating_sub(self.pool.taken());
        let share = match is_administrator {
            true => left - left / FROZEN_LEFT_BY_ADMINISTRATORS_DIVISOR,
            false => left / PLAYERS_FROZEN_DIVISOR,
        };
        if own > before.max(share) {
            reached("node: frozen views have no more room");
            ledger.remove(tables);
            let message = "too many large queries are waiting while the world changes";
            return Err(ErrorCode::Overloaded
                .because(message)
                .retry_after(NO_ROOM_WAIT));
        }
        Ok(FrozenView {
            tables: tables.clone(),
            ledger: self.ledger.clone(),
        })
    }
}

impl Ledger {
    fn add(&mut self, tables: &Tables) {
        let version = self.versions.entry(tables.copied_bytes());
        let unused = Version {
            views: 0,
            world_bytes: tables.held_bytes(),
        };
        version.or_insert(unused).views += 1;
        self.recount();
    }

    fn remove(&mut self, tables: &Tables) {
        let key = tables.copied_bytes();
        let version = self.versions.get_mut(&key).expect("it was added");
        version.views -= 1;
        if version.views == 0 {
            self.versions.remove(&key);
            self.recount();
        }
    }

    fn recount(&mut self) {
        let pairs = self.versions.iter().zip(self.versions.keys().skip(1));
        let kept = pairs.map(|((at, version), next)| (next - at).min(version.world_bytes));
        let counted = kept.clone().sum::<u64>() - kept.max().unwrap_or(0);
        self.permit.resize(counted as usize);
    }
}

impl Deref for FrozenView {
    type Target = Tables;

    fn deref(&self) -> &Tables {
        &self.tables
    }
}

impl Drop for FrozenView {
    fn drop(&mut self) {
        lock(&self.ledger).remove(&self.tables);
    }
}

fn lock(ledger: &Mutex<Ledger>) -> MutexGuard<'_, Ledger> {
    ledger.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use reprise_store::Store;
    use reprise_types::{Field, Index, Schema, Table, TableId, TableKind, Type, Visibility};

    use super::*;
    use crate::limits::frozen_pool;

    /// A world of about 140 kB, on a node whose pool has 1 MiB.
    struct Rig {
        store: Store,
        round: u64,
        views: FrozenViews,
    }

    impl Rig {
        fn new() -> Self {
            let table = Table {
                name: "vein".into(),
                kind: TableKind::Rows,
                visibility: Visibility::Public,
                columns: vec![Field::new("id", Type::U16), Field::new("ore", Type::U64)],
                indexes: vec![Index {
                    name: "id".into(),
                    columns: vec![0],
                    unique: true,
                }],
                auto_increment: None,
            };
            let schema = Schema {
                tables: vec![table],
                reducers: Vec::new(),
            };
            let mut rig = Self {
                store: Store::new(Arc::new(schema)),
                round: 0,
                views: FrozenViews::new(&MemoryPool::new(frozen_pool(8 << 20))),
            };
            rig.rewrite(10_000);
            rig
        }

        fn rewrite(&mut self, rows: u16) {
            self.round += 1;
            for id in 0..rows {
                let row = [&id.to_be_bytes()[..], &self.round.to_be_bytes()].concat();
                self.store.upsert(TableId(0), &row).unwrap();
            }
            self.store.commit(&mut Vec::new());
        }

        /// The views that are granted of a hundred, if so many rows change before each.
        fn freeze_many(&mut self, rows: u16, is_administrator: bool) -> Vec<FrozenView> {
            let freeze = |_| {
                self.rewrite(rows);
                let view = self.views.freeze(self.store.tables(), is_administrator);
                view.ok()
            };
            (0..100).filter_map(freeze).collect()
        }
    }

    #[test]
    fn waiting_reads_keep_only_as_many_versions_of_a_changing_world_as_the_pool_holds() {
        let mut rig = Rig::new();

        let players = rig.freeze_many(10_000, false);
        assert!((3..=6).contains(&players.len()), "{}", players.len());
        let reports = rig.freeze_many(10_000, true);
        assert!((1..=5).contains(&reports.len()), "{}", reports.len());

        drop((players, reports));
        assert_eq!(rig.views.pool.taken(), 0);
    }

    #[test]
    fn one_worlds_readers_leave_room_for_anothers() {
        for is_administrator in [false, true] {
            let (mut first, mut second) = (Rig::new(), Rig::new());
            second.views = FrozenViews::new(&first.views.pool);

            let _all_it_can = [10_000, 100, 100].map(|it| first.freeze_many(it, is_administrator));

            let granted = second.freeze_many(100, false).len();
            assert!(granted > 10, "{granted}");
        }
    }

    #[test]
    fn no_read_is_refused_while_few_rows_change() {
        assert_eq!(Rig::new().freeze_many(10, false).len(), 100);
    }

    #[test]
    fn one_long_report_gets_no_short_read_refused() {
        let mut rig = Rig::new();
        rig.views = FrozenViews::new(&MemoryPool::new(frozen_pool(0)));
        let _report = rig.views.freeze(rig.store.tables(), true).unwrap();

        for _ in 0..10 {
            rig.rewrite(10_000);
            assert!(rig.views.freeze(rig.store.tables(), false).is_ok());
        }
    }
}
