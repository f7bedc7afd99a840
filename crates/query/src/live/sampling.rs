//! Queries that are live at a stated rate: any one-off query, with `EVERY 500 MS` after it.
//!
//! Such a query has a feed, which is loaded, shared and paid for as others are, but no change ever finds it. It is run
//! again instead, and each [`Sample`] is sent as its difference from the last. So no rate of changes can raise its cost.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::protocol::sample::Piece;
use reprise_types::{Bytes, Error, ErrorCode, Index, Table, TableId, TableKind, Visibility};
use rustc_hash::FxHashMap;

use crate::limits::{MAX_SAMPLE_BYTES, MAX_SAMPLE_ROWS};
use crate::{Budget, Query};

/// What a live query with `EVERY` has, in place of a plan that changes are matched by.
#[derive(Debug)]
pub(crate) struct Sampling {
    pub(super) gap: Duration,
    /// All that it reads. There is at least one.
    pub(super) tables: Vec<TableId>,
    /// Those of them whose rules hide rows from its viewer.
    pub(super) ruled: Vec<TableId>,
    /// It has no key.
    pub(super) result: Arc<Table>,
    /// For its first rows. Each later sample is planned afresh from the text, so no flipped bit in a plan can last.
    first: Query,
}

/// One run of such a query.
pub struct Sample {
    rows: Vec<Bytes>,
    /// They are all that is kept of it, until the next.
    pub digests: Digests,
}

/// A hash of each of a sample's rows, in order.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Digests(Arc<[u64]>);

impl Sampling {
    pub(crate) fn new(gap: Duration, [tables, ruled]: [Vec<TableId>; 2], first: Query) -> Self {
        let key = Index {
            name: String::new(),
            columns: Vec::new(),
            unique: false,
        };
        let result = Arc::new(Table {
            name: String::new(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: first.columns().to_vec(),
            indexes: vec![key],
            auto_increment: None,
        });
        Self {
            gap,
            tables,
            ruled,
            result,
            first,
        }
    }

    pub(super) fn footprint(&self) -> usize {
        let digests = self.first.most_rows().min(MAX_SAMPLE_ROWS) * size_of::<u64>();
        self.first.footprint() + digests
    }

    /// Its rows in order, as `Put` operations.
    pub(super) fn load(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        let mut operations = Vec::new();
        for row in run(&self.first, tables, budget)? {
            Operation::Put(&row).write(&mut operations);
        }
        Ok(operations.into())
    }

    /// The rest follows from its [text](super::Text), under one schema.
    fn name(&self) -> (Duration, &[TableId], &[TableId]) {
        (self.gap, &self.tables, &self.ruled)
    }
}

impl PartialEq for Sampling {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for Sampling {}

impl Hash for Sampling {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name().hash(hasher);
    }
}

fn run(query: &Query, tables: &Tables, budget: &mut Budget) -> Result<Vec<Bytes>, Error> {
    let rows = query.spend(tables, budget)?;
    if rows.len() > MAX_SAMPLE_ROWS || rows.iter().map(Bytes::len).sum::<usize>() > MAX_SAMPLE_BYTES
    {
        // Another player's rows may have done this, and may undo it, as with a sum that does not fit.
        return Err(ErrorCode::BadQuery.because(format!(
            "a query with EVERY gives at most {MAX_SAMPLE_ROWS} rows and {MAX_SAMPLE_BYTES} bytes; add a LIMIT"
        )));
    }
    Ok(rows)
}

impl Sample {
    /// The `secret` keeps players from writing two rows that have one digest.
    pub(crate) fn take(
        query: &Query,
        tables: &Tables,
        secret: u64,
        budget: &mut Budget,
    ) -> Result<Self, Error> {
        let digest = |row: &Bytes| {
            let mut hasher = DefaultHasher::new();
            (secret, &row[..]).hash(&mut hasher);
            hasher.finish()
        };
        let rows = run(query, tables, budget)?;
        let digests = Digests(rows.iter().map(digest).collect());
        Ok(Self { rows, digests })
    }

    /// The pieces that make it of an earlier sample, which was taken with the same secret. Against no digests,
    /// they are its rows, and will do for any.
    pub fn pieces_after(&self, earlier: &Digests) -> Bytes {
        let (earlier, later) = (&earlier.0[..], &self.digests.0[..]);
        let places = earlier.iter().enumerate().rev();
        let places = FxHashMap::from_iter(places.map(|(place, digest)| (digest, place)));
        let (mut pieces, mut place) = (Vec::new(), 0);
        while place < later.len() {
            let Some(&start) = places.get(&later[place]) else {
                Piece::Row(&self.rows[place]).write(&mut pieces);
                place += 1;
                continue;
            };
            let pairs = earlier[start..].iter().zip(&later[place..]);
            let count = pairs.take_while(|(old, new)| old == new).count();
            Piece::Run { start, count }.write(&mut pieces);
            place += count;
        }
        pieces.into()
    }
}
