//! Times as text. SQL, imports and commands all read them here, and nothing in the text is passed over.

use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{DateTime, NaiveDate, NaiveTime, SubsecRound};
use reprise_types::Timestamp;

/// A date, perhaps with a time of day and an offset.
pub(super) struct WrittenTime {
    /// To the nearest microsecond. With no offset, the text is in UTC.
    pub(super) instant: Timestamp,
    pub(super) has_time_of_day: bool,
    pub(super) has_offset: bool,
    pub(super) is_in_utc: bool,
}

impl WrittenTime {
    pub(super) fn read(text: &str) -> Option<Self> {
        // The library would take `27-01-31` for a day of the year 27.
        text.find('-').filter(|&it| it == 4)?;
        let (date, rest) = NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok()?;
        let (time, zone) = match rest {
            "" => (NaiveTime::MIN, ""),
            _ => ["%H:%M:%S%.f", "%H:%M"].iter().find_map(|format| {
                NaiveTime::parse_and_remainder(rest.strip_prefix([' ', 'T'])?, format).ok()
            })?,
        };
        let (mut parsed, has_offset) = (Parsed::new(), !zone.is_empty());
        let zone = if has_offset { zone } else { "Z" };
        parse(&mut parsed, zone, StrftimeItems::new("%#z")).ok()?;
        let offset = parsed.to_fixed_offset().ok()?;
        let instant = date.and_time(time).and_local_timezone(offset).single()?;
        Some(Self {
            instant: Timestamp(instant.round_subsecs(6).timestamp_micros()),
            has_time_of_day: !rest.is_empty(),
            has_offset,
            is_in_utc: offset.local_minus_utc() == 0,
        })
    }
}

/// Reads a date and a time of day, such as `2027-01-31 09:00:00.5+02:00`. With no offset, they are in UTC.
pub fn read_time(text: &str) -> Option<Timestamp> {
    let time = WrittenTime::read(text)?;
    time.has_time_of_day.then_some(time.instant)
}

/// The date and the time of day in UTC, as SQL reads them. Midnight is left out.
pub fn write_time(time: Timestamp) -> Option<String> {
    let time = DateTime::from_timestamp_micros(time.0)?.naive_utc();
    Some(match time.time() == NaiveTime::MIN {
        true => time.date().to_string(),
        false => time.to_string(),
    })
}
