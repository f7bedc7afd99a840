//! The import by which a module learns of its surroundings and asks for things to be sent.

use std::sync::Arc;

use reprise_types::outside::{
    MAX_DESTINATION_BYTES, MAX_REQUEST_BYTES, Outcome, Request, Response, Target, operation,
};
use reprise_types::{
    Account, Bytes, Data, Failure, FailureKind, Features, Schema, Trigger, abi, wire,
};
use wasmtime::{Caller, Linker};

use super::Host;
use super::guest::{Guest, Span};
use crate::limits::MAX_REQUESTS;
use crate::price;
use crate::verdict::misuse;

/// What a world tells its module. It is replicated state, so every copy says the same.
pub trait Surroundings: Send + Sync {
    /// The world's name.
    fn name(&self) -> &str;
    /// One of its settings.
    fn setting(&self, name: &str) -> Option<&str>;
    /// Whether it has a secret of this name.
    fn has_secret(&self, name: &str) -> bool;
    /// Fails unless an outbox of this `capacity` has room for so many more requests and bytes for a destination.
    fn check_room(
        &self,
        destination: &str,
        count: usize,
        bytes: usize,
        capacity: u64,
    ) -> Result<(), String>;
}

/// What one call is told of the outside, and what it asks for.
#[derive(Default)]
pub struct OutsideCall {
    /// A migration function has none.
    pub surroundings: Option<Arc<dyn Surroundings>>,
    /// What the outbox may weigh.
    pub outbox_capacity: u64,
    /// The world whose message or outcome is being taken.
    pub sender: Option<String>,
    /// The caller's packed `Option<Account>`, if the world knows it.
    pub account: Option<Bytes>,
    /// What is to be sent if the call commits.
    pub requests: Vec<Request>,
    /// What those take, encoded.
    pub bytes: usize,
}

pub(super) fn define(linker: &mut Linker<Host>) -> wasmtime::Result<()> {
    let import = |caller: Caller<'_, Host>, operation, argument, length, out, room| {
        super::serve(caller, "outside", |host, guest| {
            host.outside(guest, operation, (argument, length), (out, room))
        })
    };
    linker.func_wrap(abi::IMPORTS, "outside", import).map(drop)
}

impl Host {
    fn outside(
        &mut self,
        guest: &mut Guest<'_>,
        operation: u32,
        argument: Span,
        (out, room): Span,
    ) -> Result<i32, Failure> {
        if operation == operation::BUDGET_LEFT && Features::at(self.revision).tells_budget {
            return Ok(self.budget_left(guest) as i32);
        }
        guest.pay(price::SEEK)?;
        let call = self.outside.as_deref_mut();
        let Some((surroundings, call)) = call.and_then(|it| Some((it.surroundings.clone()?, it)))
        else {
            return Err(misuse("reached for the outside, which only a reducer may"));
        };
        let (refusal, part);
        let answer = match operation {
            operation::WORLD_NAME => Some(surroundings.name()),
            operation::SENDER => call.sender.as_deref(),
            operation::ACCOUNT => {
                part = call.account_part(guest, argument, self.store.tables().schema())?;
                part.as_deref()
            }
            operation::SETTING => {
                surroundings.setting(&String::from_utf8_lossy(guest.read(argument)?))
            }
            operation::SEND if argument.1 as usize > MAX_REQUEST_BYTES => {
                refusal = Some(format!(
                    "a message or a call may take at most {MAX_REQUEST_BYTES} bytes"
                ));
                refusal.as_deref()
            }
            operation::SEND => {
                guest.pay(price::REQUEST + i64::from(argument.1) * price::REQUEST_BYTE)?;
                let request = wire::decode(guest.read(argument)?).map_err(|it| it.to_string());
                let request = request.and_then(|it| check(it, self.store.tables().schema()));
                let request =
                    request.map_err(|it| misuse(format_args!("sent a bad request: {it}")))?;
                refusal = call.add(request, argument.1 as usize, &*surroundings).err();
                refusal.as_deref()
            }
            _ => {
                return Err(misuse(
                    "asked the outside for something that does not exist",
                ));
            }
        };
        let Some(answer) = answer else {
            return Ok(abi::MISSING);
        };
        if answer.len() <= room as usize {
            guest.write(out as usize, answer.as_bytes())?;
        }
        Ok(answer.len() as i32)
    }
}

impl OutsideCall {
    /// A player who has signed in is never passed off as a guest, so this fails if their account is unknown.
    fn account_part(
        &self,
        guest: &mut Guest<'_>,
        argument: Span,
        schema: &Schema,
    ) -> Result<Option<String>, Failure> {
        if !schema.connect_takes_account() {
            return Err(misuse(
                "read an account, but accounts are kept only if `connect` takes one",
            ));
        }
        let packed = self.account.as_ref().ok_or_else(|| Failure {
            kind: FailureKind::Error,
            message: "an upgrade has just begun to take accounts; try again".to_owned(),
        })?;
        guest.pay(packed.len() as i64 * price::REQUEST_BYTE)?;
        let number = u16::from_packed(guest.read(argument)?).map_err(misuse)?;
        let account = Option::<Account>::from_packed(packed).map_err(misuse)?;
        Ok(account.and_then(|it| it.part(number)))
    }

    /// These refusals can come of a player's text or of bad luck, so the module may handle them.
    fn add(
        &mut self,
        request: Request,
        bytes: usize,
        world: &dyn Surroundings,
    ) -> Result<(), String> {
        let destination = request.target.destination();
        let (is_sound, kind) = match &request.target {
            Target::World { name, .. } => {
                (!name.is_empty() && !name.contains('/'), "a world's name")
            }
            Target::Http(_) => {
                let has_scheme = ["http://", "https://"]
                    .iter()
                    .any(|it| destination.starts_with(it));
                (has_scheme, "an http:// or https:// URL")
            }
        };
        if !is_sound || destination.len() > MAX_DESTINATION_BYTES {
            return Err(format!("`{destination:.64}` is not {kind}"));
        }
        if let Target::Http(call) = &request.target
            && let Some(unset) = call.secrets.iter().find(|it| !world.has_secret(&it.secret))
        {
            return Err(format!(
                "there is no secret `{:.64}`; set it with `reprise secret set`",
                unset.secret
            ));
        }
        if self.requests.len() == MAX_REQUESTS {
            return Err(format!(
                "one transaction may send at most {MAX_REQUESTS} messages and calls"
            ));
        }
        world.check_room(
            destination,
            self.requests.len() + 1,
            self.bytes + bytes,
            self.outbox_capacity,
        )?;
        self.bytes += bytes;
        self.requests.push(request);
        Ok(())
    }
}

/// An outcome that no reducer could take is a mistake that must show before anything is sent.
fn check(request: Request, schema: &Schema) -> Result<Request, String> {
    request.check()?;
    let Some(name) = &request.then else {
        return Ok(request);
    };
    let (outcome, words) = match request.target {
        Target::World { .. } => (<Outcome>::ty(), "a message"),
        Target::Http(_) => (Outcome::<Response>::ty(), "an HTTP call"),
    };
    let reducer = schema.reducer(schema.triggered(name, Trigger::Outcome)?);
    let ty = &request.value.ty;
    match reducer
        .parameters
        .iter()
        .map(|it| &it.ty)
        .eq([ty, &outcome])
    {
        true => Ok(request),
        false => Err(format!(
            "`{name}` must take {:.200} and the outcome of {words}",
            ty.to_string()
        )),
    }
}
