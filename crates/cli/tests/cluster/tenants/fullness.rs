//! Worlds whose quotas add up to more than their nodes have.

use reprise_harness::Response;
use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};
use serde_json::json;

use super::{ask, module_with};
use crate::rig::{Newcomer, Stage, assert_says, find, wait_until};

const COUNT: &str = "SELECT COUNT(*) FROM score";

/// Adds rows of about 250 kB.
fn grow(stage: &Stage, world: &str, step: u32) -> Response {
    let row = |it: u32| {
        let (ticket, player) = (step * 500 + it, "a".repeat(500));
        json!({"player": format!("{ticket}{player}"), "level": 0, "points": 0, "ticket": ticket})
            .to_string()
    };
    let (request, rows) = (
        format!("POST worlds/{world}/import/score"),
        String::from_iter((0..500).map(row)),
    );
    ask(stage, &stage.token, &request, rows.as_bytes())
}

#[test]
fn a_world_stops_growing_while_its_nodes_are_nearly_full() {
    let mut stage = Stage::start("mischief", &["first", "second"], &["--memory-mb=32"]);
    (0..64).for_each(|step| _ = grow(&stage, "second", step));
    let mut steps = 0..;
    let refusal = find("a refusal", || {
        let step = steps.next().unwrap();
        // However late the cap comes, the first world must still fit by itself.
        Some(grow(&stage, "first", step % 40)).filter(|it| it.status != 200)
    });
    assert!(
        refusal.body.to_string().contains("nearly full"),
        "{}",
        refusal.body
    );

    // Writing the same rows again takes no more room.
    grow(&stage, "first", 0).success().unwrap();

    // Each copy replays the cap, and so refuses the same rows again.
    let before = stage.rows(COUNT);
    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);
    assert_eq!(stage.rows(COUNT), before);
    stage.settle();

    ask(&stage, &stage.token, "DELETE worlds/second", b"")
        .success()
        .unwrap();
    wait_until("room again", || grow(&stage, "first", 999).status == 200);
}

#[test]
fn a_full_node_that_never_votes_stops_no_world() {
    let stage = Stage::with("mischief");
    let reader = Newcomer::join(&stage, "d", &["--every-world", "--memory-mb=1"]);

    for step in 0..20 {
        grow(&stage, "mischief", step).success().unwrap();
        let read = |node| {
            (reader.api).http(
                node,
                "POST",
                "worlds/mischief/sql",
                &stage.token,
                COUNT.as_bytes(),
            )
        };
        wait_until("the read copy", || read(0).is_ok_and(|it| it.status == 200));
    }
}

/// Rows alone would come to far less than the nodes have for them.
#[test]
fn small_worlds_fill_their_nodes_by_what_they_take_beside_their_rows() {
    let stage = Stage::start_alone("mischief", &["first"], &["--memory-mb=32"]);
    let manage = |request: &str| ask(&stage, &stage.token, request, b"");
    let create = |number: usize| manage(&format!("PUT worlds/w{number}"));
    (0..50).for_each(|it| _ = create(it).success().unwrap());
    (0..4).for_each(|it| _ = grow(&stage, "first", it).success().unwrap());

    // The directory hears a little late. So there is a limit, and then the same one is tried again and again.
    let made = (50..90).take_while(|&it| create(it).status < 300).count() + 50;
    let refusal = find("a world to be refused", || {
        let answer = create(made);
        if answer.status < 300 {
            manage(&format!("DELETE worlds/w{made}")).success().unwrap();
        }
        Some(answer).filter(|it| it.status >= 300)
    });
    assert_says(refusal.body, "no memory for another world");
    // Rows alone would fit for twice as many steps.
    let mut answers = (4..16).map(|step| grow(&stage, "first", step));
    let refusal = answers.find(|it| it.status != 200).expect("it is capped");
    assert_says(refusal.body, "nearly full");

    (0..made).for_each(|it| _ = manage(&format!("DELETE worlds/w{it}")).success().unwrap());
    wait_until("room again", || {
        grow(&stage, "first", 999).status == 200 && create(0).status < 300
    });
}

/// Publishes a table `note` with so many indexes of its text, and so many more columns before that.
fn publish_notes(stage: &Stage, indexes: usize, columns: u16) -> Response {
    publish_notes_as(stage, Visibility::Public, indexes, columns)
}

fn publish_notes_as(
    stage: &Stage,
    visibility: Visibility,
    indexes: usize,
    columns: u16,
) -> Response {
    let module = module_with(&notes(visibility, indexes, columns), "");
    ask(stage, &stage.token, "POST worlds/notes/publish", &module)
}

pub(super) fn notes(visibility: Visibility, indexes: usize, columns: u16) -> Schema {
    let index = |name, column, unique| Index {
        name,
        columns: vec![column],
        unique,
    };
    let more = (0..columns).map(|it| Field::new(&format!("more_{it}"), Type::U8));
    let (id, text) = (
        Field::new("id", Type::U32),
        Field::new("text", Type::String),
    );
    let of_text = (0..indexes).map(|it| index(format!("text_{it}"), columns + 1, false));
    let table = Table {
        name: "note".into(),
        kind: TableKind::Rows,
        visibility,
        columns: [id].into_iter().chain(more).chain([text]).collect(),
        indexes: [index("key".into(), 0, true)]
            .into_iter()
            .chain(of_text)
            .collect(),
        auto_increment: None,
    };
    Schema {
        tables: vec![table],
        reducers: Vec::new(),
    }
}

/// Nodes that have 24 MiB for their worlds, and a world with so many MB of notes.
fn with_notes(megabytes: u32) -> Stage {
    let mut stage = Stage::start("bank", &["bank"], &["--memory-mb=32"]);
    publish_notes(&stage, 0, 0).success().unwrap();
    for step in 0..megabytes {
        let row = |it| json!({"id": step * 2000 + it, "text": "a".repeat(500)}).to_string();
        let (request, rows) = ("POST worlds/notes/import/note", (0..2000).map(row));
        let imported = ask(
            &stage,
            &stage.token,
            request,
            String::from_iter(rows).as_bytes(),
        );
        imported.success().unwrap();
    }
    stage.worlds = vec!["notes"];
    stage
}

#[test]
fn an_upgrade_cannot_grow_a_small_world_beyond_its_nodes_but_can_within_them() {
    let stage = with_notes(4);
    publish_notes(&stage, 1, 0).success().unwrap();

    // Only the second converts the rows.
    for columns in [0, 1] {
        assert_says(publish_notes(&stage, 15, columns).body, "nearly full");
    }

    stage.settle();
    let status = ask(&stage, &stage.token, "GET worlds/notes/status", b"");
    assert!(status.body["used_bytes"].as_u64().unwrap() < 10 << 20);
}

#[test]
fn an_upgrade_makes_no_second_copy_that_its_nodes_have_no_room_for() {
    let stage = with_notes(18);

    assert_says(publish_notes(&stage, 0, 1).body, "nearly full");

    assert_eq!(stage.rows("SELECT COUNT(*) AS n FROM note")[0]["n"], 36_000);
}

/// The world takes 17 MB, and the copies of its indexes would take 13 more.
#[test]
fn an_upgrade_makes_no_indexes_of_visible_rows_that_its_nodes_have_no_room_for() {
    let stage = with_notes(4);
    publish_notes(&stage, 3, 0).success().unwrap();

    let answer = publish_notes_as(&stage, Visibility::Rule("id <> 0".into()), 3, 0);

    assert!(answer.status != 200, "the rule went live");
    assert_says(answer.body, "nearly full");
    stage.settle();
}

/// The first rule has no copies, and those of the second take at most 7 MB of the 15 that are left.
#[test]
fn an_upgrade_needs_room_only_for_the_copies_that_its_rule_could_call_for() {
    for (megabytes, rule) in [(4, "id IN (SELECT id FROM note)"), (2, "id < 2000")] {
        let stage = with_notes(megabytes);
        publish_notes(&stage, 3, 0).success().unwrap();

        let answer = publish_notes_as(&stage, Visibility::Rule(rule.into()), 3, 0);

        answer.success().unwrap();
        stage.settle();
    }
}

/// Every row is hidden, but writes that no cap refuses could then make 13 MB of copies.
#[test]
fn an_upgrade_needs_room_for_the_rows_that_its_rule_hides_for_now() {
    let stage = with_notes(4);
    publish_notes(&stage, 3, 0).success().unwrap();

    let answer = publish_notes_as(&stage, Visibility::Rule("id > 9000".into()), 3, 0);

    assert_says(answer.body, "nearly full");
    stage.settle();
}

/// Neither makes new copies, so an operator can always mend the code, or hide what a rule should not have shown.
#[test]
fn full_nodes_take_new_code_under_the_same_rule_and_let_its_table_be_made_private() {
    let mut stage = Stage::start("bank", &["bank"], &["--memory-mb=32"]);
    let rule = Visibility::Rule("id <> 0".into());
    (publish_notes_as(&stage, rule.clone(), 3, 0).success()).unwrap();
    stage.worlds = vec!["notes"];
    let write = |step: u32| {
        let row = |it| json!({"id": step * 500 + it, "text": "a".repeat(500)}).to_string();
        let (request, rows) = ("POST worlds/notes/import/note", (0..500).map(row));
        let rows = String::from_iter(rows);
        ask(&stage, &stage.token, request, rows.as_bytes())
    };
    // A world that grows fast is held back for a moment before it is full. At 11 MB, a second rule cannot fit.
    (0..11).for_each(|step| wait_until("room", || write(step).status == 200));
    let mut steps = 11..;
    let refusal = find("a refusal", || {
        Some(write(steps.next().unwrap())).filter(|it| it.status != 200)
    });
    assert_says(refusal.body, "nearly full");
    let another = publish_notes_as(&stage, Visibility::Rule("id <> 1".into()), 3, 0);
    assert_says(another.body, "nearly full");

    let mended = module_with(&notes(rule, 3, 0), "(func $mended)");
    let answer = ask(&stage, &stage.token, "POST worlds/notes/publish", &mended);

    answer.success().unwrap();
    (publish_notes_as(&stage, Visibility::Private, 3, 0).success()).unwrap();
    stage.settle();
}

/// The world would take 17 MB, and the copies of its indexes 13 more.
#[test]
fn rows_do_not_become_visible_beyond_the_room_that_their_nodes_have() {
    let stage = Stage::start_alone("bank", &["bank"], &["--memory-mb=32"]);
    let rule = Visibility::Rule("more_0 <> 0".into());
    publish_notes_as(&stage, rule, 3, 1).success().unwrap();
    let write = |step: u32| {
        let (first, shown, text) = (step % 16 * 500, step / 16, "a".repeat(500));
        let row = |it| json!({"id": first + it, "more_0": shown, "text": text}).to_string();
        let rows = String::from_iter((0..500).map(row));
        let request = "POST worlds/notes/import/note";
        ask(&stage, &stage.token, request, rows.as_bytes())
    };

    let refusal = (0..32).map(write).find(|it| it.status != 200);

    let refusal = refusal.expect("every row became visible");
    assert_says(refusal.body, "nearly full");
}

/// The rows would take 17 MB, and the copies of their indexes 13 more once the world opened.
#[test]
fn a_restore_is_refused_once_its_indexes_of_visible_rows_would_not_fit() {
    use reprise_types::input::Restoration;
    use reprise_types::{Data, TableId, wire};

    let stage = Stage::start_alone("bank", &["bank"], &["--memory-mb=32"]);
    let send = |step| {
        ask(
            &stage,
            &stage.token,
            "POST worlds/notes/restore",
            &wire::encode(&step),
        )
    };
    let begin = Restoration::Begin {
        module: module_with(&notes(Visibility::Rule("id <> 0".into()), 3, 0), "").into(),
        metering: reprise_sandbox::METERING_VERSION,
        ceiling_us: reprise_sandbox::DEFAULT_CEILING_US,
    };
    send(begin).success().unwrap();
    let write = |step: u32| {
        let row = |it| (step * 500 + it, "a".repeat(500)).to_packed().into();
        let (table, rows) = (TableId(0), (0..500).map(row).collect());
        send(Restoration::Rows { table, rows })
    };

    // The last step is repeated, since a cap takes a moment to be logged.
    let mut steps = (0..16).chain(std::iter::repeat(16));
    let refusal = find("a refusal", || {
        Some(write(steps.next()?)).filter(|it| it.status != 200)
    });

    assert_says(refusal.body, "nearly full");
}
