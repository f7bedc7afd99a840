//! PostgreSQL: a prepared call of a PL/pgSQL function, committed on the primary and either standby.

use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use reprise_harness::{Servers, wait_for};

use super::{Link, Peer, REPLICA_TIMEOUT};
use crate::scenarios::transfer::workload::{ACCOUNTS, Load, OPENING_BALANCE, Transfer};

/// Debian keeps a folder here for each version.
const VERSIONS: &str = "/usr/lib/postgresql";
const SETTINGS: [&str; 8] = [
    "--listen_addresses=127.0.0.1",
    "--unix_socket_directories=",
    "--synchronous_standby_names=ANY 1 (*)",
    "--max_connections=300",
    "--shared_buffers=1GB",
    "--max_wal_size=8GB",
    "--checkpoint_timeout=1h",
    "--jit=off",
];
/// A connection runs one call at a time, so it takes more connections to have more in flight.
const CONNECTIONS: [usize; 3] = [8, 64, 256];

/// Protocol 3.0, and who is calling.
const STARTUP: &[u8] = b"\0\x03\0\0user\0postgres\0\0";
/// Prepares the statement `t`.
const PARSE: &[u8] = b"t\0SELECT transfer($1, $2, $3)\0\0\0";
/// Binds `t` to three binary arguments, which follow.
const BIND: &[u8] = b"\0t\0\0\x01\0\x01\0\x03";

pub(super) struct Postgres;

impl Peer for Postgres {
    const NAME: &str = "PostgreSQL";
    const PACKAGE: &str = "postgresql";
    const WAITS_FOR: &str = "two disks of three";

    fn is_installed() -> bool {
        tool("postgres").is_ok()
    }

    fn start(servers: &mut Servers, ports: &[u16]) -> Result<Self> {
        let primary = ports[0].to_string();
        for &port in ports {
            let name = port.to_string();
            let common = ["-U", "postgres", "--no-sync", "-D", &name];
            let (maker, more): (_, &[&str]) = match port == ports[0] {
                true => ("initdb", &["--auth=trust", "--no-locale"]),
                false => (
                    "pg_basebackup",
                    &["-Rc", "fast", "-h", "127.0.0.1", "-p", &primary],
                ),
            };
            servers.run(tool(maker)?, &[&common, more].concat())?;

            let mut server = servers.command(tool("postgres")?);
            servers.start(server.args(["-D", &name, "-p", &name]).args(SETTINGS), port)?;
            let is_ready = || ask(servers, port, "SELECT").ok();
            wait_for("it to start", REPLICA_TIMEOUT, is_ready)?;
        }

        ask(servers, ports[0], include_str!("postgres.sql"))?;
        let rows = format!("SELECT generate_series(0, {ACCOUNTS} - 1), {OPENING_BALANCE}");
        ask(servers, ports[0], &format!("INSERT INTO account {rows}"))?;
        ask(servers, ports[0], "VACUUM ANALYZE account")?;
        Ok(Self)
    }

    fn loads(ours: &[Load]) -> Vec<Load> {
        let load = |connections| Load {
            connections,
            depth: 1,
            ..ours[0]
        };
        CONNECTIONS.map(load).to_vec()
    }

    fn greet(link: &mut Link) -> Result<()> {
        let mut out = Vec::new();
        write_message(b"", &[STARTUP], &mut out);
        write_message(b"P", &[PARSE], &mut out);
        write_message(b"S", &[], &mut out);
        link.get_mut().write_all(&out)?;
        read_until_ready(link)?;
        read_until_ready(link)
    }

    /// Bind, execute, and the sync that commits.
    fn write_call(&self, _: u32, (from, to): Transfer, out: &mut Vec<u8>) {
        let lengths_and_values = [4, from, 4, to, 4, 1].map(u32::to_be_bytes);
        write_message(
            b"B",
            &[BIND, lengths_and_values.as_flattened(), &[0; 2]],
            out,
        );
        write_message(b"E", &[&[0; 5]], out);
        write_message(b"S", &[], out);
    }

    fn read_reply(link: &mut Link) -> Result<Option<u32>> {
        read_until_ready(link).map(|()| None)
    }

    fn balances(servers: &Servers, port: u16) -> Result<String> {
        ask(servers, port, "SELECT balance FROM account ORDER BY id")
    }
}

fn tool(name: &str) -> Result<PathBuf> {
    let versions = std::fs::read_dir(VERSIONS)?.flatten();
    let folders = versions.map(|version| version.path().join("bin"));
    let newest = folders.filter(|it| it.join("postgres").exists()).max();
    Ok(newest.context("no server is installed")?.join(name))
}

fn ask(servers: &Servers, port: u16, sql: &str) -> Result<String> {
    let url = format!("postgresql://postgres@127.0.0.1:{port}");
    servers.run(tool("psql")?, &["-XAt", "-c", sql, &url])
}

fn write_message(kind: &[u8], parts: &[&[u8]], out: &mut Vec<u8>) {
    let length: u32 = parts.iter().map(|part| part.len() as u32).sum();
    out.extend(kind);
    out.extend((4 + length).to_be_bytes());
    parts.iter().for_each(|part| out.extend(*part));
}

fn read_until_ready(link: &mut Link) -> Result<()> {
    loop {
        let mut head = [0; 5];
        link.read_exact(&mut head)?;
        let [kind, length @ ..] = head;
        let mut body = vec![0; u32::from_be_bytes(length).saturating_sub(4) as usize];
        link.read_exact(&mut body)?;
        match kind {
            b'Z' => return Ok(()),
            b'E' => bail!("it answered {:?}", String::from_utf8_lossy(&body)),
            _ => {}
        }
    }
}
