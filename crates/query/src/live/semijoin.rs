//! Following a live join without doing work for hidden rows, as a subquery if there is no other way.
//!
//! A join reads all the rows that have some value, once for all its viewers, and tries them for the feeds
//! that were found by the other table. Both are charged for, and so would tell a viewer which hidden rows
//! have a value of their choosing. A subquery reads for one viewer, and only what they may see.

use reprise_types::{Schema, Table, Type};

use super::anchor::{Anchors, Detail};
use super::query::{Link, OUTPUT, PARTNER};
use crate::limits::LEAST_NARROWNESS;
use crate::plan::{Column, Filter, Region, Selection, Subquery};

/// By side, whether a join reads only the rows that pass the index predicate. To it that is a table with no rule.
type PartialEnds = [bool; 2];

/// Whether it may be followed as a join, whatever its subqueries find.
pub(super) fn keeps_secrets(schema: &Schema, sides: [&Selection; 2], link: &Link) -> bool {
    let may_hide_rows = sides.iter().any(|it| it.has_rule());
    if may_hide_rows
        && (examples_mislead(sides[OUTPUT], OUTPUT) || examples_mislead(sides[PARTNER], PARTNER))
    {
        return false;
    }
    // With more, the rule may come to something that neither example does.
    let may_be_partial =
        sides.map(|it| it.filter.rules().flat_map(Filter::subqueries).count() <= 1);
    [false, true].into_iter().all(|does_caller_pass| {
        let examples = sides.map(|it| it.with_filter(it.filter.example(does_caller_pass)));
        let (near, _) = find_means(schema, examples.each_ref(), link, may_be_partial);
        near.is_some() || !examples.iter().any(Selection::has_rule)
    })
}

/// Whether both examples leave a side without its rule, or without rows, though its subqueries may not. Another
/// test of a column, the viewer's or the rule's own, can contradict what an example finds.
fn examples_mislead(rows: &Selection, side: usize) -> bool {
    let has_rule_on_rows = rows.filter.rules().any(|it| it.reads(side));
    let misleads = |does_caller_pass| {
        let example = rows.filter.example(does_caller_pass);
        example == Filter::NEVER || has_rule_on_rows && example.rules().next().is_none()
    };
    !rows.filter.subqueries().is_empty() && misleads(false) && misleads(true)
}

/// The link of a plain join, with each end that has a rule marked as far or as partial, if it is.
pub(super) fn marked(schema: &Schema, sides: [&Selection; 2], mut link: Link) -> Link {
    let is_plain = sides.iter().all(|it| it.is_resolved());
    let (near, is_partial) = match is_plain && sides.iter().any(|it| it.has_rule()) {
        true => find_means(schema, sides, &link, [true; 2]),
        false => Default::default(),
    };
    for side in [OUTPUT, PARTNER] {
        link[side].is_partial = is_partial[side];
        link[side].is_far = near == Some(1 - side) && sides[side].has_rule() && !is_partial[side];
    }
    link
}

/// Its near side, if it has one. The index predicates are used unless it has one without them.
fn find_means(
    schema: &Schema,
    sides: [&Selection; 2],
    link: &Link,
    may_be_partial: [bool; 2],
) -> (Option<usize>, PartialEnds) {
    if let Some(near) = near_side(schema, sides, link, [false; 2]) {
        return (Some(near), [false; 2]);
    }
    let is_partial =
        [OUTPUT, PARTNER].map(|it| may_be_partial[it] && is_all_in_partial_index(sides[it]));
    (near_side(schema, sides, link, is_partial), is_partial)
}

/// Whether its rule shows the viewer the very rows that pass the index predicate.
fn is_all_in_partial_index(rows: &Selection) -> bool {
    let [rule, _] = rows.filter.split_rules();
    rows.has_rule()
        && rows.cover.exceptions.is_empty()
        && rows.cover.found.is_empty()
        && (rows.cover.predicate.as_ref()).is_some_and(|it| it.keeps_all(&rule, &Region::default()))
}

/// The side by which its feed is found, behind any gates. Each value must be in one row at most of a table
/// that has a rule, and a rule on the other side must suit [`private_rows`]. If that has exceptions, each
/// value must be in one row at most of both, since a change to a row that they hide is still followed.
fn near_side(
    schema: &Schema,
    sides: [&Selection; 2],
    link: &Link,
    is_partial: PartialEnds,
) -> Option<usize> {
    let is_unique = |side: usize| is_unique(schema.table(link[side].table), link[side].column);
    let has_rule = |side: usize| sides[side].has_rule() && !is_partial[side];
    if (0..2).any(|side| has_rule(side) && !is_unique(side)) {
        return None;
    }
    let suits = |&near: &usize| {
        let far = 1 - near;
        narrowness(schema, sides[near], near) >= LEAST_NARROWNESS
            && (!is_partial[near] || own_narrowness(schema, sides[near], near) >= LEAST_NARROWNESS)
            && (sides[far].exceptions().next().is_none() || is_unique(near))
            && (!has_rule(far) || private_rows(schema, sides[far], far).is_some())
    };
    [OUTPUT, PARTNER]
        .into_iter()
        .filter(suits)
        .max_by_key(|&near| (own_narrowness(schema, sides[near], near), has_rule(near)))
}

fn narrowness(schema: &Schema, rows: &Selection, side: usize) -> u32 {
    Anchors::of(rows, side, schema.table(rows.table), Detail::Single).map_or(0, |it| it.narrowness)
}

/// That of the viewer's own conditions.
pub(super) fn own_narrowness(schema: &Schema, rows: &Selection, side: usize) -> u32 {
    let [_, own] = rows.filter.split_rules();
    narrowness(schema, &rows.with_filter(own), side)
}

pub(super) fn is_unique(table: &Table, place: u16) -> bool {
    (table.indexes.iter()).any(|index| index.unique && index.columns == [place])
}

/// The anchors of the visible rows that fail the index predicate, if each such row has few viewers, and each that
/// passes it is hidden from few.
pub(super) fn private_rows(schema: &Schema, rows: &Selection, side: usize) -> Option<Anchors> {
    let (table, rule) = (schema.table(rows.table), rows.filter.rule_of(side));
    if !rows.exceptions().all(|it| hides_few(it, table)) {
        return None;
    }
    let private = match &rows.cover.predicate {
        None if rule.rules().all(|it| rows.cover.is_exception(it)) => Filter::NEVER,
        None => return None,
        Some(predicate) if predicate.keeps_all(&rule, &Region::default()) => Filter::NEVER,
        Some(predicate) => Filter::all(vec![rule, predicate.failing(table).on_side(side)]),
    };
    let is_personal = |region: &Region| {
        (region.columns()).any(|(place, values)| rows.guarded.contains(place) && values.is_list())
    };
    let are_personal = Region::covering(&private, side).iter().all(is_personal);
    let private = rows.with_filter(private.merged().into_owned());
    Anchors::of(&private, side, table, Detail::Combined).filter(|_| are_personal)
}

/// Whether an exception only lists values. A null would be hidden from everyone.
fn hides_few(exception: &Filter, table: &Table) -> bool {
    matches!(exception.unmarked(), Filter::In(column, values)
        if values.complement().is_list()
            && !matches!(table.columns[usize::from(column.place)].ty, Type::Option(_)))
}

/// The rows of the join. As when a join is loaded, the side that looks narrower is read first.
pub(super) fn as_subquery(schema: &Schema, sides: [&Selection; 2], link: &Link) -> Selection {
    let [output, partner] = sides.map(|side| side.with_filter(side.filter.on_first_side()));
    let merit = |side: &Selection| {
        let example = side.with_filter(side.filter.example(true));
        example.access(schema, 0, &[]).merit
    };
    let joined = |rows: &Selection, side: usize, others: Selection| {
        let place = link[side].column;
        let test = Subquery::joining(Column { side: 0, place }, others, link[1 - side].column);
        rows.with_filter(Filter::all(vec![rows.filter.clone(), test]))
    };
    let partner = match merit(&partner) >= merit(&output) {
        true => partner,
        false => joined(&partner, PARTNER, output.clone()),
    };
    joined(&output, OUTPUT, partner)
}
