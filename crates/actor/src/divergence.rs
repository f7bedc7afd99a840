//! What is known of a copy whose hashes differ from the others'.

use reprise_types::Position;
use reprise_world::Footprint;

/// The evidence that a copy is the odd one out.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Divergence {
    pub agreed: Option<Position>,
    pub position: Position,
    pub tables: Vec<String>,
    pub trail: Vec<Footprint>,
}

impl Divergence {
    /// The first write in which this copy's trail differs from the `right` one.
    pub fn first_difference(&self, right: &[Footprint]) -> Option<Footprint> {
        let is_within =
            |it: &&Footprint| Some(it.position) > self.agreed && it.position <= self.position;
        let mut right = right.iter().filter(is_within).peekable();
        // A replay that began at a peer's later snapshot has nothing to compare.
        right.peek()?;

        let mut wrong = self.trail.iter().filter(is_within);
        let mut pairs = std::iter::repeat_with(|| (wrong.next(), right.next()));
        let (wrong, right) = pairs.find(|pair| pair.0 != pair.1 || pair.0.is_none())?;
        wrong
            .into_iter()
            .chain(right)
            .min_by_key(|it| it.position)
            .copied()
    }
}

impl std::fmt::Display for Divergence {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (position, tables) = (self.position, self.tables.join(" and "));
        write!(
            out,
            "at position {position} this copy differs from the majority in {tables}"
        )?;
        self.agreed
            .iter()
            .try_for_each(|agreed| write!(out, "; they last agreed at {agreed}"))
    }
}
