//! Corrupting a store on purpose, so that the simulator can see the audit and the hashes catch it.

use std::sync::Arc;

use crate::Tables;
use crate::tree::Edit;

impl Tables {
    /// Flips a bit in the name of some table's first column, unless there is no table.
    pub fn flip_bit_in_schema(&mut self, choice: u64) -> Option<()> {
        let tables = &mut Arc::make_mut(&mut self.schema).tables;
        let place = choice.checked_rem(tables.len() as u64)?;
        let name = &mut tables[place as usize].columns.first_mut()?.name;
        let last = u8::try_from(name.pop()?).ok()?;
        name.push(char::from(last ^ 1));
        Some(())
    }

    /// Flips the bit of some row or index entry that `choice` picks, behind the back of every hash
    /// and index. Says where, unless there was nothing there.
    pub fn flip_bit(&mut self, mut choice: u64) -> Option<String> {
        let mut pick = |count: usize| {
            let place = choice.checked_rem(count as u64)?;
            choice /= count as u64;
            Some(place as usize)
        };
        let tables = self.tables.iter_mut().zip(&self.schema.tables);
        let mut filled: Vec<_> = tables.filter(|(it, _)| it.totals.count > 0).collect();
        let (table, declared) = filled.swap_remove(pick(filled.len())?);
        let (index, place) = (pick(table.trees.len())?, pick(table.totals.count as usize)?);

        let tree = &mut table.trees[index];
        let mut cursor = tree.seek(Some(&[]));
        let mut flipped = std::iter::from_fn(move || cursor.forward())
            .nth(place)?
            .to_vec();
        let (key, byte) = (
            tree.layout.checked_key(&flipped)?.to_vec(),
            pick(flipped.len())?,
        );
        flipped[byte] ^= 1 << pick(8)?;
        tree.write(&key, self.generation, |_| Edit::Put(&flipped));
        Some(format!(
            "index {} of {}",
            declared.indexes[index].name, declared.name
        ))
    }
}
