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
/// The same, with more rules that are the same for all, and with tables that lack their rule's index.
pub(crate) const OTHER_STREAM: u64 = 2;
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
        let columns = [vec![0], by_place, vec![OWNER as u16]];
        table.indexes = columns.into_iter().enumerate().map(index).collect();
        if dice.get_stream() == OTHER_STREAM && dice.random_bool(0.3) {
            table.indexes.pop();
        }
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
    let [friends, moderator] =
        [column(OWNER), Operand::Caller].map(|it| InSubquery(it, list.clone().into()));

    let choices = match dice.get_stream() {
        OTHER_STREAM => 9..18,
        _ => 0..12,
    };
    let rule = match dice.random_range(choices) {
        0 | 1 => shown,
        2..5 => Or(vec![shown, own]),
        5 => And(vec![shown, others]),
        6 => And(vec![Or(vec![shown, own]), Not(friends.into())]),
        7 => Or(vec![shown, friends]),
        8 => Or(vec![shown, own, moderator]),
        9 => [others, friends].choose(dice).unwrap().clone(),
        12 | 13 => shown,
        14 | 15 => Or(vec![shown, moderator]),
        16 => Or(vec![shown, own]),
        17 => {
            terms.subqueries.set(1);
            let level = Subquery::generate(dice, &terms, &Type::U8, true)?;
            Compare(column(CLOAK), "<=", Operand::Subquery(level.into()))
        }
        _ => return None,
    };
    table.visibility = Visibility::Rule(rule.sql(&[&table.name]));
    Some(rule)
}
