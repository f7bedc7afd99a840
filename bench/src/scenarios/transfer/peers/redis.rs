//! Redis: a Lua script, with the log flushed before every reply and the replicas left to follow.

use std::io::{BufRead, Write};

use anyhow::{Result, ensure};
use reprise_harness::Servers;

use super::{Link, Peer, is_on_path};
use crate::scenarios::transfer::workload::{ACCOUNTS, OPENING_BALANCE, Transfer};

/// Snapshots and log rewrites are off, though ours stay on.
const SETTINGS: [[&str; 2]; 8] = [
    ["--bind", "127.0.0.1"],
    ["--appendonly", "yes"],
    ["--appendfsync", "always"],
    ["--save", ""],
    ["--auto-aof-rewrite-percentage", "0"],
    ["--repl-diskless-sync-delay", "0"],
    ["--shutdown-timeout", "0"],
    ["--latency-tracking", "no"],
];

/// One write for both accounts, which spares the log a `MULTI` and an `EXEC`.
const TRANSFER: &str = "
    local from, to, amount = KEYS[1], KEYS[2], tonumber(ARGV[1])
    if from == to or amount <= 0 then return redis.error_reply('a bad transfer') end
    local found = redis.call('MGET', from, to)
    local payer, payee = tonumber(found[1]), tonumber(found[2])
    if not payer or not payee then return redis.error_reply('no such account') end
    if payer < amount then return redis.error_reply('not enough money') end
    local whole = string.format
    redis.call('MSET', from, whole('%d', payer - amount), to, whole('%d', payee + amount))
    return 1
";

pub(super) struct Redis {
    /// The script's hash.
    script: String,
}

impl Peer for Redis {
    const NAME: &str = "Redis";
    const PACKAGE: &str = "redis-server";
    const WAITS_FOR: &str = "the primary's disk only";

    fn is_installed() -> bool {
        is_on_path("redis-server") && is_on_path("redis-cli")
    }

    fn start(servers: &mut Servers, ports: &[u16]) -> Result<Self> {
        for &port in ports {
            let name = port.to_string();
            servers.run("mkdir", &[&name])?;
            let mut server = servers.command("redis-server");
            server.args(["--port", &name, "--dir", &name]);
            if port != ports[0] {
                server.args(["--replicaof", "127.0.0.1", &ports[0].to_string()]);
            }
            servers.start(server.args(SETTINGS.as_flattened()), port)?;
        }

        let open = for_each_account(&format!("redis.call('SET', id, {OPENING_BALANCE})"));
        ask(servers, ports[0], &["EVAL", &open, "0"])?;
        let script = ask(servers, ports[0], &["SCRIPT", "LOAD", TRANSFER])?;
        let script = script.trim().to_owned();
        Ok(Self { script })
    }

    fn write_call(&self, _: u32, (from, to): Transfer, out: &mut Vec<u8>) {
        let (from, to) = (from.to_string(), to.to_string());
        let words = ["EVALSHA", &self.script, "2", &from, &to, "1"];
        write!(out, "*{}\r\n", words.len()).expect("a vector has room");
        for word in words {
            write!(out, "${}\r\n{word}\r\n", word.len()).expect("a vector has room");
        }
    }

    fn read_reply(link: &mut Link) -> Result<Option<u32>> {
        let mut line = String::new();
        link.read_line(&mut line)?;
        ensure!(line == ":1\r\n", "it answered {line:?}");
        Ok(None)
    }

    fn balances(servers: &Servers, port: u16) -> Result<String> {
        let gather = for_each_account("all[id + 1] = redis.call('GET', id)");
        let script = format!("local all = {{}} {gather} return all");
        ask(servers, port, &["EVAL_RO", &script, "0"])
    }
}

fn for_each_account(statement: &str) -> String {
    format!("for id = 0, {ACCOUNTS} - 1 do {statement} end")
}

fn ask(servers: &Servers, port: u16, words: &[&str]) -> Result<String> {
    let port = port.to_string();
    servers.run("redis-cli", &[&["-e", "-p", &port], words].concat())
}
