//! The grammar of `INSERT`, `UPDATE` and `DELETE`.

use reprise_types::Error;
use reprise_types::write::Arithmetic;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{Aggregate, Arguments, ColumnName, Condition, Cursor, Literal, lex};
use crate::bad_query;
use crate::limits::MAX_NESTING;

/// What one statement does to its table.
pub(crate) enum Change {
    /// With no names, each row has every column.
    Insert(Option<Vec<ColumnName>>, Vec<Vec<Formula>>),
    Update(Vec<(ColumnName, Formula)>, Option<Condition>),
    Delete(Option<Condition>),
}

/// A value to store. Operands come before their operator.
pub(crate) type Formula = Vec<Piece>;

#[derive(Clone)]
pub(crate) enum Piece {
    Null,
    Literal(Literal),
    Column(ColumnName),
    Operator(Arithmetic),
    /// A field of the struct that comes before it. Only a report has this, and the next.
    Field(String),
    Total(Aggregate),
}

/// Whether some SQL begins as a write does.
pub fn is_write(sql: &str) -> bool {
    let is_query = sql
        .get(..6)
        .is_some_and(|it| it.eq_ignore_ascii_case("SELECT"));
    !is_query
        && lex(sql)
            .0
            .first()
            .is_some_and(|it| it.is("INSERT") || it.is("UPDATE") || it.is("DELETE"))
}

/// Each statement, after the name of its table.
pub(crate) fn parse_writes(
    sql: &str,
    arguments: Arguments<'_>,
) -> Result<Vec<(String, Change)>, Error> {
    Cursor::parse_all(sql, arguments, |cursor| {
        let mut statements = vec![cursor.write()?];
        while cursor.take(&Token::SemiColon) && cursor.peek() != &Token::EOF {
            statements.push(cursor.write()?);
        }
        Ok(statements)
    })
}

impl Cursor<'_> {
    fn write(&mut self) -> Result<(String, Change), Error> {
        if self.take_keyword(Keyword::INSERT) {
            self.require_keyword(Keyword::INTO)?;
            Ok((self.name("a table")?, self.insert()?))
        } else if self.take_keyword(Keyword::UPDATE) {
            let table = self.name("a table")?;
            self.require_keyword(Keyword::SET)?;
            Ok((
                table,
                Change::Update(self.list(Self::assignment)?, self.filter()?),
            ))
        } else if self.take_keyword(Keyword::DELETE) {
            self.require_keyword(Keyword::FROM)?;
            Ok((self.name("a table")?, Change::Delete(self.filter()?)))
        } else {
            Err(self.expected("INSERT, UPDATE or DELETE"))
        }
    }

    fn insert(&mut self) -> Result<Change, Error> {
        let has_names = self.peek() == &Token::LParen;
        let names = has_names
            .then(|| self.bracketed(Self::column_name))
            .transpose()?;
        self.require_keyword(Keyword::VALUES)?;
        Ok(Change::Insert(
            names,
            self.list(|it| it.bracketed(Self::sum))?,
        ))
    }

    fn bracketed<T>(&mut self, item: fn(&mut Self) -> Result<T, Error>) -> Result<Vec<T>, Error> {
        self.require(&Token::LParen)?;
        let items = self.list(item)?;
        self.require(&Token::RParen).map(|()| items)
    }

    fn assignment(&mut self) -> Result<(ColumnName, Formula), Error> {
        let column = self.column_name()?;
        self.require(&Token::Eq)?;
        Ok((column, self.sum()?))
    }

    fn filter(&mut self) -> Result<Option<Condition>, Error> {
        self.take_keyword(Keyword::WHERE)
            .then(|| self.condition())
            .transpose()
    }

    pub(super) fn sum(&mut self) -> Result<Formula, Error> {
        self.series(
            &[
                (Token::Plus, Arithmetic::Add),
                (Token::Minus, Arithmetic::Subtract),
            ],
            Self::product,
        )
    }

    fn product(&mut self) -> Result<Formula, Error> {
        let operators = [
            (Token::Mul, Arithmetic::Multiply),
            (Token::Div, Arithmetic::Divide),
            (Token::Mod, Arithmetic::Remainder),
        ];
        self.series(&operators, Self::value)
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
        if self.take_keyword(Keyword::NULL) {
            return Ok(vec![Piece::Null]);
        }
        if let Some(literal) = self.take_literal()? {
            return Ok(vec![Piece::Literal(literal)]);
        }
        if self.depth > MAX_NESTING {
            return Err(bad_query(format!(
                "a value nests at most {MAX_NESTING} deep"
            )));
        }
        self.depth += 1;
        let formula = self.compound();
        self.depth -= 1;
        formula
    }

    fn compound(&mut self) -> Result<Formula, Error> {
        if let Some(call) = self.take_call()? {
            return Ok(call);
        }
        if matches!(self.peek(), Token::Word(_)) {
            let mut formula = vec![Piece::Column(self.column_name()?)];
            while self.take(&Token::Period) {
                formula.push(Piece::Field(self.name("a field")?));
            }
            return Ok(formula);
        }
        if self.take(&Token::Minus) {
            let mut formula = self.value()?;
            formula.extend([
                Piece::Literal(Literal::Number("-1".into())),
                Piece::Operator(Arithmetic::Multiply),
            ]);
            return Ok(formula);
        }
        if !self.take(&Token::LParen) {
            return Err(self.expected("a value"));
        }
        let formula = self.sum()?;
        self.require(&Token::RParen).map(|()| formula)
    }
}
