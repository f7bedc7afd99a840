//! Talking to another process of the load generator.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use reprise_types::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Request;
use crate::clock;

/// How often a clock is read, to find one reading that nothing held up.
const CLOCK_READINGS: usize = 50;

/// Messages in both directions, each with its length in front.
pub(super) struct Channel {
    input: Box<dyn Read + Send>,
    output: Box<dyn Write + Send>,
}

impl Channel {
    pub(super) fn new(
        input: impl Read + Send + 'static,
        output: impl Write + Send + 'static,
    ) -> Self {
        let (input, output) = (Box::new(input), Box::new(output));
        Self { input, output }
    }

    pub(super) fn over(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self::new(stream.try_clone()?, stream))
    }

    pub(super) fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let bytes = wire::encode(message);
        self.output.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.output.write_all(&bytes)?;
        Ok(self.output.flush()?)
    }

    pub(super) fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (mut length, mut bytes) = ([0; 8], Vec::new());
        self.input.read_exact(&mut length)?;
        let mut message = self.input.by_ref().take(u64::from_le_bytes(length));
        message.read_to_end(&mut bytes)?;
        Ok(wire::decode(&bytes)?)
    }
}

/// Its players leave when this is dropped.
pub(super) struct Remote {
    /// Closed first, which is what ends a child.
    channel: Channel,
    _child: Option<Reaper>,
}

struct Reaper(Child);

impl Drop for Reaper {
    fn drop(&mut self) {
        drop(self.0.wait());
    }
}

impl Remote {
    /// Starts one on this machine.
    pub(super) fn spawn() -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("generator");
        let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped())).spawn()?;
        let pipes = child.stdout.take().zip(child.stdin.take());
        let (input, output) = pipes.expect("they were asked for");
        Self::greet(Channel::new(input, output), Some(Reaper(child)))
    }

    pub(super) fn connect(address: &str) -> Result<Self> {
        let stream = TcpStream::connect(address);
        let stream = stream.with_context(|| format!("no generator listens at {address}"))?;
        Self::greet(Channel::over(stream)?, None)
    }

    fn greet(channel: Channel, _child: Option<Reaper>) -> Result<Self> {
        let mut remote = Self { channel, _child };
        let (_, lead) = remote.read_clock()?;
        remote.ask::<()>(&Request::ShiftClock(-lead))?;
        Ok(remote)
    }

    pub(super) fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        self.send(request)?;
        self.receive()
    }

    pub(super) fn send(&mut self, request: &Request) -> Result<()> {
        self.channel.send(request).context("a generator has gone")
    }

    pub(super) fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let answer: Result<T, String> = self.channel.receive().context("a generator has gone")?;
        answer.map_err(|error| anyhow!("a generator failed: {error}"))
    }

    pub(super) fn clock_error(&mut self) -> Result<Duration> {
        let (round_trip, lead) = self.read_clock()?;
        Ok(round_trip / 2 + Duration::from_micros(lead.unsigned_abs()))
    }

    /// The shortest round trip, and by how many microseconds its clock led ours half-way through.
    fn read_clock(&mut self) -> Result<(Duration, i64)> {
        let mut best = (Duration::MAX, 0);
        for _ in 0..CLOCK_READINGS {
            let asked = clock::now();
            let theirs: i64 = self.ask(&Request::Time)?;
            let round_trip = clock::now().since(asked);
            best = best.min((round_trip, theirs - (asked + round_trip / 2).0));
        }
        Ok(best)
    }
}
