//! How a type may grow from one module to the next, so that stored rows need no migration function and
//! clients that were built earlier carry on. The TypeScript and C# clients have the same rules.
//!
//! A struct's fields are matched by name. An enum may gain variants only at its end.

use crate::limits::MAX_TYPE_DEPTH;
use crate::ty::variant;
use crate::{
    Bytes, Data, Field, Malformed, Reader, Reducer, Schema, Table, Trigger, Type, Value,
    write_length,
};

/// Whether each value of `old` has an equal in `new`: numbers are no narrower, and new fields are optional.
/// It decides whether an upgrade is accepted, so a change to it needs a new revision.
pub fn can_widen(old: &Type, new: &Type) -> bool {
    use Type::{F32, F64, I8, I16, I32, I64, U8, U16, U32, U64};

    match (old, new) {
        (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
            can_widen(old, new)
        }
        (Type::Struct(old), Type::Struct(new)) => {
            let is_optional = |it: &Field| matches!(it.ty, Type::Option(_));
            keeps_fields(old, new, can_widen)
                && paired(old, new).all(|(old, new)| old.is_some() || is_optional(new))
        }
        (Type::Enum(old), Type::Enum(new)) => keeps_variants(old, new, can_widen),
        (U8, U16 | U32 | U64 | I16 | I32 | I64)
        | (U16, U32 | U64 | I32 | I64)
        | (U32, U64 | I64)
        | (I8, I16 | I32 | I64)
        | (I16, I32 | I64)
        | (I32, I64)
        | (F32, F64) => true,
        _ => old == new,
    }
}

/// Whether a client that knows `old` can read values of `new`, passing over what it does not know.
/// It can read a number that has become wider for as long as the value fits.
pub fn can_read(old: &Type, new: &Type) -> bool {
    match (old, new) {
        (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
            can_read(old, new)
        }
        (Type::Struct(old), Type::Struct(new)) => keeps_fields(old, new, can_read),
        // An enum's first payload changes how TypeScript shows all of its variants.
        (Type::Enum(known), Type::Enum(live)) => {
            keeps_variants(known, live, can_read) && old.is_indexable() == new.is_indexable()
        }
        _ => can_widen(old, new),
    }
}

/// The first of the `known` columns whose type one of the schema's migration functions changes, if a client knows
/// the table as that function takes it, or as it was before it grew into that. Such a column's values may mean
/// something else now, whatever its type.
pub fn converted_column<'a>(
    known: &'a [Field],
    live: &Table,
    schema: &Schema,
) -> Option<&'a Field> {
    let old_rows = schema.reducers.iter().filter_map(old_row);
    let mut old_rows = old_rows.filter(|(table, _)| *table == live.name);
    old_rows.find_map(|(_, takes)| {
        let taken = |known: &Field| {
            (takes.iter()).find(|it| it.name == known.name && can_read(&known.ty, &it.ty))
        };
        let taken: Vec<_> = known.iter().map(taken).collect::<Option<_>>()?;
        let is_retyped =
            |it: &Field| (live.columns.iter()).any(|now| now.name == it.name && now.ty != it.ty);
        let mut pairs = known.iter().zip(taken);
        Some(pairs.find(|it| is_retyped(it.0) && is_retyped(it.1))?.0)
    })
}

/// The table and the columns that it takes, if it is a migration function.
pub fn old_row(function: &Reducer) -> Option<(&str, &[Field])> {
    match (function.trigger, &function.parameters[..]) {
        (
            Trigger::Migration,
            [
                Field {
                    name,
                    ty: Type::Struct(takes),
                },
            ],
        ) => Some((name, takes)),
        _ => None,
    }
}

/// Whether `new` may hold a number that `old` cannot. The types must pass [`can_read`].
pub fn may_overflow(old: &Type, new: &Type) -> bool {
    match (old, new) {
        (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
            may_overflow(old, new)
        }
        (Type::Struct(old), Type::Struct(new)) | (Type::Enum(old), Type::Enum(new)) => {
            paired(old, new).any(|(old, new)| old.is_some_and(|it| may_overflow(&it.ty, &new.ty)))
        }
        _ => old != new,
    }
}

/// What [`project`] says of such a number.
pub const OVERFLOW: Malformed = Malformed(
    "a number no longer fits the type that it had when this client was built: run `reprise generate` again",
);

/// Whether a client that knows `old` can call `new`.
pub fn can_call(old: &Reducer, new: &Reducer) -> bool {
    let takes = |it: &Reducer| Type::Struct(it.parameters.clone());
    can_widen(&takes(old), &takes(new)) && can_read(&old.returns, &new.returns)
}

/// Each new field, with the old one of its name. The old ones must have kept their order.
fn paired<'a>(
    old: &'a [Field],
    new: &'a [Field],
) -> impl Iterator<Item = (Option<&'a Field>, &'a Field)> {
    let mut old = old.iter().peekable();
    new.iter()
        .map(move |new| (old.next_if(|it| it.name == new.name), new))
}

fn keeps_fields(old: &[Field], new: &[Field], fits: fn(&Type, &Type) -> bool) -> bool {
    let kept = paired(old, new).filter(|(old, new)| old.is_some_and(|it| fits(&it.ty, &new.ty)));
    kept.count() == old.len()
}

fn keeps_variants(old: &[Field], new: &[Field], fits: fn(&Type, &Type) -> bool) -> bool {
    new.get(..old.len())
        .is_some_and(|new| keeps_fields(old, new, fits))
}

/// Takes a value of `old`, and appends it as one of `new`. The types must pass [`can_widen`].
pub fn widen(
    old: &Type,
    new: &Type,
    value: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    match (old, new) {
        (Type::Option(from), Type::Option(to)) | (Type::List(from), Type::List(to)) => {
            (0..copy_count(old, value, out)?).try_for_each(|_| widen(from, to, value, out))
        }
        (Type::Struct(old), Type::Struct(new)) => {
            paired(old, new).try_for_each(|(old, new)| match old {
                Some(old) => widen(&old.ty, &new.ty, value, out),
                None => Value::Option(None).pack(&new.ty, out),
            })
        }
        (Type::Enum(old), Type::Enum(new)) => {
            let tag = value.byte()?;
            out.push(tag);
            match (old.get(usize::from(tag)), &variant(new, tag)?.ty) {
                (Some(old), new) => widen(&old.ty, new, value, out),
                // A client may hand back a variant that it does not know, unless it has lost the payload.
                (None, new) if *new == Type::UNIT => Ok(()),
                (None, _) => Err(Malformed("an unrecognized variant has lost its payload")),
            }
        }
        (Type::F32, Type::F64) => {
            // Processors differ in the bits of a converted NaN, and every copy must get the same.
            let float = f32::unpack(value)?;
            let bits = if float.is_nan() {
                0x7ff8 << 48
            } else {
                f64::from(float).to_bits()
            };
            bits.pack(out);
            Ok(())
        }
        _ if old == new => old.take(value).map(|it| out.extend_from_slice(it)),
        _ => Value::unpack(old, value)?.pack(new, out),
    }
}

/// Takes a value of `new`, and appends what `old` has of it. Of a variant that `old` lacks, that is only the
/// number. The types must pass [`can_read`].
pub fn project(
    old: &Type,
    new: &Type,
    value: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    narrow::<true>(old, new, value, out)
}

/// The same, but a float that is too large becomes infinite. Receipts are made with it, so a change to it needs a
/// new revision.
pub fn project_saturating(
    old: &Type,
    new: &Type,
    value: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    narrow::<false>(old, new, value, out)
}

fn narrow<const CHECKS_FLOATS: bool>(
    old: &Type,
    new: &Type,
    value: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    match (old, new) {
        (Type::Option(to), Type::Option(from)) | (Type::List(to), Type::List(from)) => (0
            ..copy_count(new, value, out)?)
            .try_for_each(|_| narrow::<CHECKS_FLOATS>(to, from, value, out)),
        (Type::Struct(old), Type::Struct(new)) => paired(old, new)
            .try_for_each(|(old, new)| narrow_part::<CHECKS_FLOATS>(old, new, value, out)),
        (Type::Enum(old), Type::Enum(new)) => {
            let tag = value.byte()?;
            out.push(tag);
            narrow_part::<CHECKS_FLOATS>(old.get(usize::from(tag)), variant(new, tag)?, value, out)
        }
        (Type::F32, Type::F64) => {
            let float = f64::unpack(value)?;
            if CHECKS_FLOATS && float.is_finite() && (float as f32).is_infinite() {
                return Err(OVERFLOW);
            }
            // As in `widen`, every copy must get the same NaN.
            let bits = if float.is_nan() {
                0x7fc0 << 16
            } else {
                (float as f32).to_bits()
            };
            bits.pack(out);
            Ok(())
        }
        _ if old == new => new.take(value).map(|it| out.extend_from_slice(it)),
        _ => Value::unpack(new, value)?
            .pack(old, out)
            .map_err(|_| OVERFLOW),
    }
}

/// A function such as [`widen`] or [`project`].
type Translation = fn(&Type, &Type, &mut Reader<'_>, &mut Vec<u8>) -> Result<(), Malformed>;

/// Applies one of those to the whole of some bytes.
pub fn translate(
    how: Translation,
    old: &Type,
    new: &Type,
    packed: &[u8],
) -> Result<Bytes, Malformed> {
    let (mut reader, mut out) = (Reader::new(packed), Vec::new());
    how(old, new, &mut reader, &mut out)?;
    reader.finish().map(|()| out.into())
}

fn narrow_part<const CHECKS_FLOATS: bool>(
    old: Option<&Field>,
    new: &Field,
    value: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    match old {
        Some(old) => narrow::<CHECKS_FLOATS>(&old.ty, &new.ty, value, out),
        None => new.ty.take(value).map(drop),
    }
}

/// Copies the start of an option or a list, and returns how many values follow it.
fn copy_count(ty: &Type, value: &mut Reader<'_>, out: &mut Vec<u8>) -> Result<usize, Malformed> {
    let count = match ty {
        Type::Option(_) => bool::unpack(value)?.into(),
        _ => value.count()?,
    };
    write_length(out, count as u64);
    Ok(count)
}

/// Reads a type as it is displayed, which is how bindings name it.
pub fn parse_type(mut text: &str) -> Option<Type> {
    take_type(&mut text, 0).filter(|_| text.is_empty())
}

fn take_type(text: &mut &str, depth: usize) -> Option<Type> {
    // A reducer's parameters are one level more.
    if depth > MAX_TYPE_DEPTH + 1 {
        return None;
    }
    if take(text, "{") {
        return take_parts(text, ", ", "}", depth).map(Type::Struct);
    }
    if take(text, "(") {
        return take_parts(text, " | ", ")", depth).map(Type::Enum);
    }
    let wrap = match take_word(text) {
        "option" => Type::Option,
        "list" => Type::List,
        word => {
            return Type::SCALARS
                .into_iter()
                .find(|it| it.1 == word)
                .map(|it| it.0);
        }
    };
    let inner = take(text, "<").then(|| take_type(text, depth + 1))??;
    take(text, ">").then(|| wrap(Box::new(inner)))
}

fn take_parts(text: &mut &str, separator: &str, end: &str, depth: usize) -> Option<Vec<Field>> {
    let mut parts = Vec::new();
    while !take(text, end) {
        if !parts.is_empty() && !take(text, separator) {
            return None;
        }
        let name = take_word(text);
        let ty = if take(text, ": ") {
            take_type(text, depth + 1)?
        } else {
            Type::UNIT
        };
        parts.push(Field::new(name, ty));
    }
    Some(parts)
}

fn take(text: &mut &str, start: &str) -> bool {
    text.strip_prefix(start).map(|rest| *text = rest).is_some()
}

fn take_word<'a>(text: &mut &'a str) -> &'a str {
    let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let (word, rest) = text.split_at(end.unwrap_or(text.len()));
    *text = rest;
    word
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ty(text: &str) -> Type {
        let parsed = parse_type(text).unwrap();
        assert_eq!(parsed.to_string(), text);
        parsed
    }

    #[test]
    fn only_some_changes_leave_values_whole_or_readable() {
        for (old, new, widens, reads) in [
            ("(A | B)", "(A | B | C)", true, true),
            ("(A | B)", "(A | C | B)", false, false),
            ("(A | B)", "(A)", false, false),
            ("(A | B)", "(A | B | C: u8)", true, false),
            ("(A | B: u8)", "(A | B: u8 | C: string)", true, true),
            ("list<{x: u8}>", "list<{w: option<u8>, x: u8}>", true, true),
            ("{x: u8}", "{x: u8, y: u8}", false, true),
            (
                "{x: u8, y: option<u8>}",
                "{x: u8, z: option<u8>}",
                false,
                false,
            ),
            (
                "{x: option<u8>, y: option<u8>}",
                "{y: option<u8>, x: option<u8>}",
                false,
                false,
            ),
            ("option<u32>", "option<i64>", true, true),
            ("i8", "u64", false, false),
            ("u64", "f64", false, false),
        ] {
            let found = (can_widen(&ty(old), &ty(new)), can_read(&ty(old), &ty(new)));
            assert_eq!(found, (widens, reads), "{old} to {new}");
        }
    }

    #[test]
    fn a_widened_value_is_the_same_value() {
        let old = ty("list<{a: i8, b: f32, c: u32}>");
        let new = ty("list<{a: i64, n: option<u8>, b: f64, c: i64}>");
        let (packed, mut out) = (vec![(-3_i8, 0.5_f32, u32::MAX)].to_packed(), Vec::new());

        widen(&old, &new, &mut Reader::new(&packed), &mut out).unwrap();

        assert_eq!(
            out,
            vec![(-3_i64, None::<u8>, 0.5_f64, i64::from(u32::MAX))].to_packed()
        );
    }

    #[test]
    fn a_wider_number_is_read_only_while_it_fits() {
        let (old, new) = (ty("{a: u8, b: f32}"), ty("{a: i64, b: f64}"));
        let read = |a: i64| translate(project, &old, &new, &(a, 0.1_f64).to_packed());

        assert!(may_overflow(&old, &new) && may_overflow(&Type::F32, &Type::F64));
        assert_eq!(read(255), Ok((255_u8, 0.1_f32).to_packed().into()));
        assert_eq!([read(256), read(-1)], [Err(OVERFLOW), Err(OVERFLOW)]);
    }

    #[test]
    fn an_unknown_variant_keeps_its_number_and_cannot_be_sent_back_without_its_payload() {
        let old = ty("{e: (A: u8), z: u8}");
        let new = ty("{e: (A: u8 | B: string), n: option<u8>, z: u8}");
        let (packed, mut out) = (
            (1_u8, "new".to_owned(), Some(5_u8), 9_u8).to_packed(),
            Vec::new(),
        );

        project(&old, &new, &mut Reader::new(&packed), &mut out).unwrap();

        assert_eq!(out, [1, 9]);
        assert!(widen(&old, &new, &mut Reader::new(&out), &mut Vec::new()).is_err());
    }
}
