//! Reading a message as another type than it was written as, since either side may have been upgraded.
//!
//! Fields and variants are matched by name, and a missing optional field is empty. Nothing is ever
//! dropped: a value that the reader has no place for refuses the whole message.

use super::TypedValue;
use crate::{Bytes, Field, Reader, Type, Value};

impl TypedValue {
    /// The value packed as `wanted`, or what does not fit.
    pub fn packed_as(&self, wanted: &Type) -> Result<Bytes, String> {
        let mut reader = Reader::new(&self.packed);
        let checked = self.ty.take(&mut reader).and_then(|_| reader.finish());
        checked.map_err(|it| it.to_string())?;
        if self.ty == *wanted {
            return Ok(self.packed.clone());
        }
        let value = Value::unpack(&self.ty, &mut Reader::new(&self.packed));
        let value = convert(value.map_err(|it| it.to_string())?, &self.ty, wanted)?;
        let mut packed = Vec::new();
        value
            .pack(wanted, &mut packed)
            .map_err(|it| it.to_string())?;
        Ok(packed.into())
    }

    /// Fails unless the type is one that a schema could have, and the value is of it.
    pub fn check(&self) -> Result<(), String> {
        crate::schema::check::check_type(&self.ty)?;
        self.packed_as(&self.ty).map(drop)
    }
}

fn convert(value: Value, from: &Type, to: &Type) -> Result<Value, String> {
    use Type::{I8, I16, I32, I64, U8, U16, U32, U64};
    Ok(match (value, from, to) {
        (Value::Option(inner), Type::Option(from), Type::Option(to)) => {
            let inner = inner.map(|it| convert(*it, from, to).map(Box::new));
            Value::Option(inner.transpose()?)
        }
        (Value::List(items), Type::List(from), Type::List(to)) => {
            let items = items.into_iter().map(|it| convert(it, from, to));
            Value::List(items.collect::<Result<_, _>>()?)
        }
        (Value::Struct(values), Type::Struct(from), Type::Struct(to)) => {
            Value::Struct(convert_fields(values, from, to)?)
        }
        (Value::Enum(tag, payload), Type::Enum(from), Type::Enum(to)) => {
            let Field { name, ty } = &from[usize::from(tag)];
            let place = to.iter().position(|it| it.name == *name);
            let place = place.ok_or_else(|| format!("there is no variant `{name}`"))?;
            Value::Enum(place as u8, Box::new(convert(*payload, ty, &to[place].ty)?))
        }
        (number @ Value::Integer(_), _, U8 | U16 | U32 | U64 | I8 | I16 | I32 | I64) => number,
        (value, ..) if from == to || (from, to) == (&Type::F32, &Type::F64) => value,
        _ => return Err(format!("{from} cannot be read as {to}")),
    })
}

fn convert_fields(values: Vec<Value>, from: &[Field], to: &[Field]) -> Result<Vec<Value>, String> {
    let given = from
        .iter()
        .zip(values)
        .map(|(field, value)| (&field.name, (value, &field.ty)));
    let mut given = std::collections::BTreeMap::from_iter(given);
    let fields = to
        .iter()
        .map(|Field { name, ty }| match given.remove(name) {
            Some((value, from)) => convert(value, from, ty).map_err(|it| format!("`{name}`: {it}")),
            None if matches!(ty, Type::Option(_)) => Ok(Value::Option(None)),
            None => Err(format!("the field `{name}` is missing")),
        });
    let fields = fields.collect::<Result<_, _>>()?;
    match given.iter().find(|(_, it)| it.0 != Value::Option(None)) {
        Some((name, _)) => Err(format!("there is no field `{name}`")),
        None => Ok(fields),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Data;

    fn read(value: impl Data, from: &[(&str, Type)], to: &[(&str, Type)]) -> Result<Bytes, String> {
        let record = |fields: &[(&str, Type)]| {
            Type::Struct(
                fields
                    .iter()
                    .map(|it| Field::new(it.0, it.1.clone()))
                    .collect(),
            )
        };
        let (ty, packed) = (record(from), value.to_packed().into());
        TypedValue { ty, packed }.packed_as(&record(to))
    }

    #[test]
    fn fields_may_move_widen_or_be_added_as_options() {
        let from = [("gold", Type::U8), ("name", Type::String)];
        let to = [
            ("name", Type::String),
            ("pet", Option::<u8>::ty()),
            ("gold", Type::U64),
        ];

        let read = read((7u8, "Ann".to_owned()), &from, &to).unwrap();

        assert_eq!(read, ("Ann".to_owned(), None::<u8>, 7u64).to_packed());
    }

    #[test]
    fn nothing_is_dropped_cut_or_made_up() {
        let (gold, gems) = (("gold", Type::U16), ("gems", Type::U16));
        let both = [gold, gems];

        assert!(
            read((1u16, 2u16), &both, &both[..1])
                .unwrap_err()
                .contains("no field `gems`")
        );
        assert!(
            read(1u16, &both[..1], &both)
                .unwrap_err()
                .contains("`gems` is missing")
        );
        assert!(read(300u16, &both[..1], &[("gold", Type::U8)]).is_err());
    }
}
