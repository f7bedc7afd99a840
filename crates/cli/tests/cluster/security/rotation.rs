//! Replacing the cluster's secret and its admin token while it is being played.

use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{ErrorCode, wire};

use super::{ask, refusal};
use crate::outside::{deliver, open_webhook};
use crate::rig::{Crowd, NODES, Player, Socket, Stage, assert_says, find, json_lines, output};

fn rotate(stage: &Stage, step: &str) -> std::process::Command {
    let mut command = stage.command();
    let file = stage.data(0).with_file_name("secrets.json");
    command.args(["cluster", "rotate", step]).arg(file);
    command
}

/// Each node is stopped in turn, so the other two, which may be a step apart, must work together.
fn take_step(stage: &mut Stage, step: &str, crowd: &Crowd) {
    let token = json_lines(&mut rotate(stage, step))[0]["token"].take();
    stage.set_token(token.as_str().unwrap());
    for node in NODES {
        stage.terminate(node).unwrap();
        crowd.make_progress();
        stage.restart(node).unwrap();
        stage.wait_to_serve(node);
    }
}

#[test]
fn the_secret_is_rotated_under_load_and_then_the_old_one_is_worth_nothing() {
    let mut stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    let old_owner = stage.token.clone();
    let issue = |stage: &Stage, name| {
        let issued = stage.order(&format!("token issue {name} --worlds=*"));
        issued["token"].as_str().unwrap().to_owned()
    };
    let old_support = issue(&stage, "support");
    let guest = Player::starting_at(&stage, 0);
    let (identity, old_guest) = (guest.identity, guest.token.clone());
    let statuses = |stage: &Stage, token: &str| {
        NODES.map(|node| ask(stage, node, token, "GET worlds/mischief/schema", "").status)
    };

    assert_says(output(&mut rotate(&stage, "switch")).unwrap_err(), "`add`");
    take_step(&mut stage, "add", &crowd);
    assert_says(
        output(&mut rotate(&stage, "finish")).unwrap_err(),
        "`switch`",
    );
    take_step(&mut stage, "switch", &crowd);
    for token in [&old_owner, &old_support, &old_guest] {
        assert_eq!(statuses(&stage, token), [200; 3]);
    }
    let new_support = issue(&stage, "support-2");
    let new_guest = Player::connect(&stage.guest_at(0).token(&old_guest), "mischief").token;
    let support = Player::connect(&stage.guest_at(0).token(&old_support), "mischief");
    assert_eq!(support.token, old_support, "it is not traded for a new one");

    take_step(&mut stage, "finish", &crowd);
    for token in [&old_owner, &old_support, &old_guest] {
        assert_eq!(statuses(&stage, token), [401; 3]);
    }
    let stale = refusal(&stage.guest_at(1).token(&old_guest), "mischief");
    assert_eq!(stale.code, ErrorCode::Unauthenticated);
    assert_eq!(statuses(&stage, &new_support), [200; 3]);
    let returned = Player::connect(&stage.guest_at(2).token(&new_guest), "mischief");
    assert_eq!(returned.identity, identity);
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_node_that_has_yet_to_switch_leaves_a_guest_their_renewed_token() {
    let mut stage = Stage::with("mischief");
    let old = Player::starting_at(&stage, 0).token.clone();
    for (step, nodes) in [("add", &NODES[..]), ("switch", &[0])] {
        json_lines(&mut rotate(&stage, step));
        stage.kill_together(nodes);
        stage.restart_all(nodes);
    }
    let token_from = |node: usize, token: &str| {
        find("a welcome", || {
            let mut socket = Socket::open(&stage, node);
            socket.send(wire::encode(&ClientMessage::Hello {
                version: VERSION,
                token: Some(token.to_owned()),
                claim: Claim::Open {
                    nonce: rand::random(),
                },
                attachment: 1,
            }));
            match &socket.receive()[..] {
                [ServerMessage::Welcome(welcome), ..] => Some(welcome.token.clone()),
                _ => None,
            }
        })
    };

    let renewed = token_from(0, &old).unwrap();

    assert_ne!(renewed, old);
    assert_eq!(token_from(1, &renewed), None);
}

/// No node runs between the steps, so no primary has had the chance to seal it again.
#[test]
fn a_worlds_secret_outlives_rotations_in_which_it_was_never_sealed_again() {
    let mut stage = Stage::start("caravan", &["west"], &[]);
    open_webhook(&stage);

    stage.kill_together(&NODES);
    for step in ["add", "switch", "finish"].repeat(2) {
        let token = json_lines(&mut rotate(&stage, step))[0]["token"].take();
        stage.set_token(token.as_str().unwrap());
    }
    stage.restart_all(&NODES);

    assert_eq!(
        stage.order("secret list --world west")["secrets"][0]["usable"],
        true
    );
    assert_eq!(deliver(&stage, 0, "order 7"), 200);
}
