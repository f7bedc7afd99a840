//! The grammar of a `SELECT`, down to its conditions.

use std::sync::Arc;
use std::time::Duration;

use reprise_types::Error;
use reprise_types::limits::MAX_COLUMNS;
use sqlparser::keywords::{Keyword, RESERVED_FOR_TABLE_ALIAS};
use sqlparser::tokenizer::Token;

use super::{Condition, Cursor, FromTable, Item, OrderBy, Select, SqlType, Term, whole_multiple};
use crate::bad_query;
use crate::limits::{MAX_JOINED_TABLES, MAX_SUBQUERIES, SAMPLE_GAPS};

impl Cursor<'_> {
    pub(super) fn statement(&mut self) -> Result<Select, Error> {
        let is_explained = self.take_keyword(Keyword::EXPLAIN);
        let select = self.select()?;
        Ok(Select {
            is_explained,
            every: self.every()?,
            parameters: self.parameters.clone(),
            has_subqueries: self.subqueries > 0,
            named_tables: std::mem::take(&mut self.named_tables),
            names_caller: self.names_caller,
            ..select
        })
    }

    /// A table or a column may be called `every` too.
    fn is_at_every(&self) -> bool {
        matches!(self.peek(), Token::Word(word) if word.keyword == Keyword::EVERY)
            && matches!(self.peek_second(), Token::Number(..))
    }

    fn every(&mut self) -> Result<Option<Duration>, Error> {
        if !self.is_at_every() {
            return Ok(None);
        }
        self.require_keyword(Keyword::EVERY)?;
        let [count, unit] = [(); 2].map(|()| self.parser.next_token().to_string());
        let gap = match &*unit.to_ascii_uppercase() {
            "MS" => count.parse().ok().map(Duration::from_millis),
            "S" => count.parse().ok().map(Duration::from_secs),
            _ => None,
        };
        let [least, most] = [
            SAMPLE_GAPS.start().as_millis(),
            SAMPLE_GAPS.end().as_secs().into(),
        ];
        let problem =
            || format!("write a whole number after EVERY, from `{least} MS` to `{most} S`");
        let gap = gap.filter(|it| SAMPLE_GAPS.contains(it));
        gap.map(Some).ok_or_else(|| bad_query(problem()))
    }

    pub(super) fn is_at_subquery(&self) -> bool {
        self.peek() == &Token::LParen
            && matches!(self.peek_second(), Token::Word(word) if word.keyword == Keyword::SELECT)
    }

    pub(super) fn count_subqueries(&mut self, subqueries: usize) -> Result<(), Error> {
        self.subqueries += subqueries;
        if self.subqueries > MAX_SUBQUERIES {
            return Err(bad_query(format!(
                "a query has at most {MAX_SUBQUERIES} subqueries; one before BETWEEN counts twice"
            )));
        }
        Ok(())
    }

    pub(super) fn subquery(&mut self) -> Result<Arc<Select>, Error> {
        self.count_subqueries(1)?;
        self.require(&Token::LParen)?;
        let outer = std::mem::take(&mut self.tables);
        let select = self.select()?;
        self.tables = outer;
        self.require(&Token::RParen)?;
        Ok(Arc::new(select))
    }

    fn select(&mut self) -> Result<Select, Error> {
        let mut select = Select::default();
        self.require_keyword(Keyword::SELECT)?;
        select.is_distinct = self.take_keyword(Keyword::DISTINCT);
        select.items = self.list(Self::item)?;

        self.sources(&mut select)?;
        if self.take_keyword(Keyword::GROUP) {
            self.require_keyword(Keyword::BY)?;
            select.groups = self.list(Self::term)?;
        }
        if self.take_keyword(Keyword::HAVING) {
            select.having = Some(self.condition()?);
        }
        if self.take_keyword(Keyword::ORDER) {
            self.require_keyword(Keyword::BY)?;
            select.order = self.list(Self::order_by)?;
        }
        select.limit = self.row_count(Keyword::LIMIT)?;
        select.offset = self.row_count(Keyword::OFFSET)?;

        let lists = [select.items.len(), select.groups.len(), select.order.len()];
        if lists.iter().any(|&length| length > MAX_COLUMNS) {
            return Err(bad_query(format!(
                "a query lists at most {MAX_COLUMNS} columns"
            )));
        }
        Ok(select)
    }

    /// Reads `FROM`, its joins and `WHERE`.
    fn sources(&mut self, select: &mut Select) -> Result<(), Error> {
        self.require_keyword(Keyword::FROM)?;
        select.tables.push(self.table()?);
        let mut conditions = Vec::new();
        while let Some(is_outer) = self.take_join() {
            let mut table = self.table()?;
            self.require_keyword(Keyword::ON)?;
            match is_outer {
                true => table.outer = Some(self.condition()?),
                false => conditions.push(self.condition()?),
            }
            select.tables.push(table);
        }

        if self.take_keyword(Keyword::WHERE) {
            conditions.push(self.condition()?);
        }
        select.condition = Condition::all(conditions);
        if select.tables.len() > MAX_JOINED_TABLES {
            return Err(bad_query(format!(
                "a query joins at most {MAX_JOINED_TABLES} tables"
            )));
        }
        Ok(())
    }

    /// Takes the words of a join, if they are next, and returns whether it is outer.
    fn take_join(&mut self) -> Option<bool> {
        use Keyword::{INNER, JOIN, LEFT, OUTER};

        let forms: [&[Keyword]; 4] = [&[JOIN], &[INNER, JOIN], &[LEFT, JOIN], &[LEFT, OUTER, JOIN]];
        let form = forms
            .into_iter()
            .find(|it| self.parser.parse_keywords(it))?;
        Some(form[0] == LEFT)
    }

    fn item(&mut self) -> Result<Item, Error> {
        if self.take(&Token::Mul) {
            return Ok(Item::Everything { table: None });
        }
        let [_, second, third] = self.parser.peek_tokens_ref();
        if (&second.token, &third.token) == (&Token::Period, &Token::Mul) {
            let table = Some(self.name("a table")?);
            self.require(&Token::Period)?;
            self.require(&Token::Mul)?;
            return Ok(Item::Everything { table });
        }
        let term = self.term()?;
        // PostgreSQL has these operators after a value, where any other word is its name.
        let next = self.peek().to_string();
        if ["ISNULL", "NOTNULL"]
            .iter()
            .any(|it| next.eq_ignore_ascii_case(it))
        {
            return Err(self.expected("AS, a comma or FROM"));
        }
        let alias = self.alias()?;
        Ok(Item::One { term, alias })
    }

    fn term(&mut self) -> Result<Term, Error> {
        self.formula().map(Term::of)
    }

    fn table(&mut self) -> Result<FromTable, Error> {
        let (table, alias) = (self.table_name()?, self.alias()?);
        self.named_tables.push(table.clone());
        self.tables.push(alias.as_ref().unwrap_or(&table).clone());
        Ok(FromTable {
            table,
            alias,
            outer: None,
        })
    }

    fn alias(&mut self) -> Result<Option<String>, Error> {
        if self.take_keyword(Keyword::AS) {
            return self.name("a name").map(Some);
        }
        // Otherwise `a LEFT JOIN b` would be an inner join of a table called `LEFT`.
        let starts_clause =
            |keyword| RESERVED_FOR_TABLE_ALIAS.contains(&keyword) || is_join_kind(keyword);
        match self.peek() {
            Token::Word(word) if starts_clause(word.keyword) || self.is_at_every() => Ok(None),
            _ => Ok(self.take_name()),
        }
    }

    fn order_by(&mut self) -> Result<OrderBy, Error> {
        let term = self.term()?;
        let is_descending = !self.take_keyword(Keyword::ASC) && self.take_keyword(Keyword::DESC);
        Ok(OrderBy {
            term,
            is_descending,
        })
    }

    fn row_count(&mut self, clause: Keyword) -> Result<Option<usize>, Error> {
        if !self.take_keyword(clause) {
            return Ok(None);
        }
        if !matches!(self.peek(), Token::Number(..) | Token::Placeholder(_)) {
            return Err(self.expected("a number of rows"));
        }
        let count = self
            .take_literal()?
            .and_then(|count| match count.sql_type() {
                // Until its argument comes, any number will do.
                _ if count.is_awaited() => Some(1),
                Some(ty) if ty.is_number() => whole_multiple(count.text()?, 1)?.try_into().ok(),
                Some(ty) if ty != SqlType::Text => None,
                _ => count.text()?.parse().ok(),
            });
        count
            .map(Some)
            .ok_or_else(|| bad_query(format!("{clause:?} must be a number of rows")))
    }
}

fn is_join_kind(keyword: Keyword) -> bool {
    use Keyword::*;
    matches!(keyword, ASOF | SEMI | ANTI | ANY | ARRAY)
}
