//! A query that the rows do not allow for leaves the view by itself, and comes back.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::protocol::delta::Operation::Put;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe, Upgraded};
use reprise_types::{ErrorCode, Position, QueryId, wire};

use super::player::Player;
use super::races::piece;
use super::scripted_node::ScriptedNode;
use crate::rig::wait_until;

const VIEW: [(&str, &str); 2] = [("zone:1", "piece"), ("rich:0", "piece")];

fn refuse(node: &mut ScriptedNode, asked: &Subscribe, culprit: Option<QueryId>) {
    culprit
        .into_iter()
        .for_each(|it| node.say(&ServerMessage::Spoilt(it)));
    let (request, result) = (
        asked.request,
        Err(ErrorCode::QueryTooCostly.because("it has grown")),
    );
    node.say(&ServerMessage::Subscribed { request, result });
}

/// Restores the view without its second query, and returns the client's request to have that again.
fn spoil(node: &mut ScriptedNode, player: &mut Player, is_resumed: bool) -> Subscribe {
    node.update(
        11,
        node.delta(&[(0, Put(&piece(1, 1, 0))), (1, Put(&piece(3, 2, 30)))]),
    );
    player.comes_to_hold("1/1/0 3/2/30");
    node.welcome(20);
    let whole = node.hear_subscribe();
    refuse(node, &whole, Some(whole.add[1].0));

    let rest = node.hear_subscribe();
    assert_eq!(
        (&rest.add[..], rest.resume_from),
        (&whole.add[..1], whole.resume_from)
    );
    node.swap(
        &rest,
        20,
        is_resumed,
        node.delta(&[(0, Put(&piece(1, 1, 5)))]),
    );
    player.comes_to_hold("1/1/5");
    assert_eq!(player.wait_for(1, "spoilt"), ["throttled"]);

    let retry = hear_other_than_refresh(node);
    assert_eq!(retry.add, whole.add[1..]);
    retry
}

/// On a slow machine, a resumed view's refresh may come first.
fn hear_other_than_refresh(node: &mut ScriptedNode) -> Subscribe {
    loop {
        let asked = node.hear_subscribe();
        if asked.remove.is_empty() {
            return asked;
        }
        node.swap(&asked, 20, false, node.delta(&[(0, Put(&piece(1, 1, 5)))]));
    }
}

#[test]
fn a_spoilt_query_leaves_the_rest_of_its_view_live_and_comes_back() {
    ScriptedNode::tell_at_once(&VIEW, |node, player| {
        let retry = spoil(node, player, true);
        refuse(node, &retry, Some(retry.add[0].0));

        let retry = hear_other_than_refresh(node);
        node.swap(&retry, 21, false, node.delta(&[(1, Put(&piece(3, 2, 40)))]));

        player.comes_to_hold("1/1/5 3/2/40");
        assert_eq!(player.reported("lost"), [""; 0]);
    });
}

#[test]
fn a_spoilt_query_holds_up_no_change_of_view_and_can_be_given_up() {
    ScriptedNode::tell_at_once(&VIEW, |node, player| {
        let retry = spoil(node, player, false);
        refuse(node, &retry, Some(retry.add[0].0));

        // Neither change adds a query, so whatever does is a retry.
        for view in ["view zone:1 rich:0", "view zone:1"] {
            player.tell(view);
            let mut asked = node.hear_subscribe();
            while let [(query, _)] = asked.add[..] {
                refuse(node, &asked, Some(query));
                asked = node.hear_subscribe();
            }
            node.swap(&asked, 21, false, Vec::new());
            assert_eq!(player.answer(), "ok");
        }

        player.tell("subscribe rich:0");
        let asked = node.hear_subscribe();
        node.swap(&asked, 22, false, node.delta(&[(1, Put(&piece(3, 2, 40)))]));
        assert_eq!(player.answer(), "ok");
        player.comes_to_hold("1/1/5 3/2/40");
    });
}

#[test]
fn subscribing_to_a_spoilt_query_brings_its_rows_or_is_refused() {
    ScriptedNode::tell_at_once(&VIEW, |node, player| {
        let retry = spoil(node, player, false);
        refuse(node, &retry, Some(retry.add[0].0));

        // The call shows that the subscription has been answered. Retries may come on either side of that.
        player.tell("subscribe rich:0");
        player.tell("bump 1");
        while let ClientMessage::Subscribe(asked) = node.hear() {
            refuse(node, &asked, Some(asked.add[0].0));
        }
        assert_eq!(player.answer(), "error query_too_costly");
        assert_eq!(player.answer(), "ok");

        player.tell("subscribe rich:0");
        player.tell("bump 1");
        while let ClientMessage::Subscribe(asked) = node.hear() {
            let row = piece(3, 2, 40);
            let rows = Vec::from_iter(asked.add.iter().map(|_| (1, Put(&row))));
            node.swap(&asked, 21, false, node.delta(&rows));
        }
        assert_eq!([player.answer(), player.answer()], ["ok"; 2]);
        player.expect("pieces", "ok 1/1/5 3/2/40");
    });
}

#[test]
fn a_spoilt_query_that_no_longer_makes_sense_is_lost_for_good() {
    ScriptedNode::tell_at_once(&VIEW, |node, player| {
        let retry = spoil(node, player, false);
        refuse(node, &retry, None);

        assert_eq!(
            player.wait_for(2, "spoilt"),
            ["throttled", "query_too_costly"]
        );
        player.comes_to_hold("1/1/5");
    });
}

#[test]
fn a_spoilt_query_outlasts_upgrades_that_drop_the_view() {
    fn upgrade(node: &mut ScriptedNode, position: u64) -> Subscribe {
        node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
            position: Position(position),
            schema: node.schema.clone(),
            kept: None,
        })));
        assert_eq!(node.hear(), ClientMessage::Noted);
        node.hear_subscribe()
    }

    ScriptedNode::tell_at_once(&VIEW, |node, player| {
        // The first overtakes its retry, and the second a restoration that has left out the other too.
        let retry = spoil(node, player, false);
        let rest = upgrade(node, 21);
        assert_eq!(rest.add.len(), 1);
        refuse(node, &rest, Some(rest.add[0].0));
        assert_eq!(node.hear_subscribe().add, []);
        let nothing = upgrade(node, 22);
        node.swap(&nothing, 22, false, Vec::new());
        player.wait_for(2, "spoilt");

        // Each takes the lowest number that is free.
        let mut back = Vec::new();
        for place in 0..2 {
            let asked = node.hear_subscribe();
            let row = piece(place as u32 + 5, 1, 7);
            node.swap(&asked, 23, false, node.delta(&[(place, Put(&row))]));
            back.push(asked.add[0].1.clone());
        }
        assert_eq!(back, [retry.add[0].1.clone(), rest.add[0].1.clone()]);
        player.comes_to_hold("5/1/7 6/1/7");
        assert_eq!(player.reported("lost"), [""; 0]);
    });
}

/// At half a minute for each, they would take a quarter of an hour.
#[test]
fn many_spoilt_queries_are_asked_for_as_often_as_one_and_come_back_together() {
    const SPOILT: usize = 30;
    let queries = Vec::from_iter((0..=SPOILT).map(|zone| format!("zone:{zone}")));
    let view = Vec::from_iter(queries.iter().map(|it| (&it[..], "piece")));
    ScriptedNode::tell_at_once(&view, |node, player| {
        node.welcome(20);
        let mut asked = node.hear_subscribe();
        while let [_, (culprit, _), ..] = asked.add[..] {
            refuse(node, &asked, Some(culprit));
            asked = node.hear_subscribe();
        }
        node.swap(&asked, 20, false, Vec::new());
        player.wait_for(SPOILT, "spoilt");

        let mut tried = BTreeSet::new();
        wait_until("each to be asked for", || {
            let retry = node.hear_subscribe();
            refuse(node, &retry, Some(retry.add[0].0));
            tried.insert(retry.add[0].1.clone());
            tried.len() == SPOILT
        });

        // A change waits only for retries that are due.
        asked = node.hear_subscribe();
        player.tell("subscribe zone:0");
        for _ in 0..SPOILT {
            assert!(tried.remove(&asked.add.first().expect("the next was not due").1));
            node.swap(&asked, 21, false, Vec::new());
            asked = node.hear_subscribe();
        }
        node.swap(&asked, 21, false, Vec::new());
        assert_eq!(player.answer(), "ok");
    });
}

/// At a round trip for each, hundreds would take too long on a slow link.
#[test]
fn once_dozens_have_come_back_the_rest_are_asked_for_together_and_none_is_lost_for_that() {
    const SPOILT: usize = 120;
    let queries = Vec::from_iter((0..=SPOILT).map(|zone| format!("zone:{zone}")));
    let view = Vec::from_iter(queries.iter().map(|it| (&it[..], "piece")));
    ScriptedNode::tell_at_once(&view, |node, player| {
        node.welcome(20);
        let mut asked = node.hear_subscribe();
        while let [_, (culprit, _), ..] = asked.add[..] {
            refuse(node, &asked, Some(culprit));
            asked = node.hear_subscribe();
        }
        node.swap(&asked, 20, false, Vec::new());
        player.wait_for(SPOILT, "spoilt");

        // The first request for several is refused in the way that would lose a single one for good.
        let (mut sizes, mut back) = (Vec::new(), asked.add);
        while back.len() <= SPOILT {
            let retry = node.hear_subscribe();
            sizes.push(retry.add.len());
            if sizes.len() == 33 {
                refuse(node, &retry, None);
            } else {
                node.swap(&retry, 21, false, Vec::new());
                back.extend(retry.add);
            }
        }
        assert_eq!(sizes, [&[1; 32][..], &[32], &[1; 32], &[32, 24]].concat());
        let (ids, texts): (BTreeSet<_>, BTreeSet<_>) = back.into_iter().unzip();
        assert_eq!([ids.len(), texts.len()], [SPOILT + 1; 2]);
    });
}

/// A node on which each query has one row, and which finds some of them spoilt.
struct Rows<'a> {
    node: &'a mut ScriptedNode,
    /// What it has given the client on this link.
    view: BTreeMap<QueryId, String>,
    texts: Vec<String>,
    possible: fn(usize) -> bool,
}

impl<'a> Rows<'a> {
    fn spoiling_all_but_the_first(node: &'a mut ScriptedNode) -> Self {
        node.welcome(20);
        let mut whole = node.hear_subscribe();
        whole.add.sort();
        let mut rows = Self {
            node,
            view: BTreeMap::new(),
            texts: whole.add.iter().map(|it| it.1.clone()).collect(),
            possible: |place| place == 0,
        };
        rows.answer(&whole);
        rows.serve_until_it_has(1);
        rows
    }

    fn place(&self, text: &String) -> usize {
        self.texts.iter().position(|it| it == text).unwrap()
    }

    fn answer(&mut self, asked: &Subscribe) {
        let is_spoilt = |it: &&(_, _)| !(self.possible)(self.place(&it.1));
        if let Some((culprit, _)) = asked.add.iter().find(is_spoilt) {
            return refuse(self.node, asked, Some(*culprit));
        }
        let mut delta = Vec::new();
        self.view.retain(|id, _| !asked.remove.contains(id));
        for (id, text) in &asked.add {
            assert!(!self.view.values().any(|it| it == text), "it has {text}");
            assert_eq!(self.view.insert(*id, text.clone()), None);
            let mut section = Vec::new();
            Put(&piece(self.place(text) as u32, 1, 0)).write(&mut section);
            wire::write(&mut delta, &(*id, section));
        }
        self.node.swap(asked, 20, false, delta);
    }

    /// Answers requests, and returns the first that is not to be answered.
    fn serve_until(&mut self, stops: impl Fn(&Subscribe) -> bool) -> Subscribe {
        loop {
            let asked = self.node.hear_subscribe();
            if stops(&asked) {
                return asked;
            }
            self.answer(&asked);
        }
    }

    fn serve_until_it_has(&mut self, queries: usize) {
        while self.view.len() != queries {
            let asked = self.node.hear_subscribe();
            self.answer(&asked);
        }
    }
}

#[test]
fn queries_that_are_asked_for_together_outlast_a_reconnect_an_upgrade_and_refusals() {
    const ALL: usize = 150;
    let queries = Vec::from_iter((0..ALL).map(|zone| format!("zone:{zone}")));
    let view = Vec::from_iter(queries.iter().map(|it| (&it[..], "piece")));
    ScriptedNode::tell_at_once(&view, |node, player| {
        let mut rows = Rows::spoiling_all_but_the_first(node);
        player.wait_for(ALL - 1, "spoilt");
        rows.possible = |_| true;
        let is_several = |asked: &Subscribe| asked.add.len() > 1;

        for is_upgrade in [false, true] {
            rows.serve_until(is_several);
            if is_upgrade {
                rows.node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
                    position: Position(20),
                    schema: rows.node.schema.clone(),
                    kept: None,
                })));
                assert_eq!(rows.node.hear(), ClientMessage::Noted);
            } else {
                rows.node.welcome(20);
            }
            let had = std::mem::take(&mut rows.view);
            rows.serve_until_it_has(had.len());
            assert_eq!(rows.view, had);
        }

        let request = rows.serve_until(is_several).request;
        let result = Err(ErrorCode::Throttled.because("you read too much"));
        (rows.node).say(&ServerMessage::Subscribed { request, result });

        // One of the next several is still spoilt, and the game gives up another meanwhile.
        rows.possible = |place| place != 80;
        let asked = rows.serve_until(is_several);
        let places = Vec::from_iter(asked.add.iter().map(|it| rows.place(&it.1)));
        assert!(places.contains(&80) && places.contains(&81), "{places:?}");
        let kept = || (0..ALL).filter(|&it| it != 81);
        let zones = Vec::from_iter(kept().map(|zone| format!("zone:{zone}")));
        player.tell(&format!("view {}", zones.join(" ")));
        rows.answer(&asked);
        let change = rows.serve_until(|asked| asked.add.is_empty());
        rows.answer(&change);
        assert_eq!(player.answer(), "ok");

        rows.possible = |_| true;
        rows.serve_until_it_has(ALL - 1);
        let pieces = Vec::from_iter(kept().map(|place| format!("{place}/1/0")));
        player.comes_to_hold(&pieces.join(" "));
        assert_eq!(player.reported("spoilt").len(), ALL - 1);
        assert!(player.reported("delete").iter().all(|it| it == "81/1/0"));
    });
}

/// A refusal names one query, so at a round trip for each, those that are possible would wait behind the others.
#[test]
fn among_dozens_that_stay_spoilt_several_requests_are_out_at_once() {
    const ALL: usize = 70;
    let queries = Vec::from_iter((0..ALL).map(|zone| format!("zone:{zone}")));
    let view = Vec::from_iter(queries.iter().map(|it| (&it[..], "piece")));
    ScriptedNode::tell_at_once(&view, |node, player| {
        let mut rows = Rows::spoiling_all_but_the_first(node);
        player.wait_for(ALL - 1, "spoilt");
        let first = rows.node.hear_subscribe();
        rows.answer(&first);

        // The link breaks with all of them unanswered.
        let asked = [(); 3].map(|()| rows.node.hear_subscribe().add);
        let (ids, texts): (BTreeSet<_>, BTreeSet<_>) = asked.concat().into_iter().unzip();
        assert_eq!([ids.len(), texts.len()], [3; 2]);
        rows.node.welcome(20);
        rows.view.clear();

        rows.possible = |place| place % 2 == 0;
        rows.serve_until_it_has(ALL / 2);
        let pieces = Vec::from_iter((0..ALL).step_by(2).map(|place| format!("{place}/1/0")));
        player.comes_to_hold(&pieces.join(" "));
    });
}
