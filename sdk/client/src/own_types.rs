//! Whether a type that the game has laid out by hand means by some packed bytes what the schema does.
//!
//! Packed values say nothing of their types, so a `u64` unpacks as an `i64` or an `f64` too, and is then another number.

use std::marker::PhantomData;

use reprise_types::evolution::{can_read, project};
use reprise_types::{Data, Field, Malformed, Reader, Type, row};
#[cfg(feature = "driver")]
use reprise_types::{Error, ErrorCode, Reducer, Schema, input::Invocation};
use smallvec::SmallVec;

/// Unpacks rows of some columns as a `T`.
pub(crate) struct RowReader<'a, T> {
    columns: &'a [Field],
    /// Where each field of `T` is among the columns, unless `T` is laid out just as they are.
    places: Option<Vec<Place>>,
    row: PhantomData<T>,
}

/// A column, with the game's type for it if the column's has grown from that.
type Place = (usize, Option<Type>);

impl<'a, T: Data> RowReader<'a, T> {
    /// A struct whose fields all have the names of columns is read by name, so a publish may add, reorder and widen columns.
    /// This fails if any other type would find other values in the rows than they hold.
    pub(crate) fn new(columns: &'a [Field]) -> Result<Self, Malformed> {
        let (own, row) = (T::ty(), PhantomData);
        let problem = Malformed("the type is not laid out as the columns are");
        let places = match fields_agree(columns, &own) {
            true => None,
            false => Some(places_by_name(columns, &own).ok_or(problem)?),
        };
        Ok(Self {
            columns,
            places,
            row,
        })
    }

    pub(crate) fn read(&self, packed: &[u8]) -> Result<T, Malformed> {
        let Some(places) = &self.places else {
            return T::from_packed(packed);
        };
        row::check(self.columns, packed)?;
        let values = Vec::from_iter(row::columns(self.columns, packed));
        let mut own = Vec::with_capacity(packed.len());
        for (place, known) in places {
            let (live, value) = (&self.columns[*place].ty, values[*place]);
            match known {
                None => own.extend_from_slice(value),
                Some(known) => project(known, live, &mut Reader::new(value), &mut own)?,
            }
        }
        T::from_packed(&own)
    }
}

fn places_by_name(columns: &[Field], own: &Type) -> Option<Vec<Place>> {
    let place = |Field { name, ty }: &Field| {
        let place = columns.iter().position(|it| it.name == *name)?;
        match &columns[place].ty {
            live if types_agree(live, ty) => Some((place, None)),
            live => can_read(ty, live).then(|| (place, Some(ty.clone()))),
        }
    };
    match own {
        Type::Struct(fields) if !fields.is_empty() => fields.iter().map(place).collect(),
        _ => None,
    }
}

/// Fails if `T` would find another value in one of this type than it holds.
pub(crate) fn check_value<T: Data>(ty: &Type) -> Result<(), Malformed> {
    let problem = Malformed("the type is not laid out as the value is");
    types_agree(ty, &T::ty()).then_some(()).ok_or(problem)
}

/// Fails if a node would accept arguments that were packed from `given`, and take them for other values. It is left to
/// refuse the rest, since bindings may yet translate them. A reducer that the schema lacks may be on the node already,
/// with any types.
#[cfg(feature = "driver")]
pub(crate) fn check_call(schema: &Schema, call: &Invocation, given: &Type) -> Result<(), Error> {
    let reducer = find_reducer(schema, call.target().0)?;
    if fields_agree(&reducer.parameters, given) || reducer.check_arguments(&call.arguments).is_err()
    {
        return Ok(());
    }
    let takes = Type::Struct(reducer.parameters.clone());
    Err(ErrorCode::BadArguments.because(format!("`{}` takes {takes}, not {given}", reducer.name)))
}

#[cfg(feature = "driver")]
pub(crate) fn find_reducer<'a>(schema: &'a Schema, name: &str) -> Result<&'a Reducer, Error> {
    let unknown = || ErrorCode::UnknownReducer.because(format!("there is no reducer `{name}`"));
    Ok(schema.reducer(schema.reducer_id(name).ok_or_else(unknown)?))
}

fn fields_agree(fields: &[Field], own: &Type) -> bool {
    parts_agree(&parts_of_fields(fields), &parts(own))
}

fn types_agree(live: &Type, own: &Type) -> bool {
    parts_agree(&parts(live), &parts(own))
}

/// A variant that only one enum has does not unpack as the other, so it cannot be misread.
fn parts_agree<'a>(live: &[Part<'a>], own: &[Part<'a>]) -> bool {
    let agree = |(live, own): (&Part<'_>, &Part<'_>)| match (live.ty, own.ty) {
        (Type::Option(live), Type::Option(own)) | (Type::List(live), Type::List(own)) => {
            types_agree(live, own)
        }
        (Type::Enum(live), Type::Enum(own)) => {
            names_keep_places(live, own, |it| Some(&it.name))
                && (live.iter().zip(own)).all(|(live, own)| types_agree(&live.ty, &own.ty))
        }
        (live, own) => plainest(live) == plainest(own),
    };
    live.len() == own.len()
        && names_keep_places(live, own, |it| (!it.path.is_empty()).then_some(&it.path))
        && live.iter().zip(own).all(agree)
}

/// A game may call things what it likes, but not by the name of another.
fn names_keep_places<'a, T, Name: PartialEq>(
    live: &'a [T],
    own: &'a [T],
    name: impl Fn(&'a T) -> Option<Name>,
) -> bool {
    own.iter().enumerate().all(|(place, own)| {
        let is_namesake = |it| name(own).is_some() && name(it) == name(own);
        live.get(place).is_some_and(is_namesake) || !live.iter().any(is_namesake)
    })
}

/// A value that is no struct, with the names of the fields that lead to it.
struct Part<'a> {
    path: SmallVec<[&'a str; 2]>,
    ty: &'a Type,
}

/// A struct is packed as its fields are, one after another.
fn parts(ty: &Type) -> Vec<Part<'_>> {
    match ty {
        Type::Struct(fields) => parts_of_fields(fields),
        ty => vec![Part {
            path: SmallVec::new(),
            ty,
        }],
    }
}

fn parts_of_fields(fields: &[Field]) -> Vec<Part<'_>> {
    let mut all = Vec::with_capacity(fields.len());
    for field in fields {
        for mut part in parts(&field.ty) {
            // The fields of a tuple are only numbered.
            if !field.name.starts_with(|it: char| it.is_ascii_digit()) {
                part.path.insert(0, &field.name);
            }
            all.push(part);
        }
    }
    all
}

/// The number or the bytes that may stand for a value of this type.
fn plainest(ty: &Type) -> &Type {
    match ty {
        Type::Bool => &Type::U8,
        Type::Enum(_) if ty.is_indexable() => &Type::U8,
        Type::Timestamp => &Type::I64,
        Type::Duration => &Type::U64,
        Type::String => &Type::Bytes,
        Type::List(item) if **item == Type::U8 => &Type::Bytes,
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::evolution::parse_type;

    use super::*;

    #[test]
    #[cfg(feature = "driver")]
    fn a_call_of_a_reducer_that_the_schema_lacks_is_not_sent() {
        let (reducer, arguments) = ("put".into(), 50_u64.to_packed().into());
        let call = Invocation { reducer, arguments };

        let refusal = check_call(&Schema::default(), &call, &Type::U64).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::UnknownReducer);
    }

    #[test]
    fn types_agree_unless_one_would_read_other_values() {
        for (live, own, agrees) in [
            ("u64", "i64", false),
            ("u32", "f32", false),
            ("u64", "{a: u32, b: u32}", false),
            ("timestamp", "u64", false),
            ("list<option<u8>>", "list<option<i8>>", false),
            ("(A | B: u8)", "(A | B: i8)", false),
            ("{a: {x: u8, y: i8}, b: u8}", "{p: u8, q: i8, r: u8}", true),
            ("(A | B | C)", "(A | B)", true),
            ("(A | B)", "u8", true),
            ("timestamp", "i64", true),
            ("duration", "u64", true),
            ("bytes", "list<u8>", true),
            ("{gold: u32, gems: u32}", "{gems: u32, gold: u32}", false),
            ("{gold: u32, gems: u32}", "{gems: u32, coins: u32}", false),
            ("{gold: u32, gems: u32}", "{coins: u32, gems: u32}", true),
            (
                "{at: {x: u8}, to: {x: u8}}",
                "{to: {x: u8}, at: {x: u8}}",
                false,
            ),
            ("list<{x: u8, y: u8}>", "list<{y: u8, x: u8}>", false),
            ("(A | B)", "(B | A)", false),
        ] {
            let [column, given] = [live, own].map(|it| parse_type(it).unwrap());
            assert_eq!(types_agree(&column, &given), agrees, "{live} as {own}");
        }
    }
}
