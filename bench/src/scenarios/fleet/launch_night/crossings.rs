//! Players who cross between the lasting worlds with their gold.
//!
//! Each has a character in two worlds, which are drawn by their numbers of players, and connects only in order to cross.
//! So the model of a world need not know where in its log they arrived, and can still check every coin at the end.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{SeedableRng, rngs::SmallRng};
use reprise_client::{Client, Verdict};
use reprise_types::{Identity, Moment};
use serde_json::json;

use super::tally::Tally;
use super::timetable::Timetable;
use crate::clock;
use crate::lanternfall::Travellers;
use crate::scenarios::fleet::atlas::insist;
use crate::scenarios::fleet::realm::Realm;
use crate::scenarios::fleet::{WORLDS_AT_ONCE, each};
use crate::venue::Venue;

/// The share of all players who cross in a second.
pub(super) const SHARE_PER_S: f64 = 0.001;
/// There are enough travellers for each to rest so long between crossings.
const REST_S: f64 = 20.0;
const GOLD: u64 = 1000;
/// Far above the ids of the players, and of those who are away.
const FIRST_ID: u64 = 1 << 50;
const TIMEOUT: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(2);

pub(super) struct Ferry<'a> {
    fleet: &'a Venue,
    /// Those who are not crossing now.
    resting: Mutex<VecDeque<Traveller<'a>>>,
}

struct Traveller<'a> {
    token: String,
    identity: Identity,
    /// The world that has the gold, and the other.
    ends: [End<'a>; 2],
}

struct End<'a> {
    world: &'a str,
    arrivals: u64,
    departures: u64,
}

impl<'a> Ferry<'a> {
    pub(super) fn open(
        fleet: &'a Venue,
        realms: &'a [Realm],
        crossings_per_s: f64,
    ) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(realms[0].seed);
        let by_size = WeightedIndex::new(realms.iter().map(|it| it.players))?;
        let pairs =
            std::iter::repeat_with(|| [(); 2].map(|()| &*realms[by_size.sample(&mut random)].name));
        let count = (crossings_per_s * REST_S).ceil() as usize;
        let pairs = Vec::from_iter(pairs.filter(|[from, to]| from != to).take(count));

        each(realms, WORLDS_AT_ONCE, |Realm { name, .. }| {
            let routes = pairs.iter().filter(|it| it.contains(&&**name)).flatten();
            let routes = std::collections::BTreeSet::from_iter(routes.copied());
            if !routes.is_empty() {
                let routes = Vec::from_iter(routes).join(",");
                for (path, body) in [("senders/night*", ""), ("settings/routes", &routes)] {
                    insist(
                        &fleet.cluster,
                        "PUT",
                        &format!("worlds/{name}/{path}"),
                        body.as_bytes(),
                    )?;
                }
            }
            Ok(())
        })?;
        let enrol = |(id, worlds)| Traveller::enrol(fleet, id, worlds);
        let travellers = each((FIRST_ID..).zip(pairs), WORLDS_AT_ONCE, enrol)?;
        Ok(Self {
            fleet,
            resting: Mutex::new(travellers.into()),
        })
    }

    /// Sends one player across.
    pub(super) fn cross(&self, due: Moment, times: &Timetable) -> Tally {
        let resting = || self.resting.lock().expect("no holder panics");
        let (mut tally, mut traveller) = (Tally::default(), resting().pop_front());
        let landing = traveller.as_mut().map(|it| it.cross(self.fleet));
        resting().extend(traveller);

        let landed_at = landing.unwrap_or(Ok(None)).unwrap_or_else(|error| {
            tally.findings.add(format!("a crossing failed: {error:#}"));
            tally.trouble(format!("a crossing failed: {error:#}"));
            tally.add("lost", 1.0);
            None
        });
        tally.add("crossings", 1.0);
        tally.add("crossings_missed", landed_at.is_none().into());
        tally.add("misses", landed_at.is_none().into());
        tally.time("crossing", due, landed_at, times);
        tally
    }

    /// What the crossings should have left in a world.
    pub(super) fn travellers_of(&self, world: &str) -> Travellers {
        let mut all = Travellers::default();
        for traveller in self.resting.lock().expect("no holder panics").iter() {
            for (end, gold) in traveller.ends.iter().zip([GOLD, 0]) {
                if end.world == world {
                    all.purses.push((traveller.identity, gold, 0));
                    all.gold_brought += end.arrivals * GOLD;
                    all.gold_taken += end.departures * GOLD;
                }
            }
        }
        all
    }
}

impl<'a> Traveller<'a> {
    fn enrol(fleet: &Venue, id: u64, worlds: [&'a str; 2]) -> Result<Self> {
        let guest = insist(&fleet.cluster, "POST", "guest", &[])?;
        let text = |key| {
            guest[key]
                .as_str()
                .context("a guest has a token and an identity")
        };
        let owner = text("identity")?;
        for (world, gold) in worlds.into_iter().zip([GOLD, 0]) {
            for (table, row) in [
                (
                    "player",
                    json!({"id": id, "identity": owner, "days_away": 0, "story": ""}),
                ),
                (
                    "avatar",
                    json!({"id": id, "name": "traveller", "crafted": 0}),
                ),
                ("purse", json!({"owner": owner, "gold": gold, "ore": 0})),
            ] {
                let path = format!("worlds/{world}/import/{table}");
                insist(&fleet.cluster, "POST", &path, row.to_string().as_bytes())?;
            }
        }
        Ok(Self {
            token: text("token")?.to_owned(),
            identity: Identity::parse(owner).context("that is no identity")?,
            ends: worlds.map(|world| End {
                world,
                arrivals: 0,
                departures: 0,
            }),
        })
    }

    /// Returns when the gold was seen on the other side, unless the crossing was refused.
    fn cross(&mut self, fleet: &Venue) -> Result<Option<Moment>> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let connect =
                |end: &End<'a>| Client::connect(fleet.guest().token(&self.token), end.world);
            let both =
                futures_util::future::try_join(connect(&self.ends[0]), connect(&self.ends[1]));
            let (from, to) = match both.await {
                Err(error) if error.code.is_transient() => return Ok(None),
                both => both?,
            };
            let landing = tokio::time::timeout(TIMEOUT, self.sail(&from, &to)).await;
            from.close().await;
            to.close().await;
            landing.context("the traveller never arrived")?
        })
    }

    async fn sail(&mut self, from: &Client, to: &Client) -> Result<Option<Moment>> {
        let view = to.set_view(["SELECT * FROM purse WHERE gold > 0"]);
        match from.call("cross", &self.ends[1].world.to_owned()).await {
            Verdict::Committed { .. } => {}
            Verdict::Refused(error) if error.code.is_transient() => return Ok(None),
            verdict => bail!("`cross` {verdict}"),
        }
        self.ends[0].departures += 1;
        self.ends[1].arrivals += 1;
        self.ends.reverse();

        view.await?;
        while !(to.read(|core| {
            core.cache()
                .table("purse")
                .is_some_and(|it| it.packed().count() > 0)
        }))
        .await?
        {
            tokio::time::sleep(POLL).await;
        }
        Ok(Some(clock::now()))
    }
}
