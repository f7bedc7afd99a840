//! What a caller can ask for over HTTP, and what each answer must be like.

use std::time::Duration;

use reprise_node::{ImportOptions, Publication, RequestKind, Until, date_of_key, dated_key};
use reprise_types::failed_timers::{Disposal, TimerOrder};
use reprise_types::input::{Invocation, Staging};
use reprise_types::{Bytes, Identity, Position, Type, json};
use xxhash_rust::xxh3::xxh3_64;

use super::{choose_call, choose_query};
use crate::checks::{Asked, History};
use crate::dice::Dice;

/// One thing to get done, in however many attempts.
#[derive(Clone)]
pub(super) enum Goal {
    /// Gets a guest's token.
    SignUp,
    /// A module, the number that is its idempotency key, and when to be answered.
    Publish(Bytes, u64, Until),
    Call {
        invocation: Invocation,
        /// The same by name. Every attempt sends just this, whatever module is live by then.
        arguments: serde_json::Value,
        /// Without one, there is only one attempt.
        key: Option<String>,
        seen_before: Position,
    },
    Query(Asked),
    Status,
    Logs,
    Failover,
    SetQuota(Option<u64>),
    ListFailedTimers,
    /// It has no key, so each attempt is a request of its own.
    DisposeOfTimers(TimerOrder),
    /// SQL that changes rows, and perhaps its idempotency key.
    Write(String, Option<String>),
    /// Replaces some tables together. Each is sent as a part, and then they are applied.
    Import {
        id: u64,
        parts: Vec<(String, Bytes)>,
        sent: usize,
    },
}

impl Goal {
    pub(super) fn choose(caller: Identity, history: &History, dice: &mut Dice) -> Self {
        let is_owner = caller == Identity::OWNER;
        match dice.within(0..40) {
            0 if is_owner => Self::Failover,
            1..3 if is_owner => Self::Logs,
            3..5 if is_owner => Self::Status,
            5 if is_owner && history.model().game.bears_a_quota() && dice.one_in(3) => {
                Self::set_quota(history, dice)
            }
            5..9 if is_owner && history.model().game.is_large() => Self::set_quota(history, dice),
            9..16 if is_owner && !history.model().failed_timers.is_empty() => {
                Self::tend_failed_timers(history, dice)
            }
            16..20 if is_owner && let Some(sql) = history.model().game.choose_write(dice) => {
                Self::Write(sql, dice.one_in(2).then(|| format!("{:x}", dice.number())))
            }
            20..28 if is_owner && let Some(parts) = history.model().game.choose_import(dice) => {
                Self::Import {
                    id: dice.number(),
                    parts,
                    sent: 0,
                }
            }
            5..22 => choose_query(caller, history, dice).map_or(Self::Status, Self::Query),
            _ => Self::call(choose_call(caller, history, dice), history, dice),
        }
    }

    /// Mostly one that the world is about to reach, or is past already.
    fn set_quota(history: &History, dice: &mut Dice) -> Self {
        let model = history.model();
        let step = if model.game.is_large() { 400 } else { 1 };
        let near = model.used_bytes(&model.state) + step * dice.within(0..400);
        let near = near.saturating_sub(step * 100);
        Self::SetQuota((!dice.one_in(4)).then_some(near))
    }

    /// An order may name a timer twice, or one that is gone by the time that it arrives.
    fn tend_failed_timers(history: &History, dice: &mut Dice) -> Self {
        let disposal = match dice.within(0..6) {
            0 => return Self::ListFailedTimers,
            1 => Disposal::Drop,
            _ => Disposal::Retry,
        };
        let kept = Vec::from_iter(history.model().failed_timers.keys().copied());
        let ids = (0..dice.within(1..=4)).map(|_| *dice.pick(&kept)).collect();
        Self::DisposeOfTimers(TimerOrder { disposal, ids })
    }

    pub(super) fn call(invocation: Invocation, history: &History, dice: &mut Dice) -> Self {
        Self::Call {
            arguments: arguments_in_json(&invocation, history),
            invocation,
            key: Some(key_from(dice.number(), history)),
            seen_before: history.seen,
        }
    }

    /// Now and then, has its key's date come from a clock that is wrong by up to a few days, either way.
    pub(super) fn skew_key(&mut self) {
        if let Self::Call { key: Some(key), .. } = self
            && let Some(date) = date_of_key(key)
            && let number = xxh3_64(key.as_bytes())
            && number.is_multiple_of(8)
        {
            let error = Duration::from_secs(1 << ((number >> 4) % 19));
            let date = if number & 8 == 0 {
                date - error
            } else {
                date + error
            };
            *key = dated_key(date, number.into());
        }
    }

    pub(super) fn has_dated_key(&self) -> bool {
        matches!(self, Self::Call { key: Some(key), .. } if date_of_key(key).is_some())
    }

    /// Whether it has to be tried until its outcome is known.
    pub(super) fn must_settle(&self) -> bool {
        matches!(self, Self::SignUp | Self::Publish(..) | Self::Call { .. })
    }

    pub(super) fn request(&self, history: &History) -> RequestKind {
        match self.clone() {
            Self::SignUp => RequestKind::Guest,
            Self::Publish(module, key, until) => RequestKind::Publish(Publication {
                until,
                key: Some(key.to_string()),
                module,
                destroy: history.model().game.losses(),
                ceiling_us: None,
            }),
            Self::Call {
                invocation,
                arguments,
                key,
                ..
            } => RequestKind::Call {
                arguments: arguments.to_string().into(),
                reducer: invocation.name().to_owned(),
                key,
            },
            Self::Query(asked) => RequestKind::Sql {
                arguments: Vec::new(),
                sql: asked.question.sql,
                freshness: asked.freshness,
            },
            Self::Status => RequestKind::Status,
            Self::Logs => RequestKind::Logs { after: Position(0) },
            Self::SetQuota(bytes) => RequestKind::SetQuota { bytes },
            Self::ListFailedTimers => RequestKind::FailedTimers {
                table: None,
                after: Position(0),
            },
            Self::DisposeOfTimers(order) => RequestKind::DisposeOfTimers { order, key: None },
            Self::Write(sql, key) => RequestKind::Write {
                sql,
                arguments: Vec::new(),
                key,
            },
            Self::Import { id, parts, sent } => {
                let ((table, rows), step) = match parts.get(sent) {
                    Some(part) => (part.clone(), Staging::Part(sent as u32)),
                    None => (
                        (parts[0].0.clone(), Bytes::new()),
                        Staging::Apply(sent as u32),
                    ),
                };
                RequestKind::Import {
                    table,
                    rows,
                    options: ImportOptions {
                        is_whole: true,
                        ..ImportOptions::default()
                    },
                    staged: Some((id.into(), step)),
                    key: Some(format!("{id:x} {sent}")),
                }
            }
            Self::Failover => RequestKind::Failover,
        }
    }
}

/// Half of the keys have a date, by a clock that is near the world's.
fn key_from(number: u64, history: &History) -> String {
    let error = Duration::from_millis((number >> 1) % 500);
    match number % 2 {
        0 => format!("{number:x}"),
        _ => dated_key(history.model().time - error, number.into()),
    }
}

fn arguments_in_json(invocation: &Invocation, history: &History) -> serde_json::Value {
    let schema = history.model().state.schema();
    let arguments = schema.reducer_id(invocation.name()).and_then(|id| {
        let parameters = Type::Struct(schema.reducer(id).parameters.clone());
        json::from_packed(&parameters, &invocation.arguments).ok()
    });
    arguments.unwrap_or_default()
}
