//! A long queue that grows a block at a time.
//!
//! A `VecDeque` of a large world's million entries would copy them all each time that it doubled,
//! and no world on the node would be replicated meanwhile.

use std::collections::VecDeque;
use std::ops::Index;

/// Every block but the first and the last holds exactly `BLOCK` items, and none is empty.
pub(crate) struct BlockQueue<T, const BLOCK: usize> {
    blocks: VecDeque<VecDeque<T>>,
    len: usize,
}

impl<T, const BLOCK: usize> Default for BlockQueue<T, BLOCK> {
    fn default() -> Self {
        Self {
            blocks: VecDeque::new(),
            len: 0,
        }
    }
}

impl<T, const BLOCK: usize> BlockQueue<T, BLOCK> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut T> {
        self.blocks.iter_mut().flatten()
    }

    pub(crate) fn push_front(&mut self, item: T) {
        match self.blocks.front_mut().filter(|it| it.len() < BLOCK) {
            Some(block) => block.push_front(item),
            None => self.blocks.push_front([item].into()),
        }
        self.len += 1;
    }

    pub(crate) fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        for item in items {
            match self.blocks.back_mut().filter(|it| it.len() < BLOCK) {
                Some(block) => block.push_back(item),
                None => self.blocks.push_back([item].into()),
            }
            self.len += 1;
        }
    }

    /// Drops the first `count`, of which there must be that many.
    pub(crate) fn drop_front(&mut self, count: usize) {
        for _ in 0..count {
            self.blocks[0].pop_front();
            self.blocks.pop_front_if(|block| block.is_empty());
        }
        self.len -= count;
    }

    pub(crate) fn truncate(&mut self, kept: usize) {
        while self.len > kept {
            self.blocks.back_mut().and_then(VecDeque::pop_back);
            self.blocks.pop_back_if(|block| block.is_empty());
            self.len -= 1;
        }
    }
}

impl<T, const BLOCK: usize> Index<usize> for BlockQueue<T, BLOCK> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        match place.checked_sub(self.blocks[0].len()) {
            None => &self.blocks[0][place],
            Some(later) => &self.blocks[1 + later / BLOCK][later % BLOCK],
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_plain_queue_would() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut queue, mut plain) = (BlockQueue::<u32, 4>::default(), VecDeque::new());
        for item in (0..100_000).step_by(10) {
            let some = random.random_range(0..=plain.len().min(9));
            match random.random_range(0..4) {
                0 => {
                    queue.push_front(item);
                    plain.push_front(item);
                }
                1 => {
                    queue.extend(item..item + 6);
                    plain.extend(item..item + 6);
                }
                2 => {
                    queue.drop_front(some);
                    plain.drain(..some);
                }
                _ => {
                    queue.truncate(plain.len() - some);
                    plain.truncate(plain.len() - some);
                }
            }
            assert!((0..queue.len()).map(|place| &queue[place]).eq(&plain));
        }
    }
}
