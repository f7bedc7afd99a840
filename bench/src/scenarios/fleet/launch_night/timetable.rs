//! When each part of the night is. Generators on several machines agree on its start, and then go by their calendars.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use reprise_harness::Cluster;
use reprise_types::Moment;

use crate::clock::{self, Window};
use crate::lanternfall::WARM_UP;
use crate::scenarios::fleet::atlas::{self, Atlas};

const MATCH_LENGTH: Duration = Duration::from_secs(30);
/// Time enough for every generator to see that the last is ready.
const NOTICE: Duration = Duration::from_secs(5);

pub(super) struct Timetable {
    pub(super) matches: Window,
    pub(super) calm: Window,
    /// Players act at a quarter of their pace.
    pub(super) lull: Window,
    pub(super) rollout: Window,
    /// It begins with the loss of a zone.
    pub(super) faults: Window,
    pub(super) zone_returns: Moment,
}

impl Timetable {
    pub(super) fn new(start: Moment, length: Duration) -> Self {
        let at = |percent: u32| start + match_length(length).max(WARM_UP) + length * percent / 100;
        Self {
            matches: start..at(100),
            calm: at(0)..at(25),
            lull: at(25)..at(33),
            rollout: at(35)..at(50),
            faults: at(50)..at(100),
            zone_returns: at(75),
        }
    }
}

pub(super) fn match_length(night: Duration) -> Duration {
    MATCH_LENGTH.min(night / 5)
}

pub(super) fn sleep_until(moment: Moment) {
    std::thread::sleep(moment.since(clock::now()));
}

/// In seconds since 1970, for a moment that has yet to come.
pub(super) fn calendar(moment: Moment) -> Result<u64> {
    Ok((UNIX_EPOCH.elapsed()? + moment.since(clock::now())).as_secs())
}

/// Waits for all the generators, and returns the same moment in each. Each signs in by creating an empty world whose
/// name has the time, so they need reach only the cluster.
pub(super) fn meet(cluster: &Cluster, occasion: &str, number: usize, of: usize) -> Result<Moment> {
    if of == 1 {
        return Ok(clock::now());
    }
    eprintln!("Waiting for the other generators");
    let path = format!("worlds/{occasion}_{number}_{}", calendar(clock::now())?);
    atlas::insist(cluster, "PUT", &path, &[])?;

    let times = |atlas: &Atlas| {
        let time = |name: &str| {
            name.strip_prefix(occasion)?
                .rsplit('_')
                .next()?
                .parse()
                .ok()
        };
        Vec::<u64>::from_iter(atlas.names().filter_map(time))
    };
    let atlas = Atlas::when(cluster, "the other generators", |it| times(it).len() >= of)?;
    let last = UNIX_EPOCH + Duration::from_secs(times(&atlas).into_iter().fold(0, u64::max));
    // A generator that is slow to see the last one finds that the moment has passed.
    Ok(match (last + NOTICE).duration_since(SystemTime::now()) {
        Ok(left) => clock::now() + left,
        Err(late) => clock::now() - late.duration(),
    })
}
