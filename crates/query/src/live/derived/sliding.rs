//! Keeping a list of first rows full by moving its end, without reading the list again.
//!
//! The plain query of a full list has exactly as many rows as the limit. So a batch's changes alone say how many
//! rows too many or too few it now has, and only those are read, from its *edge*.

use reprise_store::Tables;
use reprise_types::{Error, probe};

use crate::Budget;
use crate::live::audit::check;
use crate::live::query::OUTPUT;
use crate::live::replay::Replay;
use crate::live::{FeedId, Feeds, LiveQuery};
use crate::plan::{ColumnSet, Dependency, Edge, RowRef, Selection};

/// Without an index that gives the order, reading one more row costs as much as reading them all.
pub(super) fn can_slide(query: &LiveQuery, tables: &Tables) -> bool {
    let all = query.side(OUTPUT);
    all.filter.subqueries().is_empty()
        && (all.top.as_ref())
            .is_some_and(|it| all.access_in_order(tables.schema(), it).0.is_ordered())
}

impl Feeds {
    pub(super) fn set_edge(&mut self, id: FeedId, edge: Option<Edge>) {
        self.derived
            .bound
            .get_mut(&id)
            .expect("it was just bound")
            .edge = edge;
    }

    /// Brings a feed up to date, or gives up on it. Returns false if it must be bound afresh instead.
    pub(super) fn slide(&mut self, id: FeedId, replay: &Replay<'_>, tables: &Tables) -> bool {
        self.silence();
        let binding = &self.derived.bound[&id];
        let Some(edge) = binding.edge.clone() else {
            return false;
        };
        let (query, old) = (self.query(id), self.query(binding.plain));
        let (all, old) = (query.side(OUTPUT), old.side(OUTPUT));
        let growth = self.work_for(&[id], |_, budget| replay.growth(old, budget));
        let Some(growth) = growth.filter(|&it| it != 0) else {
            return true;
        };
        if all
            .top
            .as_ref()
            .is_none_or(|it| growth.unsigned_abs() > it.limit)
        {
            return false;
        }

        probe::reached("query: the end of a list of first rows slides");
        check(all.through(Some(&edge), tables.schema()) == *old, "binding");
        self.derived.replayed.insert(id);
        let slid = self.work_for(&[id], |feeds, budget| {
            let (edge, moved) = move_edge(all, &edge, growth, tables, budget)?;
            let new = all.through(edge.as_ref(), tables.schema());
            replay.send_difference([old, &new], &moved, &[id], &mut feeds.outbox, budget)?;
            Ok((
                query.with_sides(|_| Ok::<_, Error>(new.clone()))?,
                new,
                edge,
            ))
        });
        if let Some((plain, rows, edge)) = slid {
            let dependency = Dependency::new(rows, all.top.as_ref(), ColumnSet::default());
            if self
                .bind(id, plain, vec![dependency], None, tables)
                .is_some()
            {
                self.set_edge(id, edge);
            }
        }
        true
    }
}

/// Returns the new edge, the rows that no longer come before it, and those that now do. There is no edge
/// if the list can no longer be filled.
fn move_edge<'a>(
    all: &Selection,
    edge: &Edge,
    growth: isize,
    tables: &'a Tables,
    budget: &mut Budget,
) -> Result<(Option<Edge>, [Vec<RowRef<'a>>; 2]), Error> {
    let (top, count) = (
        all.top.as_ref().expect("it has an edge"),
        growth.unsigned_abs(),
    );
    if growth > 0 {
        let mut leaving = all.read_after(count + 1, &top.reversed(), edge, true, tables, budget)?;
        check(leaving.len() > count, "binding");
        return Ok((
            leaving.pop().map(|it| top.edge_at(it)),
            [leaving, Vec::new()],
        ));
    }
    let entering = all.read_after(count, top, edge, false, tables, budget)?;
    Ok((
        entering.get(count - 1).map(|&it| top.edge_at(it)),
        [Vec::new(), entering],
    ))
}
