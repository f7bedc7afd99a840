//! Everyone who uses the cluster: players on WebSockets, and callers over HTTP.

mod administrator;
mod callers;
mod client;
mod goals;
mod holders;
mod players;
mod refusals;
mod requests;
mod sequels;
mod sockets;

use std::net::IpAddr;
use std::time::Duration;

use reprise_types::input::Invocation;
use reprise_types::protocol::Freshness;
use reprise_types::{Identity, Moment, Signature};

pub(crate) use self::callers::{Caller, CallerEvent, needed_revision};
pub(crate) use self::players::{Player, PlayerEvent};
pub(crate) use self::requests::Requests;
pub(crate) use self::sockets::{SocketEvent, Sockets};
use crate::checks::{Asked, History};
use crate::dice::Dice;
use crate::model::pack_all;
use crate::simulation::Simulation;
use crate::workloads::Move;
pub(crate) use administrator::Administrator;

/// The longest that a client thinks in the calm, so that the time to recover is the cluster's own.
const CALM_THOUGHT: Duration = Duration::from_millis(50);

impl Simulation {
    /// When a client next acts, who thinks up to so many hundredths of the usual time.
    fn next_action(&mut self, longest: u64) -> Moment {
        let thought = self.settings.thought * self.dice.magnitude(1..=longest) as u32 / 100;
        (self.now() + thought).min(self.storm.ends.max(self.now()) + CALM_THOUGHT)
    }
}

/// Packs a move for the module that is live, and signs it so, which says what its caller means.
fn pack(chosen: &Move, history: &History) -> Invocation {
    let schema = history.model().state.schema();
    let reducer = schema.reducer_id(&chosen.reducer);
    let parameters = reducer.map_or(&[][..], |id| &schema.reducer(id).parameters);
    let invocation = Invocation {
        reducer: chosen.reducer.clone(),
        arguments: pack_all(parameters.iter().map(|it| &it.ty), &chosen.arguments).into(),
    };
    match reducer {
        Some(id) => invocation.signed(Signature::of(schema.reducer(id))),
        None => invocation,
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

/// Clients share a few addresses, and some come through a trusted proxy.
fn address_of(client: usize) -> Option<IpAddr> {
    let number = (client % 4) as u8;
    (number > 0).then(|| IpAddr::from([192, 0, 2, number]))
}
