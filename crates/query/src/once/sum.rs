//! Adding numbers up, for every `SUM` and `AVG`.

use reprise_types::write::operand;
use reprise_types::{Error, Field, Malformed, Type, Value};

use crate::bad_query;
use crate::plan::without_option;

/// Some numbers of one type.
#[derive(Clone, Debug, Default)]
pub(super) struct Sum {
    pub(super) count: u64,
    /// Wide enough for 2^63 values of any column, so only the final sum can be out of range.
    pub(super) integer: i128,
    float: f64,
    saw_non_finite: bool,
}

impl Sum {
    /// A null is left out, and a time or a duration counts as its microseconds.
    pub(super) fn add(&mut self, ty: &Type, packed: &[u8]) -> Result<(), Malformed> {
        match operand(ty, packed)? {
            Value::Option(None) => return Ok(()),
            Value::Integer(integer) => self.integer += integer,
            Value::Float(float) => {
                self.float += float;
                self.saw_non_finite |= !float.is_finite();
            }
            _ => return Err(Malformed("only numbers can be added up")),
        }
        self.count += 1;
        Ok(())
    }

    /// Appends the sum, which is null if there was nothing to add.
    pub(super) fn pack(&self, field: &Field, row: &mut Vec<u8>) -> Result<(), Error> {
        match without_option(&field.ty) {
            Type::F64 => self.pack_as(Value::Float(self.float), field, row),
            _ => self.pack_as(Value::Integer(self.integer), field, row),
        }
    }

    /// Likewise.
    pub(super) fn pack_mean(&self, field: &Field, row: &mut Vec<u8>) -> Result<(), Error> {
        let mean = (self.integer as f64 + self.float) / self.count as f64;
        self.pack_as(Value::Float(mean), field, row)
    }

    fn pack_as(
        &self,
        number: Value,
        Field { name, ty }: &Field,
        row: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let overflow = || {
            let ty = without_option(ty);
            bad_query(format!(
                "`{name:.64}` does not fit in {ty}; add up fewer rows at a time"
            ))
        };
        if !self.float.is_finite() && !self.saw_non_finite {
            return Err(overflow());
        }
        let value = Value::Option((self.count > 0).then(|| Box::new(number)));
        value.pack(ty, row).map_err(|_| overflow())
    }
}
