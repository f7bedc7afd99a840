//! Moving to a node of an older release, as in a rolling upgrade.

use reprise_client::{Config, Event, LinkId};
use reprise_types::ErrorCode;
use reprise_types::protocol::{ServerMessage, Standing};

use crate::stage::{Op, Stage};

/// A client whose view a newer node has served, and whom an older one has just welcomed.
fn moved() -> Stage {
    let mut stage = Stage::dialling(Config::new(["a"]));
    stage.set_view(&["first"]);
    stage.introduce(LinkId(1), Standing::default());
    stage.welcome(10);
    stage.hear(ServerMessage::Time { step_ms: 5000 });
    stage.swap(10, false, &[(0, Op::Put(1, 1))]);
    assert!(stage.core.clock().updated_at().is_some());
    stage.reconnect(10);
    stage
}

#[test]
fn updates_from_an_older_node_have_no_time() {
    assert_eq!(moved().core.clock().updated_at(), None);
}

#[test]
fn a_view_that_an_older_node_does_not_understand_is_taken_to_another() {
    let mut stage = moved();
    let older = stage.core.link();

    while stage.core.link() == older {
        stage.refuse_swap(ErrorCode::BadQuery);
        assert_eq!(stage.ships(), [(1, 1)]);
        for _ in 0..10 {
            if stage.core.link() == older {
                stage.wait(100);
                stage.hear(ServerMessage::Pong);
            }
        }
    }
    stage.introduce(stage.link.unwrap(), Standing::default());
    stage.welcome(10);
    stage.swap(11, false, &[(0, Op::Put(2, 2))]);

    assert_eq!(stage.ships(), [(2, 2)]);
    assert!(
        !stage
            .events
            .iter()
            .any(|it| matches!(it, Event::ViewLost(_)))
    );
}

#[test]
fn a_view_that_only_older_nodes_are_left_to_refuse_is_lost_in_the_end() {
    let mut stage = moved();

    for _ in 0..11 {
        let link = stage.core.link();
        stage.refuse_swap(ErrorCode::BadQuery);
        if stage.core.link() != link {
            stage.welcome(10);
        }
        for _ in 0..10 {
            stage.wait(100);
            stage.hear(ServerMessage::Pong);
        }
    }

    let is_lost =
        |it: &Event| matches!(it, Event::ViewLost(why) if why.code == ErrorCode::BadQuery);
    assert!(stage.events.iter().any(is_lost) && stage.core.is_live());
}
