//! Choosing a state for each of several worlds, such that no message between them is lost or doubled.
//!
//! Each parcel and receipt carries a position that its sender had reached, and a world's state keeps the
//! highest for each history. States are consistent if none has heard from another beyond where that stands.
//! Whatever is on its way is then still in an outbox, and is delivered after the restore.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use reprise_types::Position;
use reprise_world::{Output, World};

use crate::{Past, Point, State};

/// Where each history stands, by its nonce.
type Cut = BTreeMap<u64, Position>;

/// Takes each state back as little as it must. No clock comes into it, and an idle world holds no other back.
pub fn make_consistent(worlds: &mut [(Past, State)]) -> Result<()> {
    loop {
        let stand = |world: &World| (world.outside().address.nonce, world.position());
        let cut = Cut::from_iter(worlds.iter().map(|it| stand(&it.1.world)));
        let ahead = Vec::from_iter(worlds.iter_mut().filter(|it| is_ahead(&it.1.world, &cut)));
        if ahead.is_empty() {
            return Ok(());
        }
        for (past, state) in ahead {
            let name = &state.world.outside().address.name;
            let position = past.last_within(&cut, state.world.position());
            let position = position.with_context(|| {
                format!("`{name}` cannot be taken back to where the others stand")
            })?;
            *state = past.state_at(Point::Position(position))?;
        }
    }
}

fn is_ahead(world: &World, cut: &Cut) -> bool {
    let heard = |nonce| world.outside().correspondent(nonce).map(|it| it.position);
    cut.iter()
        .any(|(&nonce, &stands)| heard(nonce) > Some(stands))
}

impl Past {
    /// The last position before `end` at which the world had heard nothing from beyond the cut.
    fn last_within(&self, cut: &Cut, end: Position) -> Result<Position> {
        for origin in self
            .recording
            .origins()?
            .iter()
            .rev()
            .filter(|it| it.position < end)
        {
            let mut cursor = self.play(origin, Point::End)?;
            if is_ahead(&cursor.world, cut) {
                continue;
            }
            let mut output = Output::default();
            while cursor.run_next(Point::Position(end), &mut output)?
                && !is_ahead(&cursor.world, cut)
            {}
            return Ok(cursor.input_start());
        }
        bail!("its recording does not go back so far")
    }
}
