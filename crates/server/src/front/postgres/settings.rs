//! A session's settings, whether they come in `SET` or in the start-up packet.
//!
//! One is accepted only if answers are what PostgreSQL's would be under it. A setting that is not listed here
//! may change what answers mean, and so is refused.

use std::collections::BTreeMap;

use reprise_query::{Argument, needs_time_zone};
use reprise_types::{Error, ErrorCode};

use crate::limits::{MAX_POSTGRES_SAVEPOINTS, MAX_POSTGRES_SETTING_BYTES, MAX_POSTGRES_SETTINGS};

pub(super) const ISOLATION: &str = "transaction_isolation";
pub(super) const READ_ONLY: &str = "default_transaction_read_only";

/// What drivers expect to be told, and decide by: as PostgreSQL spells each name, with its default.
const REPORTED: [(&str, &str); 10] = [
    ("server_version", "15.0 (Reprise)"),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("application_name", ""),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    (READ_ONLY, "off"),
];
/// The other defaults that `SHOW` knows.
const DEFAULTS: [(&str, &str); 10] = [
    ("default_table_access_method", "heap"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    (ISOLATION, "read committed"),
    ("default_transaction_isolation", "read committed"),
    ("transaction_read_only", "off"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "1"),
    ("search_path", "\"$user\", public"),
    ("server_version_num", "150000"),
];

/// These have no bearing on any answer. Times are shown as numbers, a cast that needs the zone is refused,
/// and every write is durable. A name with a dot is the application's own.
const HARMLESS: [&str; 19] = [
    "application_name",
    "datestyle",
    "intervalstyle",
    "timezone",
    "timezone_abbreviations",
    "client_min_messages",
    "escape_string_warning",
    "check_function_bodies",
    "synchronous_commit",
    "synchronize_seqscans",
    "default_transaction_deferrable",
    "transaction_deferrable",
    "plan_cache_mode",
    "work_mem",
    "temp_buffers",
    "effective_cache_size",
    "geqo",
    "xmloption",
    "ssl_renegotiation_limit",
];
const UTC: [&str; 8] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "0", "+0", "+00:00"];
const HARMLESS_STARTS: [&str; 6] = ["lc_", "log_", "tcp_", "enable_", "jit", "max_parallel_"];
const HARMLESS_ENDS: [&str; 3] = ["_timeout", "_cost", "_collapse_limit"];

/// A name in lower case, and a value that is honoured.
#[derive(Clone, Debug)]
pub(super) struct Setting {
    name: String,
    /// `None` for the value that the session began with.
    value: Option<String>,
}

type Values = BTreeMap<String, String>;

#[derive(Default)]
pub(super) struct Settings {
    /// Those of the start-up packet.
    initial: Values,
    /// As they are now.
    current: Values,
    /// As they will be if the open transaction commits, and if it is rolled back.
    on_commit: Values,
    on_rollback: Values,
    /// Each has its name, and `current` and `on_commit` as they were. A transaction has nothing else to roll back.
    savepoints: Vec<(String, [Values; 2])>,
    /// What the client has been told.
    reported: BTreeMap<&'static str, String>,
}

impl Setting {
    pub(super) fn new(name: &str, value: &str) -> Result<Self, Error> {
        let name = name.to_ascii_lowercase();
        if name.len() + value.len() > MAX_POSTGRES_SETTING_BYTES {
            let advice = format!("a setting has at most {MAX_POSTGRES_SETTING_BYTES} bytes");
            return Err(ErrorCode::TooLarge.because(advice));
        }
        let refuse =
            |advice| ErrorCode::BadQuery.because(format!("{name} cannot be `{value}`: {advice}"));
        let value = Some(honour(&name, value).map_err(refuse)?.to_owned());
        Ok(Self { name, value })
    }

    pub(super) fn initial(name: &str) -> Self {
        let (name, value) = (name.to_owned(), None);
        Self { name, value }
    }
}

/// The value as it will be shown, or why it cannot be had.
fn honour<'a>(name: &str, value: &'a str) -> Result<&'a str, &'static str> {
    // PostgreSQL ignores the case of these values, and any punctuation in an encoding's name.
    let letters = value.chars().filter(char::is_ascii_alphanumeric);
    let plain = String::from_iter(letters).to_ascii_lowercase();
    let is_on = matches!(&*plain, "on" | "true" | "t" | "yes" | "y" | "1");
    let is_off = matches!(&*plain, "off" | "false" | "f" | "no" | "n" | "0");
    let only_if = |is_met: bool, shown, advice| is_met.then_some(shown).ok_or(advice);
    match name {
        ISOLATION | "default_transaction_isolation" => only_if(
            matches!(&*plain, "readcommitted" | "readuncommitted"),
            "read committed",
            "each query sees the world at a position of its own; use READ COMMITTED",
        ),
        // This one asks that text not be converted.
        "client_encoding" if plain == "sqlascii" => Ok("SQL_ASCII"),
        "client_encoding" => only_if(
            matches!(&*plain, "utf8" | "unicode"),
            "UTF8",
            "text is always UTF8; for psql, set PGCLIENTENCODING=UTF8",
        ),
        "standard_conforming_strings" => only_if(is_on, "on", "a backslash is never an escape"),
        READ_ONLY | "transaction_read_only" if is_on => Ok("on"),
        READ_ONLY | "transaction_read_only" => only_if(is_off, "off", "write on or off"),
        "row_security" => only_if(is_on, "on", "visibility rules always apply"),
        "transform_null_equals" => only_if(is_off, "off", "write IS NULL"),
        "replication" => only_if(is_off, "off", "there is no replication by this protocol"),
        "bytea_output" => only_if(plain == "hex", "hex", "bytes are always shown in hex"),
        "extra_float_digits" => only_if(
            matches!(value.trim().parse(), Ok(1..=3)),
            value,
            "floats are always shown with all their digits; use 1, 2 or 3",
        ),
        "search_path" => only_if(
            (value.split(',')).any(|it| it.trim().trim_matches('"').eq_ignore_ascii_case("public")),
            value,
            "the only schema is `public`",
        ),
        "role" | "session_authorization" => only_if(
            plain == "none",
            "none",
            "the password alone says who is asking",
        ),
        _ => only_if(is_harmless(name), value, "that setting is not supported"),
    }
}

fn is_harmless(name: &str) -> bool {
    HARMLESS.contains(&name)
        || name.contains('.')
        || HARMLESS_STARTS.iter().any(|it| name.starts_with(it))
        || HARMLESS_ENDS.iter().any(|it| name.ends_with(it))
}

impl Settings {
    /// Takes the parameters of a start-up packet. Those with names of their own override those in `options`.
    pub(super) fn starting_with(parameters: &Values) -> Result<Self, Error> {
        let options = parse_options(parameters.get("options").map_or("", String::as_str))?;
        let named = parameters.clone().into_iter().filter(|(name, _)| {
            !matches!(&**name, "user" | "database" | "options") && !name.starts_with("_pq_.")
        });
        let mut settings = Self::default();
        for (name, value) in options.into_iter().chain(named) {
            settings.set(&Setting::new(&name, &value)?, false)?;
        }
        settings.initial = settings.current.clone();
        settings.end_transaction(true);
        Ok(settings)
    }

    /// A local setting lasts until the end of its transaction.
    pub(super) fn set(&mut self, setting: &Setting, is_local: bool) -> Result<(), Error> {
        let Setting { name, value } = setting;
        let value = value.as_ref().or(self.initial.get(name));
        let scopes = [&mut self.current, &mut self.on_commit];
        for values in scopes.into_iter().take(if is_local { 1 } else { 2 }) {
            match value {
                None => drop(values.remove(name)),
                Some(_) if values.len() >= MAX_POSTGRES_SETTINGS && !values.contains_key(name) => {
                    let advice =
                        format!("a connection has at most {MAX_POSTGRES_SETTINGS} settings");
                    return Err(ErrorCode::TooLarge.because(advice));
                }
                Some(value) => drop(values.insert(name.clone(), value.clone())),
            }
        }
        Ok(())
    }

    pub(super) fn reset_all(&mut self) {
        self.current.clone_from(&self.initial);
        self.on_commit.clone_from(&self.initial);
    }

    pub(super) fn save(&mut self, name: &str) -> Result<(), Error> {
        if self.savepoints.len() == MAX_POSTGRES_SAVEPOINTS {
            return Err(ErrorCode::TooLarge.because(format!(
                "a transaction has at most {MAX_POSTGRES_SAVEPOINTS} savepoints"
            )));
        }
        self.savepoints.push((
            name.to_owned(),
            [self.current.clone(), self.on_commit.clone()],
        ));
        Ok(())
    }

    /// Forgets a savepoint and all later ones, and returns what it had saved.
    pub(super) fn release(&mut self, name: &str) -> Result<[Values; 2], Error> {
        let place = self.savepoints.iter().rposition(|it| it.0 == name);
        let saved = place.and_then(|it| self.savepoints.drain(it..).next());
        saved.map(|it| it.1).ok_or_else(|| {
            ErrorCode::BadQuery.because(format!("there is no savepoint `{name:.64}`"))
        })
    }

    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<(), Error> {
        [self.current, self.on_commit] = self.release(name)?;
        self.save(name)
    }

    /// Each one's name and value.
    pub(super) fn all(&self) -> Vec<(String, String)> {
        let defaults = REPORTED
            .iter()
            .chain(&DEFAULTS)
            .map(|it| (it.0.to_ascii_lowercase(), it.1.to_owned()));
        Values::from_iter(defaults.chain(self.current.clone()))
            .into_iter()
            .collect()
    }

    pub(super) fn end_transaction(&mut self, commits: bool) {
        self.savepoints.clear();
        match commits {
            true => self.on_rollback.clone_from(&self.on_commit),
            false => self.on_commit.clone_from(&self.on_rollback),
        }
        self.current.clone_from(&self.on_commit);
    }

    /// Times are read in UTC. Drivers name a zone unasked, so another is refused only where it would matter.
    pub(super) fn check_zone(&self, sql: &str, arguments: &[Argument]) -> Result<(), Error> {
        let zone = self.show("timezone")?;
        let is_utc = UTC.iter().any(|it| zone.eq_ignore_ascii_case(it));
        if !is_utc && needs_time_zone(sql, arguments) {
            return Err(ErrorCode::BadQuery.because(format!(
                "a cast or DATE_TRUNC cannot follow the time zone `{zone}`; write the time out as a timestamptz with its \
                 offset, or SET TIME ZONE 'UTC'"
            )));
        }
        Ok(())
    }

    pub(super) fn show(&self, name: &str) -> Result<&str, Error> {
        let mut defaults = REPORTED.iter().chain(&DEFAULTS);
        let default = defaults.find(|it| it.0.eq_ignore_ascii_case(name));
        let value = self.current.get(name).map(String::as_str);
        (value.or(default.map(|it| it.1)))
            .ok_or_else(|| ErrorCode::BadQuery.because(format!("`{name:.64}` has not been set")))
    }

    /// The settings that the client must be told of, since it has not been or they have changed.
    pub(super) fn take_news(&mut self) -> Vec<(&'static str, String)> {
        let news = REPORTED.into_iter().filter_map(|(name, _)| {
            let value = self.show(&name.to_ascii_lowercase()).ok()?;
            let is_known = self.reported.get(name).is_some_and(|it| it == value);
            (!is_known).then(|| (name, value.to_owned()))
        });
        let news = Vec::from_iter(news);
        self.reported.extend(news.iter().cloned());
        news
    }
}

/// Reads `-c name=value` and `--name=value`, in which a backslash escapes the next character.
fn parse_options(options: &str) -> Result<Vec<(String, String)>, Error> {
    let (mut words, mut characters) = (vec![String::new()], options.chars());
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always one");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }

    let mut words = words.iter().filter(|it| !it.is_empty());
    let mut settings = Vec::new();
    while let Some(word) = words.next() {
        let assignment = match &**word {
            "-c" => words.next().map(String::as_str),
            _ => word.strip_prefix("-c").or(word.strip_prefix("--")),
        };
        let (name, value) = assignment
            .and_then(|it| it.split_once('='))
            .ok_or_else(|| {
                let advice =
                    format!("the option `{word:.40}` is not supported; write `-c name=value`");
                ErrorCode::BadQuery.because(advice)
            })?;
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(name: &str, value: &str) -> Result<Settings, Error> {
        Settings::starting_with(&Values::from([(name.into(), value.into())]))
    }

    #[test]
    fn the_start_up_packet_is_held_to_the_same_rules_as_set() {
        for (name, value) in [
            ("client_encoding", "LATIN1"),
            ("Default_Transaction_Isolation", "serializable"),
            ("replication", "database"),
            (
                "options",
                r"-c default_transaction_isolation=repeatable\ read",
            ),
            (
                "options",
                "-c geqo=off --default-transaction-isolation=serializable",
            ),
            ("options", "-cclient_encoding=latin1"),
            ("options", "-e"),
        ] {
            assert!(start(name, value).is_err(), "{name} {value}");
        }
        let settings = start("options", r" -c application_name=my\ tool ").unwrap();
        assert_eq!(settings.show("application_name"), Ok("my tool"));
        assert!(start("client_encoding", "'utf-8'").is_ok());
    }

    #[test]
    fn a_savepoint_takes_back_settings_until_it_is_released() {
        let mut settings = start("TimeZone", "CET").unwrap();
        settings.save("a").unwrap();
        settings
            .set(&Setting::new("timezone", "JST").unwrap(), false)
            .unwrap();
        settings.save("b").unwrap();

        settings.roll_back_to("a").unwrap();

        assert_eq!(settings.show("timezone"), Ok("CET"));
        assert!(settings.release("b").is_err() && settings.release("a").is_ok());
        assert!(settings.roll_back_to("a").is_err());
    }

    #[test]
    fn a_setting_lasts_as_long_as_it_would_in_postgresql() {
        let mut settings = start("TimeZone", "CET").unwrap();
        let mut after = |zone, is_local, commits| {
            let setting = Setting::new("timezone", zone).unwrap();
            settings.set(&setting, is_local).unwrap();
            assert_eq!(settings.show("timezone"), Ok(zone));
            settings.end_transaction(commits);
            settings.show("timezone").unwrap().to_owned()
        };

        assert_eq!(after("EST", false, false), "CET");
        assert_eq!(after("JST", false, true), "JST");
        assert_eq!(after("EST", true, true), "JST");
        settings.set(&Setting::initial("timezone"), false).unwrap();
        assert_eq!(settings.show("timezone"), Ok("CET"));
    }
}
