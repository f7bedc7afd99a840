//! The hash by which a client shows that it already has a live query's rows.
//!
//! Every client must compute it, a browser too, so it needs only 32-bit arithmetic. Rows may come in any
//! order. The client chooses the seed, so that another player cannot aim a change at a collision.

/// The hash of some rows so far.
#[derive(Clone, Copy, Debug)]
pub struct RowsHash {
    seed: u32,
    sums: [u32; 2],
}

impl RowsHash {
    /// That of no rows.
    pub fn new(seed: u32) -> Self {
        Self { seed, sums: [0; 2] }
    }

    /// Adds a packed row.
    pub fn add(&mut self, row: &[u8]) {
        let (mut high, mut low) = (self.seed, !self.seed);
        for &byte in row.iter().chain(&[1; 3]) {
            high = (high ^ u32::from(byte))
                .wrapping_mul(0x9e37_79b1)
                .rotate_left(15);
            low = (low ^ high).wrapping_mul(0x85eb_ca77).rotate_left(13);
            high = high.wrapping_add(low);
        }
        self.sums = [
            self.sums[0].wrapping_add(high),
            self.sums[1].wrapping_add(low),
        ];
    }

    /// As it is sent.
    pub fn finish(self) -> u64 {
        u64::from(self.sums[0]) << 32 | u64::from(self.sums[1])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn hash(seed: u32, rows: &[&[u8]]) -> u64 {
        let mut hash = RowsHash::new(seed);
        rows.iter().for_each(|row| hash.add(row));
        hash.finish()
    }

    #[test]
    fn order_does_not_matter_and_the_seed_does() {
        assert_eq!(hash(7, &[b"ab", b"c"]), hash(7, &[b"c", b"ab"]));
        assert_ne!(hash(7, &[b"ab", b"c"]), hash(8, &[b"ab", b"c"]));
        assert_ne!(hash(7, &[b"ab", b"c"]), hash(7, &[b"a", b"bc"]));
    }

    #[test]
    fn no_two_ways_of_setting_the_last_bytes_of_two_rows_collide() {
        let pairs = (0..=u16::MAX).map(u16::to_be_bytes);
        let hashes = BTreeSet::from_iter(pairs.map(|[a, b]| hash(0, &[&[1, a], &[2, b]])));
        assert_eq!(hashes.len(), 1 << 16);
    }
}
