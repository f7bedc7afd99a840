//! Worlds whose rules are of the kinds that games have, and whose indexes suit them. Those have plans of
//! their own, which wholly random ones seldom come to.

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_types::{Field, Index, Table, TableKind, Type, Visibility};

use crate::Dice;
use crate::condition::{Condition, Operand, Terms};
use crate::subquery::Subquery;
use crate::world::value;

/// The stream of the dice that make such worlds.
pub(crate) const STREAM: u64 = 1;
const OWNER: usize = 2;
const CLOAK: usize = 3;

/// A key, a place, an owner, a cloak, and whatever it had last.
pub(crate) fn reshape(dice: &mut Dice, table: &mut Table) {
    for (place, ty) in [Type::U8, Type::U8, Type::Identity, Type::U8]
        .into_iter()
        .enumerate()
    {
        let ty = match place > 0 && dice.random_bool(0.15) {
            true => Type::Option(Box::new(ty)),
            false => ty,
        };
        table.columns[place] = Field::new(&format!("c{place}"), ty);
    }
    if table.kind == TableKind::Rows {
        let by_place = [vec![1], vec![1, 3], vec![1, 0], vec![3, 1]]
            .choose(dice)
            .unwrap()
            .clone();
        let index = |(place, columns)| Index {
            name: format!("i{place}"),
            columns,
            unique: place == 0,
        };
        // Without the last, the node keeps one of its own.
        let columns = [vec![0], by_place, vec![OWNER as u16]].into_iter();
        let columns = columns.take(if dice.random_bool(0.7) { 3 } else { 2 });
        table.indexes = columns.enumerate().map(index).collect();
    }
}

pub(crate) fn add_rule(dice: &mut Dice, table: &mut Table, tables: &[Table]) -> Option<Condition> {
    use Condition::{And, Compare, InSubquery, Not, Or};
    let column = |place| Operand::Column((0, place));
    let operator = *["=", "<>", "<>", "<=", ">"].choose(dice).unwrap();
    let shown = match dice.random_bool(0.15) {
        true => Compare(column(CLOAK), operator, column(0)),
        false => Compare(
            column(CLOAK),
            operator,
            Operand::Constant(value(dice, &Type::U8)),
        ),
    };
    let [own, others] = ["=", "<>"].map(|it| Compare(column(OWNER), it, Operand::Caller));
    let terms = Terms::new(dice, tables);
    terms.subqueries.set(1);
    let list = Subquery::generate(dice, &terms, &Type::Identity, false).unwrap();
    terms.subqueries.set(1);
    let [friends, moderator] =
        [column(OWNER), Operand::Caller].map(|it| InSubquery(it, list.clone().into()));

    let level = Subquery::generate(dice, &terms, &Type::U8, true);
    let level = level.map(|it| Compare(column(CLOAK), "<=", Operand::Subquery(it.into())));

    let rule = match dice.random_range(0..15) {
        0 | 1 => shown,
        2..5 => Or(vec![shown, own]),
        5 => And(vec![shown, others]),
        6 => And(vec![Or(vec![shown, own]), Not(friends.into())]),
        7 => Or(vec![shown, friends]),
        8 => Or(vec![shown, own, moderator]),
        9 => [others, friends].choose(dice).unwrap().clone(),
        10 => level?,
        11 => Or(vec![shown, moderator]),
        12 => others,
        _ => return None,
    };
    table.visibility = Visibility::Rule(rule.sql(&[&table.name]));
    Some(rule)
}
