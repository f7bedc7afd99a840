//! How two nodes prove to each other that they know the cluster's secret.
//!
//! Each sends a hello with a fresh nonce, and then a keyed hash of both hellos. That keeps
//! strangers out. Only TLS, inside which it then runs, guards against someone on the path.
//!
//! A confined reader has only a key that follows from the secret and its id. Both ends of its links use that.

use std::io;

use reprise_auth::link_key;
use reprise_tls::PeerTls;
use reprise_types::{ClusterId, NodeId, wire};
use serde::{Deserialize, Serialize};

use crate::settings::random;

/// Of the framing, and of the messages that replicators exchange. A revision may add kinds of message
/// and leaves this alone, so that its binary can talk to the one before.
const VERSION: u32 = 6;
/// No message of a handshake is longer.
pub(super) const MAX_HANDSHAKE_BYTES: usize = 128;

#[derive(Clone)]
pub(crate) struct Credentials {
    pub(crate) cluster: ClusterId,
    pub(crate) node: NodeId,
    pub(crate) secret: [u8; 32],
    /// A peer may prove this one instead, while the secret is being rotated.
    pub(crate) other_secret: Option<[u8; 32]>,
    /// Whether those are only a confined reader's own.
    pub(crate) is_confined: bool,
    pub(crate) tls: Option<PeerTls>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hello {
    version: u32,
    cluster: ClusterId,
    node: NodeId,
    has_dialled: bool,
    nonce: [u8; 16],
    is_confined: bool,
}

pub(super) struct Handshake {
    secret: [u8; 32],
    other_secret: Option<[u8; 32]>,
    dialled: Option<NodeId>,
    ours: Hello,
    theirs: Option<Hello>,
}

pub(super) enum Step {
    Reply(Vec<u8>),
    Proven { node: NodeId, is_confined: bool },
}

impl Handshake {
    /// Also returns the first message to send.
    pub(super) fn start(
        credentials: &Credentials,
        dialled: Option<NodeId>,
    ) -> io::Result<(Self, Vec<u8>)> {
        let ours = Hello {
            version: VERSION,
            cluster: credentials.cluster,
            node: credentials.node,
            has_dialled: dialled.is_some(),
            nonce: random()?,
            is_confined: credentials.is_confined,
        };
        let handshake = Self {
            secret: credentials.secret,
            other_secret: credentials.other_secret,
            dialled,
            ours,
            theirs: None,
        };
        Ok((handshake, wire::encode(&ours)))
    }

    /// Takes the other side's next message. An error says why it is refused.
    pub(super) fn step(&mut self, message: &[u8]) -> Result<Step, String> {
        if let Some(theirs) = &self.theirs {
            let mut secrets = [&self.secret].into_iter().chain(&self.other_secret);
            let is_proven = secrets.any(|secret| proof(secret, theirs, &self.ours) == *message);
            let proven = is_proven.then_some(Step::Proven {
                node: theirs.node,
                is_confined: theirs.is_confined,
            });
            return proven.ok_or_else(|| "it does not know this cluster's secret".into());
        }

        let stranger = |_| "it is not a Reprise node";
        // The rest of a hello differs between versions.
        let version = wire::take::<u32>(&mut &*message).map_err(stranger)?;
        if version != VERSION {
            super::versions::note_refusal(version, VERSION);
            return Err(format!(
                "it speaks version {version} of the peer protocol, and this node speaks version {VERSION}"
            ));
        }
        let theirs: Hello = wire::decode(message).map_err(stranger)?;
        if theirs.cluster != self.ours.cluster {
            return Err("it belongs to another cluster".into());
        }
        // Otherwise a stranger could get our proof on one connection and present it on another.
        if theirs.node == self.ours.node {
            return Err("it claims to be this node".into());
        }
        // Or dial two nodes, and have each answer the other's challenge.
        if theirs.has_dialled == self.ours.has_dialled {
            return Err("someone stands between two nodes, and has dialled both".into());
        }
        // Before any proof, or a node that has taken over the address would give up its link for this one.
        if self.dialled.is_some_and(|it| it != theirs.node) {
            return Err("it is not the node that was dialled".into());
        }
        if theirs.is_confined && self.ours.is_confined {
            return Err("two confined readers cannot prove themselves to each other".into());
        }
        if theirs.is_confined {
            self.secret = link_key(&self.secret, theirs.node);
            self.other_secret = self.other_secret.map(|it| link_key(&it, theirs.node));
        }
        self.theirs = Some(theirs);
        let proof = proof(&self.secret, &self.ours, &theirs);
        Ok(Step::Reply(proof.as_bytes().to_vec()))
    }
}

fn proof(secret: &[u8; 32], prover: &Hello, judge: &Hello) -> blake3::Hash {
    blake3::keyed_hash(secret, &wire::encode(&("peer proof", prover, judge)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusal_of_an_older_peer_names_both_versions() {
        let credentials = Credentials {
            cluster: ClusterId(1),
            node: NodeId(1),
            secret: [7; 32],
            other_secret: None,
            is_confined: false,
            tls: None,
        };
        let (mut handshake, _) = Handshake::start(&credentials, None).unwrap();
        let older = Hello {
            version: 5,
            ..handshake.ours
        };

        assert_eq!(
            handshake.step(&wire::encode(&older)).err().unwrap(),
            "it speaks version 5 of the peer protocol, and this node speaks version 6"
        );
        let refusal =
            reprise_types::ErrorCode::Unavailable.because("this node cannot reach its peers");
        let told = crate::peers::versions::explain(refusal).message;
        assert!(told.contains("and this node version 6"), "{told}");
    }
}
