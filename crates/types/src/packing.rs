//! The pieces that packed values are made of.
//!
//! Numbers are big-endian with the sign bit flipped, so their bytes sort as they do. Text, bytes
//! and lists start with their length. Only inside a key, where they must sort too, are text and
//! bytes escaped and terminated instead. Every value has exactly one packed form, so bytes can be
//! compared and hashed without unpacking them.

use std::fmt;

/// Bytes that are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed(pub &'static str);

impl fmt::Display for Malformed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }
}

impl std::error::Error for Malformed {}

/// Appends a number in as few 7-bit groups as it needs, lowest first.
#[inline]
pub fn write_length(out: &mut Vec<u8>, mut length: u64) {
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}

/// Appends bytes so that they sort as they would alone, whatever follows them.
pub fn write_escaped(out: &mut Vec<u8>, bytes: &[u8]) {
    for &byte in bytes {
        out.push(byte);
        if byte == 0 {
            out.push(0xff);
        }
    }
    out.extend_from_slice(&[0, 0]);
}

/// A cursor over bytes that may be hostile.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    const SHORT: Malformed = Malformed("the data ends too soon");

    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// What has not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Takes `count` bytes.
    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(Self::SHORT)
    }

    /// Takes `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Self::SHORT)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Takes one byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.array().map(|[byte]| byte)
    }

    /// Takes a number that [`write_length`] wrote.
    #[inline]
    pub fn length(&mut self) -> Result<u64, Malformed> {
        let mut length = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            length |= u64::from(byte & 0x7f) << shift;
            if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                break;
            }
            if byte < 0x80 {
                return Ok(length);
            }
        }
        Err(Malformed("a length is not in its shortest form"))
    }

    /// Takes the number of items that follow. Each is at least a byte, which bounds it.
    #[inline]
    pub fn count(&mut self) -> Result<usize, Malformed> {
        let count = usize::try_from(self.length()?).ok();
        count
            .filter(|&count| count <= self.0.len())
            .ok_or(Self::SHORT)
    }

    /// Takes a length and that many bytes.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let count = self.count()?;
        self.take(count)
    }

    /// Takes a length and that many bytes of UTF-8.
    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        std::str::from_utf8(self.bytes()?).map_err(|_| Malformed("text is not UTF-8"))
    }

    /// Fails unless everything was read.
    #[inline]
    pub fn finish(self) -> Result<(), Malformed> {
        match self.0 {
            [] => Ok(()),
            _ => Err(Malformed("there are bytes left over")),
        }
    }
}
