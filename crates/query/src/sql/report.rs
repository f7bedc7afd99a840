//! The grammar of a report: an administrator's `SELECT` with arithmetic, `AVG`, `DISTINCT` or `HAVING`.

use reprise_types::Error;
use reprise_types::limits::MAX_COLUMNS;
use reprise_types::write::Arithmetic::{Add, Remainder, Subtract};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{Arguments, Comparison, Cursor, Formula, Literal, Piece, Select};
use crate::bad_query;
use crate::limits::MAX_REPORT_TERMS;

#[derive(Default)]
pub(crate) struct ReportSyntax {
    /// Its tables, conditions, limit and offset. This selects nothing.
    pub(crate) source: Select,
    pub(crate) is_distinct: bool,
    pub(crate) items: Vec<(Formula, Option<String>)>,
    pub(crate) groups: Vec<Formula>,
    /// All of these must hold.
    pub(crate) having: Vec<(Formula, Comparison, Formula)>,
    /// Each comes with whether it is descending.
    pub(crate) order: Vec<(Formula, bool)>,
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

pub(crate) fn parse_report(sql: &str, arguments: Arguments<'_>) -> Result<ReportSyntax, Error> {
    Cursor::parse_all(sql, arguments, Cursor::report)
}

impl ReportSyntax {
    /// Whether it has anything that an ordinary query cannot.
    pub(crate) fn is_extended(&self) -> bool {
        let is_table = |name: &String| {
            self.source
                .tables
                .iter()
                .any(|it| it.name() == name || it.table == *name)
        };
        let is_extension = |piece: &Piece| match piece {
            Piece::Column(name) => !name.table.iter().all(is_table),
            Piece::Total(it) => it.is_distinct || it.function == Function::Avg,
            Piece::Literal(Literal::Bool(_)) => false,
            _ => true,
        };
        self.is_distinct || !self.having.is_empty() || self.pieces().any(is_extension)
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &Piece> {
        let tested = self.having.iter().flat_map(|it| [&it.0, &it.2]);
        let listed = self
            .items
            .iter()
            .map(|it| &it.0)
            .chain(self.order.iter().map(|it| &it.0));
        listed.chain(&self.groups).chain(tested).flatten()
    }

    pub(crate) fn check_size(&self) -> Result<(), Error> {
        let fits = self.items.len() <= MAX_COLUMNS && self.pieces().count() <= MAX_REPORT_TERMS;
        fits.then_some(()).ok_or_else(too_large)
    }
}

impl Cursor<'_> {
    fn report(&mut self) -> Result<ReportSyntax, Error> {
        self.require_keyword(Keyword::SELECT)?;
        let mut report = ReportSyntax {
            is_distinct: self.take_keyword(Keyword::DISTINCT),
            items: self.list(|it| Ok((it.sum()?, it.alias()?)))?,
            ..ReportSyntax::default()
        };
        self.sources(&mut report.source)?;
        if self.parser.parse_keywords(&[Keyword::GROUP, Keyword::BY]) {
            report.groups = self.list(Self::sum)?;
        }
        while self.take_keyword(if report.having.is_empty() {
            Keyword::HAVING
        } else {
            Keyword::AND
        }) {
            let left = self.sum()?;
            let comparison = self
                .take_comparison()
                .ok_or_else(|| self.expected("a comparison"))?;
            report.having.push((left, comparison, self.sum()?));
        }
        if self.parser.parse_keywords(&[Keyword::ORDER, Keyword::BY]) {
            report.order = self.list(|it| {
                Ok((
                    it.sum()?,
                    !it.take_keyword(Keyword::ASC) && it.take_keyword(Keyword::DESC),
                ))
            })?;
        }
        report.source.limit = self.row_count(Keyword::LIMIT)?;
        report.source.offset = self.row_count(Keyword::OFFSET)?;
        (report.source.parameters, report.source.has_subqueries) =
            (self.parameters, self.subqueries > 0);
        Ok(report)
    }

    /// Takes a total or a `DATE_TRUNC`, if one is next.
    pub(super) fn take_call(&mut self) -> Result<Option<Formula>, Error> {
        let (Token::Word(word), Token::LParen) = (self.peek(), self.peek_second()) else {
            return Ok(None);
        };
        let function = match &*word.value.to_ascii_lowercase() {
            "count" => Some(Function::Count),
            "sum" => Some(Function::Sum),
            "avg" => Some(Function::Avg),
            "min" => Some(Function::Min),
            "max" => Some(Function::Max),
            "date_trunc" => None,
            _ => return Ok(None),
        };
        (0..2).for_each(|_| self.parser.advance_token());
        let formula = match function {
            Some(function) => self.total(function)?,
            None => self.truncation()?,
        };
        self.require(&Token::RParen).map(|()| Some(formula))
    }

    fn total(&mut self, function: Function) -> Result<Formula, Error> {
        let is_distinct = self.take_keyword(Keyword::DISTINCT);
        let mut formula =
            match function == Function::Count && !is_distinct && self.take(&Token::Mul) {
                true => vec![Piece::Literal(Literal::Bool(true))],
                false => self.sum()?,
            };
        formula.push(Piece::Total(Aggregate {
            function,
            is_distinct,
        }));
        Ok(formula)
    }

    /// It becomes `time - (time % unit + unit) % unit`, which rounds down before 1970 too.
    fn truncation(&mut self) -> Result<Formula, Error> {
        let units = [
            ("second", 1_u64),
            ("minute", 60),
            ("hour", 3600),
            ("day", 86_400),
        ];
        let given = self.take_literal()?;
        let unit = units.into_iter().find(
            |it| matches!(&given, Some(Literal::Text(text)) if text.eq_ignore_ascii_case(it.0)),
        );
        let (_, seconds) =
            unit.ok_or_else(|| bad_query("DATE_TRUNC takes 'second', 'minute', 'hour' or 'day'"))?;
        self.require(&Token::Comma)?;
        let time = self.sum()?;
        if time.len() > MAX_REPORT_TERMS {
            return Err(too_large());
        }
        let by_unit = |operator| {
            [
                Piece::Literal(Literal::Number(format!("{seconds}000000"))),
                Piece::Operator(operator),
            ]
        };
        Ok([
            &time[..],
            &time,
            &[Remainder, Add, Remainder].map(by_unit).concat(),
            &[Piece::Operator(Subtract)],
        ]
        .concat())
    }
}

fn too_large() -> Error {
    bad_query(format!(
        "a query that computes has at most {MAX_COLUMNS} columns and {MAX_REPORT_TERMS} terms"
    ))
}
