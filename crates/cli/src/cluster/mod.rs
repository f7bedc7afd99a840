//! `reprise cluster`: setting a cluster up, and node processes on this machine for development and tests.

mod certificates;
mod down;
mod init;
mod manifest;
mod reader;
mod rotate;
mod up;

pub(crate) use self::init::AlreadyFounded;

use std::path::PathBuf;

use anyhow::Result;
use reprise_server::Secrets;
use serde_json::json;

use crate::output::Output;

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise cluster up --nodes 3 --data /tmp/reprise
  reprise cluster down --data /tmp/reprise
  reprise cluster init --url https://a.example.com:7001")]
pub(crate) enum Command {
    /// Start nodes on free loopback ports, and leave them running once they serve
    Up(up::Up),
    /// Stop them. Their data stays, and `up` starts them again
    Down(down::Down),
    /// Found a cluster from empty nodes, which never do so by themselves. It changes nothing where one exists
    Init(init::Init),
    /// Write a new cluster's secrets to a file, for nodes on separate machines
    Secrets {
        /// Where to write them. Give every node a copy
        file: PathBuf,
    },
    /// List a reader, and write secrets for it that reach only the worlds that it is given
    Reader(reader::Reader),
    /// Replace those secrets, without an outage
    Rotate(rotate::Rotate),
    /// Make or renew the certificates of nodes on separate machines
    Certificates(certificates::Certificates),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Up(up) => up.run(output),
            Self::Down(down) => down.run(output),
            Self::Init(init) => init.run(output),
            Self::Reader(reader) => reader.run(output),
            Self::Rotate(rotate) => rotate.run(output),
            Self::Certificates(certificates) => certificates.run(output),
            Self::Secrets { file } => {
                let token = Secrets::create(&file)?.token;
                let line = format!("export REPRISE_TOKEN={token}");
                output.show(&json!({"token": token}), || line)
            }
        }
    }
}
