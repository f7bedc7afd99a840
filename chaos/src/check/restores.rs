//! Holds a world that was made from the archive against the history of the one that it was made from.

use reprise_types::{Data, Identity};
use rustc_hash::FxHashSet;
use witness::Deed;

use super::client::World;
use super::{Check, Report, seconds};
use crate::record::Restored;

pub(super) fn check(restored: &Restored, world: &World<'_>, report: &mut Report) {
    let (position, history) = (restored.position, &world.history);
    let mut expect = |holds, problem: &str| {
        report.expect(Check::Restores, holds, || {
            let asked = seconds(restored.asked);
            format!("the restore to {position}, begun at {asked}, {problem}")
        });
    };

    let seen = world.frontier.before(restored.asked);
    match restored.wanted {
        Some(wanted) => expect(wanted == (position, restored.hash), "is not the one wanted"),
        None => expect(position >= seen, "is a fork that lacks what had been seen"),
    }
    expect(
        restored.opened_at > seen,
        "opens at a position that was seen",
    );
    for (watch, print) in &restored.prints {
        let is_exact = *print == history.print(*watch, Identity::OWNER, position);
        expect(is_exact, &format!("has other rows for {watch:?}"));
    }

    let deeds = restored.deeds.iter().flat_map(|it| Deed::from_packed(it));
    let (old, new): (Vec<_>, Vec<_>) = deeds.partition(|it| it.position <= position);
    let past = history.through(position);
    let is_whole =
        old.len() + new.len() == restored.deeds.len() && old.is_empty() == past.is_empty();
    expect(is_whole && past.ends_with(&old), "has other deeds");
    expect(follows(past, &new), "does not carry on from them");
    expect(
        ends_every_visit(past, &new),
        "does not see each player off once",
    );
    report.count("worlds restored", 1);
}

/// No one plays in it, so only timers and disconnects add to its chain.
fn follows(past: &[Deed], new: &[Deed]) -> bool {
    let first = past.last().cloned().unwrap_or_default();
    [&first]
        .into_iter()
        .chain(new)
        .zip(new)
        .all(|(last, deed)| {
            matches!(deed.kind, Deed::RING | Deed::LEAVE)
                && deed.number == last.number + 1
                && deed.time >= last.time
                && deed.digest == deed.digest_after(last.digest)
        })
}

fn ends_every_visit(past: &[Deed], new: &[Deed]) -> bool {
    let mut present = FxHashSet::default();
    let alternates = past.iter().chain(new).all(|deed| match deed.kind {
        Deed::ARRIVE => present.insert(deed.who),
        Deed::LEAVE => present.remove(&deed.who),
        _ => true,
    });
    alternates && present.is_empty()
}
