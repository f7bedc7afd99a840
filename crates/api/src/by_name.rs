//! Requests whose values come by name, as JSON, and so mean the same under any module.
//!
//! An attempt is packed by the schema that this gateway has. If an upgrade gets to the log first, the
//! world passes the attempt over, and it is packed again.

use reprise_actor::{Publication, RequestKind, Ticket};
use reprise_types::input::{Action, Invocation, Packing, Staging};
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Type, WorldId, json};
use reprise_world::edit::empty_replacement;
use reprise_world::limits::{EXPIRY_STEP, MAX_REFUSAL_BYTES};

use crate::Api;
use crate::limits::SMALL_TYPE_BYTES;
use crate::steps::Stepped;
use crate::{PendingRequest, Step, Wait};

/// A request as it is logged, and the type of its result.
pub(crate) type Packed = Result<(Packing, Type), Error>;

impl Api<'_> {
    pub(crate) fn call(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
    ) -> Stepped {
        let packed = self.pack_call(world, pending);
        let packed = packed.or_else(|error| self.pack_refusal(world, pending, error))?;

        // All HTTP calls count as one sender's, since a sender can make them on any gateway.
        let (route, tuning) = (self.host.route(world), &self.process.config.tuning);
        route.check_time(pending.caller, route.requests_in_flight(), tuning, self.now)?;
        self.propose_call(world, ticket, pending, packed)
    }

    /// If its address has no room for a receipt, the world is still asked whether it is a retry.
    fn propose_call(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        (mut packing, returns): (Packing, Type),
    ) -> Stepped {
        let mut reserved = None;
        if let (
            RequestKind::Call { key: Some(_), .. },
            Packing::Call(_) | Packing::NoLongerFit(_),
        ) = (&pending.kind, &packing)
        {
            let caller = pending.awaited.recipient().principal();
            let is_large = may_be_large(&returns);
            reserved = (self.process.addresses).admit_call(world, caller, is_large, self.now);
            if reserved.is_none() {
                let problem = "the receipts of recent HTTP calls from your address take too much room; \
                               use a WebSocket";
                let error = ErrorCode::Throttled.because(problem);
                packing = Packing::Unfit(error.retry_after(EXPIRY_STEP));
            }
        }
        let mut step = self.propose_packed(world, ticket, pending, (packing, returns))?;
        if let Step::Wait(Wait::Answer { reservation, .. }) = &mut step {
            *reservation = reserved;
        }
        Ok(step)
    }

    /// The world has passed over the request's call, under a module that this gateway has by now.
    pub(crate) fn call_again(&mut self, world: WorldId, mut pending: PendingRequest) {
        let Wait::Answer {
            input, is_repeated, ..
        } = &pending.wait
        else {
            unreachable!("it has just been answered")
        };
        reached("node: a call is packed again after an upgrade");
        let was_repeated = *is_repeated;
        if let Some(keyed) = input.decoded().and_then(|it| it.keyed()) {
            pending.earlier_key = Some(keyed.key);
        }

        // A repeat of the earlier attempt may be answered too, and may run if its module comes back.
        let ticket = self.host.issue_ticket();
        let packed = match self.pack_call(world, &pending) {
            Err(error) if error.code != ErrorCode::Overloaded => {
                Ok((Packing::NoLongerFit(brief(error)), Type::UNIT))
            }
            packed => packed,
        };
        let mut stepped = packed.and_then(|it| self.propose_packed(world, ticket, &pending, it));
        match &mut stepped {
            Ok(Step::Wait(Wait::Answer { is_repeated, .. })) => *is_repeated = was_repeated,
            Err(error) if was_repeated => error.code = ErrorCode::Unknown,
            _ => {}
        }
        self.act_on(ticket, pending, stepped);
    }

    fn pack_call(&mut self, world: WorldId, pending: &PendingRequest) -> Packed {
        let RequestKind::Call {
            reducer: name,
            arguments,
            ..
        } = &pending.kind
        else {
            unreachable!("only a call is packed as one")
        };
        let catalog = self.catalog(world, pending)?;
        let id = catalog.schema().callable(name, pending.caller)?;
        let reducer = catalog.schema().reducer(id);
        let call = Invocation {
            reducer: name.clone(),
            arguments: json::pack_arguments_text(reducer, arguments)?,
        };
        let bytes = call.arguments.len() + reducer.returns.footprint();
        self.take_room(world, pending, bytes)?;
        let call = call.signed(self.host.route(world).signatures()[usize::from(id.0)]);
        Ok((Packing::Call(call), reducer.returns.clone()))
    }

    /// A request that the newest schema refuses may be the retry of one that fitted another. Only the world can tell
    /// whether that has run, and make sure that it never does otherwise.
    pub(crate) fn pack_refusal(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
        error: Error,
    ) -> Packed {
        let has_key = matches!(
            pending.kind,
            RequestKind::Call { key: Some(_), .. }
                | RequestKind::Import { key: Some(_), .. }
                | RequestKind::Write { key: Some(_), .. }
                | RequestKind::Publish(Publication { key: Some(_), .. })
        );
        let is_unfit = !matches!(error.code, ErrorCode::UnknownWorld | ErrorCode::Overloaded);
        if !has_key || pending.synced != Some(world) || !is_unfit {
            return Err(error);
        }
        // What puts these right is no part of the request's digest.
        let wants_consent = error.code == ErrorCode::NonceRequired || error == empty_replacement();
        let is_final = self.features_of(world).misfits_leave_receipts
            && !error.code.is_transient()
            && !wants_consent;
        let error = brief(error);
        let packing = match &pending.kind {
            RequestKind::Publish(it) if is_final => Packing::UnfitModule(error, it.destroy.clone()),
            _ if is_final => Packing::NoLongerFit(error),
            _ => Packing::Unfit(error),
        };
        Ok((packing, Type::UNIT))
    }

    pub(crate) fn propose_packed(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        (packing, returns): (Packing, Type),
    ) -> Stepped {
        let digest = pending.digest();
        let action = Action::Sent { digest, packing };
        self.propose(world, ticket, pending, action, returns)
    }
}

impl PendingRequest {
    /// What a receipt knows it by, if its key is the caller's own.
    pub(crate) fn digest(&self) -> Option<u128> {
        *self.digest.get_or_init(|| self.find_digest())
    }

    fn find_digest(&self) -> Option<u128> {
        match &self.kind {
            RequestKind::Call {
                reducer,
                arguments,
                key: Some(_),
            } => Some(digest(("call", reducer), arguments)),
            RequestKind::Write {
                sql,
                arguments,
                key: Some(_),
            } => Some(digest(
                ("write", sql),
                serde_json::json!(arguments).to_string().as_bytes(),
            )),
            RequestKind::Import {
                table,
                rows,
                options,
                staged,
                key: Some(_),
            } => {
                let mut verb = if options.is_whole {
                    "replace"
                } else {
                    "import"
                }
                .to_owned();
                verb.extend(options.may_overwrite.then_some(" overwriting"));
                verb.extend(options.columns.as_ref().map(|it| format!(" {it:?}")));
                let step = match staged {
                    None => String::new(),
                    Some((id, Staging::Part(before))) => format!(" {id} part {before}"),
                    Some((id, Staging::Apply(before))) => format!(" {id} apply {before}"),
                    Some((id, Staging::Discard)) => format!(" {id} discard"),
                };
                Some(digest((&format!("{verb}{step}"), table), rows))
            }
            _ => None,
        }
    }
}

fn may_be_large(ty: &Type) -> bool {
    match ty {
        Type::String | Type::Bytes | Type::List(_) => true,
        Type::Option(inner) => may_be_large(inner),
        Type::Struct(fields) | Type::Enum(fields) => {
            ty.footprint() > SMALL_TYPE_BYTES || fields.iter().any(|it| may_be_large(&it.ty))
        }
        _ => false,
    }
}

/// Short enough to log, though it may quote a type of any size.
fn brief(mut error: Error) -> Error {
    let end = error.message.floor_char_boundary(MAX_REFUSAL_BYTES);
    error.message.truncate(end);
    error
}

/// A hash of what a caller sent, whatever its spacing and the order of its names.
fn digest((verb, name): (&str, &str), text: &[u8]) -> u128 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{verb} {name:?}").as_bytes());
    let hash = hasher.update(&json::canonical(text)).finalize();
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"))
}
