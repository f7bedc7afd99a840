//! The grammar of a constant, with the times and the casts that people and drivers write.
//!
//! A rule may have neither of those, since every release must be able to read it.

use reprise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::cursor::no_parameter;
use super::{Cursor, Literal};
use crate::bad_query;

impl Cursor<'_> {
    pub(super) fn take_literal(&mut self) -> Result<Option<Literal>, Error> {
        match self.take_bare_literal()? {
            Some(literal) if !self.is_rule && self.take(&Token::DoubleColon) => {
                self.cast(literal).map(Some)
            }
            literal => Ok(literal),
        }
    }

    fn take_bare_literal(&mut self) -> Result<Option<Literal>, Error> {
        if let Some((place, argument)) = self.take_parameter()? {
            return Ok(Some(Literal::Parameter(place, argument)));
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
            (Token::Word(word), Token::SingleQuotedString(text))
                if !self.is_rule && matches!(word.keyword, Keyword::TIMESTAMP | Keyword::DATE) =>
            {
                (time(text, word.keyword)?, 2)
            }
            (Token::Colon, Token::Word(word)) if word.value == "caller" => (Literal::Caller, 2),
            (Token::Colon, _) => return Err(no_parameter()),
            _ => return Ok(None),
        };
        (0..tokens).for_each(|_| self.parser.advance_token());
        Ok(Some(literal))
    }

    /// A cast is taken only where it needs no rounding.
    fn cast(&mut self, literal: Literal) -> Result<Literal, Error> {
        let name = self.name("a type")?.to_ascii_lowercase();
        self.take_keyword(Keyword::PRECISION);
        for word in [Keyword::WITH, Keyword::WITHOUT] {
            _ = self
                .parser
                .parse_keywords(&[word, Keyword::TIME, Keyword::ZONE]);
        }
        let text = match &literal {
            Literal::Number(text) | Literal::Text(text) | Literal::Parameter(_, Some(text)) => {
                text.as_str()
            }
            // Until its argument comes, any number will do.
            Literal::Parameter(_, None) => "1",
            _ => "",
        };
        let (is_whole, is_parameter) = (
            text.parse::<i128>().is_ok(),
            matches!(literal, Literal::Parameter(..)),
        );
        Ok(match &*name {
            "smallint" | "int" | "integer" | "bigint" | "int2" | "int4" | "int8" if is_whole => {
                match is_parameter {
                    true => literal,
                    false => Literal::Number(text.to_owned()),
                }
            }
            "float" | "float8" | "double" | "numeric" if text.parse::<f64>().is_ok() => {
                Literal::Number(format!("{text}{}", if is_whole { ".0" } else { "" }))
            }
            "text" | "varchar" | "json" if is_parameter || matches!(literal, Literal::Text(_)) => {
                literal
            }
            "bool" | "boolean" if is_parameter || matches!(literal, Literal::Bool(_)) => literal,
            "bytea" if is_parameter => literal,
            "bytea" if text.starts_with("\\x") => Literal::Hex(text[2..].to_owned()),
            "date" | "timestamp" | "timestamptz" if is_parameter && is_whole => literal,
            "date" => time(text, Keyword::DATE)?,
            "timestamp" | "timestamptz" => time(text, Keyword::TIMESTAMP)?,
            _ => {
                return Err(bad_query(format!(
                    "{literal} cannot be cast to {name:.64}; write the value without a cast"
                )));
            }
        })
    }
}

/// Reads `2027-01-31`, or for a timestamp also `2027-01-31 09:00:00`, in UTC.
fn time(text: &str, kind: Keyword) -> Result<Literal, Error> {
    let full = match kind == Keyword::TIMESTAMP && text.contains(':') {
        true => text.strip_suffix("+00:00").unwrap_or(text).to_owned(),
        false => format!("{text} 00:00:00"),
    };
    let since = humantime::parse_rfc3339_weak(&full)
        .ok()
        .and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    since
        .map(|it| Literal::Number(it.as_micros().to_string()))
        .ok_or_else(|| {
            bad_query(format!(
                "'{text:.64}' is not a time in UTC, such as '2027-01-31' or '2027-01-31 09:00:00'"
            ))
        })
}
