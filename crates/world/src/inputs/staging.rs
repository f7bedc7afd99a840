//! An import that is too large for one input. Its parts wait out of sight, and are then written in one
//! transaction.
//!
//! They wait as receipts of their caller's. So they are hashed, are in snapshots, count towards that
//! caller's room, and expire if no one comes back for them. The owner's room has no end, so a caller's imports
//! also have a bound of their own.

use reprise_types::input::{Import, Staging};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Features, Identity, Outcome, Revision, Timestamp, wire,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::edit::{empty_replacement, has_other_options};
use crate::keys::{KeyedReceipt, Keys};
use crate::limits::{
    FULL_STAGED_IMPORTS, MAX_STAGED_BYTES, MAX_STAGED_IMPORTS, STAGED_PART_BYTES,
    STAGED_PIECE_BYTES, STAGED_ROW_BYTES,
};
use crate::receipt_room::room;
use crate::{Output, World};

/// Whose import, and which.
#[derive(Clone, Copy)]
struct Staged(Identity, u128);

/// What has come of it so far.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    parts: u32,
    weight: u64,
    /// That of the first piece. None has an earlier one.
    expires: Timestamp,
}

/// A part's number, and that of a piece of its encoding. The tally has none.
type Place = Option<(u32, u32)>;

impl World {
    /// What each administrator's parts that wait take, with any other large receipt of theirs.
    pub fn staged_bytes(&self) -> Vec<(Identity, u64)> {
        self.keys.ledger().administrators_large(self.revision())
    }

    /// Whether the caller has begun this import, and so must be let to end it.
    pub(super) fn is_staging(&self, caller: Identity, id: u128) -> bool {
        Staged(caller, id).tally(&self.keys).is_some()
    }

    /// A step that is refused ends the import, and leaves nothing of it.
    pub(super) fn stage(
        &mut self,
        (caller, id): (Identity, u128),
        (step, room_bytes): (Staging, u64),
        import: &Import,
        out: &mut Output,
    ) -> Answer {
        let staged = Staged(caller, id);
        let tally = staged.tally(&self.keys).unwrap_or_default();
        let ceiling = match Features::at(self.revision()).imports_grow_with_memory {
            true => u64::MAX,
            false => MAX_STAGED_BYTES,
        };
        let most_bytes = room_bytes.min(match caller {
            Identity::OWNER => ceiling,
            _ => ceiling.min(room(self.room().quota_bytes, self.revision()) / 2),
        });
        let ran = Answer::Ran(Outcome {
            position: self.clock.position,
            result: Ok(Bytes::new()),
        });
        let answer = match step {
            Staging::Part(before) | Staging::Apply(before) if before != tally.parts => {
                Answer::NeverRuns(incomplete())
            }
            Staging::Part(_) if room_bytes == 0 => Answer::NeverRuns(crowded()),
            Staging::Part(_) => match self.keep_part(staged, tally, import, most_bytes) {
                Ok(()) => return ran,
                Err(error) => Answer::NeverRuns(error),
            },
            Staging::Apply(parts) => {
                match staged.join(parts, import, most_bytes, &self.keys, self.revision()) {
                    Ok(tables) if tables.iter().any(|it| self.would_empty_unasked(parts, it)) => {
                        Answer::NeverRuns(empty_replacement())
                    }
                    Ok(tables) => self
                        .game
                        .import_within(&tables, most_bytes, &self.clock, out),
                    Err(error) => Answer::NeverRuns(error),
                }
            }
            Staging::Discard => ran,
        };
        staged.forget(&mut self.keys);
        answer
    }

    /// A gateway refuses this itself if there are no parts, since it then has all the rows and knows what was asked.
    fn would_empty_unasked(&self, parts: u32, whole: &Import) -> bool {
        parts > 0
            && whole.is_whole
            && whole.rows.is_empty()
            && Features::at(self.revision()).imports_edit_rows
    }

    fn keep_part(
        &mut self,
        staged: Staged,
        mut tally: Tally,
        part: &Import,
        most_bytes: u64,
    ) -> Result<(), Error> {
        tally.weight = check_weight(tally.weight, part, most_bytes)?;
        if self.lack_of_room(staged.0).is_some() {
            let problem = "this token has no more room for rows that wait to be imported";
            return Err(ErrorCode::TooLarge.because(format!("{problem}; {SPLIT}")));
        }

        let (expires, keys) = (self.clock.receipt_expiry(), &mut self.keys);
        let waiting = staged.take_place(
            tally.weight,
            most_bytes.saturating_mul(FULL_STAGED_IMPORTS),
            keys,
        )?;
        // An import that goes on is kept, however slowly it goes.
        if tally.expires + RECEIPT_LIFETIME / 4 <= expires {
            tally.expires = expires;
            for place in staged.places(keys) {
                let piece = staged.read(place, keys).unwrap_or_default();
                staged.write(place, &piece, expires, keys);
            }
        }
        for (number, piece) in (0..).zip(wire::encode(part).chunks(STAGED_PIECE_BYTES)) {
            staged.write(Some((tally.parts, number)), piece, expires, keys);
        }
        tally.parts += 1;
        staged.write(None, &wire::encode(&tally), tally.expires, keys);
        let list = KeyedReceipt::holding(&wire::encode(&waiting));
        keys.keep(staged.0, list_key(), expires, &list);
        Ok(())
    }
}

impl Staged {
    fn key(self, place: Place) -> u128 {
        xxh3_128(&wire::encode(&(self.1, place)))
    }

    fn read(self, place: Place, keys: &Keys) -> Option<Bytes> {
        keys.bytes(self.0, self.key(place))
    }

    fn write(self, place: Place, bytes: &[u8], expires: Timestamp, keys: &mut Keys) {
        let receipt = KeyedReceipt::holding(bytes);
        keys.keep(self.0, self.key(place), expires, &receipt);
    }

    fn tally(self, keys: &Keys) -> Option<Tally> {
        wire::decode(&self.read(None, keys)?).ok()
    }

    fn forget(self, keys: &mut Keys) {
        for place in self.places(keys).into_iter().chain([None]) {
            keys.forget(self.0, self.key(place));
        }
    }

    /// The caller's waiting imports, with this one last, if there is room for it at this weight. Those of
    /// commands that were killed count too: no one can tell them apart, and each has been promised its time.
    fn take_place(self, weight: u64, room_bytes: u64, keys: &Keys) -> Result<Vec<u128>, Error> {
        let Self(caller, id) = self;
        let listed = keys.bytes(caller, list_key());
        let listed: Option<Vec<u128>> = listed.and_then(|it| wire::decode(&it).ok());
        let (mut waiting, weights): (Vec<_>, Vec<_>) = (listed.into_iter().flatten())
            .filter(|&it| it != id)
            .filter_map(|it| Some((it, Self(caller, it).tally(keys)?.weight)))
            .unzip();

        let is_full = waiting.len() >= MAX_STAGED_IMPORTS
            || weight + weights.iter().sum::<u64>() > room_bytes;
        if let Some(oldest) = waiting.first().filter(|_| is_full) {
            return Err(ErrorCode::TooLarge.because(format!(
                "this token's {} unfinished imports leave no room for this one; try again in ten \
                 minutes, when those that were given up have expired, or use `--piecemeal`. The one \
                 that has waited longest has the id {oldest}, by which it can be discarded",
                waiting.len()
            )));
        }
        waiting.push(id);
        Ok(waiting)
    }

    fn places_of(self, part: u32, keys: &Keys) -> Vec<Place> {
        let places = (0..).map(|number| Some((part, number)));
        Vec::from_iter(places.take_while(|&it| keys.has(self.0, self.key(it))))
    }

    /// Those of all the pieces, up to any that has expired.
    fn places(self, keys: &Keys) -> Vec<Place> {
        let parts = (0..).map(|part| self.places_of(part, keys));
        parts.take_while(|it| !it.is_empty()).flatten().collect()
    }

    /// The rows of all the parts, and then those of `last`, by table. A part that lacks a piece cannot be decoded.
    fn join(
        self,
        parts: u32,
        last: &Import,
        most_bytes: u64,
        keys: &Keys,
        revision: Revision,
    ) -> Result<Vec<Import>, Error> {
        let (mut tables, mut weight) = (Vec::new(), 0);
        for number in 0..parts {
            let pieces = self.places_of(number, keys).into_iter();
            let encoded = Vec::from_iter(pieces.filter_map(|it| self.read(it, keys))).concat();
            let part: Import = wire::decode(&encoded).map_err(|_| incomplete())?;
            if has_other_options(&part, last) {
                let problem =
                    "give every step of an import the same `columns`, `overwrite` and `replace`";
                return Err(ErrorCode::BadArguments.because(problem));
            }
            if !Features::at(revision).imports_span_tables
                && (&part.table, &part.columns) != (&last.table, &last.columns)
            {
                return Err(changed());
            }
            weight = check_weight(weight, &part, most_bytes)?;
            gather(
                &mut tables,
                Import {
                    is_whole: last.is_whole,
                    ..part
                },
            )?;
        }
        gather(&mut tables, last.clone()).map(|()| tables)
    }
}

/// Adds a part's rows to those of its table.
fn gather(tables: &mut Vec<Import>, part: Import) -> Result<(), Error> {
    match tables.iter_mut().rfind(|it| it.table == part.table) {
        Some(earlier) if earlier.columns != part.columns => return Err(changed()),
        Some(earlier) => earlier.rows.extend(part.rows),
        None => tables.push(part),
    }
    Ok(())
}

fn changed() -> Error {
    ErrorCode::BadArguments.because("the table has changed since some of the rows were sent")
}

/// Where the ids of a caller's waiting imports are.
fn list_key() -> u128 {
    xxh3_128(b"imports")
}

const SPLIT: &str = "import the file as several smaller ones, as `--piecemeal` does";

/// What the parts weigh with one more, if that is not too much for a transaction.
fn check_weight(before: u64, part: &Import, most_bytes: u64) -> Result<u64, Error> {
    let rows = (part.rows.iter()).map(|row| STAGED_ROW_BYTES + row.len() as u64);
    let weight = before.saturating_add(STAGED_PART_BYTES + rows.sum::<u64>());
    (weight <= most_bytes).then_some(weight).ok_or_else(|| {
        ErrorCode::TooLarge.because(format!(
            "this import's rows may take {most_bytes} bytes, with {STAGED_ROW_BYTES} more for \
             each; {SPLIT}"
        ))
    })
}

fn crowded() -> Error {
    ErrorCode::TooLarge.because(
        "this token's unfinished imports, in this world or others, leave a node no room for this \
         one; try again when they have ended, or in ten minutes if they were given up, or use \
         `--piecemeal`",
    )
}

fn incomplete() -> Error {
    ErrorCode::BadArguments.because("the import's earlier parts are not all here; begin it again")
}
