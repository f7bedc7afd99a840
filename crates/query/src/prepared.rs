//! A prepared statement's arguments, after a publish has changed the types that they meet.
//!
//! A driver converts each argument to the type that it was told when it prepared the statement, and says nothing of
//! what that drops. So the statement is described again whenever it is planned with such arguments.

use reprise_types::{Error, ErrorCode, Identity};

use crate::{Argument, Catalog, SqlType};

impl Catalog {
    /// Fails with [`ErrorCode::OutdatedClient`] if a driver may have rounded an argument to a type that it no longer has.
    pub fn check_described(
        &self,
        sql: &str,
        arguments: &[Argument],
        viewer: Identity,
    ) -> Result<(), Error> {
        if !arguments
            .iter()
            .filter_map(|it| it.described)
            .any(may_round)
        {
            return Ok(());
        }
        let declared = Vec::from_iter(arguments.iter().map(|it| it.ty));
        let wanted = self.outline(sql, &declared, viewer)?.parameters;
        for (place, (argument, wanted)) in arguments.iter().zip(wanted).enumerate() {
            if let Some(told) = argument.described.filter(|&it| has_lost_digits(it, wanted)) {
                let (number, told, wanted) = (place + 1, told.name(), wanted.name());
                return Err(ErrorCode::OutdatedClient.because(format!(
                    "a publish has changed the type of ${number} from {told} to {wanted}, so its argument may have been rounded"
                )));
            }
        }
        Ok(())
    }
}

fn may_round(told: SqlType) -> bool {
    told.is_integer() || told.is_float()
}

/// A driver refuses an integer that is too large, and a narrower float would have been rounded anyway.
fn has_lost_digits(told: SqlType, wanted: SqlType) -> bool {
    let is_harmless = told.is_integer() && wanted.is_integer()
        || told.is_float() && wanted.is_float() && wanted <= told;
    may_round(told) && !is_harmless
}

#[cfg(test)]
mod tests {
    use super::SqlType::{Float4, Float8, Int4, Int8, Numeric, Text};
    use super::*;

    #[test]
    fn only_a_type_that_drops_what_is_now_wanted_is_outdated() {
        for (told, wanted) in [
            (Float4, Float8),
            (Int8, Float8),
            (Float8, Int8),
            (Float8, Numeric),
            (Int4, Text),
        ] {
            assert!(has_lost_digits(told, wanted), "{told:?} to {wanted:?}");
        }
        for (told, wanted) in [
            (Float4, Float4),
            (Float8, Float4),
            (Int4, Int8),
            (Numeric, Float8),
            (Text, Int8),
        ] {
            assert!(!has_lost_digits(told, wanted), "{told:?} to {wanted:?}");
        }
    }
}
