//! The apostrophes that keep text as it is while a spreadsheet opens and saves it.
//!
//! A spreadsheet runs `=1+1`, and turns `007`, `3-4` and `true` into a number, a date and a boolean. What else it converts
//! depends on its language, so an export puts an apostrophe before all text. Text in another file may begin with an
//! apostrophe of its own, so each exported row says that it has marks: in its stamp, or under [`MARKED_FIELD`].
//!
//! Exports of revision 7 and earlier marked only the text that [`needs_mark`] lists, and are still read by that list.

use std::borrow::Cow;

use super::totals::is_label;

/// The last column of an export that has no stamps.
pub(super) const MARKED_FIELD: &str = "@marked";
/// What follows the apostrophe of a stamp, or of the cell under [`MARKED_FIELD`], in a row whose text is all marked.
pub(super) const ALL_MARKED: &str = "all:";
/// What begins that cell in a row of which only the listed kinds of text are marked.
pub(super) const SOME_MARKED: &str = "yes";
/// The first cell of a row that has only nulls, which would otherwise look like an empty row.
pub(super) const NULL_ROW: &str = "\\N";
/// Where a spreadsheet may begin a cell, if it is set up for another separator and so overlooks our quotes.
pub(super) const BREAKS: [char; 4] = [';', '\t', '\r', '\n'];
/// What an editor's autocorrection makes of an apostrophe.
pub(super) const CURLED: [char; 2] = ['‘', '’'];
const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const BOOLEANS: &str = "true false wahr falsch vrai faux verdadero verdadeiro falso vero waar onwaar истина ложь істина \
                        sant falskt sand falsk sann usann tosi epätosi prawda fałsz pravda nepravda igaz hamis doğru \
                        yanlış adevărat fals";
/// The words that a number, a time or an amount may have.
const UNITS: &str = "e t z a p am pm vorm nachm r kr zł kč ft lei грн chf 年 月 日";
/// Three letters of one are enough for a date.
const MONTHS: &str = "january february march april may june july august september october november december \
                      jänner märz mrz mai juni juli oktober dezember";
/// Two letters of one are enough.
const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday \
                        montag dienstag mittwoch donnerstag freitag samstag sonntag";

/// What becomes of an apostrophe that begins a text.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Apostrophes {
    Remove,
    Keep,
    /// Only those that an earlier release's export would have added are removed.
    #[value(skip)]
    RemoveListed,
}

pub(super) fn unmarked(cell: &str) -> &str {
    cell.strip_prefix('\'').unwrap_or(cell)
}

/// Marks each formula that follows one of the [`BREAKS`].
pub(super) fn marked_inside(cell: &str) -> String {
    let pieces = cell.split_inclusive(BREAKS).enumerate();
    pieces
        .flat_map(|(place, it)| [if place > 0 && is_formula(it) { "'" } else { "" }, it])
        .collect()
}

fn unmarked_inside(cell: &str) -> Cow<'_, str> {
    if !cell.contains(BREAKS) {
        return cell.into();
    }
    let pieces = cell.split_inclusive(BREAKS).enumerate();
    pieces
        .map(|(place, it)| {
            it.strip_prefix('\'')
                .filter(|_| place > 0 && is_formula(it))
                .unwrap_or(it)
        })
        .collect()
}

/// The text that a cell stands for. It fails if that depends on `apostrophes`, and nothing has said what they are.
pub(super) fn text_of(cell: &str, apostrophes: Option<Apostrophes>) -> Result<String, String> {
    let (kept, inner) = (without_basic_mark(cell), unmarked_inside(cell));
    match (apostrophes, unmarked(&inner)) {
        (Some(Apostrophes::Keep), _) => Ok(kept.to_owned()),
        (Some(Apostrophes::RemoveListed), removed) if !needs_mark(removed) => Ok(inner.to_string()),
        (None, removed) if removed != kept => Err(format!(
            "{cell:.40} has an apostrophe that may only mark it as text; add `--apostrophes remove` if an export \
             put one before all text, or `--apostrophes keep` if it is part of the text"
        )),
        (_, removed) => Ok(removed.to_owned()),
    }
}

/// An apostrophe is a mark in any file if it comes before nothing, before spaces or before a leading formula.
fn without_basic_mark(cell: &str) -> &str {
    let text = cell.trim_start_matches('\'');
    let is_mark = text.is_empty() || text.trim() != text || text.starts_with(['=', '+', '-', '@']);
    cell.strip_prefix('\'').filter(|_| is_mark).unwrap_or(cell)
}

/// Whether it is what a spreadsheet leaves of a long number, or of a formula that has failed.
pub(super) fn is_spoiled(text: &str) -> bool {
    const ERRORS: &str = "#N/A #REF! #NAME? #VALUE! #DIV/0! #NUM! #NULL! #SPILL! #CALC! #FIELD! #BLOCKED! \
                          #CONNECT! #BUSY! #UNKNOWN! #ERROR! #NV #BEZUG! #WERT! #ZAHL! #ÜBERLAUF! #KALK!";
    let code = text.strip_prefix("Err:").or(text.strip_prefix("Fehler:"));
    let is_numbered_error = code.is_some_and(|it| matches!(it.parse(), Ok(500..600_u16)));
    let is_rounded = |(significand, exponent): (&str, &str)| {
        significand.replace(',', ".").parse::<f64>().is_ok()
            && exponent.parse::<u16>().is_ok_and(|it| it >= 11)
    };
    is_numbered_error
        || (text.starts_with('#') && ERRORS.split(' ').any(|it| it == text))
        || text.split_once("E+").is_some_and(is_rounded)
}

/// Whether it has the form of a failed formula in any language, as `#¡VALOR!`, `#NOM?` and `#Н/Д` have.
pub(super) fn is_formula_error(text: &str) -> bool {
    let Some(code) = text.strip_prefix('#') else {
        return false;
    };
    let is_part = |it: char| it.is_uppercase() || "¡¿/0_.!?".contains(it);
    let is_marked = code.ends_with(['!', '?']) || code.contains('/');
    is_marked && code.chars().all(is_part) && code.contains(char::is_uppercase)
}

/// This is a file format, so the list never changes.
fn needs_mark(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    matches!(text, "" | NULL_ROW)
        || text.trim() != text
        || is_formula(text)
        || is_spoiled(text)
        || is_label(text)
        || is_converted(&text.to_lowercase())
}

/// A spreadsheet may drop spaces, quotes and control characters before it looks.
fn is_formula(text: &str) -> bool {
    let is_dropped =
        |it: char| it.is_whitespace() || it.is_control() || matches!(it, '\'' | '"' | '\u{feff}');
    text.trim_start_matches(is_dropped)
        .starts_with(FORMULA_STARTS)
}

/// Takes text in lower case.
pub(super) fn is_converted(text: &str) -> bool {
    let is_part_of_value = |word: &str| {
        word.is_empty()
            || UNITS.split(' ').any(|it| it == word)
            || (word.len() >= 3 && MONTHS.split(' ').any(|it| it.starts_with(word)))
            || (word.len() >= 2 && WEEKDAYS.split(' ').any(|it| it.starts_with(word)))
    };
    BOOLEANS.split(' ').any(|it| it == text)
        || (text.contains(char::is_numeric)
            && text
                .split(|it: char| !it.is_alphabetic())
                .all(is_part_of_value))
}
