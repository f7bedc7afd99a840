//! A client that is sent a number which its bindings cannot hold closes, and shows nothing that came with it.

use std::sync::Arc;

use reprise_types::protocol::ClientMessage;
use reprise_types::protocol::delta::Operation::Put;
use reprise_types::{Answer, Data, Outcome, Position, Signature, Type, row};

use super::player::Player;
use super::scripted_node::ScriptedNode;

#[test]
fn no_part_of_an_update_is_shown_if_one_of_its_numbers_does_not_fit() {
    let piece =
        |tag: u32, zone: u64| (format!("é\0{tag}"), Some(-7_i16), tag, zone, 5_i64).to_packed();
    ScriptedNode::tell(&[("rich:0", "piece")], |node, player| {
        let schema = Arc::make_mut(&mut node.schema);
        let table = schema.tables.iter_mut().find(|it| it.name == "piece");
        table.unwrap().columns[3].ty = Type::U64;
        node.welcome(11);
        let asked = node.hear_subscribe();
        node.swap(&asked, 11, false, node.delta(&[(0, Put(&piece(1, 1)))]));
        player.comes_to_hold("1/1/5");

        let rows = [piece(1, 2), piece(3, 1 << 32), piece(5, 2)];
        node.update(12, node.delta(&rows.each_ref().map(|it| (0, Put(it)))));

        assert_eq!(player.wait_for(1, "closed"), ["outdated_client"]);
        player.expect("pieces", "ok 1/1/5");
        assert_eq!(player.reported("update"), [""; 0]);
        assert_eq!(player.reported("insert"), ["1/1/5"]);
    });
}

/// Widens one field of what `store` returns, and gives the player's answer when that field has this value.
fn store_returns(
    node: &mut ScriptedNode,
    player: &mut Player,
    (name, ty): (&str, Type),
    value: &[u8],
) -> String {
    let schema = Arc::make_mut(&mut node.schema);
    let store = schema.reducers.iter_mut().find(|it| it.name == "store");
    let Type::Struct(sample) = &mut store.unwrap().returns else {
        panic!("`store` returns a sample");
    };
    let (given, place) = (
        sample.clone(),
        sample.iter().position(|it| it.name == name).unwrap(),
    );
    sample[place].ty = ty;
    node.welcome(11);
    player.wait_for(1, "connected");

    player.tell("invent");
    let ClientMessage::Call { invocation, .. } = node.hear() else {
        panic!("`invent` makes a call");
    };
    let mut fields = Vec::from_iter(row::columns(
        &given,
        &invocation.arguments[size_of::<u32>()..],
    ));
    fields[place] = value;
    let (position, result) = (Position(12), Ok(fields.concat().into()));
    node.reply(1, Answer::Ran(Outcome { position, result }));
    player.answer()
}

#[test]
fn a_result_that_does_not_fit_closes_the_client() {
    ScriptedNode::tell(&[], |node, player| {
        let answer = store_returns(node, player, ("id", Type::U64), &(1_u64 << 32).to_packed());

        assert_eq!(answer, "error unknown outdated_client");
        assert_eq!(player.wait_for(1, "closed"), ["outdated_client"]);
    });
}

#[test]
fn a_float_that_has_outgrown_its_type_is_not_read_as_infinity() {
    // A number in TypeScript holds it as it is.
    for player in [Player::in_rust(), Player::in_csharp(), Player::in_cpp()] {
        ScriptedNode::tell_to(player, &[], |node, player| {
            let answer = store_returns(node, player, ("float", Type::F64), &1e300_f64.to_packed());

            assert_eq!(answer, "error unknown outdated_client");
        });
    }
}

#[test]
fn a_call_in_doubt_is_repeated_in_its_own_form_if_its_result_has_grown() {
    ScriptedNode::tell_at_once(&[], |node, player| {
        let hear = |node: &mut ScriptedNode| match node.hear() {
            ClientMessage::Call { invocation, .. } => invocation,
            other => panic!("{other:?} is not a call"),
        };
        player.tell("invent");
        let first = hear(node);

        let place = usize::from(node.schema.reducer_id("store").unwrap().0);
        let store = &mut Arc::make_mut(&mut node.schema).reducers[place];
        let signed = first.signed(Signature::of(store));
        let Type::Struct(sample) = &mut store.returns else {
            panic!("`store` returns a sample");
        };
        sample.iter_mut().find(|it| it.name == "id").unwrap().ty = Type::U64;
        for _ in 0..2 {
            node.welcome(11);
            assert_eq!(hear(node), signed);
        }

        let (position, result) = (Position(12), Ok(signed.arguments.slice(size_of::<u32>()..)));
        node.reply(1, Answer::Ran(Outcome { position, result }));
        assert_eq!(player.answer(), "ok");
    });
}
