//! How far a name had come in what an accepted loss gives up. Neither its time nor its position may go back.

use std::sync::Arc;

use anyhow::Result;
use reprise_archive::{Archive, Bucket};
use reprise_node::survey::Horizon;
use reprise_past::{Point, last_time};

use crate::past::past_of;

/// It covers the world with this nonce, and those that its cluster made later under its name. What cannot be read is
/// left out, since the world waits.
pub(super) fn find(bucket: &Arc<dyn Bucket>, name: &str, nonce: u64) -> Result<Horizon> {
    let lives = Archive::lives(bucket, name)?;
    let is_own = |it: &&Archive| it.life().nonce == nonce;
    let home = |it: &Archive| it.birth().ok()?.map(|it| (it.cluster, it.world));
    let own = lives.iter().filter(is_own).find_map(home);
    let is_successor = |it: &&Archive| {
        (own.zip(home(it))).is_some_and(|(own, its)| its.0 == own.0 && its.1 > own.1)
    };
    let successors = Vec::from_iter(lives.iter().filter(is_successor));

    let position = |&life: &&Archive| {
        let past = past_of(Box::new(life.clone())).ok()?;
        Some(past.any_state_at(Point::End).ok()?.world.position())
    };
    let all = lives
        .iter()
        .filter(is_own)
        .chain(successors.iter().copied());
    Ok(Horizon {
        time: all.filter_map(|it| last_time(it).ok()?).max(),
        position: successors.iter().filter_map(position).max(),
    })
}

/// As the further parameters of an order.
pub(super) fn parameters(Horizon { time, position }: Horizon) -> String {
    let time = time.map(|it| format!("&time_us={}", it.0));
    (time
        .into_iter()
        .chain(position.map(|it| format!("&position={it}"))))
    .collect()
}
