//! A place in the tokens of a query, and the errors that point at it.

use reprise_types::limits::MAX_SQL_BYTES;
use reprise_types::{Error, ErrorCode};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::lexer::{Plain, tokenize};
use super::{Arguments, ColumnName, Given, Literal, SqlType};
use crate::bad_query;
use crate::limits::MAX_LISTED_VALUES;

const ON_SUBQUERIES: &str = "write a subquery as `column IN (SELECT …)`";

pub(super) struct Cursor<'a> {
    pub(super) parser: Parser<'static>,
    pub(super) comparisons: usize,
    pub(super) listed_values: usize,
    /// From `$1`, the type of each that is declared or cast.
    pub(super) parameters: Vec<Option<SqlType>>,
    pub(super) subqueries: usize,
    /// The tables that the whole text has named so far, with those of its subqueries.
    pub(super) named_tables: Vec<String>,
    /// Whether the text has had `:caller` so far.
    pub(super) names_caller: bool,
    /// What the innermost statement calls its tables, so far.
    pub(super) tables: Vec<String>,
    /// How many brackets, `NOT`s and subqueries it is inside.
    pub(super) depth: usize,
    pub(super) is_rule: bool,
    /// Whether PostgreSQL would have needed the session's time zone so far.
    pub(super) needs_zone: bool,
    /// How many constants of the types `date` and `timestamptz` it has read.
    pub(super) dates: usize,
    pub(super) instants: usize,
    arguments: Arguments<'a>,
    /// How long the query would be so far with its arguments written out.
    length: usize,
}

impl<'a> Cursor<'a> {
    /// Reads the whole of `sql` by one rule of the grammar.
    pub(super) fn parse_all<T>(
        sql: &str,
        arguments: Arguments<'a>,
        rule: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        check_length(sql.len())?;
        let (tokens, ended) = tokenize(sql);
        ended?;
        let mut cursor = Self {
            parser: Parser::new(&Plain).with_tokens_with_locations(tokens),
            comparisons: 0,
            listed_values: 0,
            parameters: Vec::new(),
            subqueries: 0,
            named_tables: Vec::new(),
            names_caller: false,
            tables: Vec::new(),
            depth: 0,
            is_rule: false,
            needs_zone: false,
            dates: 0,
            instants: 0,
            arguments,
            length: sql.len(),
        };

        let parsed = rule(&mut cursor)?;
        cursor.take(&Token::SemiColon);
        match cursor.peek() {
            Token::EOF => Ok(parsed),
            _ => Err(cursor.expected("the end of the query")),
        }
    }

    pub(super) fn peek(&self) -> &Token {
        &self.parser.peek_token_ref().token
    }

    pub(super) fn peek_second(&self) -> &Token {
        &self.parser.peek_nth_token_ref(1).token
    }

    pub(super) fn take(&mut self, token: &Token) -> bool {
        self.parser.consume_token(token)
    }

    pub(super) fn take_keyword(&mut self, keyword: Keyword) -> bool {
        self.parser.parse_keyword(keyword)
    }

    pub(super) fn require(&mut self, token: &Token) -> Result<(), Error> {
        match self.take(token) {
            true => Ok(()),
            false => Err(self.expected(&format!("`{token}`"))),
        }
    }

    pub(super) fn require_keyword(&mut self, keyword: Keyword) -> Result<(), Error> {
        match self.take_keyword(keyword) {
            true => Ok(()),
            false => Err(self.expected(&format!("{keyword:?}"))),
        }
    }

    /// Takes one or more of something, with commas between.
    pub(super) fn list<T>(
        &mut self,
        item: impl Fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let mut items = vec![item(self)?];
        while self.take(&Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Takes a name, if one is next. Few words are reserved, since games call their columns such
    /// things as `position`, `level` and `user`.
    pub(super) fn take_name(&mut self) -> Option<String> {
        let name = match self.peek() {
            Token::Word(word) if !is_reserved(word.keyword) => word.value.clone(),
            _ => return None,
        };
        self.parser.advance_token();
        Some(name)
    }

    pub(super) fn name(&mut self, what: &str) -> Result<String, Error> {
        self.take_name().ok_or_else(|| self.expected(what))
    }

    pub(super) fn table_name(&mut self) -> Result<String, Error> {
        self.skip_schema(1);
        self.name("a table")
    }

    /// Passes over a `public.` that so many names follow. It is the schema in which PostgreSQL's tools see every table.
    fn skip_schema(&mut self, names: usize) {
        let is_period = |name| self.parser.peek_nth_token_ref(2 * name + 1).token == Token::Period;
        if matches!(self.peek(), Token::Word(word) if word.value == "public")
            && !self.is_rule
            && (0..names).all(is_period)
        {
            (0..2).for_each(|_| self.parser.advance_token());
        }
    }

    pub(super) fn column_name(&mut self) -> Result<ColumnName, Error> {
        self.skip_schema(2);
        let first = self.name("a column")?;
        let (table, column) = match self.take(&Token::Period) {
            true => (Some(first), self.name("a column")?),
            false => (None, first),
        };
        if self.peek() == &Token::LParen {
            if column.eq_ignore_ascii_case("exists") {
                return Err(bad_query(format!(
                    "EXISTS is only a condition, and not in a rule; {ON_SUBQUERIES}"
                )));
            }
            return Err(bad_query(format!(
                "`{column:.64}(…)` is not supported here; the only functions are COUNT, SUM, MIN, \
                 MAX, AVG, COALESCE and DATE_TRUNC"
            )));
        }
        Ok(ColumnName { table, column })
    }

    /// Takes a `$1`, if one is next.
    pub(super) fn take_parameter(&mut self) -> Result<Option<Literal>, Error> {
        let Token::Placeholder(name) = self.peek() else {
            return Ok(None);
        };
        let number = name
            .strip_prefix('$')
            .and_then(|it| it.parse::<usize>().ok());
        let place = number
            .and_then(|it| it.checked_sub(1))
            .ok_or_else(no_parameter)?;
        let (declared, text) = match self.arguments {
            Arguments::Given(all) if let Some(it) = all.get(place) => {
                (it.ty, Some(it.text.clone()))
            }
            Arguments::Awaited(types) if place < MAX_LISTED_VALUES => {
                (types.get(place).copied().flatten(), None)
            }
            _ => return Err(no_parameter()),
        };
        self.length += text.as_ref().map_or(0, String::len);
        check_length(self.length)?;
        self.parser.advance_token();

        self.parameters
            .resize(self.parameters.len().max(place + 1), None);
        self.parameters[place] = declared.or(self.parameters[place]);
        let (place, ty) = (Some(place), None);
        let parameter = Literal::Given(Given { place, ty, text });
        declared
            .into_iter()
            .try_fold(parameter, |it, ty| self.convert(it, ty))
            .map(Some)
    }

    /// Says that the next token is not `what`, and what to do about it.
    pub(super) fn expected(&self, what: &str) -> Error {
        let next = self.parser.peek_token_ref();
        if next.token == Token::EOF {
            return bad_query(format!("expected {what}, but the query ends"));
        }
        let (found, start) = (next.token.to_string(), next.span.start);
        let advice = advice(&next.token).map_or(String::new(), |advice| format!("; {advice}"));
        bad_query(format!(
            "expected {what}, but found `{found:.40}` at line {}, column {}{advice}",
            start.line, start.column
        ))
    }
}

fn check_length(length: usize) -> Result<(), Error> {
    if length > MAX_SQL_BYTES {
        let message = format!("a query may be at most {MAX_SQL_BYTES} bytes");
        return Err(ErrorCode::TooLarge.because(message));
    }
    Ok(())
}

pub(super) fn no_parameter() -> Error {
    bad_query("the only parameter is `:caller`; write other values out")
}

fn is_reserved(keyword: Keyword) -> bool {
    use Keyword::*;
    matches!(
        keyword,
        SELECT | DISTINCT | FROM | WHERE | AND | OR | NOT | NULL | TRUE | FALSE
    )
}

/// What to tell someone who has written SQL that is outside the subset.
fn advice(found: &Token) -> Option<&'static str> {
    use Keyword::*;
    let keyword = match found {
        Token::Word(word) => word.keyword,
        Token::DoubleColon => {
            return Some("only a constant can be cast; for a fraction, multiply by 1.0");
        }
        Token::Comma => return Some("to read two tables, write JOIN … ON"),
        _ => return None,
    };
    Some(match keyword {
        INSERT | UPDATE | DELETE => {
            "a query only reads, so call a reducer, or have an administrator use `reprise sql`"
        }
        CREATE | DROP | ALTER => "to change the tables themselves, publish a module",
        RIGHT | FULL | CROSS | NATURAL | USING => "the only joins are JOIN … ON and LEFT JOIN … ON",
        UNION | INTERSECT | EXCEPT => "queries cannot be combined, so use OR and AND",
        SELECT | WITH => ON_SUBQUERIES,
        ILIKE | ESCAPE => "the only patterns are LIKE's, in which case matters and `\\` escapes",
        NULL => "to test for an empty option, write IS NULL or IS NOT NULL",
        FROM | WHERE | AND | OR => "if that is a name, put it in double quotes",
        _ => return None,
    })
}
