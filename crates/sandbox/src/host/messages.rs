//! The imports that carry things into and out of a call: its input, events, log lines and outcome.

use reprise_store::Row;
use reprise_types::limits::MAX_ROW_BYTES;
use reprise_types::{
    Bytes, Failure, FailureKind, Features, Identity, LogLevel, TableKind, abi, row,
};

use super::Host;
use super::guest::{Guest, Span};
use crate::limits::{MAX_ENDINGS, MAX_EVENT_BYTES, MAX_EVENTS, MAX_LOG_LINES, MAX_TEXT_BYTES};
use crate::verdict::misuse;
use crate::{Ending, Event, price};

impl Host {
    pub(super) fn script(&self, guest: &mut Guest<'_>, (out, room): Span) -> Result<u32, Failure> {
        if self.script.len() <= room as usize {
            guest.write(out as usize, &self.script)?;
        }
        Ok(self.script.len() as u32)
    }

    pub(super) fn input(&self, guest: &mut Guest<'_>, out: u32) -> Result<(), Failure> {
        guest.write(out as usize, &self.input)
    }

    /// Hashing means that a module that shows its seed gives away no other transaction's.
    pub(super) fn seed(&self, guest: &mut Guest<'_>, out: u32) -> Result<(), Failure> {
        self.check_reach("random numbers")?;
        guest.pay(price::SEED)?;
        let (batch_seed, position) = self.seed;
        let call = self.session.zip(self.sequence);
        let (words, length) = match call.filter(|_| Features::at(self.revision).seeds_follow_calls)
        {
            Some((session, sequence)) => ([session.0, sequence.0], 32),
            None => ([position.0, 0], 24),
        };
        let mut material = [0; 32];
        material[..16].copy_from_slice(&batch_seed);
        material[16..].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let seed: [u8; abi::SEED_BYTES] = blake3::hash(&material[..length]).into();
        guest.write(out as usize, &seed)
    }

    #[expect(clippy::unnecessary_wraps, reason = "every import has this form")]
    pub(super) fn session(&self, _: &mut Guest<'_>) -> Result<u64, Failure> {
        Ok(self.session.map_or(0, |id| id.0))
    }

    pub(super) fn end_sessions(
        &mut self,
        guest: &mut Guest<'_>,
        player: u32,
        reason: Span,
    ) -> Result<(), Failure> {
        self.check_reach("sessions")?;
        guest.pay(price::MESSAGE + price::SEEK)?;
        if self.endings.len() == MAX_ENDINGS {
            return Err(misuse(format_args!(
                "ended the sessions of more than the {MAX_ENDINGS} players that one call may"
            )));
        }
        let bytes = guest
            .read((player, size_of::<Identity>() as u32))?
            .try_into();
        let player = Identity(u128::from_le_bytes(bytes.expect("that many were read")));
        let reason = read_text(guest, reason)?;
        self.endings.push(Ending { player, reason });
        Ok(())
    }

    pub(super) fn emit(
        &mut self,
        guest: &mut Guest<'_>,
        table: u32,
        row: Span,
    ) -> Result<(), Failure> {
        guest.pay(price::MESSAGE)?;
        let (id, table) = self.table(table)?;
        let name = &table.name;
        if table.kind != TableKind::Events {
            return Err(misuse(format_args!(
                "emitted to `{name}`, which is not an event table"
            )));
        }

        let row = guest.read(row)?;
        if row.len() > MAX_ROW_BYTES {
            return Err(misuse(format_args!(
                "emitted an event of over {MAX_ROW_BYTES} bytes to `{name}`"
            )));
        }
        row::check(&table.columns, row).map_err(|problem| {
            misuse(format_args!("emitted a bad event to `{name}`: {problem}"))
        })?;

        self.event_bytes += row.len();
        if self.events.len() == MAX_EVENTS || self.event_bytes > MAX_EVENT_BYTES {
            return Err(misuse(format_args!(
                "emitted more than the {MAX_EVENTS} events or {MAX_EVENT_BYTES} bytes that one call may"
            )));
        }
        let row = Bytes::copy_from_slice(row);
        self.events.push(Event {
            table: id,
            row,
            changes_before: 0,
        });
        Ok(())
    }

    pub(super) fn log(
        &mut self,
        guest: &mut Guest<'_>,
        level: u32,
        text: Span,
    ) -> Result<(), Failure> {
        guest.pay(price::MESSAGE)?;
        let level = match level {
            0 => LogLevel::Debug,
            1 => LogLevel::Info,
            2 => LogLevel::Warn,
            3 => LogLevel::Error,
            _ => return Err(misuse("logged at a level that does not exist")),
        };
        let text = read_text(guest, text)?;

        match self.logs.len() {
            ..MAX_LOG_LINES => self.logs.push((level, text)),
            MAX_LOG_LINES => {
                let notice = format!("lines after a call's first {MAX_LOG_LINES} are dropped");
                self.logs.push((LogLevel::Warn, notice));
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn finish(
        &mut self,
        guest: &mut Guest<'_>,
        how: u32,
        bytes: Span,
    ) -> Result<(), Failure> {
        let limit = self.max_result_bytes;
        self.outcome = match how {
            abi::FINISH_VALUE if bytes.1 as usize > limit => {
                return Err(misuse(format_args!("returned more than {limit} bytes")));
            }
            abi::FINISH_VALUE => Ok(share(guest.read(bytes)?)),
            abi::FINISH_ERROR => Err(Failure {
                kind: FailureKind::Error,
                message: read_text(guest, bytes)?,
            }),
            _ => return Err(misuse("finished in a way that does not exist")),
        };
        Ok(())
    }

    pub(super) fn panic(&self, guest: &mut Guest<'_>, text: Span) -> Result<(), Failure> {
        Err(Failure {
            kind: FailureKind::Panic,
            message: read_text(guest, text)?,
        })
    }
}

/// A value is both sent and kept in a receipt. Plain `Bytes` would allocate again to be shared.
fn share(value: &[u8]) -> Bytes {
    match value {
        [] => Bytes::new(),
        _ => Bytes::from_owner(Row::from(value)),
    }
}

fn read_text(guest: &mut Guest<'_>, (address, length): Span) -> Result<String, Failure> {
    let bytes = guest.read((address, length.min(MAX_TEXT_BYTES as u32)))?;
    let mut text = String::from_utf8_lossy(bytes).into_owned();
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    Ok(text)
}
