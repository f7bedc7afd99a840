//! Everyone who uses the cluster: players on WebSockets, and callers over HTTP.

mod callers;
mod errands;
mod players;
mod sockets;

use reprise_types::Identity;
use reprise_types::input::Invocation;
use reprise_types::protocol::Freshness;

pub(crate) use self::callers::{Caller, CallerEvent, Requests};
pub(crate) use self::players::{Player, PlayerEvent};
pub(crate) use self::sockets::{SocketEvent, Sockets};
use crate::checks::{Asked, History};
use crate::dice::Dice;
use crate::model::pack_all;
use crate::workloads::Move;

/// Packs a move for the module that is live.
fn pack(chosen: &Move, history: &History) -> Invocation {
    let schema = history.model().state.schema();
    let reducer = schema.reducer_id(&chosen.reducer);
    let parameters = reducer.map_or(&[][..], |id| &schema.reducer(id).parameters);
    Invocation {
        reducer: chosen.reducer.clone(),
        arguments: pack_all(parameters.iter().map(|it| &it.ty), &chosen.arguments).into(),
    }
}

fn choose_call(caller: Identity, history: &History, dice: &mut Dice) -> Invocation {
    let model = history.model();
    pack(&model.game.choose_move(&model.state, caller, dice), history)
}

fn choose_query(viewer: Identity, history: &History, dice: &mut Dice) -> Option<Asked> {
    let model = history.model();
    Some(Asked {
        question: model.game.choose_question(&model.state, viewer, dice)?,
        freshness: *dice.weighted(&[(Freshness::Latest, 4), (Freshness::Local, 1)]),
        seen_by_anyone: history.seen,
        seen_by_asker: Default::default(),
    })
}
