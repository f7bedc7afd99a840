//! A world's players end up spread over its copies, wherever they began and whatever drove them off.

use reprise_client::{Event, Verdict};

use crate::rig::{NODES, Player, Stage, wait_until};

const WORLD: &str = "mischief";
/// So many that the nodes tolerate no more than 40% of them in one place.
const PLAYERS: u64 = 90;

fn wait_until_spread(stage: &Stage) {
    wait_until("no node to have over 45% of the players", || {
        let counts = NODES.map(|node| stage.players(node, WORLD).unwrap_or(0));
        counts.iter().sum::<u64>() == PLAYERS && counts.iter().all(|it| it * 100 <= PLAYERS * 45)
    });
}

fn bump(player: &Player) -> u64 {
    player.run("bump", &("own".to_owned(),))
}

#[test]
fn players_who_all_came_to_one_node_are_spread_and_come_back_to_one_that_was_lost() {
    let mut stage = Stage::with(WORLD);
    let players: Vec<_> = (0..PLAYERS)
        .map(|_| Player::starting_at(&stage, 0))
        .collect();
    wait_until_spread(&stage);
    let first: Vec<_> = players.iter().map(bump).collect();

    stage.kill(1).unwrap();
    let second: Vec<_> = players.iter().map(bump).collect();
    stage.restart(1).unwrap();
    wait_until_spread(&stage);
    let third: Vec<_> = players.iter().map(bump).collect();

    assert!(
        [first, second, third]
            .concat()
            .into_iter()
            .eq(1..=3 * PLAYERS)
    );
    for player in &players {
        let is_unknown = |it: &Event| {
            matches!(
                it,
                Event::Settled {
                    verdict: Verdict::Unknown(_),
                    ..
                }
            )
        };
        assert!(!player.events().iter().any(is_unknown));
    }
}
