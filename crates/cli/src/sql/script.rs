//! Divides text that comes a line at a time into whole statements, so that no part of one is ever run.

use anyhow::{Result, ensure};
use reprise_query::{Lexeme, is_write, lex};
use reprise_types::limits::MAX_SQL_BYTES;

/// After one of these words, a `SELECT` goes on with the same statement.
const JOINING_WORDS: [&str; 7] = ["EXPLAIN", "UNION", "INTERSECT", "EXCEPT", "ALL", "IN", "AS"];

/// The text that has been read and not yet run.
#[derive(Default)]
pub(super) struct Script {
    pending: String,
    /// Whether it ends inside a string or a comment.
    is_open: bool,
}

impl Script {
    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// The word after the dot, if the line is a command of the shell's, such as `.tables`.
    pub(super) fn command_in<'a>(&self, line: &'a str) -> Option<&'a str> {
        let word = line.trim().trim_end_matches(';').strip_prefix('.')?;
        (!self.is_open && (self.is_empty() || super::COMMANDS.contains(&word))).then_some(word)
    }

    /// Takes a line with its ending, and gives the statements that are now known to be whole. One ends at a
    /// semicolon, or where a line begins another query.
    pub(super) fn push(&mut self, line: &str) -> Result<Vec<String>> {
        self.pending.push_str(line);
        let (lexemes, ended) = lex(&self.pending);
        let (mut whole, mut rest) = (Vec::new(), &lexemes[..]);
        let mut taken_bytes = 0;
        while let Some(length) = self.first_length(rest) {
            let statement;
            (statement, rest) = rest.split_at(length);
            let (start, end) = (statement[0].span.start, statement[length - 1].span.end);
            whole.extend((!statement[0].is(";")).then(|| self.pending[start..end].to_owned()));
            taken_bytes = end;
        }

        self.is_open = ended.is_err();
        let start = match rest.first() {
            Some(first) => first.span.start,
            None if self.is_open => taken_bytes,
            None => self.pending.len(),
        };
        self.pending.drain(..start);
        ensure!(
            self.pending.len() <= MAX_SQL_BYTES || !whole.is_empty(),
            "a query may be at most {MAX_SQL_BYTES} bytes"
        );
        Ok(whole)
    }

    /// The last statement. A query needs no semicolon, but without one a write may have lost its `WHERE`.
    pub(super) fn finish(&mut self) -> Result<Option<String>> {
        let last = std::mem::take(self).pending;
        ensure!(
            !is_write(&last),
            "`{:.60}` was not run, since a write must end with a semicolon",
            last.trim_end()
        );
        Ok(Some(last).filter(|it| !it.is_empty()))
    }

    /// How many lexemes the first statement has, if it has ended.
    fn first_length(&self, lexemes: &[Lexeme]) -> Option<usize> {
        let mut depth = 0;
        for (place, lexeme) in lexemes.iter().enumerate() {
            depth += i32::from(lexeme.is("(")) - i32::from(lexeme.is(")"));
            let (before, after) = lexemes.split_at(place);
            if lexeme.is(";") {
                return Some(place + 1);
            } else if depth == 0 && self.is_between_queries(before, after) {
                return Some(place);
            }
        }
        None
    }

    fn is_between_queries(&self, before: &[Lexeme], after: &[Lexeme]) -> bool {
        begins_query(before)
            && begins_query(after)
            && before.last().is_some_and(|last| {
                self.pending[last.span.end..after[0].span.start].contains(['\n', '\r'])
                    && !JOINING_WORDS.iter().any(|it| last.is(it))
            })
    }
}

fn begins_query(lexemes: &[Lexeme]) -> bool {
    let is_explained = lexemes.first().is_some_and(|it| it.is("EXPLAIN"));
    (lexemes.get(usize::from(is_explained))).is_some_and(|it| it.is("SELECT"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide(text: &str) -> Vec<String> {
        let mut script = Script::default();
        let lines = text.split_inclusive('\n');
        let whole = Vec::from_iter(lines.flat_map(|it| script.push(it).unwrap()));
        let all = whole.into_iter().chain(script.finish().unwrap());
        all.map(|it| it.trim().to_owned()).collect()
    }

    #[test]
    fn a_statement_may_take_many_lines_and_have_anything_in_its_strings_and_comments() {
        for statement in [
            "SELECT * FROM a\nWHERE id = 1;",
            "SELECT * FROM a -- b;\r\n\r\n/* c;\nSELECT */ WHERE id = 1",
            "SELECT * FROM a WHERE b = ';\nSELECT '",
            "SELECT * FROM a WHERE id IN (\nSELECT id FROM b\n);",
            "SELECT * FROM a\nUNION\nSELECT * FROM b",
            "SELECT * FROM a WHERE b = 1 AND\nexplain = 2",
            "EXPLAIN\nSELECT * FROM a",
        ] {
            assert_eq!(divide(&format!("-- why\n;{statement}\n")), [statement]);
        }
    }

    #[test]
    fn queries_on_lines_of_their_own_need_no_semicolons() {
        for end in ["\n", "\r\n", "\r"] {
            let text = [
                "SELECT a FROM b",
                "EXPLAIN SELECT c FROM d",
                "SELECT 1; SELECT 2;",
                "-- e",
            ];
            assert_eq!(
                divide(&text.join(end)),
                [
                    "SELECT a FROM b",
                    "EXPLAIN SELECT c FROM d",
                    "SELECT 1;",
                    "SELECT 2;"
                ]
            );
        }
    }

    #[test]
    fn a_statement_that_is_cut_off_in_a_string_is_left_whole_to_be_refused() {
        assert_eq!(
            divide("SELECT 1; SELECT 2 'a\nb"),
            ["SELECT 1;", "SELECT 2 'a\nb"]
        );
    }
}
