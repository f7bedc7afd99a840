//! The grammar of a value, wherever one may stand: after `SELECT`, in a condition, or in a write.

use std::sync::Arc;

use reprise_types::Error;
use reprise_types::write::Arithmetic::{self, Add, Divide, Multiply, Remainder, Subtract};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{ColumnName, Cursor, Literal, Operand, Select, SqlType, Term};
use crate::bad_query;
use crate::limits::{MAX_NESTING, MAX_REPORT_TERMS};

/// Operands come before their operator, so a long chain makes no deep tree.
pub(crate) type Formula = Vec<Piece>;

#[derive(Clone, Debug)]
pub(crate) enum Piece {
    Null,
    Literal(Literal),
    Column(ColumnName),
    Subquery(Arc<Select>),
    Operator(Arithmetic),
    Coalesce,
    /// A field of the struct that comes before it.
    Field(String),
    Total(Aggregate),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Aggregate {
    pub(crate) function: Function,
    pub(crate) is_distinct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Function {
    Count,
    Sum,
    Avg,
    Min,
    Max,
}

impl Function {
    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Term {
    pub(super) fn of(formula: Formula) -> Self {
        Self::simple(&formula).unwrap_or(Self::Formula(formula))
    }

    fn simple(formula: &[Piece]) -> Option<Self> {
        Some(match formula {
            [Piece::Column(name)] => Self::Column(name.clone()),
            [
                argument,
                Piece::Total(Aggregate {
                    function,
                    is_distinct: false,
                }),
            ] => match (function, argument.clone()) {
                (Function::Count, Piece::Literal(_)) => Self::Count(None),
                (Function::Count, Piece::Column(name)) => Self::Count(Some(name)),
                (Function::Sum, Piece::Column(name)) => Self::Sum(name),
                (Function::Min, Piece::Column(name)) => Self::Min(name),
                (Function::Max, Piece::Column(name)) => Self::Max(name),
                _ => return None,
            },
            [
                Piece::Column(name),
                Piece::Literal(amount),
                Piece::Operator(sign @ (Add | Subtract)),
            ] => {
                let amount: u64 = match (amount, amount.sql_type()) {
                    (Literal::Text(_) | Literal::Hex(_), _) => return None,
                    (_, Some(ty)) if !ty.is_integer() && ty != SqlType::Text => return None,
                    _ if amount.is_awaited() => 1,
                    _ => amount.text()?.parse().ok()?,
                };
                Self::Shifted(
                    name.clone(),
                    if *sign == Add { 1 } else { -1 } * i128::from(amount),
                    formula.to_vec(),
                )
            }
            _ => return None,
        })
    }

    /// The reverse of [`of`](Self::of).
    pub(crate) fn formula(&self) -> Formula {
        let total = |argument, function| {
            vec![
                argument,
                Piece::Total(Aggregate {
                    function,
                    is_distinct: false,
                }),
            ]
        };
        match self.clone() {
            Self::Column(name) => vec![Piece::Column(name)],
            Self::Count(name) => total(name.map_or(number(1), Piece::Column), Function::Count),
            Self::Sum(name) => total(Piece::Column(name), Function::Sum),
            Self::Min(name) => total(Piece::Column(name), Function::Min),
            Self::Max(name) => total(Piece::Column(name), Function::Max),
            Self::Shifted(.., formula) | Self::Formula(formula) => formula,
        }
    }
}

impl Operand {
    pub(super) fn of(formula: Formula) -> Self {
        match <[Piece; 1]>::try_from(formula) {
            Ok([Piece::Column(name)]) => Self::Column(name),
            Ok([Piece::Literal(literal)]) => Self::Literal(literal),
            Ok([Piece::Subquery(select)]) => Self::Subquery(select),
            Ok(only) => Self::Formula(only.into()),
            Err(formula) => Self::Formula(formula),
        }
    }

    /// The reverse of [`of`](Self::of).
    pub(crate) fn formula(&self) -> Formula {
        match self.clone() {
            Self::Column(name) => vec![Piece::Column(name)],
            Self::Literal(literal) => vec![Piece::Literal(literal)],
            Self::Subquery(select) => vec![Piece::Subquery(select)],
            Self::Formula(formula) => formula,
        }
    }
}

impl Cursor<'_> {
    pub(super) fn formula(&mut self) -> Result<Formula, Error> {
        self.series(
            &[(Token::Plus, Add), (Token::Minus, Subtract)],
            Self::product,
        )
    }

    fn product(&mut self) -> Result<Formula, Error> {
        self.series(
            &[
                (Token::Mul, Multiply),
                (Token::Div, Divide),
                (Token::Mod, Remainder),
            ],
            Self::value,
        )
    }

    fn series(
        &mut self,
        operators: &[(Token, Arithmetic)],
        part: fn(&mut Self) -> Result<Formula, Error>,
    ) -> Result<Formula, Error> {
        let mut formula = part(self)?;
        while let Some(&(_, operator)) = operators.iter().find(|it| self.take(&it.0)) {
            formula.extend(part(self)?);
            formula.push(Piece::Operator(operator));
        }
        Ok(formula)
    }

    fn value(&mut self) -> Result<Formula, Error> {
        if let Some(literal) = self.take_literal()? {
            return Ok(vec![Piece::Literal(literal)]);
        }
        if self.take_keyword(Keyword::NULL) {
            return Ok(vec![Piece::Null]);
        }
        if self.is_at_subquery() {
            return Ok(vec![Piece::Subquery(self.subquery()?)]);
        }
        let is_name = matches!(self.peek(), Token::Word(_));
        if is_name && (self.is_rule || self.peek_second() != &Token::LParen) {
            return self.path();
        }
        // Every release must be able to read a rule, so its grammar cannot grow.
        if self.is_rule {
            return Err(self.expected("a column or a value"));
        }
        if self.depth > MAX_NESTING {
            return Err(bad_query(format!("values nest at most {MAX_NESTING} deep")));
        }
        self.depth += 1;
        let formula = if is_name {
            self.call()
        } else {
            self.negation_or_brackets()
        };
        self.depth -= 1;
        formula
    }

    fn path(&mut self) -> Result<Formula, Error> {
        let mut formula = vec![Piece::Column(self.column_name()?)];
        while self.take(&Token::Period) {
            formula.push(Piece::Field(self.name("a field")?));
        }
        Ok(formula)
    }

    fn negation_or_brackets(&mut self) -> Result<Formula, Error> {
        if self.take(&Token::Minus) {
            let mut formula = self.value()?;
            formula.extend([number(-1), Piece::Operator(Multiply)]);
            return Ok(formula);
        }
        if !self.take(&Token::LParen) {
            return Err(self.expected("a column or a value"));
        }
        let formula = self.formula()?;
        self.require(&Token::RParen).map(|()| formula)
    }

    fn call(&mut self) -> Result<Formula, Error> {
        let arguments: fn(&mut Self) -> Result<Formula, Error> =
            match &*self.peek().to_string().to_ascii_lowercase() {
                "count" => |it| it.total(Function::Count),
                "sum" => |it| it.total(Function::Sum),
                "avg" => |it| it.total(Function::Avg),
                "min" => |it| it.total(Function::Min),
                "max" => |it| it.total(Function::Max),
                "coalesce" => Self::alternatives,
                "date_trunc" => Self::truncation,
                // That refuses any other function.
                _ => return self.path(),
            };
        (0..2).for_each(|_| self.parser.advance_token());
        let formula = arguments(self)?;
        self.require(&Token::RParen).map(|()| formula)
    }

    fn total(&mut self, function: Function) -> Result<Formula, Error> {
        let is_distinct = self.take_keyword(Keyword::DISTINCT);
        let mut formula =
            match function == Function::Count && !is_distinct && self.take(&Token::Mul) {
                true => vec![number(1)],
                false => self.formula()?,
            };
        formula.push(Piece::Total(Aggregate {
            function,
            is_distinct,
        }));
        Ok(formula)
    }

    fn alternatives(&mut self) -> Result<Formula, Error> {
        let mut formula = self.formula()?;
        while self.take(&Token::Comma) {
            formula.extend(self.formula()?);
            formula.push(Piece::Coalesce);
        }
        Ok(formula)
    }

    pub(super) fn is_at_truncation(&self) -> bool {
        matches!(self.peek(), Token::Word(word) if word.value.eq_ignore_ascii_case("date_trunc"))
            && self.peek_second() == &Token::LParen
    }

    /// It becomes `time - (time % unit + shift) % unit`, which rounds down before 1970 too. That year began on a
    /// Thursday, and a week begins on a Monday.
    fn truncation(&mut self) -> Result<Formula, Error> {
        const DAY: i128 = 86_400;
        let units = [
            ("second", 1, 1),
            ("minute", 60, 60),
            ("hour", 3600, 3600),
            ("day", DAY, DAY),
            ("week", 7 * DAY, 10 * DAY),
        ];
        let given = self.take_literal()?;
        let unit = units.into_iter().find(
            |it| matches!(&given, Some(Literal::Text(text)) if text.eq_ignore_ascii_case(it.0)),
        );
        let (_, unit, shift) = unit.ok_or_else(|| {
            bad_query("DATE_TRUNC takes 'second', 'minute', 'hour', 'day' or 'week'")
        })?;
        self.require(&Token::Comma)?;
        let before = (self.dates, self.instants);
        let mut formula = self.formula()?;
        if formula.len() > MAX_REPORT_TERMS {
            return Err(bad_query(format!(
                "a time has at most {MAX_REPORT_TERMS} terms"
            )));
        }
        // PostgreSQL takes a date for its midnight in the session's zone, and some zones begin their hours at half past.
        self.needs_zone |= self.dates > before.0 || unit >= 3600 && self.instants > before.1;
        if let [Piece::Literal(date)] = &mut formula[..]
            && date.sql_type() == Some(SqlType::Date)
        {
            *date = date.clone().cast_to(SqlType::Timestamp)?;
        }
        formula.extend_from_within(..);
        for (seconds, operator) in [(unit, Remainder), (shift, Add), (unit, Remainder)] {
            formula.extend([number(seconds * 1_000_000), Piece::Operator(operator)]);
        }
        formula.push(Piece::Operator(Subtract));
        Ok(formula)
    }
}

fn number(number: i128) -> Piece {
    Piece::Literal(Literal::Number(number.to_string()))
}
