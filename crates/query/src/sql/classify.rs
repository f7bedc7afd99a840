//! Which planner a parsed query needs. There is one grammar, and only a query that is run whole, once or at a rate, may use all of it.

use super::{ColumnName, Condition, Item, Operand, Piece, Select, Term};

impl Select {
    /// Whether its rows stand for groups of rows.
    pub(crate) fn is_grouped(&self) -> bool {
        let has_total = |term: &Term| match term {
            Term::Column(_) | Term::Shifted(..) => false,
            Term::Formula(pieces) => pieces.iter().any(|it| matches!(it, Piece::Total(_))),
            _ => true,
        };
        !self.groups.is_empty() || self.having.is_some() || self.terms().any(has_total)
    }

    /// Whether it has a clause, or a formula outside its conditions, that the ordinary planner does not know.
    pub(crate) fn computes(&self) -> bool {
        self.is_distinct
            || self.having.is_some()
            || self.tables.iter().any(|it| it.outer.is_some())
            || self.terms().any(|it| matches!(it, Term::Formula(_)))
    }

    /// Whether the ordinary planner can take the whole of it.
    pub(crate) fn is_ordinary(&self, may_shift: bool) -> bool {
        // Any other `a.b` may be a field of a column.
        let is_column = |name: &ColumnName| {
            name.table
                .iter()
                .all(|table| self.tables.iter().any(|it| it.name() == table))
        };
        let is_ordinary = |term: &Term| match term {
            Term::Count(name) => name.iter().all(is_column),
            Term::Column(name) | Term::Sum(name) | Term::Min(name) | Term::Max(name) => {
                is_column(name)
            }
            Term::Shifted(name, ..) => may_shift && is_column(name),
            Term::Formula(_) => false,
        };
        !self.computes()
            && self.terms().all(is_ordinary)
            && self.condition.iter().all(|it| it.is_ordinary(&is_column))
    }

    pub(crate) fn terms(&self) -> impl Iterator<Item = &Term> {
        let selected = self.items.iter().filter_map(|item| match item {
            Item::One { term, .. } => Some(term),
            Item::Everything { .. } => None,
        });
        selected
            .chain(&self.groups)
            .chain(self.order.iter().map(|it| &it.term))
    }

    fn is_ordinary_subquery(&self, may_shift: bool) -> bool {
        !self.is_grouped() && self.offset.is_none() && self.is_ordinary(may_shift)
    }
}

impl Condition {
    /// Whether the ordinary planner can take it, given which names are columns of that planner's tables.
    pub(crate) fn is_ordinary(&self, is_column: &dyn Fn(&ColumnName) -> bool) -> bool {
        let is_ordinary = |operand: &Operand| match operand {
            Operand::Column(name) => is_column(name),
            Operand::Literal(_) => true,
            Operand::Subquery(select) => select.is_ordinary_subquery(true),
            Operand::Formula(_) => false,
        };
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().all(|it| it.is_ordinary(is_column)),
            Self::Not(inner) => inner.is_ordinary(is_column),
            Self::Compare(
                Operand::Literal(_) | Operand::Subquery(_),
                _,
                Operand::Literal(right),
            ) if right.is_number() => false,
            Self::Compare(left, _, right) => is_ordinary(left) && is_ordinary(right),
            Self::InSubquery(subject, select) => {
                is_ordinary(subject) && select.is_ordinary_subquery(false)
            }
            Self::In(subject, _) | Self::Like(subject, _) | Self::IsNull(subject) => {
                is_ordinary(subject)
            }
        }
    }
}
