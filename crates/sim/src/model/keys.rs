//! Requests outside any session, and their receipts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use reprise_types::input::{Action, Attempt, Keyed, Packing, Throttled};
use reprise_types::limits::{KEY_RETENTION, MAX_KEY_LEAD};
use reprise_types::write::{Statement, Write};
use reprise_types::{ErrorCode, Features, Identity, Schema, Signature, Timestamp, probe};
use reprise_world::limits::{HORIZON_STEP, MAX_COUNTED_GAP, TICK_NOTE_INTERVAL};
use reprise_world::{attempt_of, hash_of_action};

use super::{Fate, Model, Source, Told};

pub(super) struct Receipt {
    action: Action,
    fate: Fate,
    /// That of its key, unless it was refused for being too far ahead.
    date: Option<Timestamp>,
    stage: Stage,
    /// Whether its request did not fit the module.
    is_misfit: bool,
}

enum Stage {
    Expiring(Timestamp),
    /// An administrator's, since its lifetime ended at this steady time. No run has enough of them to fill their room.
    Retained(Timestamp),
}

/// The latest dates of the keys that are refused if they have no receipt.
#[derive(Default)]
pub(super) struct Horizons {
    everyone: Option<Timestamp>,
    players: Option<Timestamp>,
    /// Every key with such a date that has ever been given a receipt, which no world could afford to keep.
    used: BTreeSet<(Identity, u128)>,
    /// The first of those to have been taken for new again.
    reused: Option<(Identity, u128)>,
    /// The time of a recent tick, and how much of the gaps between ticks is not steady time.
    last_tick: Timestamp,
    skipped: Duration,
}

impl Model {
    /// A misfit's receipt gives way to any other request.
    fn receipt_of(&self, keyed: &Keyed) -> Option<&Receipt> {
        let receipt = self.receipts.get(&(keyed.caller, keyed.key));
        receipt.filter(|it| !self.gives_way(it) || is_retry(&it.action, &keyed.action))
    }

    fn gives_way(&self, receipt: &Receipt) -> bool {
        receipt.is_misfit && Features::at(self.revision).misfits_leave_receipts
    }

    fn skip_gap(&mut self) {
        let stamps = self.receipts.values().filter_map(|it| match it.stage {
            Stage::Retained(since) => Some(since),
            Stage::Expiring(_) => None,
        });
        let Horizons {
            last_tick, skipped, ..
        } = &mut self.horizons;
        if let Some(newest) = stamps
            .max()
            .filter(|_| *last_tick + TICK_NOTE_INTERVAL <= self.time)
        {
            let gap = self.time.since((newest + *skipped).max(*last_tick));
            (*last_tick, *skipped) = (self.time, *skipped + gap.saturating_sub(MAX_COUNTED_GAP));
        }
    }

    pub(super) fn dated(&mut self, keyed: &Keyed, date: Timestamp, schema: Option<Arc<Schema>>) {
        let id = (keyed.caller, keyed.key);
        if !Features::at(self.revision).guards_late_retries || self.receipt_of(keyed).is_some() {
            return self.keyed(keyed, schema);
        }
        let horizons = &mut self.horizons;
        let own = horizons.players.filter(|_| !keyed.caller.is_owner());
        if Some(date) <= horizons.everyone.max(own) {
            if horizons.used.contains(&id) {
                probe::reached("sim: a retry comes after its receipt has been dropped");
            }
            let told = Told::Answered(Fate::NotRun(ErrorCode::KeyExpired));
            return self.step.told.push((keyed.origin, told));
        }

        horizons.reused = horizons.reused.or(horizons.used.get(&id).copied());
        let lead = date.since(self.time + MAX_KEY_LEAD);
        let day_before = date - KEY_RETENTION - HORIZON_STEP;
        if lead.is_zero()
            && keyed.caller.is_owner()
            && horizons.everyone < Some(day_before - HORIZON_STEP)
        {
            horizons.everyone = Some(day_before);
        }
        if lead > KEY_RETENTION * u32::from(keyed.caller.is_owner()) {
            self.keyed(&refused(keyed), schema);
            if let Some(receipt) = self.receipts.get_mut(&id) {
                receipt.is_misfit = is_misfit(&keyed.action);
            }
            return;
        }
        self.keyed(keyed, schema);
        let expiry = self.expiry() + lead;
        if let Some(receipt) = self.receipts.get_mut(&id) {
            (receipt.date, receipt.stage) = (Some(date), Stage::Expiring(expiry));
            self.horizons.used.insert(id);
        }
    }

    /// A key with a date that the rules have let through after it had been used, which they never should.
    pub(crate) fn reused_key(&self) -> Option<(Identity, u128)> {
        self.horizons.reused
    }

    pub(super) fn expire_receipts(&mut self, cutoff: Timestamp) {
        self.imports.retain(|_, it| it.expires > cutoff);
        let features = Features::at(self.revision);
        let mut retention = KEY_RETENTION;
        if features.retention_ignores_leaps {
            self.skip_gap();
            retention += MAX_COUNTED_GAP;
        }
        let skipped = self.horizons.skipped;
        self.receipts.retain(|&(caller, _), receipt| {
            let is_gateways = matches!(receipt.action, Action::Sent { digest: None, .. });
            let retains = features.guards_late_retries;
            let horizon = match receipt.stage {
                Stage::Expiring(at) if at > cutoff => return true,
                Stage::Expiring(_) if retains && caller.is_owner() && !is_gateways => {
                    probe::reached("sim: an administrator's receipt is retained");
                    receipt.stage = Stage::Retained(self.time - skipped);
                    return true;
                }
                Stage::Retained(since) if since >= cutoff - skipped - retention => return true,
                Stage::Expiring(_) => &mut self.horizons.players,
                Stage::Retained(_) => {
                    probe::reached("sim: a retained receipt is dropped");
                    &mut self.horizons.everyone
                }
            };
            *horizon = receipt.date.max(*horizon);
            false
        });
    }

    pub(super) fn keyed(&mut self, keyed: &Keyed, schema: Option<Arc<Schema>>) {
        let fate = match self.receipt_of(keyed) {
            Some(receipt) if is_retry(&receipt.action, &keyed.action) => receipt.fate.clone(),
            Some(_) => Fate::NotRun(ErrorCode::KeyReused),
            None if self.settled.contains(&keyed.key) => {
                probe::reached("sim: a call without a key is repeated by its gateway");
                Fate::NotRun(ErrorCode::Unknown)
            }
            None => {
                // Only a call is remembered by one bit. A write keeps its whole receipt.
                let is_unkeyed = matches!(keyed.action, Action::Sent { digest: None, .. })
                    && keyed.action.write().is_none();
                let source = match is_unkeyed {
                    true => Source::Unkeyed(keyed.key),
                    false => Source::Key(keyed.key),
                };
                let fate = match &keyed.action {
                    Action::Invoke(it)
                    | Action::Sent {
                        packing: Packing::Call(it),
                        ..
                    } => match self.admit_caller(keyed.caller) {
                        Ok(()) => self.invoke(it, keyed.caller, source),
                        Err(code) => Fate::NotRun(code),
                    },
                    Action::Publish { module, .. } => self.publish(module, schema),
                    &Action::SetQuota(bytes) => self.set_quota(bytes),
                    Action::Outside(_) => unreachable!("only the caravans deal with the outside"),
                    Action::FailedTimers(order) => self.dispose_of_timers(order),
                    Action::Sent {
                        packing: Packing::Unfit(error),
                        ..
                    } => {
                        let told = Told::Answered(Fate::NotRun(error.code));
                        return self.step.told.push((keyed.origin, told));
                    }
                    Action::Sent {
                        packing: Packing::NoLongerFit(error) | Packing::UnfitModule(error, _),
                        ..
                    } => Fate::NotRun(error.code),
                    Action::Sent {
                        packing: Packing::Write(write),
                        ..
                    } => self.write(write),
                    Action::Sent {
                        packing: staged @ Packing::Staged { .. },
                        ..
                    } => self.stage(staged),
                    Action::Restore(_) | Action::Import(_) | Action::Sent { .. } => {
                        unreachable!("no client asks for it")
                    }
                };
                if leaves_no_receipt(&keyed.action, &fate) {
                    return self.step.told.push((keyed.origin, Told::Answered(fate)));
                }
                if is_unkeyed && Features::at(self.revision).unkeyed_calls_keep_one_bit {
                    self.settled.insert(keyed.key);
                    return self.step.told.push((keyed.origin, Told::Answered(fate)));
                }
                let receipt = Receipt {
                    action: keyed.action.clone(),
                    fate: fate.clone(),
                    date: None,
                    is_misfit: is_misfit(&keyed.action),
                    stage: Stage::Expiring(self.expiry()),
                };
                self.receipts.insert((keyed.caller, keyed.key), receipt);
                fate
            }
        };
        self.step.told.push((keyed.origin, Told::Answered(fate)));
    }

    /// Whether an upgrade has changed one of a write's tables since a gateway planned it.
    /// Such a write must not run, and must leave no receipt, so that it can be planned again.
    fn has_stale_plan(&self, write: &Write) -> bool {
        let schema = self.state.schema();
        let has_changed = |name: &str, planned: Signature| {
            let table = schema.table_id(name).map(|id| schema.table(id));
            table.map(Signature::of_table) != Some(planned)
        };
        let is_stale = |statement: &Statement| {
            let mut subqueries = statement.subqueries.iter();
            has_changed(&statement.table, statement.signature)
                || subqueries.any(|it| has_changed(&it.table, it.signature))
        };
        self.upgrades > 0 && write.statements.iter().any(is_stale)
    }

    /// The game's model reads the text, so the plan that was logged is checked too.
    fn write(&mut self, write: &Write) -> Fate {
        if self.has_stale_plan(write) {
            probe::reached("sim: an upgrade overtakes a write by SQL");
            return Fate::NotRun(ErrorCode::Unavailable);
        }
        let mut after = self.state.clone();
        let counts: Option<Vec<u64>> = write
            .sql
            .split(';')
            .map(|it| self.game.write(&mut after, it))
            .collect();
        match counts {
            None => Fate::NotRun(ErrorCode::BadArguments),
            Some(_) if self.outgrows_room(None, &after) => Fate::NotRun(ErrorCode::TooLarge),
            Some(counts) => {
                self.state = after;
                Fate::Ran(
                    self.position,
                    Ok(reprise_types::Data::to_packed(&counts).into()),
                )
            }
        }
    }

    /// What a retry with this key would be told, while there is a receipt.
    pub(crate) fn receipt(&self, caller: Identity, key: u128) -> Option<&Fate> {
        self.receipts.get(&(caller, key)).map(|it| &it.fate)
    }

    pub(super) fn throttle(&mut self, throttled: &Throttled) {
        let code = ErrorCode::Throttled;
        match throttled.attempt {
            Attempt::Call(ref call) => self.call(call, true),
            Attempt::Request { origin, key, .. } => {
                let caller = throttled.caller;
                let fate = self
                    .receipts
                    .get(&(caller, key))
                    .filter(|it| !self.gives_way(it))
                    .map_or(Fate::NotRun(code), |it| {
                        let action = it.action.clone();
                        let first = Keyed {
                            origin,
                            caller,
                            key,
                            action,
                        };
                        match attempt_of(&first) == throttled.attempt {
                            true => it.fate.clone(),
                            false => Fate::NotRun(ErrorCode::KeyReused),
                        }
                    });
                self.step.told.push((origin, Told::Answered(fate)));
            }
            Attempt::Sent {
                origin,
                key,
                hashes,
            } => {
                let fate = match self.receipts.get(&(throttled.caller, key)) {
                    Some(Receipt {
                        action: Action::Sent { digest, .. },
                        fate,
                        ..
                    }) if *digest == hashes.digest => fate.clone(),
                    Some(it) if self.gives_way(it) => Fate::NotRun(code),
                    Some(_) => Fate::NotRun(ErrorCode::KeyReused),
                    None if self.settled.contains(&key) => Fate::NotRun(ErrorCode::Unknown),
                    None => Fate::NotRun(code),
                };
                self.step.told.push((origin, Told::Answered(fate)));
            }
            Attempt::Attach(to) => self.step.told.push((to, Told::Rejected(code))),
        }
    }
}

fn is_misfit(action: &Action) -> bool {
    matches!(
        action,
        Action::Sent {
            packing: Packing::NoLongerFit(_) | Packing::UnfitModule(..),
            ..
        }
    )
}

/// No caller here spells one request in two ways.
fn is_retry(first: &Action, later: &Action) -> bool {
    let publish = |action: &Action| match action {
        Action::Publish { destroy, .. } => Some((Some(hash_of_action(action)), destroy.clone())),
        Action::Sent {
            digest,
            packing: Packing::UnfitModule(_, destroy),
        } => Some((*digest, destroy.clone())),
        _ => None,
    };
    match (first, later) {
        (
            Action::Sent {
                packing: Packing::UnfitModule(..),
                ..
            },
            _,
        ) => publish(first) == publish(later),
        (Action::Sent { digest, .. }, Action::Sent { digest: other, .. }) => digest == other,
        (Action::Publish { .. }, Action::Sent { digest, .. }) => {
            *digest == Some(hash_of_action(first))
        }
        _ => first == later,
    }
}

/// A request that is answered as one is whose key is dated too far ahead. Only calls have dated keys here.
fn refused(keyed: &Keyed) -> Keyed {
    let mut keyed = keyed.clone();
    if let Action::Sent { packing, .. } = &mut keyed.action
        && !matches!(packing, Packing::Unfit(_))
    {
        *packing = Packing::NoLongerFit(ErrorCode::KeyExpired.because(""));
    }
    keyed
}

/// A receipt of these refusals would refuse the attempt that is to follow.
fn leaves_no_receipt(action: &Action, fate: &Fate) -> bool {
    *fate == Fate::NotRun(ErrorCode::OutdatedClient)
        || action.write().is_some() && *fate == Fate::NotRun(ErrorCode::Unavailable)
}
