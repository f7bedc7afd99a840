//! The errands that put rows into a world without a reducer: an import, and a step of a restore.

use reprise_actor::Ticket;
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Import, Packing, Restoration};
use reprise_types::{Bytes, Error, ErrorCode, Table, TableKind, Type, WorldId, json};
use serde_json::Value as Json;

use super::Errand;
use super::by_name::Packed;
use super::steps::Stepped;
use crate::Gateway;
use crate::limits::MAX_IMPORT_BYTES;

impl Gateway {
    pub(super) fn import(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        errand: &Errand,
        sent: (&str, &[Json], bool),
    ) -> Stepped {
        let packed = self.pack_import(world, errand, sent);
        let packed = packed.or_else(|error| errand.look_for_receipt(world, error))?;
        self.propose_packed(world, ticket, errand, packed)
    }

    fn pack_import(
        &mut self,
        world: WorldId,
        errand: &Errand,
        (name, rows, is_whole): (&str, &[Json], bool),
    ) -> Packed {
        let catalog = self.catalog(world, errand)?;
        let schema = catalog.schema();
        let table = schema.table_id(name).map(|id| schema.table(id));
        let table = (table.filter(|it| it.kind != TableKind::Events)).ok_or_else(|| {
            ErrorCode::BadArguments.because(format!("there is no stored table `{name:.64}`"))
        })?;
        let import = Import {
            table: name.to_owned(),
            columns: table.columns.clone(),
            rows: pack(table, rows)?,
            is_whole,
        };
        Ok((Packing::Import(import), Type::UNIT))
    }

    pub(super) fn restore(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        errand: &Errand,
        step: &Restoration,
    ) -> Stepped {
        // A copy that met rules that it does not know would stop, and not refuse.
        if matches!(step, Restoration::Begin { metering, .. } if *metering != METERING_VERSION) {
            let problem = "this node does not know the rules that the module was metered by";
            return Err(ErrorCode::BadModule.because(problem));
        }
        if matches!(step, Restoration::Begin { .. })
            && let Some(step) = self.impose_quota(world, ticket, errand)
        {
            return step;
        }
        self.propose(
            world,
            ticket,
            errand,
            Action::Restore(step.clone()),
            Type::UNIT,
        )
    }
}

fn pack(table: &Table, rows: &[Json]) -> Result<Vec<Bytes>, Error> {
    let ty = Type::Struct(table.columns.clone());
    let pack = |row: &Json| {
        let mut packed = Vec::new();
        (json::to_value(&ty, row)?.pack(&ty, &mut packed)).map_err(|it| it.to_string())?;
        Ok::<Bytes, String>(packed.into())
    };
    let mut total_bytes = 0;
    let numbered = |(number, row)| {
        let packed = pack(row)
            .map_err(|it| ErrorCode::BadArguments.because(format!("row {number}: {it}")))?;
        total_bytes += packed.len();
        if total_bytes > MAX_IMPORT_BYTES {
            let advice = format!("an import's rows may take {MAX_IMPORT_BYTES} bytes; send fewer");
            return Err(ErrorCode::TooLarge.because(advice));
        }
        Ok(packed)
    };
    (1u64..).zip(rows).map(numbered).collect()
}
