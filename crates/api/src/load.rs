//! The requests that put rows into a world without a reducer: an import, and a step of a restore.

use reprise_actor::{RequestKind, Ticket};
use reprise_directory::{self as directory, Duty};
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Import, Packing, Restoration, Staging};
use reprise_types::{ErrorCode, Field, Identity, TableKind, Type, WorldId, WorldNonce};
use reprise_world::edit::{edit_columns, empty_replacement};
use reprise_world::import_columns;

use crate::Api;
use crate::PendingRequest;
use crate::by_name::Packed;
use crate::edits::EditReader;
use crate::limits::MEMORY_PER_STAGED_BYTE;
use crate::steps::Stepped;

impl Api<'_> {
    pub(crate) fn import(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
    ) -> Stepped {
        let packed = self.pack_import(world, pending);
        let packed = packed.or_else(|error| self.pack_refusal(world, pending, error))?;
        self.propose_packed(world, ticket, pending, packed)
    }

    fn pack_import(&mut self, world: WorldId, pending: &PendingRequest) -> Packed {
        let RequestKind::Import {
            table: name,
            rows,
            options,
            staged,
            ..
        } = &pending.kind
        else {
            unreachable!("only an import is packed as one")
        };
        let catalog = self.catalog(world, pending)?;
        let schema = catalog.schema();
        let table = schema.table_id(name).map(|id| schema.table(id));
        let table = (table.filter(|it| it.kind != TableKind::Events)).ok_or_else(|| {
            ErrorCode::BadArguments.because(format!("there is no stored table `{name:.64}`"))
        })?;
        let stamped =
            directory::world(self.directory.tables(), world).map(|it| WorldNonce(it.nonce));
        let reader = EditReader::new(
            table,
            options,
            stamped,
            catalog.ancestors(),
            self.may_mean_a_namesake(pending),
        )?;
        let features = self.features_of(world);
        let (columns, rows) = match features.imports_edit_rows {
            true => (
                edit_columns(&table.columns, &(&options.columns, options.may_overwrite)),
                reader.read_edits(rows, features)?,
            ),
            false => (
                import_columns(&table.columns),
                reader.read_whole_rows(rows, features)?,
            ),
        };
        if options.is_whole {
            self.require_nonce(pending, "replace a table")?;
            let has_all_rows = matches!(staged, None | Some((_, Staging::Apply(0))));
            if has_all_rows && rows.is_empty() && !options.may_empty {
                return Err(empty_replacement());
            }
        }
        let row_bytes = rows.iter().map(|row| size_of_val(row) + row.len());
        let column_bytes = table.columns.iter().map(Field::footprint);
        self.take_room(world, pending, row_bytes.chain(column_bytes).sum())?;
        let import = Import {
            table: name.to_owned(),
            columns,
            rows,
            is_whole: options.is_whole,
        };
        let packing = match *staged {
            Some((id, step)) => Packing::Staged {
                id,
                step,
                room_bytes: self.room_for_import(world, pending.caller, step),
                import,
            },
            None => Packing::Import(import),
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

    pub(crate) fn restore(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        step: &Restoration,
    ) -> Stepped {
        if let Restoration::Outside(_) = step {
            self.check_reaches_outside(world)?;
        }
        // Some copy could not read the step, and the world opens without it.
        let is_readable = |features: reprise_types::Features| match step {
            Restoration::Accounts(_) => features.sessions_keep_accounts,
            Restoration::Provenance(_) => features.knows_provenance,
            Restoration::Ancestors(_) => features.knows_ancestors,
            Restoration::Conversions(_) => features.restores_conversions,
            Restoration::RetiredNames(_) => features.retires_names,
            Restoration::Unannounced(_) => features.new_connect_sees_everyone,
            _ => true,
        };
        if !is_readable(self.features_of(world))
            && !is_readable(reprise_types::Features::at(self.directory.revision()))
        {
            let position = self.host.route(world).position();
            return Ok(crate::Step::Respond(
                serde_json::json!({"position": position, "value": null}),
            ));
        }
        // A copy that met rules that it does not know would stop, and not refuse.
        if matches!(step, Restoration::Begin { metering, .. } if *metering != METERING_VERSION) {
            let problem = "this node does not know the rules that the module was metered by";
            return Err(ErrorCode::BadModule.because(problem));
        }
        let is_opening = matches!(
            step,
            Restoration::Open { .. } | Restoration::OpenPaused { .. }
        );
        if (matches!(step, Restoration::Begin { .. }) || is_opening && self.awaits_restore(world))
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
