//! The calling module as an import sees it: memory that is reached only through checks, and a
//! budget to pay from.

use std::ops::Range;

use reprise_types::Failure;

use crate::{price, verdict};

/// An address and a length, as the module gave them.
pub(super) type Span = (u32, u32);

pub(super) struct Guest<'a> {
    memory: &'a mut [u8],
    fuel: i64,
    /// Covers everything written so far.
    written: Option<Range<usize>>,
}

impl<'a> Guest<'a> {
    pub(super) fn new(memory: &'a mut [u8], fuel: i64) -> Self {
        Self {
            memory,
            fuel,
            written: None,
        }
    }

    /// The fuel that is left, and the bytes whose cards must be marked.
    pub(super) fn finish(self) -> (i64, Option<Range<usize>>) {
        (self.fuel, self.written)
    }

    pub(super) fn fuel(&self) -> i64 {
        self.fuel
    }

    /// Pays for work, before it is done.
    #[inline]
    pub(super) fn pay(&mut self, units: i64) -> Result<(), Failure> {
        self.fuel -= units;
        match self.fuel {
            0.. => Ok(()),
            _ => Err(verdict::out_of_budget()),
        }
    }

    /// Gives back what was paid for work that turned out not to be needed.
    #[inline]
    pub(super) fn refund(&mut self, units: i64) {
        self.fuel += units;
    }

    /// Bytes that the host will check, compare or keep.
    #[inline]
    pub(super) fn read(&mut self, span: Span) -> Result<&[u8], Failure> {
        let range = self.pay_to_read(span)?;
        Ok(&self.memory[range])
    }

    /// Bytes that have been [read](Self::read) and paid for already.
    pub(super) fn read_again(&self, (address, length): Span) -> Result<&[u8], Failure> {
        Ok(&self.memory[self.locate(address as usize, length as usize)?])
    }

    pub(super) fn read_both(&mut self, [first, second]: [Span; 2]) -> Result<[&[u8]; 2], Failure> {
        let (first, second) = (self.pay_to_read(first)?, self.pay_to_read(second)?);
        Ok([&self.memory[first], &self.memory[second]])
    }

    #[inline]
    pub(super) fn write(&mut self, address: usize, bytes: &[u8]) -> Result<(), Failure> {
        let range = self.locate(address, bytes.len())?;
        self.pay(bytes.len() as i64 * price::BYTE_MOVED)?;
        self.memory[range.clone()].copy_from_slice(bytes);

        let earlier = self.written.take().unwrap_or(range.clone());
        self.written = Some(earlier.start.min(range.start)..earlier.end.max(range.end));
        Ok(())
    }

    #[inline]
    fn pay_to_read(&mut self, (address, length): Span) -> Result<Range<usize>, Failure> {
        let range = self.locate(address as usize, length as usize)?;
        self.pay(i64::from(length) * price::BYTE_KEPT)?;
        Ok(range)
    }

    #[inline]
    fn locate(&self, address: usize, length: usize) -> Result<Range<usize>, Failure> {
        match address.checked_add(length) {
            Some(end) if end <= self.memory.len() => Ok(address..end),
            _ => Err(verdict::misuse(
                "gave the host a pointer outside its memory",
            )),
        }
    }
}
