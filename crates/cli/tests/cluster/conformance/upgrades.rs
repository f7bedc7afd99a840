//! Clients whose bindings are older than their world's module.

use std::sync::Arc;

use reprise_builder::bundled_module;
use reprise_types::input::Invocation;
use reprise_types::protocol::delta::Operation::Put;
use reprise_types::protocol::{ClientMessage, ServerMessage, Upgraded};
use reprise_types::upgrade::Source;
use reprise_types::{
    Answer, Data, Field, Outcome, Position, Reducer, Schema, Sequence, Trigger, Type,
};
use serde_json::json;

use super::player::Player;
use super::races::piece;
use super::scripted_node::ScriptedNode;
use super::views::place;
use crate::rig::{Stage, wait_until};

#[test]
fn a_client_goes_on_working_when_its_world_gains_tables_reducers_and_columns() {
    let stage = Stage::with("gamut");
    place(&stage, 1, 1, 10);
    let mut players = Player::all_at(&stage, 0, "zone:1 labels:1 tally ticks");

    let wider = bundled_module("gamut-wider").unwrap();
    stage.publish(stage.world(), &wider).unwrap();
    place(&stage, 1, 1, 11);
    stage.run("label", json!({"tag": 1, "text": "first"}));

    players.extend(Player::all_at(&stage, 1, "zone:1 labels:1"));
    for player in &mut players {
        player.ask("place 2 1 20");
        player.comes_to_hold("1/1/11 2/1/20");
        player.expect("labels", "ok first");
        player.expect("richest", "ok 2/1/20 1/1/11");
        assert_eq!(player.reported("delete"), [""; 0]);
    }
}

#[test]
fn a_client_is_told_that_it_is_outdated_when_it_uses_something_that_has_changed() {
    let stage = Stage::with("gamut");
    place(&stage, 1, 1, 10);
    let mut watchers = Player::all_at(&stage, 0, "zone:1");
    let mut bystanders = Player::all_at(&stage, 1, "tally");

    let narrower = bundled_module("gamut-narrower").unwrap();
    let published = stage.post(0, "publish?destroy=piece.worth", &stage.token, &narrower);
    published.success().unwrap();

    for watcher in &mut watchers {
        assert_eq!(watcher.wait_for(1, "closed"), ["outdated_client"]);
    }
    for bystander in &mut bystanders {
        bystander.expect("count", "ok 1");
        bystander.expect("stumble still here", "error failed still here");
        // The node would take its arguments, and misread them.
        bystander.expect("place 7 1 70", "error refused outdated_client");
        bystander.expect("subscribe zone:1", "error outdated_client");
    }
    assert_eq!(stage.rows("SELECT tag FROM piece"), json!([{"tag": 1}]));
}

#[test]
fn held_rows_are_reshaped_as_an_upgrade_says() {
    ScriptedNode::tell(&[("rich:0", "piece")], |node, player| {
        node.update(11, node.delta(&[(0, Put(&piece(1, 5, 10)))]));
        player.comes_to_hold("1/5/10");

        // The old `zone` has been renamed `tag`, and the other two are new.
        let mut sources = [0, 1, 3].map(Source::Column).to_vec();
        sources.extend([6_u32.to_packed(), 7_i64.to_packed()].map(|it| Source::Value(it.into())));
        let mut kept = vec![Vec::new(); node.schema.tables.len()];
        kept[usize::from(node.schema.table_id("piece").unwrap().0)] = sources;
        node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
            position: Position(12),
            schema: node.schema.clone(),
            kept: Some(kept),
        })));

        player.comes_to_hold("5/6/7");
    });
}

#[test]
fn a_result_takes_the_new_name_of_a_column_that_the_bindings_do_not_have() {
    let story = |node: &mut ScriptedNode, player: &mut Player| {
        let table = usize::from(node.schema.table_id("piece").unwrap().0);
        let upgrade = |node: &mut ScriptedNode, position, name: &str, sources: Option<_>| {
            let columns = &mut Arc::make_mut(&mut node.schema).tables[table].columns;
            columns.resize(6, columns[4].clone());
            columns[5].name = name.into();
            let kept = sources.map(|sources| {
                let mut kept = vec![Vec::new(); node.schema.tables.len()];
                kept[table] = sources;
                kept
            });
            node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
                position: Position(position),
                schema: node.schema.clone(),
                kept,
            })));
        };
        let comes_to_have = |player: &mut Player, added: &str| {
            let names = format!("{added} name slot tag worth zone");
            wait_until(&names, || player.ask("columns zone:1") == names.trim());
        };
        node.update(11, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
        comes_to_have(player, "");

        let mut sources = [0, 1, 2, 3, 4].map(Source::Column).to_vec();
        sources.push(Source::Value(7_i64.to_packed().into()));
        upgrade(node, 12, "age", Some(sources));
        comes_to_have(player, "age");

        // A rename alone leaves the rows' bytes as they are, whether the view is kept or loaded again.
        upgrade(node, 13, "era", Some(Vec::new()));
        comes_to_have(player, "era");

        upgrade(node, 14, "life", None);
        assert_eq!(node.hear(), ClientMessage::Noted);
        let (asked, row) = (node.hear_subscribe(), [piece(1, 1, 10), 7_i64.to_packed()]);
        node.swap(&asked, 14, false, node.delta(&[(0, Put(&row.concat()))]));
        comes_to_have(player, "life");
    };
    for player in [Player::in_typescript(), Player::in_csharp()] {
        ScriptedNode::tell_to(player, &[("zone:1", "piece")], story);
    }
}

#[test]
fn a_view_that_an_upgrade_drops_is_loaded_again_and_a_change_on_its_way_is_repeated() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        node.update(11, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
        player.comes_to_hold("1/1/10");
        player.tell("unsubscribe zone:1");
        let change = node.hear_subscribe();

        node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
            position: Position(12),
            schema: node.schema.clone(),
            kept: None,
        })));
        assert_eq!(node.hear(), ClientMessage::Noted);
        let asked = node.hear_subscribe();
        node.swap(&asked, 12, false, node.delta(&[(0, Put(&piece(1, 1, 11)))]));
        player.wait_for(1, "reloaded");
        assert_eq!(player.reported("update"), ["1/1/10 1/1/11"]);

        let repeated = node.hear_subscribe();
        assert_eq!(repeated.remove, change.remove);
        node.swap(&repeated, 12, false, Vec::new());
        assert_eq!(player.answer(), "ok");
    });
}

#[test]
fn a_client_says_when_it_has_read_that_a_reducer_has_changed_and_sends_no_call_of_its_old_form() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 1");
        assert_eq!(node.hear_call().0, 1);

        let mut schema = Schema::clone(&node.schema);
        let bump = schema.reducer_id("bump").unwrap();
        schema.reducers[usize::from(bump.0)].returns = Type::F64;
        node.schema = schema.into();
        let position = Position(12);
        node.say(&ServerMessage::Upgraded(Box::new(Upgraded {
            position,
            schema: node.schema.clone(),
            kept: Some(vec![Vec::new(); node.schema.tables.len()]),
        })));
        assert_eq!(node.hear(), ClientMessage::Adopted { position });

        node.welcome(12);
        let sequence = Sequence(1);
        assert_eq!(node.hear(), ClientMessage::Withdraw { sequence });
    });
}

#[test]
fn a_result_that_cannot_be_read_still_settles_its_call() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 2");
        for length in [4, 9] {
            let (position, result) = (Position(11), Ok(vec![0; length].into()));
            let (sequence, _) = node.hear_call();
            node.reply(sequence, Answer::Ran(Outcome { position, result }));
        }

        assert_eq!(
            player.wait_for(2, "settled"),
            ["unknown outdated_client"; 2]
        );
    });
}

#[test]
fn a_client_is_told_that_it_is_outdated_when_a_table_in_its_view_has_another_key() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        let schema = Arc::make_mut(&mut node.schema);
        let table = usize::from(schema.table_id("piece").unwrap().0);
        schema.tables[table].indexes[0].columns.push(3);

        node.welcome(12);
        let asked = node.hear_subscribe();
        node.swap(&asked, 12, false, Vec::new());

        assert_eq!(player.wait_for(1, "closed"), ["outdated_client"]);
    });
}

/// A node cannot tell such a call from an honest one, so it is for the client to hold it back.
#[test]
fn bindings_from_before_an_upgrade_send_no_changed_call_on_their_first_connection() {
    for mut player in Player::all() {
        let mut node = ScriptedNode::listen();
        let mut schema = Schema::clone(&node.schema);
        let place = schema.reducers.iter_mut().find(|it| it.name == "place");
        place.unwrap().parameters.swap(0, 1);
        node.schema = schema.into();
        player.tell(&format!("connect {} gamut - patient", node.url()));
        node.welcome(10);
        assert!(player.answer().starts_with("ok"));

        player.tell("place 1 2 3");
        assert_eq!(player.answer(), "error refused outdated_client");

        player.ask("bump 1");
        let first = node.hear();
        let is_bump = |it: &Invocation| it.reducer == "bump";
        assert!(matches!(first, ClientMessage::Call { invocation, .. } if is_bump(&invocation)));
    }
}

#[test]
fn a_client_does_not_read_a_column_that_a_migration_function_has_widened() {
    closes_at_a_conversion_from(&Type::U32);
}

#[test]
fn nor_one_that_had_grown_before_a_function_converted_it() {
    closes_at_a_conversion_from(&Type::I64);
}

/// The client knows the column as `u32`.
fn closes_at_a_conversion_from(taken: &Type) {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        let schema = Arc::make_mut(&mut node.schema);
        let table = schema.tables.iter_mut().find(|it| it.name == "piece");
        let columns = &mut table.unwrap().columns;
        columns[3].ty = taken.clone();
        let old_row = Type::Struct(columns.clone());
        columns[3].ty = Type::U64;
        schema.reducers.push(Reducer {
            name: "in_metres".into(),
            trigger: Trigger::Migration,
            parameters: vec![Field::new("piece", old_row)],
            returns: Type::Struct(columns.clone()),
            budget_us: None,
        });

        node.welcome(11);
        let asked = node.hear_subscribe();
        node.swap(&asked, 11, false, Vec::new());

        wait_until("the view to be loaded or refused", || {
            player.ask("pieces");
            player.reported("closed").len() + player.reported("reloaded").len() > 0
        });
        assert_eq!(player.reported("closed"), ["outdated_client"]);
    });
}
