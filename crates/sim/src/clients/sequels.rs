//! Players who stay while their game's history is broken off, and keys that are used again afterwards.

use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Position, RequestId};

use super::callers::{Response, position};
use crate::checks::{Checked, History, Promise, Realm, require};
use crate::simulation::Simulation;

/// A keyed call that ran before the break, and is being repeated.
pub(crate) struct Repeat {
    request: RequestId,
    first: serde_json::Value,
    is_answered: bool,
}

impl Simulation {
    /// Whether a game has lost entries, or another world has its name.
    pub(crate) fn is_broken_off(&self, realm: Realm) -> bool {
        let is_forfeit = |world| self.checker.ledger.is_forfeit(world);
        self.checker.world(realm).is_ok_and(is_forfeit) || self.has_successor(realm)
    }

    /// The history that a game's players are now owed.
    fn serving_sequel(&self, realm: Realm) -> Option<&History> {
        let (histories, latest) = (&self.checker.histories, self.checker.sequels(realm).last()?);
        let is_serving = match histories.iter().rposition(|it| it.name == latest.name)? {
            successor if successor > realm => self.owes_service(successor),
            _ => !reprise_directory::is_deleted(self.directory(), self.checker.world(realm).ok()?),
        };
        (is_serving && latest.is_open()).then_some(latest)
    }

    /// A sequel may turn a player away, or have lost its module.
    pub(super) fn has_no_place_in_sequel(&self, player: usize, error: &Error) -> bool {
        (self.checker.sequels(self.players[player].realm)).any(|it| match error.code {
            ErrorCode::Forbidden => it.sequel.as_ref().is_some_and(|it| it.has_turned_away),
            code => code == ErrorCode::UnknownWorld && !it.is_open(),
        })
    }

    /// Each player must get a call through in the sequel, and come to see its rows.
    pub(crate) fn owed_in_sequels(&mut self) -> Option<String> {
        (0..self.players.len()).find_map(|id| {
            let position = self.serving_sequel(self.players[id].realm)?.position();
            let player = &mut self.players[id];
            if player.sequel_line.is_none() {
                player.client.iter_mut().for_each(|it| it.begin_again());
            }
            let line = *player.sequel_line.get_or_insert(position);

            let player = &self.players[id];
            let sequel = self.serving_sequel(player.realm)?;
            let has_rows =
                |it: &&super::client::Client| it.view.has_rows_of(line, &it.core, sequel);
            let is_behind = !player.client.iter().all(|it| has_rows(&it));
            let debt = player.is_owed().or(is_behind.then_some("its rows"));
            if debt.is_none() {
                reached("sim: a player goes on in another history");
            }
            debt.map(|debt| {
                format!(
                    "player {id} of the new {} is still owed {debt}",
                    sequel.name
                )
            })
        })
    }

    /// Has a caller send again the last keyed call that the sequel has inherited. Says whether there is one.
    pub(crate) fn repeat_a_key(&mut self, id: usize) -> bool {
        let caller = &self.callers[id];
        let sequel = self.checker.sequels(caller.realm).last();
        let inherits = sequel
            .and_then(|it| it.sequel.as_ref())
            .map_or(Position(0), |it| it.inherits);
        let mut calls = caller.answered_calls.iter().rev();
        let Some((goal, first)) = calls.find(|(_, answer)| position(answer) <= Some(inherits))
        else {
            return false;
        };
        let (kind, first) = (
            goal.request(&self.checker.histories[caller.realm]),
            first.clone(),
        );
        let node = self.settings.any_node(&mut self.dice);
        self.callers[id].repeat = Some(Repeat {
            request: self.ask_aside(id, node, kind),
            first,
            is_answered: false,
        });
        true
    }

    pub(crate) fn has_had_repeat_answered(&self, id: usize) -> bool {
        (self.callers[id].repeat.as_ref()).is_some_and(|it| it.is_answered)
    }

    /// Promise 8, if the response is to a repeat.
    pub(super) fn watch_repeat(
        &mut self,
        caller: usize,
        id: RequestId,
        response: &Response,
    ) -> Checked {
        let Some(repeat) = self.callers[caller]
            .repeat
            .as_mut()
            .filter(|it| it.request == id)
        else {
            return Ok(());
        };
        if response
            .as_ref()
            .is_err_and(|it| it.code.is_transient() || it.code == ErrorCode::Unknown)
        {
            return Ok(());
        }
        reached("sim: a key is used again in another history");
        repeat.is_answered = true;
        require!(
            Promise::RunOnce,
            response.as_ref() == Ok(&repeat.first),
            "a keyed call was answered {}, and in the history that kept it is answered {response:?}",
            repeat.first
        );
        Ok(())
    }
}
