//! The tokens of SQL. Whatever must tell where a statement ends, or what it asks for, uses these, so that it
//! agrees with the parser about what is a string and what is a comment.

use std::any::TypeId;
use std::ops::Range;

use reprise_types::Error;
use sqlparser::dialect::{Dialect, PostgreSqlDialect};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use crate::bad_query;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Names are those that a schema allows, and no other database's extensions are on.
#[derive(Debug)]
pub(super) struct Plain;

impl Dialect for Plain {
    /// Only for PostgreSQL does the tokenizer end a `--` comment at a carriage return. A comment that ran on
    /// would hide the rest of the query.
    fn dialect(&self) -> TypeId {
        TypeId::of::<PostgreSqlDialect>()
    }

    fn is_identifier_start(&self, character: char) -> bool {
        character.is_ascii_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        character.is_ascii_alphanumeric() || character == '_'
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        character == '"'
    }

    fn supports_nested_comments(&self) -> bool {
        true
    }
}

/// A token that is neither a space nor a comment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lexeme {
    /// What sort of token it is.
    pub kind: LexemeKind,
    /// Its text, without any quotes.
    pub value: String,
    /// The bytes of the SQL that it takes.
    pub span: Range<usize>,
}

/// See [`Lexeme`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LexemeKind {
    /// A keyword, or a name without quotes.
    Word,
    /// A name in double quotes.
    QuotedName,
    /// A string in single quotes.
    Text,
    /// A numeral without its sign.
    Number,
    /// Punctuation, an operator, or any other sort of constant.
    Symbol,
}

impl Lexeme {
    /// Whether it is this keyword, in any case, or this symbol.
    pub fn is(&self, spelling: &str) -> bool {
        matches!(self.kind, LexemeKind::Word | LexemeKind::Symbol)
            && self.value.eq_ignore_ascii_case(spelling)
    }
}

/// The lexemes of some SQL, as far as it can be read, and the reason if that is not to its end.
pub fn lex(sql: &str) -> (Vec<Lexeme>, Result<(), Error>) {
    let (tokens, ended) = tokenize(sql);
    let mut offsets = Offsets::new(sql);
    let lexemes = tokens.into_iter().filter_map(|it| {
        let (kind, value) = match it.token {
            Token::Whitespace(_) => return None,
            Token::Word(word) if word.quote_style.is_some() => (LexemeKind::QuotedName, word.value),
            Token::Word(word) => (LexemeKind::Word, word.value),
            Token::SingleQuotedString(text) => (LexemeKind::Text, text),
            Token::Number(digits, false) => (LexemeKind::Number, digits),
            other => (LexemeKind::Symbol, other.to_string()),
        };
        let span = offsets.advance_to(it.span.start)..offsets.advance_to(it.span.end);
        Some(Lexeme { kind, value, span })
    });
    (lexemes.collect(), ended)
}

pub(super) fn tokenize(sql: &str) -> (Vec<TokenWithSpan>, Result<(), Error>) {
    let mut tokens = Vec::new();
    let ended =
        Tokenizer::new(&Plain, without_mark(sql)).tokenize_with_location_into_buf(&mut tokens);
    let ended = ended.map_err(|problem| bad_query(format!("{:.200}", problem.to_string())));
    (tokens, ended)
}

fn without_mark(sql: &str) -> &str {
    sql.strip_prefix(BYTE_ORDER_MARK).unwrap_or(sql)
}

/// Turns the tokenizer's lines and columns into offsets, in one pass over the text.
struct Offsets<'a> {
    length: usize,
    rest: std::str::Chars<'a>,
    location: Location,
}

impl<'a> Offsets<'a> {
    fn new(sql: &'a str) -> Self {
        Self {
            length: sql.len(),
            rest: without_mark(sql).chars(),
            location: Location::new(1, 1),
        }
    }

    fn advance_to(&mut self, goal: Location) -> usize {
        while self.location < goal {
            let Location { line, column } = self.location;
            self.location = match self.rest.next() {
                Some('\n') => Location::new(line + 1, 1),
                Some(_) => Location::new(line, column + 1),
                None => break,
            };
        }
        self.length - self.rest.as_str().len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(sql: &str) -> Vec<&str> {
        lex(sql).0.into_iter().map(|it| &sql[it.span]).collect()
    }

    #[test]
    fn comments_and_a_byte_order_mark_are_passed_over_whatever_ends_the_lines() {
        for end in ["\n", "\r\n", "\r"] {
            let sql = format!("\u{feff}a -- b;{end}'ë;''' /* c /* d; */ e */{end}\"f;\";");
            assert_eq!(spans(&sql), ["a", "'ë;'''", "\"f;\"", ";"]);
        }
    }

    #[test]
    fn what_comes_before_an_unfinished_string_is_still_read() {
        assert_eq!(spans("a; 'b"), ["a", ";"]);
        assert!(lex("a; 'b").1.is_err());
    }
}
