//! What a player should see, given the model's state.

use super::{Model, PACK_ITEMS, Person, Place, VEIN_ORE};
use crate::findings::{Check, same, same_rows};
use crate::lanternfall::map::{self, Chunk};
use crate::lanternfall::notes::{ItemRow, Sample, Turn, VeinRow, Visit};
use crate::lanternfall::shape::Sight;

impl Model {
    pub(super) fn turn(&mut self, turn: &Turn) {
        let Some(person) = self.people.get(&turn.visit) else {
            return;
        };
        let chats_offset = self.chats_due(person) - self.chats_around(turn.centre);

        let person = self.person(turn.visit);
        person.chats_offset = chats_offset;
        person.watching = turn.centre;
        person.sight = turn.eye.map(|eye| Sight::around(eye, turn.visit));
        person.may_be_gone |= turn.centre.is_none();
    }

    pub(super) fn check_view(&mut self, sample: &Sample) -> Check {
        let viewer = self.people.get(&sample.visit).ok_or("they never entered")?;
        if let Some(rows) = &sample.rows.guilds {
            self.guilds.check_view(viewer.id, rows)?;
        }
        self.check_people(sample, viewer.sight.as_ref())?;
        self.check_listings(sample)?;
        let veins = sample.centre.surroundings().flat_map(Chunk::veins);
        self.check_veins(&sample.rows.veins, veins)?;

        let purse = (viewer.identity, viewer.gold, viewer.ore);
        same("the purse", &sample.rows.purses[..], &[purse])?;
        self.check_pack(sample, viewer)?;

        let due = self.chats_due(viewer);
        let heard = sample.chats_heard.map_or(due, |heard| heard as i64);
        same("the number of chats heard", heard, due)
    }

    fn check_people(&self, sample: &Sample, sight: Option<&Sight>) -> Check {
        let rows = &sample.rows;
        let (mut locations, mut avatars) = (Vec::new(), Vec::new());
        let chunks: Vec<_> = sight.map_or_else(
            || sample.centre.surroundings().collect(),
            |it| it.chunks().collect(),
        );
        let places = chunks.iter().filter_map(|chunk| self.places.get(chunk));
        let is_seen = |visit: &&Visit| sight.is_none_or(|it| it.contains(self.people[visit].tile));
        for visit in places.flat_map(|place| &place.people).filter(is_seen) {
            let person = &self.people[visit];
            if !person.may_be_gone || rows.locations.iter().any(|row| row.0 == person.id) {
                let (x, y) = person.tile;
                locations.push((person.id, Chunk::of(person.tile).0, x, y));
                avatars.push((person.id, visit.name(), person.crafted));
            }
        }
        same_rows("location", rows.locations.clone(), locations)?;
        same_rows("avatar", rows.avatars.clone(), avatars)
    }

    fn check_listings(&self, sample: &Sample) -> Check {
        let found = &sample.rows.listings;
        let is_listed = |id: &&u64| {
            !self.may_have_expired(**id, sample.at) || found.iter().any(|row| row.0 == **id)
        };
        let offers = (self.places_around(sample.centre)).flat_map(|place| &place.offers);
        let expected = offers.filter(is_listed).map(|id| {
            let offer = &self.offers[id];
            let brightness = self.items[&offer.item].brightness;
            (*id, offer.chunk.0, brightness, offer.price)
        });
        // An offer that is missing at nearly its full age points at the world's clock, and not at the view.
        let expected = Vec::from_iter(expected);
        let missing = expected.iter().filter(|it| !found.contains(it));
        let youngest = missing
            .map(|it| sample.at.since(self.offers[&it.0].sent))
            .min();
        same_rows("listing", found.clone(), expected).map_err(|problem| match youngest {
            Some(age) => format!("{problem}; the youngest that is missing is {age:?} old"),
            None => problem,
        })
    }

    /// `found` must be exactly these veins, though one that ran out may have been refilled.
    pub(in crate::lanternfall) fn check_veins(
        &self,
        found: &[VeinRow],
        veins: impl Iterator<Item = u64>,
    ) -> Check {
        let expected = veins.map(|id| {
            let (vein, (x, y)) = (self.vein(id), map::vein_tile(id));
            let is_full = |row: &VeinRow| row.0 == id && row.4 == VEIN_ORE;
            let ore_left = match vein.ore_left {
                0 if found.iter().any(is_full) => VEIN_ORE,
                ore_left => ore_left,
            };
            (id, Chunk::of((x, y)).0, x, y, ore_left, vein.mined)
        });
        same_rows("vein", found.to_vec(), expected.collect())
    }

    fn check_pack(&self, sample: &Sample, viewer: &Person) -> Check {
        let items = &sample.rows.items;
        for row in items {
            same("an item's holder", self.check_item(row)?, sample.visit)?;
            let offer = viewer.offers.get(&row.0);
            if offer.is_some_and(|offer| !self.may_have_expired(*offer, sample.at)) {
                return Err(format!("item {} is both in a pack and on offer", row.0));
            }
        }

        // Until a pack could have overflowed, it holds all that went in and was not offered.
        let has_all = viewer.stowed + viewer.offers.len() <= PACK_ITEMS;
        let least = viewer.stowed.saturating_sub(viewer.offered) * usize::from(has_all);
        match (least..=PACK_ITEMS).contains(&items.len()) {
            true => Ok(()),
            false => Err(format!("the pack holds {} items", items.len())),
        }
    }

    /// Checks that a row is a true item, in the hands of the one who may have it, and says who.
    pub(in crate::lanternfall) fn check_item(&self, row: &ItemRow) -> Result<Visit, String> {
        let item = self.items.get(&row.0);
        let item = item.ok_or_else(|| format!("item {} was never made", row.0))?;
        let owner = self.people[&item.holder].identity;
        let expected = (row.0, owner, item.brightness, item.maker.name());
        same("an item", row, &expected).map(|()| item.holder)
    }

    fn chats_due(&self, person: &Person) -> i64 {
        person.chats_offset + self.chats_around(person.watching)
    }

    fn chats_around(&self, centre: Option<Chunk>) -> i64 {
        let places = centre.into_iter().flat_map(|it| self.places_around(it));
        places.map(|place| place.chats).sum()
    }

    fn places_around(&self, centre: Chunk) -> impl Iterator<Item = &Place> {
        (centre.surroundings()).filter_map(|chunk| self.places.get(&chunk))
    }
}
