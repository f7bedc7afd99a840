//! Showing the past to people. Everything here is made from the JSON that `--json` would print.

use std::fmt::Display;
use std::io::{IsTerminal, stdout};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use anstyle::{AnsiColor, Style};
use reprise_types::{Escaped, Identity, Timestamp};
use serde_json::Value as Json;

use crate::output::{list, plain};

pub(crate) const STRONG: Style = Style::new().bold();
pub(crate) const FAINT: Style = Style::new().dimmed();
pub(crate) const GOOD: Style = AnsiColor::Green.on_default();
pub(crate) const BAD: Style = AnsiColor::Red.on_default();
pub(crate) const NOTABLE: Style = AnsiColor::Yellow.on_default();

/// Longer values are cut short, as are the lines of a transaction that has more.
const VALUE_CHARACTERS: usize = 48;
const HISTORY_EVENT_LINES: usize = 24;
/// The last moment of the year 9999, in microseconds.
const LAST_TIME: i64 = 253_402_300_799_999_999;

pub(crate) fn paint(style: Style, text: impl Display) -> String {
    static IS_COLOURED: LazyLock<bool> =
        LazyLock::new(|| stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none());
    match *IS_COLOURED {
        true => format!("{style}{text}{style:#}"),
        false => text.to_string(),
    }
}

/// In the form that `--at` reads, and exact, since a time that was cut short would be before its own transaction.
pub(crate) fn time(time: Timestamp) -> String {
    let since_1970 = Duration::from_micros(time.0.clamp(0, LAST_TIME).unsigned_abs());
    humantime::format_rfc3339_micros(UNIX_EPOCH + since_1970).to_string()
}

/// As in `1 row` and `1,024 rows`.
pub(crate) fn count(number: u64, noun: &str) -> String {
    format!(
        "{} {noun}{}",
        thousands(number),
        if number == 1 { "" } else { "s" }
    )
}

pub(crate) fn thousands(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", thousands(number / 1000), number % 1000),
    }
}

pub(crate) fn indent(text: &str) -> String {
    Vec::from_iter(text.lines().map(|line| format!("    {line}"))).join("\n")
}

/// A whole transaction: when and whose, what was asked and answered, and what it did.
pub(crate) fn history_event(history_event: &Json) -> String {
    format!(
        "{}\n{}",
        heading(history_event),
        indent(&body(history_event))
    )
}

pub(crate) fn heading(history_event: &Json) -> String {
    let caller = match Identity::parse(&plain(&history_event["caller"])) {
        Some(Identity::WORLD) => history_event["cause"]
            .as_str()
            .unwrap_or("a timer")
            .to_owned(),
        Some(Identity::OWNER) => "the owner".to_owned(),
        _ => plain(&history_event["caller"]),
    };
    let when = time(Timestamp(
        history_event["time"].as_i64().unwrap_or_default(),
    ));
    let rest = paint(FAINT, format_args!("{when}  by {caller}"));
    format!("{}  {rest}", paint(NOTABLE, &history_event["position"]))
}

pub(crate) fn body(history_event: &Json) -> String {
    let changes = list(&history_event["changes"]);
    let width = changes.iter().map(|it| plain(&it["table"]).len()).max();
    let event = |it: &Json| format!("! {} {}", plain(&it["table"]), fields(&it["row"]));
    let log = |it: &Json| {
        paint(
            FAINT,
            format!("# {} {}", plain(&it["level"]), Escaped(&it["message"])),
        )
    };

    let mut lines = vec![call(history_event)];
    lines.extend(changes.iter().map(|it| change(it, width.unwrap_or(0))));
    lines.extend(list(&history_event["events"]).iter().map(event));
    let requests = list(&history_event["requests"]).iter();
    lines.extend(requests.map(|it| format!("> {}", fields(it))));
    lines.extend(list(&history_event["logs"]).iter().map(log));
    if lines.len() > HISTORY_EVENT_LINES + 1 {
        let rest = lines.split_off(HISTORY_EVENT_LINES).len() as u64;
        lines.push(paint(FAINT, format!("… and {} more", thousands(rest))));
    }
    lines.join("\n")
}

fn call(history_event: &Json) -> String {
    let name = plain(&history_event["reducer"]);
    if name.starts_with('(') {
        return paint(STRONG, name);
    }
    let outcome = match (&history_event["error"], &history_event["value"]) {
        (Json::Null, Json::Null) => String::new(),
        (Json::Null, returned) => format!(" → {}", paint(GOOD, value(returned))),
        (error, _) => format!(
            " {}",
            paint(BAD, format!("failed: {}", Escaped(&error["message"])))
        ),
    };
    let work = paint(FAINT, format_args!("{} µs", history_event["work_us"]));
    format!(
        "{}({}){outcome}  {work}",
        paint(STRONG, name),
        fields(&history_event["arguments"])
    )
}

/// An insert or a delete shows the row. An update shows its key, and the columns that changed.
pub(crate) fn change(change: &Json, width: usize) -> String {
    let table = format!("{:width$}", plain(&change["table"]));
    match (&change["before"], &change["after"]) {
        (Json::Null, row) => format!("{}  {}", paint(GOOD, format!("+ {table}")), fields(row)),
        (row, Json::Null) => format!("{}  {}", paint(BAD, format!("- {table}")), fields(row)),
        (before, after) => {
            let key = list(&change["key"]).iter().map(plain);
            let key = key.map(|name| format!("{name}: {}", value(&after[&name])));
            let columns = after.as_object().into_iter().flatten();
            let changed = columns.filter_map(|(name, now)| {
                let then = before.get(name).filter(|then| *then != now)?;
                Some(format!(
                    "{name}: {} → {}",
                    value(then),
                    paint(STRONG, value(now))
                ))
            });
            let columns = Vec::from_iter(key.chain(changed)).join(", ");
            format!("{}  {columns}", paint(NOTABLE, format!("~ {table}")))
        }
    }
}

fn fields(object: &Json) -> String {
    let fields = object.as_object().into_iter().flatten();
    Vec::from_iter(fields.map(|(name, it)| format!("{name}: {}", value(it)))).join(", ")
}

/// Players' text stays quoted and escaped, so that it cannot speak to the terminal.
fn value(value: &Json) -> String {
    let text = match value {
        Json::Object(_) => return format!("{{{}}}", fields(value)),
        Json::String(text) if Identity::parse(text).is_some() => return format!("{text:.8}…"),
        value => Escaped(value).to_string(),
    };
    match text.chars().count() > VALUE_CHARACTERS {
        true => format!("{text:.VALUE_CHARACTERS$}…"),
        false => text,
    }
}
