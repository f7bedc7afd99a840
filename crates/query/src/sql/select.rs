//! The grammar of a `SELECT`, down to its conditions.

use std::sync::Arc;

use reprise_types::Error;
use reprise_types::limits::MAX_COLUMNS;
use sqlparser::keywords::{Keyword, RESERVED_FOR_TABLE_ALIAS};
use sqlparser::tokenizer::Token;

use super::{Cursor, FromTable, Item, OrderBy, Select, Term};
use crate::bad_query;
use crate::limits::{MAX_JOINED_TABLES, MAX_SUBQUERIES};

impl Cursor<'_> {
    pub(super) fn statement(&mut self) -> Result<Select, Error> {
        let is_explained = self.take_keyword(Keyword::EXPLAIN);
        let select = self.select()?;
        Ok(Select {
            is_explained,
            parameters: self.parameters,
            has_subqueries: self.subqueries > 0,
            ..select
        })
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
        let select = self.select()?;
        self.require(&Token::RParen)?;
        Ok(Arc::new(select))
    }

    fn select(&mut self) -> Result<Select, Error> {
        let mut select = Select::default();
        self.require_keyword(Keyword::SELECT)?;
        select.items = self.list(Self::item)?;

        self.sources(&mut select)?;
        if self.take_keyword(Keyword::GROUP) {
            self.require_keyword(Keyword::BY)?;
            select.groups = self.list(Self::column_name)?;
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
    pub(super) fn sources(&mut self, select: &mut Select) -> Result<(), Error> {
        self.require_keyword(Keyword::FROM)?;
        select.tables.push(self.table()?);
        while self.take_keyword(Keyword::JOIN)
            || self.parser.parse_keywords(&[Keyword::INNER, Keyword::JOIN])
        {
            select.tables.push(self.table()?);
            self.require_keyword(Keyword::ON)?;
            select.conditions.push(self.condition()?);
        }

        if self.take_keyword(Keyword::WHERE) {
            select.conditions.push(self.condition()?);
        }
        if select.tables.len() > MAX_JOINED_TABLES {
            return Err(bad_query(format!(
                "a query joins at most {MAX_JOINED_TABLES} tables"
            )));
        }
        Ok(())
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
        let (term, alias) = (self.term()?, self.alias()?);
        Ok(Item::One { term, alias })
    }

    fn term(&mut self) -> Result<Term, Error> {
        let term = if self.take_function(Keyword::COUNT) {
            match self.take(&Token::Mul) {
                true => Term::Count(None),
                false => Term::Count(Some(self.column_name()?)),
            }
        } else if self.take_function(Keyword::SUM) {
            Term::Sum(self.column_name()?)
        } else if self.take_function(Keyword::MIN) {
            Term::Min(self.column_name()?)
        } else if self.take_function(Keyword::MAX) {
            Term::Max(self.column_name()?)
        } else {
            return self.column_term();
        };
        self.require(&Token::RParen)?;
        Ok(term)
    }

    fn column_term(&mut self) -> Result<Term, Error> {
        let column = self.column_name()?;
        let sign = match self.peek() {
            Token::Plus => 1,
            Token::Minus => -1,
            _ => return Ok(Term::Column(column)),
        };
        self.parser.advance_token();
        let amount: u64 = self.whole_number("a whole number")?;
        Ok(Term::Shifted(column, sign * i128::from(amount)))
    }

    fn take_function(&mut self, name: Keyword) -> bool {
        self.peek_second() == &Token::LParen && self.take_keyword(name) && self.take(&Token::LParen)
    }

    fn table(&mut self) -> Result<FromTable, Error> {
        let (table, alias) = (self.name("a table")?, self.alias()?);
        Ok(FromTable { table, alias })
    }

    pub(super) fn alias(&mut self) -> Result<Option<String>, Error> {
        if self.take_keyword(Keyword::AS) {
            return self.name("a name").map(Some);
        }
        // Otherwise `a LEFT JOIN b` would be an inner join of a table called `LEFT`.
        let starts_clause =
            |keyword| RESERVED_FOR_TABLE_ALIAS.contains(&keyword) || is_join_kind(keyword);
        match self.peek() {
            Token::Word(word) if starts_clause(word.keyword) => Ok(None),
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

    pub(super) fn row_count(&mut self, clause: Keyword) -> Result<Option<usize>, Error> {
        if !self.take_keyword(clause) {
            return Ok(None);
        }
        self.whole_number("a number of rows").map(Some)
    }

    fn whole_number<T: std::str::FromStr>(&mut self, what: &str) -> Result<T, Error> {
        if let Some((place, argument)) = self.take_parameter()? {
            // Until its argument comes, any number will do.
            let number = argument.as_deref().unwrap_or("1").parse();
            return number.map_err(|_| bad_query(format!("${} must be {what}", place + 1)));
        }
        let number = match self.peek() {
            Token::Number(digits, false) => digits.parse().ok(),
            _ => None,
        };
        let number = number.ok_or_else(|| self.expected(what))?;
        self.parser.advance_token();
        Ok(number)
    }
}

fn is_join_kind(keyword: Keyword) -> bool {
    use Keyword::*;
    matches!(keyword, ASOF | SEMI | ANTI | ANY | ARRAY)
}
