//! Constants, and their grammar.
//!
//! A rule may have no times and no casts, since every release must be able to read it.

use std::fmt;

use reprise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::cursor::no_parameter;
use super::{Cursor, SqlType};
use crate::bad_query;

/// A constant, which takes the type of the column that it meets.
#[derive(Clone, Debug)]
pub(crate) enum Literal {
    Bool(bool),
    Number(String),
    Text(String),
    Hex(String),
    Caller,
    Given(Given),
}

/// The argument of a parameter, or a constant that has been given a type.
#[derive(Clone, Debug)]
pub(crate) struct Given {
    /// From 0, if it is a parameter's.
    pub(super) place: Option<usize>,
    /// Only a parameter can be without one.
    pub(super) ty: Option<SqlType>,
    /// `None` until the argument comes. A time is its microseconds, and bytes are `\x` and their digits.
    pub(super) text: Option<String>,
}

impl Literal {
    /// Its numeral, text or hexadecimal digits.
    pub(crate) fn text(&self) -> Option<&str> {
        match self {
            Self::Number(text) | Self::Text(text) | Self::Hex(text) => Some(text),
            Self::Given(given) => given.text.as_deref(),
            Self::Bool(_) | Self::Caller => None,
        }
    }

    /// Its text, for a column of bytes or identities.
    pub(crate) fn hex_digits(&self) -> Option<&str> {
        let text = self.text()?;
        let digits = text.strip_prefix("\\x");
        digits
            .filter(|_| matches!(self, Self::Given(_)))
            .or(Some(text))
    }

    /// Its value, for a column of booleans.
    pub(crate) fn flag(&self) -> Option<bool> {
        match self {
            Self::Bool(flag) => Some(*flag),
            Self::Given(_) => self
                .clone()
                .cast_to(SqlType::Bool)
                .ok()?
                .text()?
                .parse()
                .ok(),
            _ => None,
        }
    }

    /// The type that a client or a cast has given it.
    pub(crate) fn sql_type(&self) -> Option<SqlType> {
        match self {
            Self::Given(given) => given.ty,
            _ => None,
        }
    }

    /// Whether it is a number by itself, and not only beside one. A time is.
    pub(crate) fn is_number(&self) -> bool {
        matches!(self, Self::Number(_))
            || self
                .sql_type()
                .is_some_and(|it| it.is_number() || it.is_time())
    }

    /// Whether it is text, which may be read as some other type.
    pub(crate) fn is_text(&self) -> bool {
        match self {
            Self::Given(given) => matches!(given.ty, None | Some(SqlType::Text)),
            other => matches!(other, Self::Text(_)),
        }
    }

    /// Whether it is a parameter whose argument has yet to come.
    pub(crate) fn is_awaited(&self) -> bool {
        matches!(self, Self::Given(Given { text: None, .. }))
    }

    /// Its place, if it is such a parameter and the client must be told its type.
    pub(crate) fn open_parameter(&self) -> Option<usize> {
        match self {
            Self::Given(Given {
                place,
                ty: None,
                text: None,
            }) => *place,
            _ => None,
        }
    }
}

impl fmt::Display for Literal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = self.text().unwrap_or_default();
        match self {
            Self::Bool(flag) => write!(formatter, "{flag}"),
            Self::Text(_) => write!(formatter, "'{text:.64}'"),
            Self::Hex(_) => write!(formatter, "0x{text:.64}"),
            Self::Caller => formatter.write_str(":caller"),
            Self::Given(Given {
                place: Some(place), ..
            }) => write!(formatter, "${}", place + 1),
            Self::Number(_) | Self::Given(_) => write!(formatter, "{text:.64}"),
        }?;
        (self.sql_type()).map_or(Ok(()), |it| write!(formatter, "::{}", it.name()))
    }
}

impl Cursor<'_> {
    pub(super) fn take_literal(&mut self) -> Result<Option<Literal>, Error> {
        let Some(mut literal) = self.take_bare_literal()? else {
            return Ok(None);
        };
        while !self.is_rule && self.take(&Token::DoubleColon) {
            literal = self.cast(literal)?;
        }
        self.dates += usize::from(literal.sql_type() == Some(SqlType::Date));
        self.instants += usize::from(literal.sql_type() == Some(SqlType::Timestamptz));
        Ok(Some(literal))
    }

    fn take_bare_literal(&mut self) -> Result<Option<Literal>, Error> {
        if let Some(parameter) = self.take_parameter()? {
            return Ok(Some(parameter));
        }
        let (literal, tokens) = match (self.peek(), self.peek_second()) {
            (Token::Number(digits, false), _) => (Literal::Number(digits.clone()), 1),
            (Token::Minus, Token::Number(digits, false)) => {
                (Literal::Number(format!("-{digits}")), 2)
            }
            (Token::SingleQuotedString(text), _) => (Literal::Text(text.clone()), 1),
            (Token::HexStringLiteral(digits), _) => (Literal::Hex(digits.clone()), 1),
            (Token::Word(word), _) if word.keyword == Keyword::TRUE => (Literal::Bool(true), 1),
            (Token::Word(word), _) if word.keyword == Keyword::FALSE => (Literal::Bool(false), 1),
            (Token::Word(word), Token::SingleQuotedString(text)) if !self.is_rule => {
                let ty = match word.keyword {
                    Keyword::TIMESTAMP => SqlType::Timestamp,
                    Keyword::DATE => SqlType::Date,
                    _ => return Ok(None),
                };
                (Literal::Text(text.clone()).cast_to(ty)?, 2)
            }
            (Token::Colon, Token::Word(word)) if word.value == "caller" => (Literal::Caller, 2),
            (Token::Colon, _) => return Err(no_parameter()),
            _ => return Ok(None),
        };
        (0..tokens).for_each(|_| self.parser.advance_token());
        self.names_caller |= matches!(literal, Literal::Caller);
        self.check_end_of(&literal).map(|()| Some(literal))
    }

    /// The tokenizer ends a numeral at its last digit, so the rest of `1_000` would be taken for a column's name.
    /// A rule names no columns, and one that has been published must still be read.
    fn check_end_of(&self, literal: &Literal) -> Result<(), Error> {
        match (literal, &self.parser.token_at(self.parser.index()).token) {
            (Literal::Number(_) | Literal::Hex(_), Token::Word(tail))
                if tail.quote_style.is_none() && !self.is_rule =>
            {
                Err(bad_query(format!(
                    "`{literal}{:.40}` is not a number; write plain digits, with a space before any word",
                    tail.value
                )))
            }
            _ => Ok(()),
        }
    }
}
