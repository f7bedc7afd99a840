//! Accounting for a default or a former name that is declared inside a column's type. An upgrade uses only
//! those of whole columns.

use super::Review;
use crate::upgrade::Heritage;
use crate::upgrade::plan::{column_ancestors, is_stored};
use crate::{Table, Type};

/// Whether a declaration's path leads into a column, as `pet.name` does.
pub(super) fn is_inner(path: &str) -> bool {
    path.contains('.')
}

impl Review<'_> {
    /// `filled_from` is the world's table, unless there is none or a migration function makes the rows.
    pub(super) fn inner_declarations(
        &mut self,
        heritage: &Heritage,
        filled_from: Option<&Table>,
        new: &Table,
    ) -> Result<(), String> {
        let is_judged = self.features.reviews_inner_declarations && is_stored(new);
        let descent = filled_from
            .filter(|_| is_judged)
            .map(|old| (old, column_ancestors(old, new, heritage)));
        let is_added = |path: &str| {
            descent.as_ref().is_some_and(|(old, ancestors)| {
                let mut steps = path.split('.');
                let place = steps.next().and_then(|column| new.column_place(column));
                let ancestor = place.and_then(|it| ancestors[usize::from(it)]);
                let ty = ancestor.map(|it| &old.columns[usize::from(it)].ty);
                ty.and_then(|ty| steps.try_fold(ty, part_of)).is_none()
            })
        };

        let renamed = heritage.renamed.iter().map(|(path, _)| ("was", path));
        let defaults = heritage.defaults.iter().map(|(path, _)| ("default", path));
        for (word, path) in renamed.chain(defaults).filter(|(_, path)| is_inner(path)) {
            let (table, reason) = (&new.name, "it counts only on a whole column");
            if is_added(path) {
                let problem = format!(
                    "`{word}` on `{path}` would be passed over, since {reason}; give a new column its own \
                     `default`, or write a migration function"
                );
                self.waive(path, new, &problem)?;
            } else {
                let note = format!("`{word}` on `{path}` of `{table}` is not used: {reason}");
                self.unused.push(note);
            }
        }
        Ok(())
    }
}

fn part_of<'a>(ty: &'a Type, step: &str) -> Option<&'a Type> {
    match ty {
        Type::Option(inner) | Type::List(inner) => Some(inner),
        Type::Struct(parts) | Type::Enum(parts) => {
            parts.iter().find(|it| it.name == step).map(|it| &it.ty)
        }
        _ => None,
    }
}
