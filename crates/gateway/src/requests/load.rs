//! The requests that put rows into a world without a reducer: an import, and a step of a restore.

use reprise_actor::{RequestKind, Ticket};
use reprise_directory::{self as directory, Duty};
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Import, Packing, Restoration, Staging};
use reprise_types::{ErrorCode, Field, Identity, TableKind, Type, WorldId, json};

use super::PendingRequest;
use super::by_name::Packed;
use super::steps::Stepped;
use crate::Gateway;
use crate::limits::{MAX_IMPORT_BYTES, MEMORY_PER_STAGED_BYTE};

impl Gateway {
    pub(super) fn import(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        sent: (&str, &[u8], bool),
    ) -> Stepped {
        let packed = self.pack_import(world, pending, sent);
        let packed = packed.or_else(|error| pending.look_for_receipt(world, error))?;
        self.propose_packed(world, ticket, pending, packed)
    }

    fn pack_import(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
        (name, rows, is_whole): (&str, &[u8], bool),
    ) -> Packed {
        let catalog = self.catalog(world, pending)?;
        let schema = catalog.schema();
        let table = schema.table_id(name).map(|id| schema.table(id));
        let table = (table.filter(|it| it.kind != TableKind::Events)).ok_or_else(|| {
            ErrorCode::BadArguments.because(format!("there is no stored table `{name:.64}`"))
        })?;
        let rows = json::pack_rows_text(&table.columns, rows, MAX_IMPORT_BYTES)?;
        let row_bytes = rows.iter().map(|row| size_of_val(row) + row.len());
        let column_bytes = table.columns.iter().map(Field::footprint);
        self.take_room(world, pending, row_bytes.chain(column_bytes).sum())?;
        let import = Import {
            table: name.to_owned(),
            columns: reprise_world::import_columns(&table.columns),
            rows,
            is_whole,
        };
        let packing = match pending.kind {
            RequestKind::Import {
                staged: Some((id, step)),
                ..
            } => Packing::Staged {
                id,
                step,
                room_bytes: self.room_for_import(world, pending.caller, step),
                import,
            },
            _ => Packing::Import(import),
        };
        Ok((packing, Type::UNIT))
    }

    /// Every copy must hold the whole transaction, so the smallest node that may vote decides.
    /// A caller who has taken their share of one may add no part, but their imports may still end.
    fn room_for_import(&self, world: WorldId, caller: Identity, step: Staging) -> u64 {
        let servers = self.directory.servers(world);
        let nodes =
            servers.filter_map(|id| Some((id, directory::node(self.directory.tables(), id)?)));
        let voters = Vec::from_iter(nodes.filter(|it| it.1.duty == Duty::Votes));
        let is_crowded = voters
            .iter()
            .any(|it| self.process.crowding.has(it.0, caller));
        if is_crowded && matches!(step, Staging::Part(_)) {
            return 0;
        }
        let known =
            (voters.iter().map(|it| it.1.sighting.machine.memory_bytes)).filter(|&it| it > 0);
        let least = known
            .min()
            .unwrap_or(self.process.config.machine.memory_bytes);
        least / MEMORY_PER_STAGED_BYTE
    }

    pub(super) fn restore(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        step: &Restoration,
    ) -> Stepped {
        // A copy that met rules that it does not know would stop, and not refuse.
        if matches!(step, Restoration::Begin { metering, .. } if *metering != METERING_VERSION) {
            let problem = "this node does not know the rules that the module was metered by";
            return Err(ErrorCode::BadModule.because(problem));
        }
        if matches!(step, Restoration::Begin { .. })
            && let Some(step) = self.impose_quota(world, ticket, pending)
        {
            return step;
        }
        self.propose(
            world,
            ticket,
            pending,
            Action::Restore(step.clone()),
            Type::UNIT,
        )
    }
}
