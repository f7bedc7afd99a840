//! Tarantool: a Lua function, with the log written through and the replicas left to follow.
//!
//! Debian's 2.6 has an early form of synchronous replication, which would only make it slower.

use std::io::Read;

use anyhow::{Result, bail};
use reprise_harness::{Servers, wait_for};

use super::{Link, Peer, REPLICA_TIMEOUT, is_on_path};
use crate::scenarios::transfer::workload::{ACCOUNTS, OPENING_BALANCE, Transfer};

const GREETING_BYTES: usize = 128;
/// In MessagePack, what comes before a 32-bit number.
const NUMBER: u8 = 0xce;
/// `{type: call, number: `
const CALL_HEADER: &[u8] = b"\x82\x00\x0a\x01";
/// `{function: "transfer", arguments: [`, with three of them.
const CALL_BODY: &[u8] = b"\x82\x22\xa8transfer\x21\x93";
/// `{status: 0, number: ` and the upper half of that number. The server always writes these in full.
const SUCCESS: &[u8] = b"\x83\x00\xce\0\0\0\0\x01\xcf\0\0\0\0";

pub(super) struct Tarantool;

impl Peer for Tarantool {
    const NAME: &str = "Tarantool";
    const PACKAGE: &str = "tarantool";
    const WAITS_FOR: &str = "the primary's disk only";

    fn is_installed() -> bool {
        is_on_path("tarantool")
    }

    fn start(servers: &mut Servers, ports: &[u16]) -> Result<Self> {
        let (primary, script) = (ports[0], include_str!("tarantool.lua"));
        for &port in ports {
            servers.run("mkdir", &[&port.to_string()])?;
            let script = format!(
                "local port, primary = {port}, {primary}
                 local accounts, opening = {ACCOUNTS}, {OPENING_BALANCE}
                 {script}"
            );
            // An empty script after it keeps the server from reading its standard input.
            let mut server = servers.command("tarantool");
            servers.start(server.args(["-e", &script, "/dev/null"]), port)?;
            let has_accounts = || Self::balances(servers, port).ok();
            wait_for("the accounts", REPLICA_TIMEOUT, has_accounts)?;
        }
        Ok(Self)
    }

    fn greet(link: &mut Link) -> Result<()> {
        Ok(link.read_exact(&mut [0; GREETING_BYTES])?)
    }

    fn write_call(&self, number: u32, (from, to): Transfer, out: &mut Vec<u8>) {
        let packed = |value: u32| {
            let [a, b, c, d] = value.to_be_bytes();
            [NUMBER, a, b, c, d]
        };
        let (number, arguments) = (packed(number), [from, to, 1].map(packed));
        let parts = [CALL_HEADER, &number, CALL_BODY, arguments.as_flattened()];
        out.extend(packed(parts.iter().map(|part| part.len() as u32).sum()));
        parts.iter().for_each(|part| out.extend(*part));
    }

    fn read_reply(link: &mut Link) -> Result<Option<u32>> {
        let mut prefix = [0; 5];
        link.read_exact(&mut prefix)?;
        let [_, length @ ..] = prefix;
        let mut reply = vec![0; u32::from_be_bytes(length) as usize];
        link.read_exact(&mut reply)?;
        match reply.strip_prefix(SUCCESS).and_then(<[u8]>::first_chunk) {
            Some(number) => Ok(Some(u32::from_be_bytes(*number))),
            None => bail!("it answered {:?}", String::from_utf8_lossy(&reply)),
        }
    }

    fn balances(servers: &Servers, port: u16) -> Result<String> {
        let node =
            format!("require('net.box').connect('127.0.0.1:{port}', {{wait_connected = 5}})");
        let script = format!("print({node}:call('balances', {{}}, {{timeout = 5}})) os.exit()");
        servers.run("tarantool", &["-e", &script])
    }
}
