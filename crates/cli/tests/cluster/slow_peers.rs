//! What takes seconds to cross a link between nodes crosses it once.
//!
//! A busy machine may have nodes take each other for dead, and then things are rightly sent again. So each test
//! waits for one undisturbed go. With repeats on a timer there would be none.

use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};
use serde_json::json;

use crate::rig::files::files;
use crate::rig::{NarrowLink, Player, Stage, others, wait_until};
use crate::snapshots::{OFTEN, saves};
use crate::tenants::module_with;

/// The node whose links are slow.
const FAR: usize = 2;
const BYTES_PER_SECOND: usize = 200_000;

/// How Raft's question for a read goes on after its addressee: no epoch, index or context, and one entry.
const READ: &[u8] = &[0, 0, 0, 0, 0, 0, 0, 1, 0];

/// Names in a schema, each as long as a tag. The head of a frame may fall within one, but not both.
const NAMES: [&str; 2] = ["the_first_of_two_names", "the_other_of_two_names"];

/// The tags and those names as they have crossed its links, either way, and an empty one for each read.
#[derive(Clone, Default)]
struct Tags(Arc<Mutex<Vec<String>>>);

impl Tags {
    /// A new tag, and a text that ends with it, and takes so many seconds to cross.
    fn text(seconds: usize) -> (String, String) {
        let tag = format!("<tag:{:016x}>", rand::random::<u64>());
        (tag.clone(), "x".repeat(seconds * BYTES_PER_SECOND) + &tag)
    }

    fn tap(self) -> impl FnMut(&[u8]) + Clone {
        let (mut recent, length) = (Vec::new(), Self::text(0).0.len());
        move |packet| {
            recent.extend(packet);
            let is_tag =
                |it: &&[u8]| it.starts_with(b"<tag:") || NAMES.map(str::as_bytes).contains(it);
            let tags = recent.windows(length).filter(is_tag);
            (self.0.lock().unwrap()).extend(tags.map(|it| String::from_utf8_lossy(it).into()));
            let reads = recent.windows(length).filter(|it| it.starts_with(READ));
            (self.0.lock().unwrap()).extend(reads.map(|_| String::new()));
            recent.drain(..recent.len().saturating_sub(length - 1));
        }
    }

    fn has_crossed(&self, tag: &str) -> bool {
        self.0.lock().unwrap().iter().any(|it| it == tag)
    }

    fn count(&self, tag: &str) -> usize {
        self.0
            .lock()
            .unwrap()
            .iter()
            .filter(|it| *it == tag)
            .count()
    }

    /// How often it has crossed, once the links have emptied.
    fn crossings(&self, stage: &Stage, tag: &str) -> usize {
        stage.post(FAR, "call/write", &stage.token, br#"{"text": ""}"#);
        stage.settle();
        let count = self.count(tag);
        println!("{tag} crossed {count} times");
        count
    }
}

fn with_a_far_node() -> (Stage, Tags) {
    move_far(Stage::with("mischief"))
}

fn move_far(mut stage: Stage) -> (Stage, Tags) {
    let tags = Tags::default();
    let link = NarrowLink {
        bytes_per_second: BYTES_PER_SECOND,
        is_deep: true,
    };
    stage.kill(FAR).unwrap();
    for peer in others(FAR) {
        let url = format!("tcp://{}", stage.peer_address(peer));
        let url = link.tapped(&url, tags.clone().tap());
        stage.reroute(FAR, peer, &url.replace("tcp://localhost", "127.0.0.1"));
    }
    stage.restart(FAR).unwrap();
    stage.wait_to_serve(FAR);
    (stage, tags)
}

fn import(stage: &Stage, (node, world): (usize, &str), key: &str, text: &str) {
    let first = u64::from(rand::random::<u32>());
    let parts = text.as_bytes().chunks(1000).map(String::from_utf8_lossy);
    let row = |(id, text)| format!("{}\n", json!({"id": id, "text": text}));
    let rows = String::from_iter((first..).zip(parts).map(row));
    let path = &format!("worlds/{world}/import/note");
    let import = |node| stage.post_as(node, path, (&stage.token, key), rows.as_bytes());
    stage.insist([node], import).success().unwrap();
}

/// `send` gives the far node a text, which should go to the primary once, and come back once.
fn assert_goes_there_and_back(
    stage: &Stage,
    tags: &Tags,
    seconds: usize,
    send: impl Fn(&str, String),
) {
    wait_until("a text to cross only once each way", || {
        if stage.leader() == FAR {
            stage.post(FAR, "failover", &stage.token, b"");
            return false;
        }
        let (tag, text) = Tags::text(seconds);
        send(&tag, text);
        tags.crossings(stage, &tag) == 2 && stage.leader() != FAR
    });
}

/// It takes longer than a request may, so its caller repeats it too.
#[test]
fn a_large_import_crosses_a_slow_link_once_though_it_is_repeated_under_its_key() {
    let (stage, tags) = with_a_far_node();

    assert_goes_there_and_back(&stage, &tags, 3, |key, text| {
        import(&stage, (FAR, "mischief"), key, &text)
    });
}

#[test]
fn an_import_that_crosses_in_parts_does_so_once() {
    let (stage, tags) = with_a_far_node();

    assert_goes_there_and_back(&stage, &tags, 6, |key, text| {
        import(&stage, (FAR, "mischief"), key, &text)
    });
}

#[test]
fn three_imports_at_once_each_cross_a_slow_link_once() {
    let worlds = ["a", "b", "c", "d", "e", "f"];
    let (stage, tags) = move_far(Stage::start("mischief", &worlds, &[]));

    wait_until("each to cross only once each way", || {
        let is_near = |world: &&str| stage.primary(world).unwrap() != FAR;
        let near = worlds.into_iter().filter(is_near).take(3);
        let imports = Vec::from_iter(near.map(|world| (world, Tags::text(2))));
        thread::scope(|scope| {
            for (world, (tag, text)) in &imports {
                scope.spawn(|| import(&stage, (FAR, world), tag, text));
            }
        });
        let is_once = |it: &(_, (String, _))| tags.crossings(&stage, &it.1.0) == 2;
        imports.len() == 3 && imports.iter().all(|it| is_once(it) && is_near(&it.0))
    });
}

#[test]
fn a_read_that_waits_behind_a_large_input_is_not_asked_for_again_and_again() {
    let (stage, tags) = with_a_far_node();

    wait_until("a read to take only a few rounds", || {
        if stage.leader() == FAR {
            stage.post(FAR, "failover", &stage.token, b"");
            return false;
        }
        let (epoch, before) = (stage.epoch("mischief"), tags.count(""));
        let [(first, _), (last, text)] = [0, 3].map(Tags::text);
        let waited = thread::scope(|scope| {
            scope.spawn(|| import(&stage, (FAR, "mischief"), &last, &(first.repeat(2) + &text)));
            wait_until("the input to begin", || tags.has_crossed(&first));
            let is_early = !tags.has_crossed(&last);
            let read = |node| stage.sql(node, "mischief", "SELECT id FROM note WHERE id = 0");
            stage.insist([FAR], read).success().unwrap();
            is_early && tags.has_crossed(&last)
        });
        stage.settle();
        let rounds = tags.count("") - before;
        println!("it took {rounds} rounds");
        waited && (1..=8).contains(&rounds) && stage.epoch("mischief") == epoch
    });
}

#[test]
fn another_worlds_entry_passes_a_very_large_one() {
    assert_another_worlds_entry_passes(1, 6, 0);
}

#[test]
fn another_worlds_entry_passes_a_run_of_large_ones() {
    assert_another_worlds_entry_passes(2, 4, 0);
}

/// The second of its own has to cross in parts.
#[test]
fn a_world_with_large_entries_of_its_own_passes_a_very_large_one() {
    assert_another_worlds_entry_passes(1, 8, 2);
}

/// It comes before the end of so many imports, each of which takes so long to cross, though it follows so many of its own world's.
fn assert_another_worlds_entry_passes(imports: usize, seconds: usize, own_imports: usize) {
    // So many that a near node leads two, however the primaries are evened out.
    let worlds = ["a", "b", "c", "d", "e", "f"];
    let (stage, tags) = move_far(Stage::start("mischief", &worlds, &[]));

    wait_until("the later entry to come first", || {
        let primaries = worlds.map(|it| (it, stage.primary(it).unwrap()));
        let pair = others(FAR).into_iter().find_map(|node| {
            let mut led = primaries.iter().filter(|it| it.1 == node);
            Some((node, led.next()?.0, led.next()?.0))
        });
        let Some((primary, busy, other)) = pair else {
            return false;
        };
        let epochs = || [busy, other].map(|it| stage.epoch(it));
        let before = epochs();
        let [(first, _), (small, _), (last, text)] = [0, 0, seconds].map(Tags::text);
        // A copy that has yet to take an entry is sent only one at a time.
        import(&stage, (primary, busy), &first, "x");
        import(&stage, (primary, other), &first, "x");
        stage.settle();
        for (key, text) in (1..imports).map(|_| Tags::text(seconds)) {
            import(&stage, (primary, busy), &key, &(first.clone() + &text));
            wait_until("an earlier entry to begin", || tags.has_crossed(&first));
        }
        import(&stage, (primary, busy), &last, &(first.clone() + &text));
        wait_until("the entry to begin", || tags.has_crossed(&first));

        for (key, text) in (0..own_imports).map(|_| Tags::text(3)) {
            import(&stage, (primary, other), &key, &text);
        }
        let arguments = json!({"text": small});
        let call = |node| stage.call(node, other, "shout", &arguments, Some(&small));
        stage.insist([primary], call);
        wait_until("either", || {
            tags.has_crossed(&small) || tags.has_crossed(&last)
        });
        let was_first = !tags.has_crossed(&last);
        stage.settle();
        println!(
            "came first: {was_first}, in epochs {before:?} to {:?}",
            epochs()
        );
        // Another primary would have used another link.
        was_first && epochs() == before
    });
}

#[test]
fn a_players_large_call_crosses_a_slow_link_once() {
    let (stage, tags) = with_a_far_node();
    let player = Player::bound_to(&stage, FAR);

    assert_goes_there_and_back(&stage, &tags, 1, |_, text| {
        player.call("shout", &(text,));
    });
}

#[test]
fn a_copy_that_comes_back_is_sent_a_large_entry_once() {
    let (mut stage, tags) = with_a_far_node();

    wait_until("an entry to cross only once", || {
        stage.kill(FAR).unwrap();
        let (tag, text) = Tags::text(1);
        stage.attempt("shout", json!({"text": text}));
        stage.restart(FAR).unwrap();
        stage.wait_to_serve(FAR);
        tags.crossings(&stage, &tag) == 1
    });
}

/// Only the far node takes snapshots unasked, so its peers still have what it has trimmed.
#[test]
fn a_copy_that_has_lost_its_snapshot_is_sent_the_entries_that_it_recalls_once() {
    let (mut stage, tags) = with_a_far_node();
    stage.kill(FAR).unwrap();
    stage.restart_with(FAR, OFTEN).unwrap();

    wait_until("an entry to cross only once more", || {
        stage.settle();
        let (tag, text) = Tags::text(1);
        stage.attempt("shout", json!({"text": text}));
        stage.settle();
        let goal = saves(&stage, FAR) + 4;
        wait_until("more snapshots", || {
            stage.attempt("shout", json!({"text": "x".repeat(10_000)}));
            stage.settle();
            saves(&stage, FAR) >= goal
        });
        let before = tags.crossings(&stage, &tag);

        stage.kill(FAR).unwrap();
        let snapshots = files(stage.data(FAR), "snapshot-1-");
        snapshots.iter().for_each(|it| fs::remove_file(it).unwrap());
        stage.restart_with(FAR, OFTEN).unwrap();
        tags.crossings(&stage, &tag) == before + 1
    });
}

/// Its schema, which is in each offer of a snapshot, takes a second to cross.
fn wide_module() -> Vec<u8> {
    let column = |number: usize| Field::new(&format!("c{number:060}"), Type::U32);
    let table = |(number, columns)| Table {
        name: format!("t{number}"),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns,
        indexes: vec![Index {
            name: "key".into(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    };
    let columns = (0..60).map(|_| Vec::from_iter((0..60).map(column)));
    // An import's entry names its columns too, so the rows go in the last table, and none in the one with the names.
    let columns = columns.chain([
        NAMES.map(|it| Field::new(it, Type::U32)).into(),
        ["x", "y"].map(|it| Field::new(it, Type::U32)).into(),
    ]);
    let schema = Schema {
        tables: columns.enumerate().map(table).collect(),
        reducers: Vec::new(),
    };
    module_with(&schema, "")
}

#[test]
fn a_wiped_copy_is_not_offered_a_snapshot_again_and_again() {
    let (mut stage, tags) = move_far(Stage::start("mischief", &["first"], OFTEN));
    let post = |stage: &Stage, path: &str, body: &[u8]| {
        let path = format!("worlds/wide/{path}");
        let post = |node| stage.http(node, "POST", &path, &stage.token, body);
        stage.insist(others(FAR), post).success().unwrap();
    };
    let wait_to_serve = |stage: &Stage| {
        let read = |node| stage.sql(node, "wide", "SELECT * FROM t0");
        stage.insist([FAR], read).success().unwrap();
        wait_until("its own copy to have a state", || {
            let status = stage.status(FAR, "wide");
            status.is_ok_and(|it| it["position"].as_u64() > Some(0))
        });
        stage.settle();
    };
    post(&stage, "publish", &wide_module());
    let rows = String::from_iter((0..3000).map(|it| format!("{}\n", json!({"x": it, "y": 0}))));
    for node in others(FAR) {
        wait_until("the log to be trimmed", || {
            post(&stage, "import/t61", rows.as_bytes());
            wait_to_serve(&stage);
            stage
                .log(node)
                .unwrap()
                .matches("world 2: snapshot at")
                .count()
                >= 4
        });
    }

    wait_until("the schema to cross only once", || {
        wait_to_serve(&stage);
        stage.kill(FAR).unwrap();
        stage.wipe(FAR).unwrap();
        let before = NAMES.map(|it| tags.count(it));
        stage.restart(FAR).unwrap();
        wait_to_serve(&stage);
        let [first, other] = [0, 1].map(|it| tags.count(NAMES[it]) - before[it]);
        let count = first.max(other);
        println!("it crossed {count} times");
        count == 1
    });
}

#[test]
fn a_peer_that_pauses_in_a_long_message_is_within_reach_again_before_its_end() {
    let (stage, tags) = with_a_far_node();

    wait_until("the primary to be back before its entry has come", || {
        let primary = stage.leader();
        if primary == FAR {
            stage.post(FAR, "failover", &stage.token, b"");
            return false;
        }
        let ((first, _), (last, text)) = (Tags::text(0), Tags::text(2));
        // Twice, since the head of a frame may fall within one.
        let body = json!({"text": first.repeat(2) + &text + &last}).to_string();
        stage.post(primary, "call/shout", &stage.token, body.as_bytes());
        wait_until("the entry to begin", || tags.has_crossed(&first));

        let before = stage.log(FAR).unwrap().len();
        stage.pause(primary).unwrap();
        thread::sleep(Duration::from_millis(500));
        stage.resume(primary).unwrap();
        let is_back = || stage.log(FAR).unwrap()[before..].contains("is within reach");
        wait_until("either", || is_back() || tags.has_crossed(&last));
        let was_in_time = is_back() && !tags.has_crossed(&last);
        stage.settle();
        was_in_time
    });
}

/// Each loss of their link would cost the only two voters an election, and their players their connections.
#[test]
fn a_starved_peer_is_not_given_up_on_again_and_again() {
    let mut stage = Stage::with("bank");
    stage.kill(2).unwrap();
    let losses = || {
        stage
            .log(0)
            .unwrap()
            .matches("node b is out of reach")
            .count()
    };

    let mut unnoticed = 0;
    wait_until("the link to outlast five stalls in a row", || {
        let before = losses();
        stage.pause(1).unwrap();
        thread::sleep(Duration::from_millis(300));
        stage.resume(1).unwrap();
        thread::sleep(Duration::from_millis(200));
        unnoticed = if losses() == before { unnoticed + 1 } else { 0 };
        unnoticed == 5
    });
}
