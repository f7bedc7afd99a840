//! Rankings that are sorted by columns which their own conditions test. The planner leaves a column out of
//! an order if it has only one value, and conditions and orders that are made apart seldom come to that.

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_types::{Table, Type};

use crate::Dice;
use crate::condition::{Condition, Operand, plain};
use crate::world::value;

/// The stream of the dice that make such queries, in the worlds of [`crate::fog`].
pub(crate) const STREAM: u64 = 3;
/// How many rows one of their tables can have.
pub(crate) const KEYS: i128 = 16;

/// Tests up to two columns of the first table, and puts each somewhere in `order`.
pub(crate) fn entangle(
    dice: &mut Dice,
    table: &Table,
    order: &mut Vec<(usize, bool)>,
) -> Vec<Condition> {
    if dice.get_stream() != STREAM {
        return Vec::new();
    }
    let mut places = Vec::from_iter(0..table.columns.len());
    places.retain(|&it| !matches!(plain(&table.columns[it].ty), Type::List(_)));
    let count = *[0, 1, 1, 1, 2].choose(dice).unwrap();
    let places = places.choose_multiple(dice, count);
    let test = |&place: &usize| {
        order.insert(dice.random_range(0..=order.len()), (place, dice.random()));
        let column = Operand::Column((0, place));
        let constant = Operand::Constant(value(dice, plain(&table.columns[place].ty)));
        match dice.random_range(0..8) {
            0 => Condition::IsNull(column),
            1 => Condition::Compare(column, "<=", constant),
            2 => Condition::Compare(column, ">=", constant),
            _ => Condition::Compare(column, "=", constant),
        }
    };
    places.map(test).collect()
}
