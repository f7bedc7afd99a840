//! Requests outside any session, and their receipts.

use std::sync::Arc;

use reprise_types::input::{Action, Attempt, Keyed, Packing, Throttled};
use reprise_types::{ErrorCode, Features, Identity, Schema, Timestamp, probe};
use reprise_world::{attempt_of, hash_of_action};

use super::{Fate, Model, Source, Told};

pub(super) struct Receipt {
    action: Action,
    fate: Fate,
    pub(super) expires: Timestamp,
}

impl Model {
    pub(super) fn keyed(&mut self, keyed: &Keyed, schema: Option<Arc<Schema>>) {
        let fate = match self.receipts.get(&(keyed.caller, keyed.key)) {
            Some(receipt) if is_retry(&receipt.action, &keyed.action) => receipt.fate.clone(),
            Some(_) => Fate::NotRun(ErrorCode::KeyReused),
            None if self.settled.contains(&keyed.key) => {
                probe::reached("sim: a call without a key is repeated by its gateway");
                Fate::NotRun(ErrorCode::Unknown)
            }
            None => {
                let is_unkeyed = matches!(keyed.action, Action::Sent { digest: None, .. });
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
                    Action::Sent {
                        packing: Packing::Unfit(error),
                        ..
                    } => {
                        let told = Told::Answered(Fate::NotRun(error.code));
                        return self.step.told.push((keyed.origin, told));
                    }
                    Action::Sent {
                        packing: Packing::NoLongerFit(error),
                        ..
                    } => Fate::NotRun(error.code),
                    Action::Restore(_) | Action::Import(_) | Action::Sent { .. } => {
                        unreachable!("no client asks for it")
                    }
                };
                if fate == Fate::NotRun(ErrorCode::OutdatedClient) {
                    return self.step.told.push((keyed.origin, Told::Answered(fate)));
                }
                if is_unkeyed && Features::at(self.revision).unkeyed_calls_keep_one_bit {
                    self.settled.insert(keyed.key);
                    return self.step.told.push((keyed.origin, Told::Answered(fate)));
                }
                let receipt = Receipt {
                    action: keyed.action.clone(),
                    fate: fate.clone(),
                    expires: self.expiry(),
                };
                self.receipts.insert((keyed.caller, keyed.key), receipt);
                fate
            }
        };
        self.step.told.push((keyed.origin, Told::Answered(fate)));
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

/// No caller here spells one request in two ways.
fn is_retry(first: &Action, later: &Action) -> bool {
    match (first, later) {
        (Action::Sent { digest, .. }, Action::Sent { digest: other, .. }) => digest == other,
        (Action::Publish { .. }, Action::Sent { digest, .. }) => {
            *digest == Some(hash_of_action(first))
        }
        _ => first == later,
    }
}
