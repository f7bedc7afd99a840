//! A stored value gets a meaning when its column gets a role: a time becomes a due time, or a duration a period. The
//! value may be a zero that some upgrade filled in, so the rows are looked at just before the switch, when the upgrade
//! reducer has had its chance to set them.

use std::time::Duration;

use reprise_store::Tables;
use reprise_types::upgrade::{Descent, Plan, Source};
use reprise_types::{Data, Reader, TableId, TableKind, Timestamp, Type, probe, row};

/// Fails if the new tables' timers would delete rows at once without consent, or repeat without a pause.
pub(super) fn check_new_roles(
    plan: &Plan,
    [old, new]: [&Tables; 2],
    consents: &[String],
    now: Timestamp,
) -> Result<(), String> {
    for (id, descent) in plan.descents() {
        if let Some(loss) = plan.expiry(id).filter(|it| !consents.contains(it))
            && let Some(due) = first_due(new, id).filter(|&it| it <= now)
            // Timers that were as late already lose nothing.
            && first_due(old, descent.from).is_none_or(|earlier| due < earlier)
        {
            probe::reached("world: an upgrade would have expired rows");
            return Err(format!(
                "some rows of `{}` are already past their new due time, so they would fire and be deleted at \
                 once; give them later times, or if that is meant, publish with `--destroy` (for `{loss}`)",
                plan.new.table(id).name
            ));
        }
        check_period(plan, id, descent, new)?;
    }
    Ok(())
}

fn first_due(tables: &Tables, id: TableId) -> Option<Timestamp> {
    let TableKind::Timers { due, .. } = tables.schema().table(id).kind else {
        return None;
    };
    let key = tables.first_key(id, due)?;
    Some(Timestamp::unpack(&mut Reader::new(key)).expect("the schema was checked"))
}

/// A default or a migration function gives periods on purpose. A column that was there already does not.
fn check_period(plan: &Plan, id: TableId, descent: &Descent, new: &Tables) -> Result<(), String> {
    let table = plan.new.table(id);
    let Some(place) = table.period_column().filter(|_| descent.function.is_none()) else {
        return Ok(());
    };
    let earlier = plan.old.table(descent.from).period_column();
    if !matches!(descent.columns[usize::from(place)], Source::Column(from) if earlier != Some(from))
    {
        return Ok(());
    }
    let column = &table.columns[usize::from(place)];
    let zero = match column.ty {
        Type::Duration => Duration::ZERO.to_packed(),
        _ => Some(Duration::ZERO).to_packed(),
    };
    match new
        .rows(id)
        .any(|it| row::column(&table.columns, it, place) == zero)
    {
        false => Ok(()),
        true => Err(format!(
            "some rows of `{}` have 0 for `{}`, and would fire every millisecond; give them a period first, or \
             in an upgrade reducer",
            table.name, column.name
        )),
    }
}
