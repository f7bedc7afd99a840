//! Packed values written straight out as JSON, up to a limit.
//!
//! JSON repeats a field's name for every value, so one packed byte can become a thousand, and a tree
//! of them takes several times more. A node therefore builds no tree of what a query found.

use serde::Serialize;

use super::from_value;
use crate::protocol::Rows;
use crate::ty::variant;
use crate::{Data, Error, ErrorCode, Malformed, Position, Reader, Type, Value};

const TOO_LONG: Malformed = Malformed("as JSON the result is too long; select less");

/// The text of [`from_packed`](super::from_packed), unless it is longer than `limit`.
pub fn write_packed(ty: &Type, packed: &[u8], limit: usize) -> Result<Vec<u8>, Error> {
    let mut text = Text::new(limit);
    text.value(ty, &mut Reader::new(packed)).map_err(refusal)?;
    Ok(text.bytes)
}

/// The text of [`from_result`](super::from_result). A value that is longer than `limit` is left out,
/// and `"omitted"` says so, since the call has run and must not seem to have been refused.
pub fn write_result(position: Position, ty: &Type, packed: &[u8], limit: usize) -> Vec<u8> {
    match Text::new(limit).result(position, ty, packed) {
        Ok(text) => text.bytes,
        Err(problem) => without_value(position, problem),
    }
}

/// The same, but it is measured first. Unless its value is left out, it is written only once `allocate` has
/// given an empty buffer for that length.
pub fn write_measured_result(
    (position, ty, packed): (Position, &Type, &[u8]),
    limit: usize,
    allocate: impl FnOnce(usize) -> Result<Vec<u8>, Error>,
) -> Result<Vec<u8>, Error> {
    let (mut measured, mut text) = (Text::new(limit), Text::new(limit));
    measured.dropped = Some(0);
    text.bytes = match measured.result(position, ty, packed) {
        Ok(measured) => allocate(measured.length())?,
        Err(problem) => return Ok(without_value(position, problem)),
    };
    Ok(text.result(position, ty, packed).map_err(refusal)?.bytes)
}

fn without_value(position: Position, problem: Malformed) -> Vec<u8> {
    let mut shown = super::from_unreadable_result(position);
    if problem == TOO_LONG {
        shown["omitted"] = "as JSON the value is too long; use a WebSocket".into();
    }
    shown.to_string().into_bytes()
}

/// The text of [`from_rows`](super::from_rows), unless its rows are longer than `limit`.
pub fn write_rows(found: &Rows, limit: usize) -> Result<Vec<u8>, Error> {
    Ok(Text::new(limit).rows(found)?.bytes)
}

/// The length of what [`write_rows`] gives, or its error. It holds only one scalar's text at a time.
pub fn measure_rows(found: &Rows, limit: usize) -> Result<usize, Error> {
    let mut text = Text::new(limit);
    text.dropped = Some(0);
    Ok(text.rows(found)?.length())
}

/// The text of rows that have been measured, in one allocation of `capacity` bytes.
pub fn write_measured_rows(found: &Rows, capacity: usize) -> Result<Vec<u8>, Error> {
    let mut text = Text::new(capacity);
    text.bytes.reserve_exact(capacity);
    Ok(text.rows(found)?.bytes)
}

fn refusal(problem: Malformed) -> Error {
    match problem {
        TOO_LONG => ErrorCode::QueryTooCostly.because(problem.0),
        _ => ErrorCode::Malformed.because(problem.0),
    }
}

type Written = Result<(), Malformed>;

struct Text {
    bytes: Vec<u8>,
    limit: usize,
    /// If the text is only being measured, how much came before `bytes`.
    dropped: Option<usize>,
}

impl Text {
    fn new(limit: usize) -> Self {
        Self {
            bytes: Vec::new(),
            limit,
            dropped: None,
        }
    }

    fn length(&self) -> usize {
        self.dropped.unwrap_or(0) + self.bytes.len()
    }

    fn result(mut self, position: Position, ty: &Type, packed: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(packed);
        self.bytes.extend(br#"{"position":"#);
        self.scalar(&position);
        self.bytes.extend(br#","value":"#);
        self.value(ty, &mut reader)?;
        reader.finish()?;
        self.bytes.push(b'}');
        Ok(self)
    }

    fn rows(mut self, found: &Rows) -> Result<Self, Error> {
        let ty = Type::Struct(found.columns.clone());
        self.bytes.extend(br#"{"position":"#);
        self.scalar(&found.position);
        self.bytes.extend(br#","rows":"#);
        let row = |text: &mut Text, row: &[u8]| text.value(&ty, &mut Reader::new(row));
        let rows = found.rows.iter().map(|row| &row[..]);
        self.sequence(*b"[]", rows, row).map_err(refusal)?;
        self.bytes.push(b'}');
        Ok(self)
    }

    fn value(&mut self, ty: &Type, reader: &mut Reader<'_>) -> Written {
        match ty {
            Type::Option(inner) if **inner != Type::UNIT => match bool::unpack(reader)? {
                true => self.value(inner, reader)?,
                false => self.scalar(&()),
            },
            Type::List(item) => {
                self.sequence(*b"[]", 0..reader.count()?, |text, _| {
                    text.value(item, reader)
                })?;
            }
            Type::Struct(fields) if !fields.is_empty() => {
                self.sequence(*b"{}", fields, |text, it| {
                    text.entry(&it.name, &it.ty, reader)
                })?;
            }
            Type::Enum(variants) => match variant(variants, reader.byte()?)? {
                plain if plain.ty == Type::UNIT => self.scalar(&plain.name),
                other => self.sequence(*b"{}", [other], |text, it| {
                    text.entry(&it.name, &it.ty, reader)
                })?,
            },
            _ => self.scalar(&from_value(ty, &Value::unpack(ty, reader)?)),
        }
        if let Some(dropped) = &mut self.dropped {
            *dropped += self.bytes.len();
            self.bytes.clear();
        }
        (self.length() <= self.limit).then_some(()).ok_or(TOO_LONG)
    }

    fn entry(&mut self, name: &str, ty: &Type, reader: &mut Reader<'_>) -> Written {
        self.scalar(&name);
        self.bytes.push(b':');
        self.value(ty, reader)
    }

    fn sequence<T>(
        &mut self,
        [open, close]: [u8; 2],
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut Self, T) -> Written,
    ) -> Written {
        self.bytes.push(open);
        for (place, item) in items.into_iter().enumerate() {
            self.bytes.extend((place > 0).then_some(b','));
            write(self, item)?;
        }
        self.bytes.push(close);
        Ok(())
    }

    fn scalar(&mut self, scalar: &impl Serialize) {
        serde_json::to_writer(&mut self.bytes, scalar).expect("a scalar can be written to memory");
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::json::{from_rows, to_value};
    use crate::{Field, Position};

    #[test]
    fn a_result_is_written_whole_or_is_said_to_be_omitted() {
        let (at, ty, packed) = (Position(7), Vec::<u8>::ty(), vec![1u8; 20].to_packed());
        let write = |ty, limit| {
            let text = write_result(at, ty, &packed, limit);
            let measured = write_measured_result((at, ty, &packed), limit, |length| {
                assert_eq!(length, text.len());
                Ok(Vec::new())
            });
            assert_eq!(measured.as_ref(), Ok(&text));
            serde_json::from_slice::<serde_json::Value>(&text).unwrap()
        };

        assert_eq!(
            write(&ty, 100),
            json!({"position": 7, "value": vec![1; 20]})
        );
        for left_out in [write(&Type::U8, 100), write(&ty, 40)] {
            assert!(left_out["value"].is_null() && left_out["omitted"].is_string());
        }
    }

    #[test]
    fn the_text_is_that_of_the_tree() {
        let point = Type::Struct(vec![Field::new("x", Type::F32), Field::new("y", Type::I64)]);
        let shape = Type::Enum(vec![
            Field::new("Empty", Type::UNIT),
            Field::new("Dot", point),
        ]);
        let columns = vec![
            Field::new("a \"name\"", Type::Option(Box::new(Type::String))),
            Field::new("shapes", Type::List(Box::new(shape))),
            Field::new("blob", Type::Bytes),
        ];
        let pack = |row| {
            let (ty, mut packed) = (Type::Struct(columns.clone()), Vec::new());
            to_value(&ty, &row).unwrap().pack(&ty, &mut packed).unwrap();
            packed.into()
        };
        let rows = [
            json!({"shapes": [], "blob": ""}),
            json!({"a \"name\"": "\n", "shapes": ["Empty", {"Dot": {"x": "NaN", "y": -1}}], "blob": "ff"}),
        ];
        let rows = rows.map(pack).into();
        let position = Position(7);
        let found = Rows {
            position,
            columns,
            rows,
        };

        let expected = from_rows(&found).unwrap().to_string().into_bytes();
        let length = expected.len();
        assert_eq!(measure_rows(&found, length), Ok(length));
        assert_eq!(
            measure_rows(&found, 100).err(),
            write_rows(&found, 100).err()
        );
        let measured = write_measured_rows(&found, length).unwrap();
        assert_eq!((measured.capacity(), &measured), (length, &expected));
        assert_eq!(write_rows(&found, expected.len()), Ok(expected));
        assert_eq!(
            write_rows(&found, 100).unwrap_err().code,
            ErrorCode::QueryTooCostly
        );
    }
}
