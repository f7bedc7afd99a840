//! An administrator's `INSERT`, `UPDATE` and `DELETE`, which are planned here and run by the world.

use reprise_actor::Ticket;
use reprise_query::Execution;
use reprise_types::input::Packing;
use reprise_types::{Answer, Data, Error, ErrorCode, Features, Type, WorldId};
use serde_json::{Value as Json, json};

use crate::by_name::Packed;
use crate::steps::Stepped;
use crate::{Api, PendingRequest, describe};

impl Api<'_> {
    pub(crate) fn write(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        sql: &str,
        arguments: &[Execution],
    ) -> Stepped {
        if !self.features_of(world).sql_writes {
            return Err(ErrorCode::Unavailable.because(format!(
                "writing by SQL needs revision {}, which the world has yet to reach",
                Features::SINCE.sql_writes
            )));
        }
        let packed = self.pack_write(world, pending, sql, arguments);
        let packed = packed.or_else(|error| self.pack_refusal(world, pending, error))?;
        self.propose_packed(world, ticket, pending, packed)
    }

    fn pack_write(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
        sql: &str,
        arguments: &[Execution],
    ) -> Packed {
        let write = self
            .catalog(world, pending)?
            .write(sql, arguments, pending.caller)?;
        self.require_nonce(pending, "change its rows")?;
        Ok((Packing::Write(write), Type::UNIT))
    }
}

pub(crate) fn describe_answer(answer: &Answer) -> Result<Json, Error> {
    let answer = describe::answer(answer, &Vec::<u64>::ty())?;
    Ok(json!({"position": answer["position"], "rows": [], "affected": answer["value"]}))
}
