//! The ceilings and quotas that the operator has granted, which no token can raise for itself.
//!
//! They are kept in the directory, so deleting a world sheds none. A world enforces its own quota,
//! and is told it before it takes a first module.

use reprise_actor::{RequestKind, Ticket};
use reprise_auth::revoked;
use reprise_directory::{self as directory, Grant};
use reprise_sandbox::Module;
use reprise_types::input::{Action, Input, Restoration};
use reprise_types::{Error, ErrorCode, Identity, Type, WorldId};

use crate::Api;
use crate::steps::Stepped;
use crate::{PendingRequest, Wait};

const AMPLE_QUOTA_BYTES: u64 = 1 << 50;

/// Fails if a module, or the ceiling that is asked for, is over a token's ceiling. Nor may the module declare more
/// memory than the token's worlds may have for their rows.
pub(crate) fn check_granted(
    grant: &Grant,
    module: &Module,
    asked_us: Option<u32>,
) -> Result<(), Error> {
    let (ceiling_us, reducers) = (grant.ceiling_us, module.schema().reducers.iter());
    let wanted = reducers.map(|it| it.budget_us).chain([asked_us]).flatten();
    if let Some(wanted_us) = wanted.max().filter(|&wanted_us| wanted_us > ceiling_us) {
        return Err(ErrorCode::Forbidden.because(format!(
            "this token's ceiling is {ceiling_us} µs, and that needs {wanted_us}; lower the \
             budget, or ask for a token with a higher `--ceiling-us`"
        )));
    }
    match module.declared_memory_bytes().zip(grant.quota_bytes) {
        Some((declared, quota)) if declared as u64 > quota => Err(ErrorCode::Forbidden.because(format!(
            "this token's quota is {quota} bytes, and the module declares {declared} of memory; lower \
             `memory_mib`, or ask for a token with a larger quota"
        ))),
        _ => Ok(()),
    }
}

impl Api<'_> {
    /// The step that tells a world with no module its quota, if it needs telling.
    pub(crate) fn impose_quota(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
    ) -> Option<Stepped> {
        if pending.has_kept_quota || self.host.route(world).catalog().is_some() {
            return None;
        }
        let mut bytes = match self.quota_of(pending) {
            Ok(None) if !self.awaits_restore(world) => return None,
            Ok(bytes) => bytes,
            Err(error) => return Some(Err(error)),
        };
        // A world may have been over its quota, and the owner brings all its rows back even so. It is told the true
        // quota again before it opens, even if that is only the nodes' own.
        let is_first_step = matches!(
            pending.kind,
            RequestKind::Restore {
                step: Restoration::Begin { .. },
                ..
            }
        );
        if is_first_step && pending.caller == Identity::OWNER && self.awaits_restore(world) {
            bytes = bytes.max(Some(AMPLE_QUOTA_BYTES));
        }
        let set = Action::SetQuota(bytes);
        Some(self.propose(world, ticket, pending, set, Type::UNIT))
    }

    /// What a new world's quota will be, and so the most room that its creator may have kept for it.
    pub(crate) fn quota_to_come(&self, pending: &PendingRequest) -> Result<u64, Error> {
        let bytes = self.quota_of(pending)?;
        Ok(bytes.unwrap_or(self.process.config.tuning.quota_bytes))
    }

    /// The name's own, or else the token's.
    fn quota_of(&self, pending: &PendingRequest) -> Result<Option<u64>, Error> {
        let granted = self.grant_behind(pending)?.and_then(|it| it.quota_bytes);
        Ok(directory::quota(self.directory.tables(), &pending.name).or(granted))
    }

    /// The directory is told first, so that no answer is given for a quota that could be shed.
    pub(crate) fn set_quota(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        bytes: Option<u64>,
    ) -> Stepped {
        let (world, action) = match pending.has_kept_quota {
            false => {
                let keep = directory::set_quota(&pending.name, bytes);
                (WorldId::DIRECTORY, Action::Invoke(keep))
            }
            true => (world, Action::SetQuota(bytes)),
        };
        self.propose(world, ticket, pending, action, Type::UNIT)
    }

    /// The cluster's owner has no grant, and needs none.
    pub(crate) fn grant_behind(&self, pending: &PendingRequest) -> Result<Option<Grant>, Error> {
        let grant =
            |_| directory::grant_to(self.directory.tables(), pending.caller).ok_or_else(revoked);
        pending.caller.administrator_number().map(grant).transpose()
    }
}

impl PendingRequest {
    /// Whether the input that it is waiting for only prepares the way, by recording a quota.
    pub(crate) fn is_keeping_quota(&self) -> bool {
        let Wait::Answer { world, input, .. } = &self.wait else {
            return false;
        };
        match self.kind {
            RequestKind::SetQuota { .. } => *world == WorldId::DIRECTORY,
            _ => {
                matches!(input.decoded(), Some(Input::Keyed(it)) if matches!(it.action, Action::SetQuota(_)))
            }
        }
    }
}
