//! A plain model of Lanternfall, which replays what the players did in the order of the log.
//!
//! Every reply names its position, so the order needs no searching for. What no player sees is where
//! the world's own timers ran. The model therefore lets a timer happen when a reply or a view shows
//! that it has, provided that it could have: only an empty vein refills, and only an old offer
//! expires. An expiry can burn an item out of a full pack, so the model knows who alone may hold each
//! item, but not whether it is still there. The final totals account for those.

mod guilds;
mod rules;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_client::Verdict;
use reprise_types::{FailureKind, Identity, Moment, Position};
use rustc_hash::FxHashMap;

use super::action::Action;
use super::map::{Chunk, Tile};
use super::notes::{Deed, Notes, Sample, Turn, Visit};
use super::shape::Sight;
use crate::findings::{Check, Findings, same};
pub(super) use guilds::GuildRows;

pub(super) const MAX_STEP: u32 = 4;
pub(super) const VEIN_ORE: u32 = 20;
const UNTOUCHED_VEIN: Vein = Vein {
    ore_left: VEIN_ORE,
    mined: 0,
};
const REACH: u32 = 16;
const STARTING_GOLD: u64 = 1000;
const PACK_ITEMS: usize = 8;
const MAX_OFFERS: usize = 8;
/// Ten seconds, less a little for clocks that run at different rates.
const SHORTEST_OFFER: Duration = Duration::from_millis(9900);
/// The fewest actions that can use up a newcomer's stamina.
const ACTIONS_TO_TIRE: usize = 50;

#[derive(Debug, Default)]
pub(super) struct Model {
    pub(super) people: FxHashMap<Visit, Person>,
    pub(super) items: FxHashMap<u64, Item>,
    pub(super) ledger: Ledger,
    veins: FxHashMap<u64, Vein>,
    /// Those that are not known to have ended.
    offers: FxHashMap<u64, Offer>,
    offers_made: u64,
    places: FxHashMap<Chunk, Place>,
    guilds: guilds::Guilds,
}

#[derive(Debug, Default)]
pub(super) struct Person {
    id: u64,
    pub(super) identity: Identity,
    pub(super) gold: u64,
    pub(super) ore: u64,
    tile: Tile,
    crafted: u32,
    actions: usize,
    /// How many times an item has gone into their pack.
    stowed: usize,
    /// How many times one has come out to be offered.
    offered: usize,
    /// By item.
    offers: BTreeMap<u64, u64>,
    /// They have left or lapsed, and disappear at a position that the model does not know.
    may_be_gone: bool,
    /// What they watch, and the chats that they should have heard, less all those said there so far.
    watching: Option<Chunk>,
    chats_offset: i64,
    sight: Option<Sight>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Item {
    /// Who has it, is offering it, or had it when it burned.
    pub(super) holder: Visit,
    pub(super) brightness: u32,
    pub(super) maker: Visit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Ledger {
    pub(super) players: u64,
    pub(super) gold_minted: u64,
    pub(super) gold_burned: u64,
    pub(super) ore_gathered: u64,
    pub(super) ore_burned: u64,
    pub(super) items_crafted: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Vein {
    pub(super) ore_left: u32,
    pub(super) mined: u64,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    seller: Visit,
    item: u64,
    price: u64,
    chunk: Chunk,
    sent: Moment,
}

#[derive(Debug, Default)]
struct Place {
    people: BTreeSet<Visit>,
    offers: BTreeSet<u64>,
    chats: i64,
}

/// A change that everyone watching one chunk should see.
#[derive(Clone, Copy, Debug)]
pub(super) struct Effect {
    pub(super) position: Position,
    pub(super) chunk: Chunk,
    /// Where the actor stands, if the change is to them. A box shows it only if it holds that tile.
    pub(super) tile: Option<Tile>,
    pub(super) actor: Visit,
    pub(super) due: Moment,
}

#[derive(Debug, Default)]
pub(super) struct Replay {
    pub(super) model: Model,
    pub(super) effects: Vec<Effect>,
    pub(super) findings: Findings,
}

enum Step<'a> {
    Deed(&'a Deed),
    Sample(&'a Sample),
    Turn(&'a Turn),
    Lapse(Visit),
}

impl Model {
    /// Checks every reply and every sampled view.
    pub(super) fn replay(notes: &Notes) -> Replay {
        let Replay {
            mut model,
            mut effects,
            mut findings,
        } = Replay::default();
        (notes.faults.iter()).for_each(|fault| findings.add(fault.clone()));

        let mut last_run = None;
        for (position, step) in steps(notes) {
            findings.note(match step {
                Step::Deed(deed) => {
                    let check = match std::mem::replace(&mut last_run, position) {
                        Some(last) if Some(last) == position => Err("so did another".to_owned()),
                        _ => model.check_deed(deed, &mut effects),
                    };
                    let Deed {
                        action,
                        visit,
                        verdict,
                        ..
                    } = deed;
                    check.map_err(|what| format!("{action:?} by {visit:?} {verdict}: {what}"))
                }
                Step::Turn(turn) => {
                    model.turn(turn);
                    Ok(())
                }
                Step::Lapse(visit) => {
                    (model.people.entry(visit)).and_modify(|it| it.may_be_gone = true);
                    Ok(())
                }
                Step::Sample(
                    sample @ Sample {
                        visit, position, ..
                    },
                ) => {
                    let check = model.check_view(sample);
                    check.map_err(|what| format!("the view of {visit:?} at {position}: {what}"))
                }
            });
        }
        Replay {
            model,
            effects,
            findings,
        }
    }

    fn check_deed(&mut self, deed: &Deed, effects: &mut Vec<Effect>) -> Check {
        let (position, found) = match &deed.verdict {
            Verdict::Committed { position, value } => (*position, Ok(value.to_vec())),
            Verdict::Failed { position, failure } => {
                same("the kind of failure", failure.kind, FailureKind::Error)?;
                (*position, Err(&*failure.message))
            }
            Verdict::Refused(error) if error.code.is_transient() => return Ok(()),
            Verdict::Refused(_) => return Err("the call was sound".to_owned()),
            Verdict::Unknown(_) => return Err("the model cannot tell what followed".to_owned()),
        };

        self.infer_timers(deed);
        if self.is_excused(deed) {
            return Ok(());
        }
        if let Some(expected) = self.run_in_guild(deed) {
            return same("the reply", found, expected.map(|()| Vec::new()));
        }
        let expected = self.run(deed).map(|(value, chunk)| {
            let is_to_actor = matches!(
                deed.action,
                Action::Enter(..) | Action::Move(_) | Action::Craft
            );
            effects.push(Effect {
                position,
                chunk,
                tile: is_to_actor.then(|| self.people[&deed.visit].tile),
                actor: deed.visit,
                due: deed.due,
            });
            value
        });
        same("the reply", found, expected)
    }

    fn infer_timers(&mut self, deed: &Deed) {
        let expired = match (deed.action, deed.denial()) {
            (Action::Gather { vein }, None) => {
                let vein = self.vein_mut(vein);
                if vein.ore_left == 0 {
                    vein.ore_left = VEIN_ORE;
                }
                None
            }
            (Action::Accept { offer } | Action::Cancel { offer }, Some("no such offer")) => {
                Some(offer)
            }
            (Action::Offer { item, .. }, None) => {
                let seller = self.people.get(&deed.visit);
                seller.and_then(|seller| seller.offers.get(&item)).copied()
            }
            _ => None,
        };
        if let Some(offer) = expired.filter(|offer| self.may_have_expired(*offer, deed.settled)) {
            self.close(offer, self.offers[&offer].seller);
        }
    }

    /// Whether this is a denial that rests on something which the model does not follow exactly.
    fn is_excused(&self, deed: &Deed) -> bool {
        let Some(person) = self.people.get(&deed.visit) else {
            return false;
        };
        match deed.denial() {
            Some("not in the world") => person.may_be_gone,
            Some("too tired") => person.actions >= ACTIONS_TO_TIRE,
            Some("not your item") => person.stowed + person.offers.len() > PACK_ITEMS,
            Some("too many offers") => person.offers.len() >= MAX_OFFERS,
            _ => false,
        }
    }

    fn may_have_expired(&self, offer: u64, by: Moment) -> bool {
        (self.offers.get(&offer)).is_some_and(|offer| offer.sent + SHORTEST_OFFER <= by)
    }

    pub(super) fn vein(&self, vein: u64) -> Vein {
        self.veins.get(&vein).copied().unwrap_or(UNTOUCHED_VEIN)
    }

    fn vein_mut(&mut self, vein: u64) -> &mut Vein {
        self.veins.entry(vein).or_insert(UNTOUCHED_VEIN)
    }

    fn place(&mut self, chunk: Chunk) -> &mut Place {
        self.places.entry(chunk).or_default()
    }

    fn person(&mut self, visit: Visit) -> &mut Person {
        self.people.get_mut(&visit).expect("the player has entered")
    }
}

/// The sort is stable, so a deed comes before the views at its position, which already show it.
fn steps(notes: &Notes) -> Vec<(Option<Position>, Step<'_>)> {
    let deeds = (notes.deeds.iter()).map(|it| (it.verdict.position(), Step::Deed(it)));
    let turns = (notes.turns.iter()).map(|it| (Some(it.position), Step::Turn(it)));
    let samples = (notes.samples.iter()).map(|it| (Some(it.position), Step::Sample(it)));
    let lapses = (notes.lapses.iter()).map(|(visit, at)| (Some(*at), Step::Lapse(*visit)));
    let mut steps: Vec<_> = deeds.chain(samples).chain(turns).chain(lapses).collect();
    steps.sort_by_key(|(position, _)| *position);
    steps
}
