//! The grammar of `INSERT`, `UPDATE` and `DELETE`.

use reprise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::{Arguments, ColumnName, Condition, Cursor, Formula, SqlType, lex};

/// What one statement does to its table.
pub(crate) enum Change {
    /// With no names, each row has every column.
    Insert(Option<Vec<ColumnName>>, Vec<Vec<Formula>>),
    Update(Vec<(ColumnName, Formula)>, Option<Condition>),
    Delete(Option<Condition>),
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

pub(crate) struct Writes {
    /// Each statement, after the name of its table.
    pub(crate) statements: Vec<(String, Change)>,
    /// As in a [`Select`](super::Select).
    pub(crate) parameters: Vec<Option<SqlType>>,
}

pub(crate) fn parse_writes(sql: &str, arguments: Arguments<'_>) -> Result<Writes, Error> {
    Cursor::parse_all(sql, arguments, |cursor| {
        let mut statements = vec![cursor.write()?];
        while cursor.take(&Token::SemiColon) && cursor.peek() != &Token::EOF {
            statements.push(cursor.write()?);
        }
        let parameters = cursor.parameters.clone();
        Ok(Writes {
            statements,
            parameters,
        })
    })
}

impl Cursor<'_> {
    fn write(&mut self) -> Result<(String, Change), Error> {
        if self.take_keyword(Keyword::INSERT) {
            self.require_keyword(Keyword::INTO)?;
            Ok((self.table_name()?, self.insert()?))
        } else if self.take_keyword(Keyword::UPDATE) {
            let table = self.changed_table()?;
            self.require_keyword(Keyword::SET)?;
            Ok((
                table,
                Change::Update(self.list(Self::assignment)?, self.filter()?),
            ))
        } else if self.take_keyword(Keyword::DELETE) {
            self.require_keyword(Keyword::FROM)?;
            Ok((self.changed_table()?, Change::Delete(self.filter()?)))
        } else {
            Err(self.expected("INSERT, UPDATE or DELETE"))
        }
    }

    fn changed_table(&mut self) -> Result<String, Error> {
        let table = self.table_name()?;
        self.tables = vec![table.clone()];
        Ok(table)
    }

    fn insert(&mut self) -> Result<Change, Error> {
        let has_names = self.peek() == &Token::LParen;
        let names = has_names
            .then(|| self.bracketed(Self::column_name))
            .transpose()?;
        self.require_keyword(Keyword::VALUES)?;
        Ok(Change::Insert(
            names,
            self.list(|it| it.bracketed(Self::formula))?,
        ))
    }

    pub(super) fn bracketed<T>(
        &mut self,
        item: fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        self.require(&Token::LParen)?;
        let items = self.list(item)?;
        self.require(&Token::RParen).map(|()| items)
    }

    fn assignment(&mut self) -> Result<(ColumnName, Formula), Error> {
        let column = self.column_name()?;
        self.require(&Token::Eq)?;
        Ok((column, self.formula()?))
    }

    fn filter(&mut self) -> Result<Option<Condition>, Error> {
        self.take_keyword(Keyword::WHERE)
            .then(|| self.condition())
            .transpose()
    }
}
