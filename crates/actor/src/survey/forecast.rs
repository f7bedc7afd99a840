//! What a world would keep and give up if its loss were accepted.

use reprise_types::membership::EntryId;
use reprise_types::{NodeId, Position, Timestamp, WorldId};
use serde::{Deserialize, Serialize};

use super::{Condition, Holding, Inventory, Survey, Verdict};

/// How much of its world a stretch of log leads to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Where the stretch ends.
    pub last: EntryId,
    /// A log does not record positions, so this is only as far as the copy has run it.
    pub position: Position,
    /// Whether that leaves out no input.
    pub is_position_exact: bool,
    /// The world's time at its last input, if the copy can tell.
    pub time: Option<Timestamp>,
    /// Whether it ends before the world had a module, or before the directory had a row.
    pub is_empty: bool,
}

/// The outcome of accepting one world's loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forecast {
    /// Whose log the world would go on from.
    pub node: NodeId,
    /// What that log has.
    pub kept: Extent,
    /// The time of the latest input that some copy has, and that damage keeps anyone from running.
    pub damaged_until: Option<Timestamp>,
    /// Which of the worlds that have had its name it is.
    pub nonce: Option<u64>,
}

impl Survey {
    /// Whether a world has no primary, and cannot tell what it has lost until the directory's loss is accepted.
    /// Empty nodes make their copies only once the directory lists them.
    pub fn awaits_directory(&self, world: WorldId) -> bool {
        let verdict = self.judge(WorldId::DIRECTORY);
        matches!(verdict, Verdict::Stand(..) | Verdict::CutBack(..))
            && self.first(world, Condition::Led).is_none()
    }

    /// Follows the steps that [`judge`](Self::judge) would order: logs that no one can run are cut back, and then
    /// the best one stands.
    pub fn forecast(&self, world: WorldId) -> Option<Forecast> {
        let inventory = |(node, copy): (NodeId, &Holding)| Inventory {
            node,
            copies: vec![copy.clone()],
            ..Inventory::default()
        };
        let mut after = Self(self.copies(world).map(inventory).collect());
        let mut damaged_until = None;
        while let Some((node, _)) = after.stranded(world) {
            let copy = &mut after.0.iter_mut().find(|it| it.node == node)?.copies[0];
            damaged_until = damaged_until.max(copy.extent.time);
            copy.extent = copy.gap.take()?.before;
            copy.last = copy.extent.last;
        }

        let (node, best) = after.best(world)?;
        let kept = Extent {
            // Another copy may have to fill the best one's gap, and so have its beginning.
            is_empty: after.copies(world).all(|it| it.1.extent.is_empty),
            ..best.extent
        };
        Some(Forecast {
            node,
            kept,
            damaged_until: damaged_until.filter(|&it| Some(it) > kept.time),
            nonce: best.nonce,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::Condition::Incomplete;
    use super::super::Gap;
    use super::super::tests::{WORLD, entry, survey};
    use super::*;

    /// Each entry has a position and a microsecond of its own, and the second publishes the module.
    fn extent(last: u64) -> Extent {
        Extent {
            last: entry(last),
            position: Position(last),
            is_position_exact: true,
            time: Some(Timestamp(last as i64)),
            is_empty: last < 2,
        }
    }

    /// The first copy has nine entries, but none after `before` through the sixth. The second has `other`.
    fn forecast(before: u64, other: u64) -> (u64, Extent, Option<Timestamp>) {
        let mut survey = survey(2, &[(9, Incomplete), (other, Incomplete)]);
        survey.0[0].copies[0].extent = extent(9);
        survey.0[1].copies[0].extent = extent(other);
        survey.0[0].copies[0].gap = Some(Gap {
            through: entry(6),
            is_lasting: true,
            before: extent(before),
        });
        let forecast = survey.forecast(WORLD).unwrap();
        (forecast.node.0, forecast.kept, forecast.damaged_until)
    }

    #[test]
    fn a_log_whose_gap_another_copy_fills_is_kept_whole() {
        assert_eq!(forecast(1, 6), (1, extent(9), None));
    }

    #[test]
    fn a_log_that_is_cut_back_may_still_be_the_best_or_may_lose_to_a_shorter_one() {
        assert_eq!(forecast(4, 3), (1, extent(4), Some(Timestamp(9))));
        assert_eq!(forecast(1, 3), (2, extent(3), Some(Timestamp(9))));
    }

    #[test]
    fn nothing_is_kept_if_the_module_is_in_the_gap() {
        assert!(forecast(1, 0).1.is_empty);
    }
}
