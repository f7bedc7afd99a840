//! Whether a type that the game has laid out by hand means by some packed bytes what the schema does.
//!
//! Packed values say nothing of their types, so a `u64` unpacks as an `i64` or an `f64` too, and is then another number.

use reprise_types::{Data, Field, Malformed, Type};
#[cfg(feature = "driver")]
use reprise_types::{Error, ErrorCode, Reducer, Schema, input::Invocation};

/// Fails if `T` would find other values in rows of these columns than they hold.
pub(crate) fn check_row<T: Data>(columns: &[Field]) -> Result<(), Malformed> {
    let problem = Malformed("the type is not laid out as the columns are");
    fields_agree(columns, &T::ty()).then_some(()).ok_or(problem)
}

/// Fails if `T` would find another value in one of this type than it holds.
pub(crate) fn check_value<T: Data>(ty: &Type) -> Result<(), Malformed> {
    let problem = Malformed("the type is not laid out as the value is");
    let agrees = parts_agree(parts(ty), &T::ty());
    agrees.then_some(()).ok_or(problem)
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
    parts_agree(fields.iter().flat_map(|it| parts(&it.ty)).collect(), own)
}

/// A variant that only one enum has does not unpack as the other, so it cannot be misread.
fn parts_agree(live: Vec<&Type>, own: &Type) -> bool {
    let agree = |live, own| parts_agree(parts(live), own);
    let own = parts(own);
    live.len() == own.len()
        && live.into_iter().zip(own).all(|pair| match pair {
            (Type::Option(live), Type::Option(own)) | (Type::List(live), Type::List(own)) => {
                agree(live, own)
            }
            (Type::Enum(live), Type::Enum(own)) => live
                .iter()
                .zip(own)
                .all(|(live, own)| agree(&live.ty, &own.ty)),
            (live, own) => plainest(live) == plainest(own),
        })
}

/// A struct is packed as its fields are, one after another.
fn parts(ty: &Type) -> Vec<&Type> {
    match ty {
        Type::Struct(fields) => fields.iter().flat_map(|it| parts(&it.ty)).collect(),
        whole => vec![whole],
    }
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
        ] {
            let [column, given] = [live, own].map(|it| parse_type(it).unwrap());
            let found = fields_agree(&[Field::new("it", column)], &given);
            assert_eq!(found, agrees, "{live} as {own}");
        }
    }
}
