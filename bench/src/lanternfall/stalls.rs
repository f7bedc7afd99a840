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

/// The longest time in which none of them replied.
pub(super) fn of_all_nodes(deeds: &[Deed], window: &Window) -> Duration {
    longest_gap(deeds.iter(), window)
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

    #[test]
    fn a_node_that_only_refuses_has_stalled_however_prompt_the_others_are() {
        let deed = |url, at| Deed {
            visit: Visit(0),
            action: Action::Say,
            due: Moment(at),
            sent: Moment(at),
            settled: Moment(at),
            verdict: match url == "b" && (20..70).contains(&at) {
                true => Verdict::Refused(ErrorCode::Overloaded.because("busy")),
                false => Verdict::Committed {
                    position: Position(1),
                    value: Default::default(),
                },
            },
            node: Node::at(url),
        };
        let deeds: Vec<_> = (0..100)
            .flat_map(|at| [deed("a", at), deed("b", at)])
            .collect();

        let window = Moment(0)..Moment(100);
        assert_eq!(of_all_nodes(&deeds, &window), Duration::from_micros(1));
        assert_eq!(of_any_node(&deeds, &window), Duration::from_micros(51));
    }
}
