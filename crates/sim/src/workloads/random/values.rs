//! Random types, and random values of them.
//!
//! Each type has only a few values, so that keys collide and conditions match. They include the
//! awkward ones: the ends of each range, zero bytes, and texts that are prefixes of each other.

use std::time::Duration;

use reprise_types::{Field, Identity, Timestamp, Type, Value};

use crate::dice::Dice;

const TEXTS: [&str; 8] = [
    "",
    "a",
    "a\0",
    "a\0b",
    "ab",
    "it's",
    "émeraude",
    "a name that is too long to be kept inline with its neighbours",
];
const BLOBS: [&[u8]; 7] = [&[], &[0], &[0, 0], &[0, 255], &[1], &[255], &[255, 255, 0]];

/// Any type that a column may have.
pub(super) fn any_type(dice: &mut Dice) -> Type {
    nested_type(2, dice)
}

fn nested_type(depth: u32, dice: &mut Dice) -> Type {
    if depth == 0 || !dice.one_in(2) {
        return indexable_type(dice);
    }
    let part = |name, dice: &mut Dice| Field::new(name, nested_type(depth - 1, dice));
    let ty = match dice.within(0..5) {
        0 => Type::F32,
        1 => Type::F64,
        2 => Type::List(Box::new(nested_type(depth - 1, dice))),
        3 => Type::Struct(vec![part("left", dice), part("right", dice)]),
        _ => Type::Enum(vec![Field::new("Bare", Type::UNIT), part("Laden", dice)]),
    };
    sometimes_optional(ty, dice)
}

/// A type that can be in a key.
pub(super) fn indexable_type(dice: &mut Dice) -> Type {
    use Type::*;
    let colours = ["Red", "Green", "Blue"].map(|name| Field::new(name, Type::UNIT));
    let numbers = [U8, U16, U32, U64, I8, I16, I32, I64, Timestamp, Duration];
    let others = [Bool, String, String, Bytes, Identity, Enum(colours.into())];
    let ty = match dice.one_in(2) {
        true => dice.pick(&numbers),
        false => dice.pick(&others),
    };
    sometimes_optional(ty.clone(), dice)
}

fn sometimes_optional(ty: Type, dice: &mut Dice) -> Type {
    match dice.one_in(5) {
        true => Type::Option(Box::new(ty)),
        false => ty,
    }
}

pub(super) fn without_option(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) => inner,
        _ => ty,
    }
}

/// A value of `ty`. Identities are mostly those of `people`.
pub(in crate::workloads) fn any_value(ty: &Type, people: &[Identity], dice: &mut Dice) -> Value {
    let part = |ty, dice: &mut Dice| any_value(ty, people, dice);
    match ty {
        Type::Bool => Value::Bool(dice.one_in(2)),
        Type::F32 | Type::F64 => Value::Float(f64::from(dice.within(-4..=6)) / 4.0),
        Type::String => Value::String((*dice.pick(&TEXTS)).into()),
        Type::Bytes => Value::Bytes((*dice.pick(&BLOBS)).into()),
        Type::Identity => Value::Identity(match dice.pick_any(people) {
            Some(&someone) if !dice.one_in(6) => someone,
            _ => Identity(*dice.pick(&[0, 1 << 64, u128::MAX])),
        }),
        Type::Timestamp => Value::Timestamp(Timestamp(integer(ty, dice) as i64)),
        Type::Duration => Value::Duration(Duration::from_micros(integer(ty, dice) as u64)),
        Type::Option(inner) => Value::Option((!dice.one_in(4)).then(|| part(inner, dice).into())),
        Type::List(item) => Value::List((0..dice.within(0..3)).map(|_| part(item, dice)).collect()),
        Type::Struct(fields) => Value::Struct(fields.iter().map(|it| part(&it.ty, dice)).collect()),
        Type::Enum(variants) => {
            let place = dice.within(0..variants.len());
            Value::Enum(place as u8, part(&variants[place].ty, dice).into())
        }
        _ => Value::Integer(integer(ty, dice)),
    }
}

fn integer(ty: &Type, dice: &mut Dice) -> i128 {
    use Type::*;
    let values = 1i128 << (8 * ty.number_bytes().expect("it is a number"));
    let least = match ty {
        I8 | I16 | I32 | I64 | Timestamp => -values / 2,
        _ => 0,
    };
    let most = least + values - 1;
    match dice.one_in(4) {
        true => (*dice.pick(&[least, -1, 255, 256, most])).clamp(least, most),
        false => dice.within(0..6),
    }
}
