//! Whether what a client is refused with is true. Every request that a workload makes is good when it is made.

use std::sync::Arc;

use reprise_client::{Event as News, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{Error, ErrorCode, Identity, Position, Schema, Signature, Trigger};

use crate::checks::{Checked, History, Promise, Realm, require};
use crate::simulation::Simulation;

/// The schemas that a request may have met.
pub(super) struct Schemas<'a>(Vec<&'a Arc<Schema>>);

impl<'a> Schemas<'a> {
    pub(super) fn since(position: Position, history: &'a History) -> Self {
        Self(history.schemas_since(position))
    }

    /// Whether they differ in a table that some SQL names.
    pub(super) fn differ_for(&self, sql: &str) -> bool {
        let mut tables = self.0.iter().flat_map(|it| &it.tables);
        tables.any(|table| {
            sql.contains(&table.name) && self.0.iter().any(|it| !it.tables.contains(table))
        })
    }

    /// Whether one of them bars a call, for the reason that a code gives.
    pub(super) fn bar(&self, call: &Invocation, caller: Identity, code: ErrorCode) -> bool {
        self.0.iter().any(|schema| {
            let reducer = schema.reducer_id(call.name()).map(|it| schema.reducer(it));
            match (code, reducer) {
                (ErrorCode::UnknownReducer, None) => true,
                (ErrorCode::OutdatedClient | ErrorCode::BadArguments, Some(it)) => {
                    call.target().1 != Some(Signature::of(it))
                }
                (ErrorCode::Forbidden, Some(it)) => match it.trigger {
                    Trigger::Anyone => false,
                    Trigger::Owner | Trigger::Invariant => !caller.is_owner(),
                    _ => true,
                },
                _ => false,
            }
        })
    }
}

impl Simulation {
    /// A refusal for the time being may come at any moment, but must not blame what has never happened.
    pub(super) fn watch_blame(&self, realm: Realm, error: &Error) -> Checked {
        let history = &self.checker.histories[realm];
        let says = |words| error.message.contains(words);
        let has_cause = match error.code {
            code if !code.is_transient() => true,
            ErrorCode::DiskFull => !self.storm.crowded.is_empty(),
            _ if says("upgrade") => {
                let mut histories = [history].into_iter().chain(self.checker.sequels(realm));
                // A player may greet a world that is made anew just before its first publish.
                let is_anew = self.checker.histories[realm + 1..]
                    .iter()
                    .any(|it| it.name == history.name);
                histories.any(|it| it.world().upgrade().is_some())
                    || is_anew && says("changed `connect`")
            }
            _ if says("different hashes") => self.stray.is_some(),
            _ if says("was found wrong") => self.stray.is_some() || self.poison.is_some(),
            _ if says("the input at position") => self.poison.is_some(),
            _ => true,
        };
        require!(
            Promise::NoBreakdown,
            has_cause,
            "with nothing to explain it, a client of {} is told: {error}",
            history.name
        );
        Ok(())
    }

    /// Looks at what a client is about to tell its player.
    pub(super) fn watch_refusals_of_player(&self, id: usize, news: &News) -> Checked {
        let (realm, client) = (self.players[id].realm, self.players[id].client.as_ref());
        let (history, client) = (&self.checker.histories[realm], client.expect("it has news"));
        let schemas = |since| match self.is_broken_off(realm) {
            true => {
                let histories = [history].into_iter().chain(self.checker.sequels(realm));
                Schemas(
                    histories
                        .flat_map(|it| it.schemas_since(Position(0)))
                        .collect(),
                )
            }
            false => Schemas::since(since, history),
        };
        let (error, is_true) = match news {
            News::Settled {
                call,
                verdict: Verdict::Refused(error),
            } => {
                let caller = client.core.identity().unwrap_or_default();
                let is_barred = |(call, since)| schemas(since).bar(call, caller, error.code);
                (
                    error,
                    client
                        .calls
                        .invocation(*call)
                        .zip(client.unsettled.get(call).copied())
                        .is_some_and(is_barred),
                )
            }
            News::Rows {
                request,
                result: Err(error),
            } => {
                let is_true = client.queries.get(request).is_some_and(|asked| {
                    asked.is_too_costly(error, history)
                        || error.code == ErrorCode::BadQuery
                            && schemas(asked.earliest()).differ_for(&asked.question.sql)
                });
                (error, is_true)
            }
            News::ViewChanged {
                result: Err(error), ..
            }
            | News::ViewLost(error)
            | News::QueryLost { error, .. } => {
                let is_of_size = error.message.contains("EVERY gives at most");
                let is_impossible = |(sql, &since): (&String, &Position)| {
                    schemas(since).differ_for(sql)
                        || is_of_size && client.view.has_outgrown(sql, since, history)
                };
                (
                    error,
                    error.code == ErrorCode::BadQuery && client.watched.iter().any(is_impossible),
                )
            }
            News::Disconnected(error) | News::Closed(Some(error)) => (error, false),
            _ => return Ok(()),
        };
        let may_pass = error.code.is_transient() && !matches!(news, News::Closed(_));
        require!(
            Promise::NoBreakdown,
            is_true || may_pass || self.ends_player(id, error),
            "player {id} of {} is refused without a reason: {news:?}",
            history.name
        );
        self.watch_blame(realm, error)
    }

    /// Whether an error rightly ends a client, and with it all that the client was waiting for.
    fn ends_player(&self, id: usize, error: &Error) -> bool {
        let (realm, client) = (self.players[id].realm, &self.players[id].client);
        self.is_expelled(id, error)
            || self.has_no_place_in_sequel(id, error)
            || client
                .iter()
                .any(|it| it.is_turned_away(error, &self.checker.histories[realm]))
            || error.code == ErrorCode::UnknownWorld && self.is_unlisted(realm)
    }

    pub(super) fn is_unlisted(&self, realm: Realm) -> bool {
        let world = self.checker.world(realm);
        world.is_ok_and(|it| reprise_directory::is_deleted(self.directory(), it))
    }
}
