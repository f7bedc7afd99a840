//! JSON packed as it is read, by the type that it must have.
//!
//! A tree of JSON takes many tens of times as much memory as its text. So a node builds none of what a
//! client sends, and stops at the first thing that does not fit.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::Value as Json;

use super::names::given_twice;
use super::to_scalar;
use crate::limits::MAX_ROW_BYTES;
use crate::{Error, ErrorCode, Field, Reducer, Type, Variant, write_length};

/// A struct with more fields than this has their names looked up in a map.
const FEW_FIELDS: usize = 64;

/// Packs a reducer's arguments, given by name in the text of an object. An empty text gives none.
pub fn pack_arguments_text(reducer: &Reducer, text: &[u8]) -> Result<Bytes, Error> {
    if text.trim_ascii().is_empty() {
        return pack_arguments(reducer, &Json::Null);
    }
    let mut json = serde_json::Deserializer::from_slice(text);
    let packed = pack_arguments(reducer, &mut json)?;
    (json.end()).map_err(|problem| reducer.bad_arguments(problem))?;
    Ok(packed)
}

/// Packs the rows of a text that has one object after another, unless they take more than `limit`.
/// `finish` takes each row, with the places of the optional columns that it left out.
pub fn pack_rows_text<T>(
    columns: &[Field],
    text: &[u8],
    limit: usize,
    mut finish: impl FnMut(&[u8], &[usize]) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    let mut ends = serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let (mut rows, mut total_bytes, mut start) = (Vec::new(), 0, 0);
    while let Some(found) = ends.next() {
        let (number, end) = (rows.len() + 1, ends.byte_offset());
        let mut json = serde_json::Deserializer::from_slice(&text[start..end]);
        start = end;
        let Packer {
            out: row, left_out, ..
        } = (found.map_err(not_json))
            .and_then(|_| Packer::read(Shape::Fields(columns), &mut json))
            .map_err(|it| ErrorCode::BadArguments.because(format!("row {number}: {it}")))?;
        total_bytes += row.len();
        if total_bytes > limit {
            let advice = format!("an import's rows may take {limit} bytes; send fewer");
            return Err(ErrorCode::TooLarge.because(advice));
        }
        rows.push(finish(&row, &left_out)?);
    }
    Ok(rows)
}

pub(super) fn pack_arguments<'de>(
    reducer: &Reducer,
    json: impl Deserializer<'de>,
) -> Result<Bytes, Error> {
    let packed = Packer::pack(Shape::Fields(&reducer.parameters), json);
    let packed = packed.map_err(|problem| reducer.bad_arguments(problem))?;
    reducer.check_arguments(&packed)?;
    Ok(Bytes::copy_from_slice(&packed))
}

pub(super) fn pack(ty: &Type, json: &Json) -> Result<Vec<u8>, String> {
    Packer::pack(Shape::of(ty), json)
}

fn not_json(error: impl fmt::Display) -> String {
    format!("it is not JSON: {error}")
}

/// What is expected. A row or a call's arguments is a struct that has no [`Type`] of its own.
#[derive(Clone, Copy)]
enum Shape<'a> {
    Fields(&'a [Field]),
    Other(&'a Type),
}

impl<'a> Shape<'a> {
    fn of(ty: &'a Type) -> Self {
        match ty {
            Type::Struct(fields) => Self::Fields(fields),
            _ => Self::Other(ty),
        }
    }
}

struct Packer {
    out: Vec<u8>,
    /// A field that is left out costs its sender nothing, and a byte when it is packed. So those are
    /// counted down from the most that any value could hold.
    room: usize,
    /// The places of the fields that the latest object to end has left out.
    left_out: Vec<usize>,
    /// What does not fit the type, and where. Any other failure is one of syntax.
    problem: Option<String>,
}

/// The next value.
struct Part<'a> {
    shape: Shape<'a>,
    packer: &'a mut Packer,
}

impl Packer {
    fn pack<'de>(shape: Shape<'_>, json: impl Deserializer<'de>) -> Result<Vec<u8>, String> {
        Self::read(shape, json).map(|it| it.out)
    }

    fn read<'de>(shape: Shape<'_>, json: impl Deserializer<'de>) -> Result<Self, String> {
        let mut packer = Self {
            left_out: Vec::new(),
            out: Vec::new(),
            room: MAX_ROW_BYTES,
            problem: None,
        };
        let part = Part {
            shape,
            packer: &mut packer,
        };
        match part.deserialize(json) {
            Ok(()) => Ok(packer),
            Err(error) => Err((packer.problem).unwrap_or_else(|| not_json(error))),
        }
    }

    fn part<'a>(&'a mut self, ty: &'a Type) -> Part<'a> {
        Part {
            shape: Shape::of(ty),
            packer: self,
        }
    }

    fn fail<T, E: de::Error>(&mut self, problem: String) -> Result<T, E> {
        self.problem = Some(problem);
        Err(E::custom("it does not fit its type"))
    }

    /// Puts the fields that have been packed since `start` in their order, and fills in the others.
    fn arrange<E: de::Error>(
        &mut self,
        fields: &[Field],
        given: &[Option<Range<usize>>],
        start: usize,
    ) -> Result<(), E> {
        self.left_out.clear();
        self.left_out
            .extend((0..given.len()).filter(|&it| given[it].is_none()));
        let Some(room) = self.room.checked_sub(self.left_out.len()) else {
            return self.fail(format!("it would take more than {MAX_ROW_BYTES} bytes"));
        };
        self.room = room;

        let end = self.out.len();
        for (Field { name, ty }, place) in fields.iter().zip(given) {
            match (place, ty) {
                (Some(place), _) => self.out.extend_from_within(place.clone()),
                (None, Type::Option(_)) => self.out.push(0),
                (None, _) => return self.fail(format!("`{name}` is missing")),
            }
        }
        self.out.drain(start..end);
        Ok(())
    }
}

impl<'a> Part<'a> {
    fn mismatch<E: de::Error>(self, found: &str) -> Result<(), E> {
        let expected = match self.shape {
            Shape::Fields(_) => "an object".to_owned(),
            Shape::Other(ty) => ty.to_string(),
        };
        (self.packer).fail(format!("expected {expected} but found {found:.40}"))
    }

    fn scalar<E: de::Error>(self, json: &Json) -> Result<(), E> {
        if let Shape::Other(ty) = self.shape
            && to_scalar(ty, json).is_some_and(|it| it.pack(ty, &mut self.packer.out).is_ok())
        {
            return Ok(());
        }
        self.mismatch(&json.to_string())
    }

    /// Writes the tag of the variant with this name, if there is one, and returns its payload's type.
    fn variant(&mut self, variants: &'a [Variant], name: &str) -> Option<&'a Type> {
        let tag = variants.iter().position(|variant| variant.name == name)?;
        self.packer.out.push(tag as u8);
        Some(&variants[tag].ty)
    }

    fn fields<'de, A: MapAccess<'de>>(self, fields: &[Field], mut map: A) -> Result<(), A::Error> {
        let places = fields
            .iter()
            .enumerate()
            .map(|(place, it)| (&*it.name, place));
        let by_name = (fields.len() > FEW_FIELDS).then(|| BTreeMap::from_iter(places));
        let (packer, mut given) = (self.packer, vec![None; fields.len()]);
        let start = packer.out.len();

        while let Some(name) = map.next_key::<String>()? {
            let place = match &by_name {
                Some(by_name) => by_name.get(&*name).copied(),
                None => fields.iter().position(|field| field.name == name),
            };
            let Some(place) = place else {
                return packer.fail(format!("`{name:.64}` is not expected"));
            };
            if given[place].is_some() {
                return packer.fail(given_twice(&name));
            }
            let from = packer.out.len();
            if let Err(error) = map.next_value_seed(packer.part(&fields[place].ty)) {
                packer.problem = packer.problem.take().map(|it| format!("`{name}`: {it}"));
                return Err(error);
            }
            given[place] = Some(from..packer.out.len());
        }
        packer.arrange(fields, &given, start)
    }
}

impl<'de> DeserializeSeed<'de> for Part<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        match self.shape {
            Shape::Other(Type::Option(_)) => json.deserialize_option(self),
            _ => json.deserialize_any(self),
        }
    }
}

impl<'de> Visitor<'de> for Part<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_none<E: de::Error>(self) -> Result<(), E> {
        self.visit_unit()
    }

    fn visit_some<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        let Shape::Other(Type::Option(inner)) = self.shape else {
            unreachable!("only an option asks for one")
        };
        self.packer.out.push(1);
        self.packer.part(inner).deserialize(json)
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        match self.shape {
            Shape::Fields(fields) => {
                let start = self.packer.out.len();
                (self.packer).arrange(fields, &vec![None; fields.len()], start)
            }
            Shape::Other(Type::Option(_)) => {
                self.packer.out.push(0);
                Ok(())
            }
            Shape::Other(_) => self.mismatch("null"),
        }
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<(), E> {
        self.scalar(&flag.into())
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<(), E> {
        self.scalar(&number.into())
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<(), E> {
        self.scalar(&number.into())
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<(), E> {
        self.scalar(&number.into())
    }

    fn visit_str<E: de::Error>(mut self, text: &str) -> Result<(), E> {
        if let Shape::Other(Type::Enum(variants)) = self.shape
            && let Some(payload) = self.variant(variants, text)
        {
            return self.packer.part(payload).visit_unit();
        }
        self.scalar(&text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let Shape::Other(Type::List(item)) = self.shape else {
            return self.mismatch("a list");
        };
        let (start, mut count) = (self.packer.out.len(), 0);
        while items.next_element_seed(self.packer.part(item))?.is_some() {
            count += 1;
        }
        let mut length = Vec::new();
        write_length(&mut length, count);
        self.packer.out.splice(start..start, length);
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        let variants = match self.shape {
            Shape::Fields(fields) => return self.fields(fields, map),
            Shape::Other(Type::Enum(variants)) => variants,
            Shape::Other(_) => return self.mismatch("an object"),
        };
        let name = map.next_key::<String>()?.unwrap_or_default();
        let Some(payload) = self.variant(variants, &name) else {
            return self.mismatch(&format!("the variant `{name:.24}`"));
        };
        map.next_value_seed(self.packer.part(payload))?;
        match map.next_key::<IgnoredAny>()? {
            Some(_) => self.mismatch("more than one variant"),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::json::from_packed;

    fn columns() -> Vec<Field> {
        let dot = Type::Struct(vec![Field::new("x", Type::F32), Field::new("y", Type::I64)]);
        let shape = Type::Enum(vec![
            Field::new("Empty", Type::UNIT),
            Field::new("Dot", dot),
        ]);
        vec![
            Field::new("name", Type::Option(Box::new(Type::String))),
            Field::new("shapes", Type::List(Box::new(shape))),
        ]
    }

    #[test]
    fn fields_may_come_in_any_order() {
        let text = br#"{"shapes": [{"Dot": {"y": -1, "x": 0.5}}, "Empty"], "name": "b"}
                       {"shapes": [{"Empty": null}]}"#;

        let rows = pack_rows_text(&columns(), text, 100, |row, _| Ok(row.to_vec())).unwrap();

        let ty = Type::Struct(columns());
        assert_eq!(
            Json::from_iter(rows.iter().map(|row| from_packed(&ty, row).unwrap())),
            json!([
                {"name": "b", "shapes": [{"Dot": {"x": 0.5, "y": -1}}, "Empty"]},
                {"name": null, "shapes": ["Empty"]},
            ])
        );
    }

    #[test]
    fn a_refusal_says_what_is_wrong_and_where() {
        for (text, problem) in [
            (r#"{"shapes": []} {}"#, "row 2: `shapes` is missing"),
            (r#"{"shapes": [], "z": 1}"#, "`z` is not expected"),
            (
                r#"{"name": [[]]}"#,
                "`name`: expected string but found a list",
            ),
            (
                r#"{"shapes": [{"Dot": {"y": 0.5}}]}"#,
                "`shapes`: `y`: expected i64",
            ),
            (
                r#"{"shapes": [{"Empty": null, "Dot": 1}]}"#,
                "more than one",
            ),
            (
                r#"{"shapes": [{"Dot": {"x": 1, "y": 1, "x": 2}}]}"#,
                "`shapes`: `x` is given twice",
            ),
            (r#"{"shapes": ["Full"]}"#, r#"found "Full""#),
            (r#"{"shapes": []} {"#, "row 2: it is not JSON"),
        ] {
            let refusal =
                pack_rows_text(&columns(), text.as_bytes(), 100, |_, _| Ok(())).unwrap_err();
            assert!(refusal.message.contains(problem), "{refusal}");
        }
    }
}
