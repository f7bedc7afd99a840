//! A shard's layers. Each says, in order of key, all that the shard holds: entries of its own, and
//! runs to keep from the layer below. Whatever it does not mention is gone, so a deletion needs no
//! record and the writer need not know what used to be there.

use reprise_store::Span;
use reprise_types::{Malformed, Reader, write_length};

pub(super) fn write_entry(out: &mut Vec<u8>, entry: &[u8]) {
    write_length(out, (entry.len() as u64) << 1);
    out.extend_from_slice(entry);
}

pub(super) fn write_run(out: &mut Vec<u8>, first: &[u8], last: &[u8]) {
    write_length(out, (first.len() as u64) << 1 | 1);
    out.extend_from_slice(first);
    write_length(out, last.len() as u64);
    out.extend_from_slice(last);
}

/// Takes the entries that come out of a shard.
pub(super) trait Sink {
    fn key<'a>(&self, entry: &'a [u8]) -> Result<&'a [u8], Malformed>;
    fn accept(&mut self, entry: &[u8]) -> Result<(), Malformed>;
}

/// Gives `sink` the entries that the last of `layers` describes.
pub(super) fn merge(layers: &[Vec<u8>], sink: &mut impl Sink) -> Result<(), Malformed> {
    let mut readers: Vec<_> = layers.iter().map(|layer| Reader::new(layer)).collect();
    emit(&mut readers, &[], None, sink)
}

/// Emits the entries from `low` to `high`, both included. Layers are only ever asked for rising
/// ranges, so each is read once, and an entry is not handled by the layers above its own.
fn emit<'a>(
    layers: &mut [Reader<'a>],
    low: &'a [u8],
    high: Option<&'a [u8]>,
    sink: &mut impl Sink,
) -> Result<(), Malformed> {
    let (top, below) =
        (layers.split_last_mut()).ok_or(Malformed("a base refers to a layer below"))?;
    let is_past = |key| high.is_some_and(|high| key > high);
    // An empty slice points at no page, and some processors then take 100 ns over a `memcmp`.
    let is_early = |key| !low.is_empty() && key < low;
    while !top.rest().is_empty() {
        let mut next = *top;
        match read_span(&mut next, sink)? {
            Span::Written { key, .. } | Span::Unchanged { first: key, .. } if is_past(key) => break,
            Span::Written { key, .. } | Span::Unchanged { last: key, .. } if is_early(key) => {}
            Span::Written { entry, .. } => sink.accept(entry)?,
            Span::Unchanged { first, last } if is_past(last) => {
                return emit(below, first.max(low), high, sink);
            }
            Span::Unchanged { first, last } => emit(below, first.max(low), Some(last), sink)?,
        }
        *top = next;
    }
    Ok(())
}

fn read_span<'a>(reader: &mut Reader<'a>, sink: &impl Sink) -> Result<Span<'a>, Malformed> {
    let head = reader.length()?;
    let bytes = reader.take(usize::try_from(head >> 1).unwrap_or(usize::MAX))?;
    Ok(match head & 1 {
        0 => Span::Written {
            key: sink.key(bytes)?,
            entry: bytes,
        },
        _ => Span::Unchanged {
            first: bytes,
            last: reader.bytes()?,
        },
    })
}
