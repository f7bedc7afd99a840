//! A process that plays whatever share of a world's players it is asked to.

use std::net::TcpListener;

use anyhow::{Context, Result};
use serde::Serialize;

use super::Request;
use super::remote::Channel;
use super::share::Share;
use crate::clock;

#[derive(clap::Args)]
pub(crate) struct Plan {
    /// Takes one run after another at this address, from anyone who can reach it. Without it, one
    /// run is taken from the standard input
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
}

pub(crate) fn serve(plan: &Plan) -> Result<()> {
    reprise_heap::set_fast(true);
    reprise_heap::tend()?;
    reprise_harness::raise_file_limit()?;
    let Some(address) = &plan.listen else {
        return serve_run(Channel::new(std::io::stdin(), std::io::stdout()));
    };
    for stream in TcpListener::bind(address)?.incoming() {
        if let Err(error) = serve_run(Channel::over(stream?)?) {
            eprintln!("error: {error:#}");
        }
    }
    Ok(())
}

/// Answers requests until the other end closes.
fn serve_run(mut channel: Channel) -> Result<()> {
    let mut share: Option<Share> = None;
    while let Ok(request) = channel.receive() {
        let (channel, playing) = (&mut channel, share.as_ref().context("nobody is playing"));
        match request {
            Request::Time => answer(channel, Ok(clock::now().0)),
            Request::ShiftClock(micros) => {
                clock::shift(micros);
                answer(channel, Ok(()))
            }
            Request::TouchMemory(bytes) => {
                super::touch_memory(bytes);
                answer(channel, Ok(()))
            }
            Request::Start(assignment) => {
                let started = Share::start(&assignment, None);
                answer(channel, started.map(|it| share = Some(it)))
            }
            Request::Obey(order) => answer(channel, playing.map(|it| it.obey(&order))),
            Request::Progress => answer(channel, playing.and_then(Share::progress)),
            Request::TakeNotes => answer(channel, playing.map(Share::take_notes)),
            Request::Finish => {
                let ending = share.take().context("nobody is playing");
                answer(channel, ending.and_then(Share::finish))
            }
        }?;
    }
    Ok(())
}

fn answer(channel: &mut Channel, result: Result<impl Serialize>) -> Result<()> {
    channel.send(&result.map_err(|error| format!("{error:#}")))
}
