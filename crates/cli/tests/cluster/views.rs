//! Live views and one-off queries, over Lanternfall's map.

use lanternfall::tables::{Avatar, Chat, Location, Vein};
use reprise_client::{Event, RowChange};
use serde_json::json;

use crate::rig::{Player, Stage, finish, wait_until};

/// The last tile of chunk 0 and the first of chunk 1, which are a step apart.
const WEST: (u32, u32) = (15, 1);
const EAST: (u32, u32) = (16, 1);

/// Returns the player's id too.
fn enter(stage: &Stage, node: usize, name: &str, (x, y): (u32, u32)) -> (Player, u64) {
    let player = Player::bound_to(stage, node);
    let id = player.run("enter", &(name.to_owned(), x, y));
    (player, id)
}

/// Brings the view past everything that has been acknowledged, by a call that changes nothing.
fn catch_up(player: &Player) {
    assert!(player.call("cancel", &(0_u64,)).position().is_some());
}

#[test]
fn an_action_on_one_node_reaches_watchers_on_all_three() {
    let stage = Stage::with("lanternfall");
    let watchers = [0, 1, 2].map(|node| Player::bound_to(&stage, node));
    (watchers.iter()).for_each(|it| it.watch(&["SELECT * FROM location WHERE chunk = 0"]));
    let records = (watchers.each_ref()).map(|it| it.record::<Location>("location"));
    let wait_for_changes = |count| {
        let have_come = || records.iter().all(|it| it.so_far().len() == count);
        wait_until("the change to be seen", have_come);
    };

    let (walker, id) = enter(&stage, 1, "Ann", (14, 1));
    wait_for_changes(1);
    walker.run::<()>("move_to", &WEST);
    wait_for_changes(2);
    walker.run::<()>("move_to", &EAST);
    wait_for_changes(3);

    let at = |x| Location {
        id,
        chunk: 0,
        x,
        y: 1,
    };
    let (before, after) = (at(14), at(15));
    let walk = [
        RowChange::Insert(at(14)),
        RowChange::Update { before, after },
        RowChange::Delete(at(15)),
    ];
    records.iter().for_each(|it| assert_eq!(it.so_far(), walk));
}

#[test]
fn a_joined_row_comes_and_goes_with_the_row_that_it_is_joined_to() {
    let stage = Stage::alone("lanternfall");
    let (ann, _) = enter(&stage, 0, "Ann", WEST);
    let (bob, _) = enter(&stage, 0, "Bob", EAST);
    let watcher = Player::bound_to(&stage, 0);
    watcher.watch(&[
        "SELECT avatar.* FROM avatar JOIN location ON avatar.id = location.id \
                     WHERE location.chunk = 1",
    ]);
    let in_the_east = || {
        catch_up(&watcher);
        let avatars = watcher.sees::<Avatar>("avatar").into_iter();
        avatars
            .map(|it| format!("{} {}", it.name, it.crafted))
            .collect::<Vec<_>>()
    };
    assert_eq!(in_the_east(), ["Bob 0"]);

    ann.run::<()>("move_to", &EAST);
    assert_eq!(in_the_east(), ["Ann 0", "Bob 0"]);

    assert!(ann.call("gather", &(4_u64,)).position().is_some());
    ann.run::<u64>("craft", &());
    bob.run::<()>("move_to", &WEST);
    assert_eq!(in_the_east(), ["Ann 1"]);
}

#[test]
fn a_view_is_swapped_in_one_step_that_leaves_shared_rows_alone() {
    let stage = Stage::alone("lanternfall");
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM vein WHERE chunk IN (0, 1)"]);
    let changes = player.record::<Vein>("vein");
    let (sizes, seen) = std::sync::mpsc::channel();
    player.client.on_event(move |event, cache| {
        if matches!(event, Event::Updated { .. }) {
            _ = sizes.send(cache.table("vein").unwrap().len());
        }
    });

    player.watch(&[
        "SELECT * FROM vein WHERE id >= 4 AND id < 8",
        "SELECT * FROM vein WHERE chunk = 1000 OR id = 5",
    ]);

    let (mut came, mut went) = (Vec::new(), Vec::new());
    for change in changes.so_far() {
        match change {
            RowChange::Insert(vein) => came.push(vein.chunk),
            RowChange::Delete(vein) => went.push(vein.chunk),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!((came, went), (vec![1000; 4], vec![0; 4]));
    let sizes: Vec<_> = seen.try_iter().collect();
    assert!(
        !sizes.is_empty() && sizes.iter().all(|&size| size == 8),
        "{sizes:?}"
    );
}

#[test]
fn events_reach_those_who_listen_each_once_and_in_order() {
    let stage = Stage::with("lanternfall");
    let (speaker, _) = enter(&stage, 0, "Ann", WEST);
    let [near, far] = [0, 1].map(|chunk| {
        let listener = Player::bound_to(&stage, chunk + 1);
        listener.watch(&[&format!("SELECT * FROM chat WHERE chunk = {chunk}")]);
        (listener.record::<Chat>("chat"), listener)
    });

    let lines = ["hello", "hello", "is anyone", "there"].repeat(10);
    let say = |line: &&str| speaker.client.call("say", &(line.to_string(),));
    for call in lines.iter().map(say).collect::<Vec<_>>() {
        assert_eq!(finish(call).value(), Some(()));
    }

    let [near, far] = [near, far].map(|(record, listener)| {
        catch_up(&listener);
        assert!(
            listener.sees::<Chat>("chat").is_empty(),
            "events are not kept"
        );
        let text = |change| match change {
            RowChange::Event(Chat { text, .. }) => text,
            other => panic!("{other:?}"),
        };
        record.so_far().into_iter().map(text).collect::<Vec<_>>()
    });
    assert_eq!(near, lines);
    assert_eq!(far, [""; 0]);
}

#[test]
fn one_off_queries_project_filter_join_order_limit_count_and_sum() {
    let stage = Stage::alone("lanternfall");
    let players = [
        ("Ann", WEST),
        ("Bob", EAST),
        ("Cy", (20, 2)),
        ("Di", (25, 3)),
    ];
    let players = players.map(|(name, place)| enter(&stage, 0, name, place).0);

    let sql = "SELECT a.name, l.x FROM avatar a JOIN location l ON a.id = l.id \
               WHERE l.chunk = 1 ORDER BY l.x DESC LIMIT 2";
    let farthest = json!([{"name": "Di", "x": 25}, {"name": "Cy", "x": 20}]);
    assert_eq!(stage.rows(sql), farthest);
    let totals = stage.rows("SELECT COUNT(*), SUM(gold) FROM purse");
    assert_eq!(totals, json!([{"count": 4, "sum": 4000}]));

    let found = finish(players[0].client.query(sql)).unwrap();
    let packed = [("Di", 25_u32), ("Cy", 20)]
        .map(|(name, x)| reprise_types::Data::to_packed(&(name.to_owned(), x)));
    assert_eq!(found.rows, packed);
}
