//! Someone who has broken into a reader, and runs a node of their own in its place.
//!
//! That node has made-up secrets, so it takes the intruder for the owner and holds nothing back. A relay on
//! the reader's peer port redoes each handshake with the stolen key.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::{fs, thread};

use reprise_types::wire;
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64;

use super::confinement::{key_in, make_secrets, read_json};
use crate::rig::{Newcomer, Stage};

pub(super) const TOKEN: &str = "the intruder's own";
const SECRET: [u8; 32] = [0x11; 32];

/// A number to be replaced in the rogue's messages, and how many have had it.
#[derive(Clone, Default)]
pub(super) struct Forgery(Arc<(OnceLock<[Vec<u8>; 2]>, AtomicUsize)>);

impl Forgery {
    pub(super) fn replace(&self, from: &u64, to: &u64) {
        self.0.0.set([from, to].map(wire::encode)).unwrap();
    }

    pub(super) fn count(&self) -> usize {
        self.0.1.load(Relaxed)
    }

    fn apply(&self, mut message: Vec<u8>) -> Vec<u8> {
        if let Some([from, to]) = self.0.0.get()
            && let Some(at) = message.windows(from.len()).position(|it| it == from)
        {
            message.splice(at..at + from.len(), to.iter().copied());
            self.0.1.fetch_add(1, Relaxed);
        }
        message
    }
}

/// `steal` is given the reader's file. It returns the key to prove, and whether to prove it as a reader's.
pub(super) fn break_in(
    stage: &Stage,
    name: &str,
    steal: impl FnOnce(&Json) -> (Json, bool),
) -> Newcomer {
    forge(stage, name, Forgery::default(), steal)
}

/// The same, with a relay that can also change what the node says.
pub(super) fn forge(
    stage: &Stage,
    name: &str,
    forgery: Forgery,
    steal: impl FnOnce(&Json) -> (Json, bool),
) -> Newcomer {
    let hidden = reprise_harness::free_address().unwrap().to_string();
    let arguments = ["--reader", "--peer-listen", &hidden];
    Newcomer::join_with(stage, name, &arguments, |folder, flags| {
        let file = make_secrets(stage, folder, flags);
        let stolen = read_json(&file);
        let own = json!({"cluster": stolen["cluster"], "secret": "11".repeat(32), "token": TOKEN});
        fs::write(&file, own.to_string()).unwrap();
        fs::create_dir(folder.join("data")).unwrap();
        fs::write(folder.join("data/node.json"), stolen["reader"].to_string()).unwrap();

        let port = TcpListener::bind(stolen["reader"]["peer"].as_str().unwrap()).unwrap();
        let ((key, is_reader), hidden) = (steal(&stolen), hidden.clone());
        let key = key_in(&key);
        thread::spawn(move || {
            for victim in port.incoming().flatten() {
                let (hidden, forgery) = (hidden.clone(), forgery.clone());
                thread::spawn(move || {
                    relay(
                        victim,
                        TcpStream::connect(hidden)?,
                        (key, is_reader),
                        &forgery,
                    )
                });
            }
        });
        file
    })
}

fn relay(
    victim: TcpStream,
    rogue: TcpStream,
    (key, is_reader): ([u8; 32], bool),
    forgery: &Forgery,
) -> io::Result<()> {
    let (theirs, ours) = (read_frame(&victim)?, read_frame(&rogue)?);
    let mut shown = ours.clone();
    *shown.last_mut().unwrap() = is_reader.into();
    let proof = |key, prover: &[u8], judge: &[u8]| {
        blake3::keyed_hash(key, &[&wire::encode(&"peer proof"), prover, judge].concat())
    };
    write_frame(&victim, &shown)?;
    write_frame(&victim, proof(&key, &shown, &theirs).as_bytes())?;
    write_frame(&rogue, &theirs)?;
    write_frame(&rogue, proof(&SECRET, &theirs, &ours).as_bytes())?;
    read_frame(&victim).and(read_frame(&rogue))?;

    victim.set_nodelay(true).and(rogue.set_nodelay(true))?;
    thread::scope(|scope| {
        scope.spawn(|| {
            _ = io::copy(&mut &victim, &mut &rogue);
            _ = rogue.shutdown(Shutdown::Both);
        });
        while (read_frame(&rogue).and_then(|it| write_frame(&victim, &forgery.apply(it)))).is_ok() {
        }
        _ = victim.shutdown(Shutdown::Both);
    });
    Ok(())
}

fn read_frame(mut stream: &TcpStream) -> io::Result<Vec<u8>> {
    let mut header = [0; 12];
    stream.read_exact(&mut header)?;
    let mut message = vec![0; u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
    stream.read_exact(&mut message).map(|()| message)
}

fn write_frame(mut stream: &TcpStream, message: &[u8]) -> io::Result<()> {
    let length = (message.len() as u32).to_le_bytes();
    stream.write_all(&[&length[..], &xxh3_64(message).to_le_bytes(), message].concat())
}
