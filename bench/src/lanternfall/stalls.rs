//! The longest gaps between replies. A refusal does not end one.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::notes::Deed;
use crate::clock::Window;

/// The worst among the nodes that players used in the window. One that they all left has stalled.
pub(super) fn of_any_node(deeds: &[Deed], window: &Window) -> Duration {
    let settled = deeds.iter().filter(|deed| window.contains(&deed.settled));
    let nodes: FxHashSet<_> = settled.map(|deed| deed.node).collect();
    let from = |node| deeds.iter().filter(move |deed| deed.node == node);
    let gaps = nodes
        .into_iter()
        .map(|node| longest_gap(from(node), window));
    gaps.max().unwrap_or(window.end.since(window.start))
}

/// The worst when a node may be down on purpose, or back with hardly a player. So one node's gap
/// counts only while a call was waiting for it, and a gap in which none replied always does.
pub(super) fn around_a_fault(deeds: &[Deed], window: &Window) -> Duration {
    let overlaps = |deed: &&Deed| deed.settled >= window.start && deed.due < window.end;
    let mut waiting: Vec<_> = deeds.iter().filter(overlaps).collect();
    waiting.sort_unstable_by_key(|deed| (deed.node, deed.settled));
    (waiting.chunk_by(|left, right| left.node == right.node))
        .map(|from_one| longest_gap_with_a_call_waiting(from_one, window))
        .fold(longest_gap(deeds.iter(), window), Duration::max)
}

/// The deeds are in the order in which they were settled.
fn longest_gap_with_a_call_waiting(deeds: &[&Deed], window: &Window) -> Duration {
    let (mut end, mut oldest, mut longest) = (window.end, window.end, Duration::ZERO);
    for deed in deeds.iter().rev().filter(|deed| deed.is_answered()) {
        longest = longest.max(end.since(oldest.max(deed.settled)));
        (end, oldest) = (end.min(deed.settled), oldest.min(deed.due));
    }
    longest.max(end.since(oldest.max(window.start)))
}

fn longest_gap<'a>(deeds: impl Iterator<Item = &'a Deed>, window: &Window) -> Duration {
    let times = deeds.filter(|it| it.is_answered()).map(|deed| deed.settled);
    let mut times: Vec<_> = times.filter(|at| window.contains(at)).collect();
    times.extend([window.start, window.end]);
    times.sort_unstable();
    let gaps = times.windows(2).map(|pair| pair[1].since(pair[0]));
    gaps.max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use reprise_client::Verdict;
    use reprise_types::{ErrorCode, Moment, Position};

    use super::*;
    use crate::lanternfall::action::Action;
    use crate::lanternfall::notes::{Node, Visit};

    fn answered(url: &str, due: i64, settled: i64) -> Deed {
        Deed {
            visit: Visit(0),
            action: Action::Say,
            due: Moment(due),
            sent: Moment(due),
            settled: Moment(settled),
            verdict: Verdict::Committed {
                position: Position(1),
                value: Default::default(),
            },
            node: Node::at(url),
        }
    }

    /// Node `a` answers in every microsecond of the window, beside these.
    fn stall_us(measure: fn(&[Deed], &Window) -> Duration, mut deeds: Vec<Deed>) -> u128 {
        deeds.extend((0..100).map(|at| answered("a", at, at)));
        measure(&deeds, &(Moment(0)..Moment(100))).as_micros()
    }

    #[test]
    fn a_node_that_only_refuses_has_stalled_however_prompt_the_others_are() {
        let mut deeds: Vec<_> = (0..100).map(|at| answered("b", at, at)).collect();
        for deed in &mut deeds[20..70] {
            deed.verdict = Verdict::Refused(ErrorCode::Overloaded.because("busy"));
        }
        assert_eq!(stall_us(of_any_node, deeds), 51);
    }

    #[test]
    fn around_a_fault_a_node_stalls_only_while_a_call_waits_for_it() {
        let deserted = vec![answered("b", 5, 6), answered("b", 90, 92)];
        assert_eq!(stall_us(around_a_fault, deserted), 2);
        let stuck = vec![answered("b", 5, 30), answered("b", 20, 75)];
        assert_eq!(stall_us(around_a_fault, stuck), 45);
        assert_eq!(stall_us(around_a_fault, vec![answered("b", -9, 200)]), 100);
    }
}
