//! Bytes for one client, of which large runs may be shared with other clients.

use std::borrow::Cow;
use std::mem;

use reprise_types::Bytes;

/// A sequence of bytes in pieces. Most have only one, and then cost no more than a `Vec`.
#[derive(Clone, Debug, Default)]
pub struct Rope {
    head: Option<Box<Head>>,
    tail: Vec<u8>,
}

/// Everything up to the end of the last shared piece.
#[derive(Clone, Debug, Default)]
struct Head {
    pieces: Vec<Bytes>,
    len: usize,
    shared_len: usize,
}

impl Rope {
    /// How many bytes it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.head.as_ref().map_or(0, |it| it.len) + self.tail.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many of them are in shared pieces.
    pub fn shared_len(&self) -> usize {
        self.head.as_ref().map_or(0, |it| it.shared_len)
    }

    /// Its last piece, to be appended to.
    #[inline]
    pub fn tail_mut(&mut self) -> &mut Vec<u8> {
        &mut self.tail
    }

    /// All of it, if it is in one piece.
    #[inline]
    pub fn as_slice(&self) -> Option<&[u8]> {
        self.head.is_none().then_some(&self.tail)
    }

    /// All of it, which is copied if it is in several pieces.
    pub fn joined(&self) -> Cow<'_, [u8]> {
        match &self.head {
            None => Cow::Borrowed(&self.tail),
            Some(head) => {
                let pieces = head.pieces.iter().map(|it| &it[..]);
                Cow::Owned(Vec::from_iter(pieces.chain([&self.tail[..]])).concat())
            }
        }
    }

    /// Appends bytes without copying them.
    pub fn push_shared(&mut self, piece: Bytes) {
        let head = self.close_tail();
        head.len += piece.len();
        head.shared_len += piece.len();
        head.pieces.push(piece);
    }

    /// Moves all of `other` to its end.
    #[inline]
    pub fn append(&mut self, other: &mut Self) {
        if let Some(added) = other.head.take() {
            let head = self.close_tail();
            head.len += added.len;
            head.shared_len += added.shared_len;
            head.pieces.extend(added.pieces);
        }
        self.tail.append(&mut other.tail);
    }

    /// Its pieces, in order. None is empty.
    pub fn into_pieces(self) -> impl Iterator<Item = Bytes> {
        let pieces = self.head.into_iter().flat_map(|it| it.pieces);
        pieces.chain([self.tail.into()]).filter(|it| !it.is_empty())
    }

    fn close_tail(&mut self) -> &mut Head {
        let head = self.head.get_or_insert_default();
        head.len += self.tail.len();
        head.pieces
            .push(mem::take(&mut self.tail).into_boxed_slice().into());
        head
    }
}

impl From<Vec<u8>> for Rope {
    fn from(tail: Vec<u8>) -> Self {
        Self { head: None, tail }
    }
}
