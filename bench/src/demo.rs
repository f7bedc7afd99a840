//! The demo: Lanternfall at play, with a line of figures each second and a page to join in from.
//!
//! Ctrl-C needs no handling here, since the cluster is cleared away however this process ends.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;

use crate::Options;
use crate::clock;
use crate::lanternfall::{Game, Replies, Size, USUAL_TOWN};
use crate::owner::Owner;
use crate::venue::Venue;

const PLAYERS: u32 = 500;
/// How long a person's offer is left for other people, before the simulated players hear of it.
const FIRST_PICK_SECONDS: u64 = 6;
/// A demo that is left running must not fill the disk.
const RETENTION: &str = "--archive-retention=15m";
const LINES_PER_HEADING: u64 = 20;
const HEADING: &str =
    "  time  players  actions/s  rows seen/s  reply p50  reply p99  misses   nodes";

/// What people have put up for sale, at a price that a simulated player might have asked.
const PEOPLES_OFFERS: &str = "SELECT offer.id FROM offer \
    JOIN player ON player.identity = offer.seller JOIN avatar ON avatar.id = player.id \
    WHERE offer.price < 50 AND avatar.name NOT BETWEEN 'wanderer0' AND 'wanderer:'";

pub(crate) fn run(options: &Options, seed: u64) -> Result<()> {
    // The console's History reads the archive.
    let archive = (options.archive.clone()).or(options.url.is_empty().then_some(None));
    let archiving = Options {
        archive,
        ..options.clone()
    };
    let venue = Venue::open_with(&archiving, "lanternfall", &[RETENTION.to_owned()])?;
    let size = Size {
        players: options.players.unwrap_or(PLAYERS),
        gigabytes: options.gb.unwrap_or(0.0),
        town: USUAL_TOWN,
        shape: Default::default(),
    };
    let game = Game::start(&venue, size, seed)?;
    let owner = Owner::connect(&venue)?;
    let page = (venue.cluster).serve_page("lanternfall", &venue.cluster.urls, &venue.world)?;
    introduce(&venue, &page)?;
    if options.seconds.is_none() && io::stdout().is_terminal() {
        // Where there is no browser to open, the URL has been shown.
        _ = open::that_detached(&page);
    }

    game.take_notes()?;
    let mut first_seen = BTreeMap::<u64, u64>::new();
    for second in 0..options.seconds.unwrap_or(u64::MAX) {
        if second % LINES_PER_HEADING == 0 {
            println!("\n{HEADING}");
        }
        let start = clock::now();
        std::thread::sleep(Duration::from_secs(1));
        let (notes, seconds) = (game.take_notes()?, clock::seconds(&(start..clock::now())));

        let replies = Replies::of(notes.iter().flat_map(|notes| &notes.deeds));
        let rows_seen: u64 = notes.iter().map(|notes| notes.rows_seen).sum();
        println!(
            "{:>5}s  {:>7}  {:>9.0}  {:>11.0}  {:>6.1} ms  {:>6.1} ms  {:>6}   {}",
            second + 1,
            game.players_present()?,
            replies.answers() as f64 / seconds,
            rows_seen as f64 / seconds,
            replies.waits.percentile_ms(50.0),
            replies.waits.percentile_ms(99.0),
            replies.misses,
            roles(&venue),
        );
        let faults = notes.iter().flat_map(|notes| &notes.faults);
        faults.take(1).for_each(|fault| eprintln!("{fault}"));

        let offers = owner.query(PEOPLES_OFFERS).unwrap_or_default();
        first_seen.retain(|offer, _| offers.contains(offer));
        for offer in offers {
            if second >= *first_seen.entry(offer).or_insert(second) + FIRST_PICK_SECONDS {
                game.advertise(offer)?;
            }
        }
    }
    Ok(())
}

fn introduce(venue: &Venue, page: &str) -> Result<()> {
    let (cluster, world) = (&venue.cluster, &venue.world);
    let reprise = cluster.binary.display();
    println!("\nLanternfall is running. Ctrl-C stops it. Play it, in as many tabs as you like:\n");
    println!("    {page}\n\nSee its tables, its log and its history in the console:\n");
    println!("    {}/console/", cluster.urls[0]);
    if venue.local.is_some() {
        println!("    token: {}", cluster.token);
    }
    println!("\nMeanwhile, in another terminal:\n");
    if let Some(local) = &venue.local {
        let primary = cluster.primary(world)?;
        let replica = &cluster.urls[(primary + 1) % cluster.urls.len()];
        println!(
            "    export REPRISE_URL={replica} REPRISE_TOKEN={}",
            cluster.token
        );
        println!(
            "    kill -9 {}    # the primary: play goes on",
            local.pid(primary)?
        );
    }
    println!("    {reprise} sql --world {world} 'SELECT * FROM ledger'");
    println!("    {reprise} subscribe --world {world} 'SELECT * FROM chat'");
    Ok(())
}

/// What each node says that it is.
fn roles(venue: &Venue) -> String {
    let role = |node| {
        let status = venue.cluster.status(node, &venue.world).unwrap_or_default();
        status["role"].as_str().unwrap_or("down").to_owned()
    };
    let roles: Vec<_> = (0..venue.cluster.urls.len()).map(role).collect();
    roles.join(" ")
}
