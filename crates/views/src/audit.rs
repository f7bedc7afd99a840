//! When the feeds' own state is [checked](Feeds::audit).
//!
//! A little is checked before each batch of changes, at a steady rate that a node's worlds share, so a few small
//! worlds' feeds hardly ever get to mislead anyone. And each audit of the world has them all checked, between other mail.

use std::sync::{Arc, Mutex, PoisonError};

use reprise_query::Feeds;
use reprise_types::Moment;

use crate::limits::{FEED_AUDIT_SLICE, FEED_AUDIT_TURN, FEED_AUDIT_WORK_PER_MS, FEED_AUDIT_WORLDS};

/// The checking that all of a node's view actors may do as their worlds change, as of a moment.
#[derive(Clone, Default)]
pub(super) struct AuditAllowance(Arc<Mutex<(isize, Moment)>>);

impl AuditAllowance {
    /// Gives as much as it has of what is wanted.
    fn take(&self, wanted: isize, now: Moment) -> isize {
        let (credit, as_of) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let earned = earnings(as_of, now).saturating_mul(FEED_AUDIT_WORLDS);
        *credit = credit
            .saturating_add(earned)
            .min(FEED_AUDIT_SLICE * FEED_AUDIT_WORLDS);
        let given = wanted.min(*credit);
        *credit -= given;
        given
    }
}

/// The work that one world earns in the whole milliseconds since `as_of`, which then moves on.
fn earnings(as_of: &mut Moment, now: Moment) -> isize {
    let elapsed_ms = now.since(*as_of).as_millis() as isize;
    if elapsed_ms > 0 {
        *as_of = now;
    }
    elapsed_ms.saturating_mul(FEED_AUDIT_WORK_PER_MS)
}

#[derive(Default)]
pub(super) struct FeedAudit {
    /// The id that is next.
    cursor: u32,
    /// The work that it may do, as of that moment. A large feed leaves a debt, or a guest who has many
    /// could have one checked before every batch.
    credit: (isize, Moment),
    /// How often it must come to the end before it rests.
    ends_owed: u8,
    is_called: bool,
}

impl FeedAudit {
    pub(super) fn before_changes(&mut self, feeds: &Feeds, node: &AuditAllowance, now: Moment) {
        // A small world needs little, and must leave the rest to the others.
        let room = FEED_AUDIT_SLICE - self.credit.0;
        let wanted = earnings(&mut self.credit.1, now).min(room);
        if wanted > 0 && !feeds.is_empty() {
            self.credit.0 += node.take(wanted, now);
        }
        self.credit.0 = self.step(feeds, self.credit.0);
    }

    /// Owes a check of every feed. Says whether word to go on should be sent.
    pub(super) fn begin(&mut self, feeds: &Feeds) -> bool {
        self.ends_owed = 1 + u8::from(self.cursor > 0);
        !self.is_called && self.go_on(feeds)
    }

    /// Does a slice of what is owed, and says the same.
    pub(super) fn go_on(&mut self, feeds: &Feeds) -> bool {
        let mut work = FEED_AUDIT_TURN;
        while self.ends_owed > 0 && work > 0 {
            work = self.step(feeds, work);
        }
        self.is_called = self.ends_owed > 0;
        self.is_called
    }

    /// Returns the work that is left over.
    fn step(&mut self, feeds: &Feeds, mut work: isize) -> isize {
        let next = feeds.audit(self.cursor, &mut work);
        self.ends_owed = self.ends_owed.saturating_sub(next.is_none().into());
        self.cursor = next.unwrap_or(0);
        work
    }
}

/// For tests that run real processes: `feed` in `REPRISE_SABOTAGE` flips a bit of one, once.
#[cfg(debug_assertions)]
pub(super) fn sabotage(feeds: &mut Feeds) {
    use std::sync::LazyLock;
    use std::sync::atomic::{AtomicBool, Ordering};

    static IS_DUE: LazyLock<AtomicBool> =
        LazyLock::new(|| (std::env::var("REPRISE_SABOTAGE").is_ok_and(|it| it == "feed")).into());
    if !feeds.is_empty() && IS_DUE.swap(false, Ordering::Relaxed) {
        feeds.flip_bit();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_query::Catalog;
    use reprise_types::{Field, Identity, Schema, Table, TableKind, Type, Visibility};

    use super::*;

    const FEEDS: u32 = 60;

    /// How many feeds, each with this many values, are checked before ten batches a millisecond apart.
    fn checked(values: u32) -> u32 {
        let table = Table {
            name: "step".to_owned(),
            kind: TableKind::Events,
            visibility: Visibility::Public,
            columns: vec![Field::new("x", Type::U32)],
            indexes: Vec::new(),
            auto_increment: None,
        };
        let (tables, reducers) = (vec![table], Vec::new());
        let catalog = Catalog::new(Schema { tables, reducers }.into()).unwrap();
        let mut feeds = Feeds::default();
        for feed in 0..FEEDS {
            let list = (0..values).map(|it| (2 * (it * FEEDS + feed)).to_string());
            let list = Vec::from_iter(list).join(",");
            let sql = format!("SELECT * FROM step WHERE x IN ({list})");
            (feeds.open(catalog.live(&sql, Identity::OWNER).unwrap())).unwrap();
        }

        let (mut audit, node) = (FeedAudit::default(), AuditAllowance::default());
        for batch in 1..=10 {
            audit.before_changes(&feeds, &node, Moment(0) + Duration::from_millis(batch));
        }
        audit.cursor
    }

    #[test]
    fn a_hundred_worlds_get_no_more_checking_than_a_few() {
        let (node, now) = (
            AuditAllowance::default(),
            Moment(0) + Duration::from_millis(1),
        );
        let given: isize = (0..100)
            .map(|_| node.take(FEED_AUDIT_WORK_PER_MS, now))
            .sum();
        assert_eq!(given, FEED_AUDIT_WORK_PER_MS * FEED_AUDIT_WORLDS);
    }

    #[test]
    fn large_feeds_do_not_make_the_audit_take_more_of_an_actors_time() {
        assert!(checked(1) > 5);
        assert_eq!(checked(1000), 1);
    }
}
