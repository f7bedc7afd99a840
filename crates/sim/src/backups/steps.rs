//! The steps of a restore that are left to send, and what to make of their answers.

use std::collections::VecDeque;

use reprise_node::RequestKind;
use reprise_types::input::Restoration;
use reprise_types::probe::reached;
use reprise_types::{Digest, Error, ErrorCode, Position};
use reprise_world::World;
use serde_json::Value as Json;

use crate::checks::{Checked, Checker, History, Promise, require};

#[derive(Clone)]
pub(crate) struct Steps {
    /// The new world's.
    pub(crate) name: &'static str,
    /// That of the state which it must open with.
    pub(crate) hash: Digest,
    /// That state's rows and indexes.
    bytes: u64,
    pub(crate) left: VecDeque<Restoration>,
    pub(crate) is_second_try: bool,
}

pub(crate) enum Headway {
    /// The step is to be sent again in time, unless it was refused and none is left.
    None,
    Step,
    /// That was the last, and the world is open.
    Opened,
}

impl Steps {
    pub(crate) fn new(name: &'static str, state: &World, left: VecDeque<Restoration>) -> Self {
        Self {
            name,
            hash: state.hashes().state,
            bytes: state.tables().logical_bytes() + state.tables().index_bytes(),
            left,
            is_second_try: false,
        }
    }

    /// A repeat of a step has the same key, and a second try has new ones.
    pub(crate) fn next(&self) -> Option<RequestKind> {
        let step = self.left.front()?.clone();
        let prefix = if self.is_second_try { "again-" } else { "" };
        let key = Some(format!("{prefix}{}", self.left.len()));
        Some(RequestKind::Restore { step, key })
    }

    /// Whether this refuses a step of the first try for its hash, or for want of a beginning, in a world
    /// that has given up inputs.
    pub(crate) fn is_undone_by_a_loss(&self, error: &Error, checker: &Checker) -> bool {
        !self.is_second_try
            && ["its hash came out as", "belongs to no restore"]
                .iter()
                .any(|it| error.message.contains(it))
            && self.history_after_a_loss(checker).is_some()
    }

    /// The new world's, if an accepted loss has taken inputs from it. They can only be of this restore's time,
    /// since the restore made the world.
    fn history_after_a_loss<'a>(&self, checker: &'a Checker) -> Option<&'a History> {
        let is_new_world = |it: &(_, usize)| checker.histories[it.1].name == self.name;
        let (world, realm) = checker
            .worlds()
            .filter(is_new_world)
            .max_by_key(|it| it.1)?;
        let revived = checker.sequels(realm).next()?;
        let has_lost = revived.sequel.as_ref()?.inherits < checker.histories[realm].position();
        (checker.ledger.is_forfeit(world) && has_lost).then_some(revived)
    }

    /// Takes the answer to the [next](Self::next) step.
    pub(crate) fn on_answer(
        &mut self,
        answer: Result<Json, Error>,
        checker: &Checker,
    ) -> Checked<Headway> {
        let Self { name, hash, .. } = *self;
        let histories = match self.is_second_try {
            true => Vec::from_iter(self.history_after_a_loss(checker)),
            false => Vec::from_iter(checker.histories.iter().filter(|it| it.name == name)),
        };
        let mut histories = histories.into_iter();
        let position = match answer {
            Ok(answer) => Position(answer["position"].as_u64().unwrap_or_default()),
            Err(error) if error.code.is_transient() || error.code == ErrorCode::Unknown => {
                return Ok(Headway::None);
            }
            // A quota or a cap may be too small. And once a step's receipt has expired, a repeat of it can begin
            // the restore afresh or find the world open.
            Err(error) => {
                reached("sim: a step of a restore is refused");
                self.left.clear();
                require!(
                    Promise::Backup,
                    error.message.contains("quota")
                        || histories.any(|it| {
                            it.receipt_ages.has_expired_any()
                                || error.message.contains("nearly full")
                                    && it.restore_caps.iter().any(|&cap| cap < self.bytes)
                        }),
                    "a step of a restore fails: {error}"
                );
                return Ok(Headway::None);
            }
        };
        self.left.pop_front();
        if !self.left.is_empty() {
            return Ok(Headway::Step);
        }
        let opened_with = histories.next_back().and_then(|it| it.hashes_at(position));
        require!(
            Promise::Backup,
            opened_with.is_some_and(|it| it.state == hash),
            "a world with the hash {hash} opens as `{name}` at position {position} with {opened_with:x?}"
        );
        Ok(Headway::Opened)
    }
}
