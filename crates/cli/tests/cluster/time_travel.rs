//! The story that an input log is for: an item is duplicated, and the past says how.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use reprise_builder::bundled_module;
use reprise_client::Verdict;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::{NODES, Operator, Player, Stage, assert_says, json_lines, wait_until};

const DUPLICATES: &str = "SELECT offer.item FROM offer JOIN item ON item.id = offer.item";
const HONEST_PLAYERS: usize = 12;
const HOUR_US: u64 = 3_600_000_000;

/// Plays until it is told to stop, even by a panic.
#[derive(Default)]
struct Town {
    is_closed: AtomicBool,
    rounds: AtomicU64,
}

struct Curfew<'a>(&'a Town);

impl Drop for Curfew<'_> {
    fn drop(&mut self) {
        self.0.is_closed.store(true, SeqCst);
    }
}

impl Town {
    /// Mines, crafts, and buys whatever a neighbour has just offered, or else takes their own back.
    fn play(&self, player: &Player, vein: u64) {
        while !self.is_closed.load(SeqCst) {
            player.call("gather", &(vein,));
            let item = player.call("craft", &()).value::<u64>();
            let offer = item.and_then(|item| player.call("offer", &(item, 2u64)).value::<u64>());
            if let Some(offer) = offer {
                player.call("accept", &(offer - 1,));
                player.call("cancel", &(offer,));
                self.rounds.fetch_add(1, SeqCst);
            }
        }
    }

    fn let_time_pass(&self) {
        let goal = self.rounds.load(SeqCst) + 300;
        wait_until("honest trade", || self.rounds.load(SeqCst) >= goal);
    }
}

fn enter(stage: &Stage, name: &str, node: usize) -> Player {
    let player = Player::starting_at(stage, node);
    player.run::<u64>("enter", &(name.to_owned(), 8u32, 8u32));
    player
}

/// Returns the vein that everyone mines.
fn make_plenty(stage: &Stage) -> u64 {
    let rules = json!({
        "max_step": 4, "reach": 1000, "vein_ore": 50,
        "respawn_after": 1000, "rest_every": 20_000, "offer_lifetime": HOUR_US,
    });
    stage.run("configure", rules);
    stage.rows("SELECT id FROM vein LIMIT 1")[0]["id"]
        .as_u64()
        .unwrap()
}

fn craft(player: &Player, vein: u64) -> u64 {
    crate::rig::find("a lantern", || {
        player.call("gather", &(vein,));
        player.call("craft", &()).value()
    })
}

/// While a town trades, a thief offers a victim's lantern, twice. Returns the lantern, and the
/// position of the first theft.
fn play_with_a_thief(stage: &Stage, thief: &Player) -> (u64, u64) {
    let (vein, town) = (make_plenty(stage), Town::default());
    thread::scope(|scope| {
        let _curfew = Curfew(&town);
        for number in 0..HONEST_PLAYERS {
            let (player, town) = (enter(stage, "honest", number % 3), &town);
            scope.spawn(move || town.play(&player, vein));
        }
        let lantern = craft(&enter(stage, "victim", 0), vein);
        let thefts = [(); 2].map(|()| {
            town.let_time_pass();
            match thief.call("offer", &(lantern, 1_000_000u64)) {
                Verdict::Committed { position, .. } => position.0,
                verdict => panic!("the bug is not there: {verdict}"),
            }
        });
        town.let_time_pass();
        (lantern, thefts[0])
    })
}

#[test]
fn a_duplicated_item_is_traced_to_one_call_which_the_fix_refuses_and_a_restore_undoes() {
    let folder = TempDir::new().unwrap();
    let place = (
        "REPRISE_ARCHIVE",
        folder.path().join("archive").display().to_string(),
    );
    let (operator, stage) = Operator::with_cluster("counterfeit", &[place], &[]);
    let thief = enter(&stage, "thief", 1);
    let (lantern, theft) = play_with_a_thief(&stage, &thief);
    let (at_theft, before_theft) = (theft.to_string(), (theft - 1).to_string());
    assert_says(
        stage.attempt("check_items", json!({})).body,
        "in two places",
    );
    stage.wait_for_archive();

    // Which transaction was it?
    for flags in [&[][..], &["--thorough"], &["--changes"]] {
        let found = operator.gets(&[&["bisect", "--until", DUPLICATES], flags].concat());
        assert_eq!(found["position"], theft);
        assert_eq!(found["transaction"]["caller"], thief.identity.to_string());
        assert_eq!(found["rows"], json!([{"item": lantern}]));
    }
    let told = operator.reads(&["bisect", "--until", DUPLICATES]).unwrap();
    assert_says(told, &format!("offer(item: {lantern}, price: 1000000)"));
    let duplicates_at = |at: &str| operator.gets(&["sql", DUPLICATES, "--at", at])["rows"].take();
    assert_eq!(duplicates_at(&before_theft), json!([]));
    assert_eq!(duplicates_at(&at_theft), json!([{"item": lantern}]));

    // What else did the thief do, and who else touched the lantern?
    let history = |filter: &str| -> Vec<Json> {
        let deeds = json_lines(&mut operator.command(&["history", filter]));
        deeds
            .into_iter()
            .map(|mut deed| deed["reducer"].take())
            .collect()
    };
    assert_eq!(
        history(&format!("--caller={}", thief.identity)),
        ["enter", "offer", "offer"]
    );
    assert_eq!(history(&format!("--row=item:id={lantern}")), ["craft"]);
    operator
        .reads(&["history", "--to", &at_theft, "-n", "6"])
        .unwrap();

    // Would the fix have stopped it, and changed nothing before it?
    let fix = folder.path().join("fixed.wasm");
    fs::write(&fix, bundled_module("lanternfall").unwrap()).unwrap();
    the_fix_refuses(theft, fix.to_str().unwrap(), &operator);

    // Go back to just before it, and put the fix live.
    let said = operator.reads(&["restore", "--at", &before_theft, "--as", "mended"]);
    assert_says(said.unwrap(), "publish any later fix to it too");
    operator
        .reads(&["publish", "-w", "mended", fix.to_str().unwrap()])
        .unwrap();
    for table in ["item", "offer", "purse", "ledger"] {
        let then = operator.reads(&["export", table, "--plain", "--at", &before_theft]);
        assert!(
            operator.reads(&["export", table, "--plain", "-w", "mended"]) == then,
            "{table} differs"
        );
    }
    operator
        .reads(&["call", "check_items", "-w", "mended"])
        .unwrap();
    wait_until("the players of the old world to leave the new one", || {
        stage.rows_from(NODES, "mended", "SELECT id FROM location") == json!([])
    });
}

fn the_fix_refuses(theft: u64, fix: &str, operator: &Operator) {
    let replay = ["replay", "--module", fix];
    let first = operator.gets(&replay)["differences"][0].take();
    assert_eq!(
        (&first["verdict"], &first["recorded"]["position"]),
        (&json!("now_fails"), &json!(theft))
    );
    assert_eq!(first["candidate"]["error"]["message"], "not your item");
    assert_says(operator.reads(&replay).unwrap(), "with the candidate:");
    let isolated = operator.reads(&[&replay[..], &["--isolate"]].concat());
    assert_says(isolated.unwrap(), ". 2 would have gone differently");
    let gate = |to: u64| {
        operator.reads(&[&replay[..], &["--expect-same", "--to", &to.to_string()]].concat())
    };
    assert!(gate(theft - 1).is_ok() && gate(theft).is_err());
}
