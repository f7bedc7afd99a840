//! Leaving a module out of a message to a peer that holds it.
//!
//! A rollout or a stream of matches puts one module in the logs of thousands of worlds. It crosses a link once, and both
//! ends keep it. Later messages name it by its hash, and are made whole as they arrive, so only the link knows of this.
//!
//! The sender may be wrong about what its peer holds, as when the first message was lost. The message that names the
//! module is then lost too, like any other, and the peer says what it lacks. So the repeat brings the bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use reprise_sandbox::Module;
use reprise_types::limits::MAX_MODULE_BYTES;
use reprise_types::probe::reached;
use reprise_types::{BootId, Bytes, NodeId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{MAX_SHARED_MODULE_BYTES, MAX_SHARED_MODULES, PART_BYTES};
use crate::peers::message::{Body, Envelope};

/// How all WebAssembly begins.
const PREAMBLE: &[u8] = b"\0asm\x01\0\0\0";

pub(crate) type ModuleHash = [u8; 32];

/// An encoded envelope, of which only the body counts, cut around a module.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Abridged {
    before: Bytes,
    module: Form,
    after: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
enum Form {
    /// The receiver is to keep it.
    Whole(Bytes),
    Named(ModuleHash),
}

/// The modules that have lately crossed any of this node's links.
#[derive(Default)]
pub(super) struct SharedModules {
    /// The most recently used last.
    held: Vec<Held>,
    /// The peers' processes that have yet to be told that this node lacks a module.
    pub(super) owed: Vec<(NodeId, BootId, ModuleHash)>,
}

struct Held {
    hash: ModuleHash,
    bytes: Bytes,
    /// A bit that flipped here would spoil every message that names it, and each repeat.
    checksum: u64,
    /// The peers' processes that hold it too, each with the sequence of the message that took it there, if one did.
    holders: BTreeMap<NodeId, (BootId, Option<u64>)>,
}

impl Abridged {
    pub(super) fn is_named(&self) -> bool {
        matches!(self.module, Form::Named(_))
    }
}

impl SharedModules {
    /// What to send in place of the message with this sequence, if that has a module. It must not overtake the message
    /// whose sequence comes with it.
    pub(super) fn abridge(
        &mut self,
        (message, sequence): (&[u8], u64),
        (peer, boot): (NodeId, BootId),
    ) -> Option<(Abridged, Option<u64>)> {
        let place = find_module(message)?;
        let held = self.keep(&message[place.clone()]);
        let (module, carrier) = match held.holders.get(&peer).filter(|it| it.0 == boot) {
            Some(&(_, carrier)) => (Form::Named(held.hash), carrier),
            None => {
                held.holders.insert(peer, (boot, Some(sequence)));
                (Form::Whole(held.bytes.clone()), None)
            }
        };
        let abridged = Abridged {
            before: Bytes::copy_from_slice(&message[..place.start]),
            module,
            after: Bytes::copy_from_slice(&message[place.end..]),
        };
        Some((abridged, carrier))
    }

    /// A peer's message as it was made. It is lost if this node lacks its module.
    pub(super) fn on_body(&mut self, body: Body, sender: (NodeId, BootId)) -> Option<Body> {
        match body {
            Body::Abridged(it) => Some(Envelope::decode(&self.restore(it, sender)?)?.body),
            Body::LacksModule(hash) => {
                for held in self.held.iter_mut().filter(|it| it.hash == hash) {
                    held.holders.remove(&sender.0);
                }
                Some(body)
            }
            _ => Some(body),
        }
    }

    fn restore(&mut self, abridged: Abridged, (peer, boot): (NodeId, BootId)) -> Option<Vec<u8>> {
        let held = match &abridged.module {
            Form::Whole(bytes) if bytes.len() > MAX_MODULE_BYTES => return None,
            Form::Whole(bytes) => self.keep(bytes),
            Form::Named(hash) => {
                let named = self.take(|it| it.hash == *hash);
                let Some(held) = named.filter(|it| xxh3_64(&it.bytes) == it.checksum) else {
                    reached("node: a message names a module that is not here");
                    self.owed.push((peer, boot, *hash));
                    return None;
                };
                reached("node: a module crosses a link by its hash");
                self.put(held)
            }
        };
        if held.holders.get(&peer).is_none_or(|it| it.0 != boot) {
            held.holders.insert(peer, (boot, None));
        }
        Some([&abridged.before[..], &held.bytes, &abridged.after].concat())
    }

    /// Comparing is several times as fast as hashing, so a module is hashed only when it is new.
    fn keep(&mut self, module: &[u8]) -> &mut Held {
        let held = self.take(|it| it.bytes == module).unwrap_or_else(|| {
            let hash = Module::hash_of(module);
            self.take(|it| it.hash == hash);
            Held {
                hash,
                bytes: Bytes::copy_from_slice(module),
                checksum: xxh3_64(module),
                holders: BTreeMap::new(),
            }
        });
        self.put(held)
    }

    fn take(&mut self, is_meant: impl Fn(&Held) -> bool) -> Option<Held> {
        let place = self.held.iter().rposition(is_meant)?;
        Some(self.held.remove(place))
    }

    /// Makes room by dropping what has gone unused for longest.
    fn put(&mut self, held: Held) -> &mut Held {
        let mut bytes = held.bytes.len() + self.held.iter().map(|it| it.bytes.len()).sum::<usize>();
        while self.held.len() >= MAX_SHARED_MODULES || bytes > MAX_SHARED_MODULE_BYTES {
            let oldest = self.held.remove(0);
            bytes -= oldest.bytes.len();
            let holders = oldest.holders.into_iter();
            (self.owed).extend(holders.map(|(peer, (boot, _))| (peer, boot, oldest.hash)));
        }
        self.held.push(held);
        self.held.last_mut().expect("it has just been added")
    }
}

/// Entries are opaque here, so a module is known by its preamble, and its end by the length that is encoded before that.
/// Any other bytes that look like one are treated alike, and arrive as they were.
fn find_module(message: &[u8]) -> Option<Range<usize>> {
    let latest = message.len().checked_sub(PART_BYTES)?;
    memchr::memmem::find_iter(&message[..latest], PREAMBLE).find_map(|start| {
        let head = &message[..start.checked_sub(1)?];
        // Each byte of a length but its last has the top bit set, and no module needs over four.
        let digits = head.iter().rev().take(3).take_while(|&&it| it >= 0x80);
        let length: usize = wire::decode(&message[head.len() - digits.count()..start]).ok()?;
        let most = MAX_MODULE_BYTES.min(message.len() - start);
        (PART_BYTES..=most)
            .contains(&length)
            .then(|| start..start + length)
    })
}

#[cfg(test)]
mod tests;
