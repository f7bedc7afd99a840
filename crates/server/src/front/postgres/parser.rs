//! Tells queries from the statements that drivers send about their session, and reads those whole.
//!
//! A statement is taken only if every token of it is understood. So no way of spelling a request can
//! get it acknowledged and then ignored.

use reprise_query::{Lexeme, LexemeKind, is_write, lex};
use reprise_types::{Error, ErrorCode};

use super::catalog;
use super::settings::{ISOLATION, READ_ONLY, Setting};
use super::statement::Statement;
use super::writes::Writes;

/// The statements of a text, without the empty ones.
pub(super) fn parse(sql: &str) -> Result<Vec<Statement>, Error> {
    let (lexemes, ended) = lex(sql);
    ended?;
    let statements = lexemes.split(|it| it.is(";")).filter(|it| !it.is_empty());
    statements
        .map(|rest| Parser { sql, rest }.statement())
        .collect()
}

/// Whether any statement of a text asks for a transaction, even if it cannot be had.
pub(super) fn asks_to_begin(sql: &str) -> bool {
    let (lexemes, _) = lex(sql);
    let mut verbs = lexemes.split(|it| it.is(";")).filter_map(<[_]>::first);
    verbs.any(|it| it.is("BEGIN") || it.is("START") || it.is("SAVEPOINT"))
}

struct Parser<'a> {
    sql: &'a str,
    /// What is left of one statement.
    rest: &'a [Lexeme],
}

impl Parser<'_> {
    fn statement(mut self) -> Result<Statement, Error> {
        let whole = self.rest;
        let statement = if self.take("BEGIN") || self.take("START TRANSACTION") {
            self.skip_noise();
            self.transaction_modes()?;
            Statement::Begin
        } else if self.take("COMMIT") || self.take("END") {
            self.end(true)
        } else if self.take("ROLLBACK") || self.take("ABORT") {
            self.skip_noise();
            match self.take("TO") {
                true => Statement::RollBackTo(self.savepoint()?),
                false => self.end(false),
            }
        } else if self.is_next("SAVEPOINT") {
            Statement::Savepoint(self.savepoint()?)
        } else if self.take("RELEASE") {
            Statement::Release(self.savepoint()?)
        } else if self.take("SET") {
            self.set()?
        } else if self.take("RESET ALL") {
            Statement::ResetAll
        } else if self.take("RESET") {
            Statement::Reset(Setting::initial(&self.setting_name()?))
        } else if self.take("SHOW TABLES") {
            Statement::ShowTables
        } else if self.take("SHOW") {
            Statement::Show(self.setting_name()?)
        } else if self.take("DISCARD ALL") {
            Statement::DiscardAll
        } else if self.take("DEALLOCATE") {
            self.take("PREPARE");
            Statement::Deallocate((!self.take("ALL")).then(|| self.name()).transpose()?)
        } else if self.take("UNLISTEN") {
            (!self.take("*")).then(|| self.name()).transpose()?;
            Statement::Ignored("UNLISTEN")
        } else if self.take("CLOSE ALL") || self.take("SELECT pg_advisory_unlock_all ( )") {
            Statement::Ignored("RESET")
        } else {
            return self.query(whole);
        };
        match self.rest {
            [] => Ok(statement),
            _ => Err(self.expected("the end of the statement")),
        }
    }

    fn query(&self, lexemes: &[Lexeme]) -> Result<Statement, Error> {
        let sql = &self.sql[lexemes[0].span.start..lexemes[lexemes.len() - 1].span.end];
        match lexemes {
            [select, one] if select.is("SELECT") && &self.sql[one.span.clone()] == "1" => {
                Ok(Statement::Ping)
            }
            _ if is_write(sql) => Ok(Statement::Write(Writes::one(&lexemes[0].value, sql))),
            _ if catalog::is_asked(lexemes) => Ok(Statement::Catalog(sql.to_owned())),
            _ => Ok(Statement::Query(sql.to_owned())),
        }
    }

    fn savepoint(&mut self) -> Result<String, Error> {
        self.take("SAVEPOINT");
        let is_quoted = self
            .rest
            .first()
            .is_some_and(|it| it.kind == LexemeKind::QuotedName);
        self.name().map(|it| {
            if is_quoted {
                it
            } else {
                it.to_ascii_lowercase()
            }
        })
    }

    fn end(&mut self, commits: bool) -> Statement {
        self.skip_noise();
        let chains = !self.take("AND NO CHAIN") && self.take("AND CHAIN");
        Statement::End { commits, chains }
    }

    fn skip_noise(&mut self) {
        _ = self.take("WORK") || self.take("TRANSACTION");
    }

    /// Returns whether they make it read only, if they say.
    fn transaction_modes(&mut self) -> Result<Option<&'static str>, Error> {
        const HARMLESS: [&str; 3] = [",", "DEFERRABLE", "NOT DEFERRABLE"];
        const LEVELS: [&str; 4] = [
            "READ COMMITTED",
            "READ UNCOMMITTED",
            "REPEATABLE READ",
            "SERIALIZABLE",
        ];
        let mut read_only = None;
        loop {
            if self.take("READ ONLY") {
                read_only = Some("on");
            } else if self.take("READ WRITE") {
                read_only = Some("off");
            } else if self.take("ISOLATION LEVEL") {
                let level = LEVELS.into_iter().find(|it| self.take(it));
                let level = level.ok_or_else(|| self.expected("an isolation level"))?;
                Setting::new(ISOLATION, level)?;
            } else if !HARMLESS.iter().any(|it| self.take(it)) {
                return Ok(read_only);
            }
        }
    }

    fn set(&mut self) -> Result<Statement, Error> {
        let is_local = self.take("LOCAL");
        if self.take("SESSION CHARACTERISTICS AS TRANSACTION") {
            return Ok(match self.transaction_modes()? {
                Some(value) => Statement::Set {
                    setting: Setting::new(READ_ONLY, value)?,
                    is_local,
                },
                None => Statement::Ignored("SET"),
            });
        }
        if self.take("SESSION TRANSACTION") || self.take("TRANSACTION") {
            self.transaction_modes()?;
            return Ok(Statement::Ignored("SET"));
        }
        if !self.is_next("SESSION AUTHORIZATION") {
            self.take("SESSION");
        }
        let name = self.setting_name()?;
        _ = self.take("TO") || self.take("=");
        let setting = match self.take("DEFAULT") || name == "timezone" && self.take("LOCAL") {
            true => Setting::initial(&name),
            false => Setting::new(&name, &self.values()?)?,
        };
        Ok(Statement::Set { setting, is_local })
    }

    /// In lower case. The SQL standard has words of its own for some settings.
    fn setting_name(&mut self) -> Result<String, Error> {
        const PHRASES: [(&str, &str); 5] = [
            ("TIME ZONE", "timezone"),
            ("NAMES", "client_encoding"),
            ("SCHEMA", "search_path"),
            ("SESSION AUTHORIZATION", "session_authorization"),
            ("TRANSACTION ISOLATION LEVEL", ISOLATION),
        ];
        if let Some((_, name)) = PHRASES.iter().find(|it| self.take(it.0)) {
            return Ok((*name).to_owned());
        }
        let mut name = self.name()?;
        while self.take(".") {
            name = format!("{name}.{}", self.name()?);
        }
        Ok(name.to_ascii_lowercase())
    }

    fn values(&mut self) -> Result<String, Error> {
        let mut values = vec![self.value()?];
        while self.take(",") {
            values.push(self.value()?);
        }
        Ok(values.join(", "))
    }

    fn value(&mut self) -> Result<String, Error> {
        let sign = ["-", "+"].into_iter().find(|it| self.take(it));
        match self.rest {
            [first, rest @ ..] if first.kind != LexemeKind::Symbol => {
                self.rest = rest;
                Ok(format!("{}{}", sign.unwrap_or_default(), first.value))
            }
            _ => Err(self.expected("a word, a number or a string in single quotes")),
        }
    }

    fn name(&mut self) -> Result<String, Error> {
        match self.rest {
            [first, rest @ ..]
                if matches!(first.kind, LexemeKind::Word | LexemeKind::QuotedName) =>
            {
                self.rest = rest;
                Ok(first.value.clone())
            }
            _ => Err(self.expected("a name")),
        }
    }

    /// A phrase is some keywords and symbols, with a space between each two.
    fn is_next(&self, phrase: &str) -> bool {
        let mut rest = self.rest.iter();
        (phrase.split(' ')).all(|word| rest.next().is_some_and(|it| it.is(word)))
    }

    fn take(&mut self, phrase: &str) -> bool {
        let is_next = self.is_next(phrase);
        if is_next {
            self.rest = &self.rest[phrase.split(' ').count()..];
        }
        is_next
    }

    fn expected(&self, what: &str) -> Error {
        ErrorCode::BadQuery.because(match self.rest.first() {
            Some(found) => {
                let found = &self.sql[found.span.clone()];
                format!("expected {what}, but found `{found:.40}`, which is not supported here")
            }
            None => format!("expected {what}, but the statement ends"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_would_change_what_answers_mean_is_refused_however_it_is_spelled() {
        for sql in [
            "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE",
            "begin read only,isolation/**/level repeatable\nread",
            "START TRANSACTION ISOLATION LEVEL SERIALIZABLE;",
            "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "SET LOCAL \"Transaction_Isolation\"='repeatable read'",
            "SET default_transaction_isolation TO serializable",
            "SET default_transaction_isolation = E'serializable'",
            "SET default_transaction_isolation = $$serializable$$",
            "SET default_transaction_isolation = 'read committed' 'x'",
            "SET TRANSACTION SNAPSHOT '00000003-0000001B-1'",
            "SET client_encoding='LATIN1'",
            "SET NAMES 'win1252'",
            "SET standard_conforming_strings = off",
            "SET bytea_output = escape",
            "SET extra_float_digits = -3",
            "SET search_path = tenant",
            "SET ROLE player",
            "SET SESSION AUTHORIZATION player",
            "SET transform_null_equals = on",
            "SET something_new = 1",
            "COMMIT PREPARED 'a'",
        ] {
            assert!(parse(sql).is_err(), "{sql}");
        }
    }

    #[test]
    fn what_drivers_send_is_taken() {
        for sql in [
            "BEGIN TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE",
            "START TRANSACTION READ ONLY",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
            "SET application_name = 'my serializable test; really'",
            "SET SESSION TIME ZONE 'Asia/Tokyo'",
            "SET TIME ZONE -8",
            "SET DATESTYLE TO 'ISO'",
            "SET NAMES 'utf-8'",
            "SET client_encoding TO DEFAULT",
            "SET extra_float_digits = 3",
            "SET search_path TO \"$user\", public",
            "SET app.tenant = 7",
            "SET SESSION AUTHORIZATION DEFAULT",
            "SHOW TRANSACTION ISOLATION LEVEL",
            "COMMIT WORK AND NO CHAIN",
            "ROLLBACK TO SAVEPOINT a",
            "DEALLOCATE PREPARE \"_pg3_0\"",
        ] {
            let parsed = parse(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
            assert!(
                !matches!(parsed[..], [Statement::Query(_)]) && parsed.len() == 1,
                "{sql}"
            );
        }
    }

    #[test]
    fn comments_and_quoted_semicolons_divide_nothing() {
        assert!(parse("-- ping").unwrap().is_empty());
        assert!(matches!(
            parse("/* x; */ SELECT 1; -- y").unwrap()[..],
            [Statement::Ping]
        ));
        let parsed = parse("SELECT a FROM b WHERE c = ';SET';").unwrap();
        assert!(matches!(&parsed[..], [Statement::Query(it)] if it.ends_with("';SET'")));
    }
}
