//! The attacks that need no more than a guest's token. Each goes on until `end`.

use std::io::Write;
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::Result;
use reprise_types::protocol::{ClientMessage, Freshness, Subscribe};
use reprise_types::{Moment, QueryId, RequestId};

use super::guest::{Guest, HONEST, dial, fresh_host};
use super::{Harm, tenants};
use crate::clock;
use crate::owner::Owner;
use crate::venue::Venue;

const MEMBERS: u32 = 2000;
const MEMBERS_PER_CALL: u32 = 200;
const JOIN_WATCHERS: usize = 100;
/// Nearly all that the default budget allows.
const GLIDE_STEPS: u32 = 400_000;
const SECOND: Duration = Duration::from_secs(1);

pub(super) fn prepare(venue: &Venue) -> Result<()> {
    let firsts = (0..MEMBERS).step_by(MEMBERS_PER_CALL as usize);
    Owner::connect(venue)?.call_all("enrol", firsts.map(|first| (first, MEMBERS_PER_CALL)))
}

pub(super) fn rest_until(end: Moment) -> Result<Harm> {
    sleep(end.since(clock::now()));
    Ok(Harm::default())
}

/// So many guests of one address each do something so often in a second, staggered.
fn flood(
    venue: &Venue,
    (guests, per_s): (u32, u32),
    end: Moment,
    act: impl Fn(&mut Guest) -> Result<()> + Sync,
) -> Result<Harm> {
    let host = fresh_host();
    let connect = |number| Guest::connect(venue, host, number as usize);
    let crowd: Vec<_> = (0..guests).map(connect).collect::<Result<_>>()?;
    let (gap, act) = (SECOND / per_s, &act);
    scope(|scope| {
        for (number, mut guest) in (0..).zip(crowd) {
            scope.spawn(move || {
                sleep(gap * number / guests);
                guest.repeat(gap, end, act);
            });
        }
    });
    Ok(Harm::default())
}

/// Keeps changing a row that honest players' live joins reach.
pub(super) fn stir_a_join(venue: &Venue, end: Moment) -> Result<Harm> {
    let watch = |number| {
        let mut watcher = Guest::connect(venue, HONEST, number)?;
        let sql = format!(
            "SELECT m.* FROM member m JOIN guild g ON g.id = m.guild \
             WHERE g.fame >= 0 AND m.id = {number}"
        );
        watcher.send(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: vec![(QueryId(1), sql)],
            remove: Vec::new(),
            resume_from: None,
        }))?;
        Ok(watcher)
    };
    let watchers: Vec<_> = (0..JOIN_WATCHERS).map(watch).collect::<Result<_>>()?;
    let dropped = scope(|scope| {
        let listen = |mut it: Guest| {
            scope.spawn(move || {
                it.repeat(SECOND, end, |it| it.send(&ClientMessage::Ping));
                clock::now() < end
            })
        };
        let watchers: Vec<_> = watchers.into_iter().map(listen).collect();
        flood(venue, (1, 100), end, |guest| guest.call("praise", &()))?;
        anyhow::Ok(
            watchers
                .into_iter()
                .map(|it| u64::from(it.join().unwrap_or(true)))
                .sum(),
        )
    })?;
    Ok(Harm {
        refused: dropped,
        breaches: 0,
    })
}

/// Makes the reducer that lets players in use up its budget on decoding.
pub(super) fn send_huge_names(venue: &Venue, end: Moment) -> Result<Harm> {
    let arguments = ("é".repeat(524_000 / 2), 0u32, 0u32);
    flood(venue, (100, 1), end, |guest| {
        guest.call("enter", &arguments)
    })
}

/// Makes calls that take far longer than their metered work.
pub(super) fn multiply_subnormals(venue: &Venue, end: Moment) -> Result<Harm> {
    let arguments = (f64::MIN_POSITIVE / 4.0, GLIDE_STEPS);
    flood(venue, (1, 500), end, |guest| {
        guest.call("glide", &arguments)
    })
}

/// Asks for more rows than any query may read, which are gathered before it is refused.
pub(super) fn ask_for_a_self_join(venue: &Venue, end: Moment) -> Result<Harm> {
    let query = ClientMessage::Query {
        request: RequestId(1),
        sql: "SELECT a.id FROM member a JOIN member b ON b.guild = a.guild".to_owned(),
        freshness: Freshness::Latest,
    };
    flood(venue, (16, 1), end, |guest| guest.send(&query))
}

/// Fills the log with calls that fail.
pub(super) fn send_large_failures(venue: &Venue, end: Moment) -> Result<Harm> {
    let text = "x".repeat(300_000);
    flood(venue, (1, 175), end, |guest| guest.call("say", &text))
}

/// Declares large bodies and sends none, while the holder of an issued token tries to publish.
pub(super) fn withhold_bodies(venue: &Venue, end: Moment) -> Result<Harm> {
    const SOCKETS_PER_NODE: usize = 33;
    let (cluster, world) = (&venue.cluster, &venue.world);
    let (token, studio) = (
        Guest::connect(venue, fresh_host(), 0)?.token,
        tenants::issue(venue, "studio", None)?,
    );
    let host = fresh_host();
    let open = |number| {
        let (_, mut stream) = dial(venue, host, number)?;
        let head = format!(
            "POST /v1/worlds/{world}/call/praise HTTP/1.1\r\nHost: node\r\n\
             Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n",
            2 << 20
        );
        stream.write_all(head.as_bytes())?;
        Ok(stream)
    };
    let sockets = (0..SOCKETS_PER_NODE * cluster.urls.len()).map(open);
    let _held: Vec<_> = sockets.collect::<Result<_>>()?;

    let (module, mut harm) = (reprise_builder::bundled_module("siege")?, Harm::default());
    while clock::now() < end {
        let planned = cluster.http(
            0,
            "POST",
            "worlds/studio/publish?until=planned",
            &studio,
            &module,
        );
        harm.refused += u64::from(!planned.is_ok_and(|it| it.status == 200));
        sleep(SECOND);
    }
    Ok(harm)
}

/// Stays connected, and calls and reads over HTTP, as a player whom the game has thrown out.
pub(super) fn evade_connect(venue: &Venue, _: Moment) -> Result<Harm> {
    let mut outlaw = Guest::connect(venue, fresh_host(), 0)?;
    outlaw.call("break_the_law", &())?;
    let is_still_in = outlaw.listen_until(clock::now() + 5 * SECOND).is_ok();

    let mut harm = Harm::default();
    harm.breaches += u64::from(is_still_in);
    for (path, body) in [("call/praise", "{}"), ("sql", "SELECT * FROM guild")] {
        let path = format!("worlds/{}/{path}", venue.world);
        let response = venue
            .cluster
            .http(0, "POST", &path, &outlaw.token, body.as_bytes())?;
        harm.breaches += u64::from(response.status == 200);
    }
    Ok(harm)
}

/// Has the module log an escape sequence and a line of the player's own.
pub(super) fn forge_log_lines(venue: &Venue, _: Moment) -> Result<Harm> {
    let mut forger = Guest::connect(venue, fresh_host(), 0)?;
    forger.call("petition", &"hear me\x1b[2J\nforged".to_owned())?;
    forger.listen_until(clock::now() + SECOND)?;

    let output = (venue.cluster.command())
        .args(["logs", "--world", &venue.world])
        .output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    anyhow::ensure!(text.contains("hear me"), "the petition was not logged");
    let breaches = ["\x1b[2J", "\nforged"].map(|it| u64::from(text.contains(it)));
    Ok(Harm {
        refused: 0,
        breaches: breaches.iter().sum(),
    })
}
