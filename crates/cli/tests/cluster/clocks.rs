//! Wrong calendars and long outages, which must stop no timer and expire no receipt.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde_json::{Value as Json, json};

use crate::backups::with_folder;
use crate::rig::{NODES, Operator, Stage, assert_says, output, wait_until};

pub(crate) const DAY: i64 = 86_400;
const ALARM_PERIOD_US: u64 = 20_000;

fn skew_file(stage: &Stage, node: usize) -> PathBuf {
    stage.data(node).with_extension("skew")
}

/// Makes a node's calendar wrong by so many seconds; see `crates/server/src/runtime/clock.rs`.
pub(crate) fn skew(stage: &Stage, node: usize, seconds: i64) {
    write_skew(&skew_file(stage, node), seconds);
}

pub(crate) fn write_skew(ahead: &Path, seconds: i64) {
    let behind = ahead.with_extension("skew.behind");
    for (path, length) in [(ahead, seconds), (&behind, -seconds)] {
        let file = File::create(path).unwrap();
        file.set_len(length.max(0).cast_unsigned()).unwrap();
    }
}

/// An ended node forgets what time it was, and when it last ran, and so believes its calendar when it starts.
pub(crate) fn forget_the_time(stage: &Stage, node: usize) {
    forget_the_leads(stage, node);
    _ = std::fs::remove_file(stage.data(node).join("last-time"));
    // With no note it would go by the times of its log's files.
    let far_ahead = std::time::SystemTime::now() + std::time::Duration::from_hours(24 * 365 * 100);
    for file in std::fs::read_dir(stage.data(node)).unwrap().flatten() {
        if file
            .file_name()
            .to_str()
            .is_some_and(reprise_wal::is_segment)
        {
            File::open(file.path())
                .unwrap()
                .set_modified(far_ahead)
                .unwrap();
        }
    }
}

/// An ended node loses what a reboot would take.
fn forget_the_leads(stage: &Stage, node: usize) {
    std::fs::remove_file(reprise_server::reach_path(stage.mark(node).unwrap())).unwrap();
    _ = std::fs::remove_file(stage.data(node).join("leads"));
}

/// Every node dies, and starts again with a skew that it takes for the length of the outage.
pub(crate) fn skew_in_an_outage(stage: &mut Stage, seconds: i64) {
    stage.kill_together(&NODES);
    for node in NODES {
        forget_the_time(stage, node);
        skew(stage, node, seconds);
    }
    stage.restart_all(&NODES);
}

pub(crate) fn allow_skew(stage: &mut Stage) {
    for node in NODES {
        stage.terminate(node).unwrap();
        forget_the_time(stage, node);
        let file = skew_file(stage, node);
        stage.set_variable(node, "REPRISE_SKEW_FILE", file.to_str().unwrap());
        stage.restart(node).unwrap();
    }
}

/// A world with a timer that repeats, on nodes whose calendars can be skewed.
fn ringing_world() -> Stage {
    let mut stage = Stage::with("mischief");
    allow_skew(&mut stage);
    let alarm = json!({"after": 0, "every": ALARM_PERIOD_US, "fails": false});
    stage.run("set_alarm", alarm);
    NODES.iter().for_each(|&node| stage.wait_to_serve(node));
    stage
}

/// Waits for two seconds' worth of rings. Each comes with a tick, which drops what has expired.
#[track_caller]
fn hear_rings(stage: &Stage) {
    let rings = || stage.rows("SELECT id FROM ring").as_array().unwrap().len();
    let goal = rings() + 100;
    wait_until("the timer to fire", || rings() >= goal);
}

/// The answer holds the position at which the call ran. The caller is a guest, whose receipts are not retained.
fn call_with_the_same_key(stage: &Stage) -> Json {
    let file = stage.data(0).with_extension("guest");
    let token = std::fs::read_to_string(&file).unwrap_or_else(|_| {
        let guest = stage.insist(stage.running(), |node| {
            stage.http(node, "POST", "guest", "", b"")
        });
        guest.body["token"].as_str().unwrap().to_owned()
    });
    std::fs::write(file, &token).unwrap();
    let path = format!("worlds/{}/call/context", stage.world());
    let call = |node| stage.call_as(node, &path, &token, "once");
    stage.insist(stage.running(), call).success().unwrap()
}

fn latest_ring(stage: &Stage) -> SystemTime {
    let rows = stage.rows("SELECT time FROM ring ORDER BY id DESC LIMIT 1");
    SystemTime::UNIX_EPOCH + Duration::from_micros(rows[0]["time"].as_u64().unwrap())
}

fn set_twelve_hour_alarm(stage: &Stage) -> Json {
    let alarm = json!({"after": DAY / 2 * 1_000_000, "every": null, "fails": false});
    stage.run("set_alarm", alarm)
}

fn has_rung(stage: &Stage, alarm: &Json) -> bool {
    stage.rows(&format!("SELECT id FROM ring WHERE alarm = {alarm}")) != json!([])
}

fn survives_calendars_a_day_ahead(wrong: &[usize]) {
    let mut stage = ringing_world();
    let first = call_with_the_same_key(&stage);
    let distant = set_twelve_hour_alarm(&stage);

    wrong.iter().for_each(|&node| skew(&stage, node, DAY));
    hear_rings(&stage);
    wrong.iter().for_each(|&node| skew(&stage, node, 0));
    hear_rings(&stage);
    assert_eq!(call_with_the_same_key(&stage), first);

    stage.kill_together(&NODES);
    stage.restart_all(&NODES);
    hear_rings(&stage);
    assert_eq!(call_with_the_same_key(&stage), first);
    assert!(!has_rung(&stage, &distant));
    assert!(latest_ring(&stage) < SystemTime::now() + Duration::from_secs(60));
}

#[test]
fn two_calendars_that_were_a_day_ahead_fire_or_stop_no_timer_and_expire_no_receipt() {
    survives_calendars_a_day_ahead(&[0, 1]);
}

#[test]
fn nor_do_all_three() {
    survives_calendars_a_day_ahead(&NODES);
}

#[track_caller]
fn await_leap(stage: &Stage, seconds: i64) {
    wait_until("every node to report the leap", || {
        NODES.iter().all(|&node| {
            let page = stage.metrics(node, &stage.token).unwrap();
            let mut leaps = page
                .lines()
                .filter_map(|it| it.strip_prefix("reprise_clock_leap_seconds "));
            leaps.any(|it| it.parse::<i64>().unwrap().abs_diff(seconds) <= 1)
        })
    });
}

#[test]
fn a_restart_of_every_process_accepts_no_leap() {
    let mut stage = ringing_world();
    let distant = set_twelve_hour_alarm(&stage);
    // A calendar settles in four seconds.
    let let_calendars_settle = |stage: &Stage| (0..3).for_each(|_| hear_rings(stage));
    let_calendars_settle(&stage);

    for _ in 0..2 {
        stage.kill_together(&NODES);
        NODES.iter().for_each(|&node| skew(&stage, node, DAY));
        stage.restart_all(&NODES);
        NODES.iter().for_each(|&node| stage.wait_to_serve(node));
        let_calendars_settle(&stage);
        assert!(!has_rung(&stage, &distant));
        await_leap(&stage, DAY);
    }

    NODES.iter().for_each(|&node| skew(&stage, node, 0));
    await_leap(&stage, 0);
}

#[test]
fn nor_does_one_without_the_marks() {
    let mut stage = ringing_world();
    let distant = set_twelve_hour_alarm(&stage);
    wait_until("each node to note the time in its folder", || {
        let length = |node| std::fs::metadata(stage.data(node).join("leads")).map(|it| it.len());
        NODES
            .iter()
            .all(|&node| length(node).is_ok_and(|it| it > 0))
    });

    stage.kill_together(&NODES);
    for node in NODES {
        skew(&stage, node, DAY);
        stage.launch(node, &["--no-mark"]).unwrap();
    }
    NODES.iter().for_each(|&node| stage.wait_to_serve(node));

    await_leap(&stage, DAY);
    hear_rings(&stage);
    assert!(!has_rung(&stage, &distant));
}

#[test]
fn a_correction_of_every_calendar_rings_an_alarm_and_is_followed_on_an_operators_word() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("all.skew");
    write_skew(&file, -DAY);
    let variable = ("REPRISE_SKEW_FILE", file.display().to_string());
    let (operator, stage) = Operator::with_cluster("mischief", &[variable], &[]);
    let accept = || {
        let mut command = operator.command(&["node", "accept-clocks"]);
        output(command.env_remove("REPRISE_SKEW_FILE"))
    };
    let distant = set_twelve_hour_alarm(&stage);

    write_skew(&file, DAY);
    await_leap(&stage, 2 * DAY);
    assert_says(accept().unwrap_err(), "ahead of the time that was given");

    write_skew(&file, 0);
    await_leap(&stage, DAY);
    assert!(!has_rung(&stage, &distant));
    assert_says(accept().unwrap(), "is accepted");
    await_leap(&stage, 0);
    wait_until("the timer to fire", || has_rung(&stage, &distant));
}

/// A lone node with a timer for twelve hours. It has stopped, and its machine reboots with a clock two days ahead.
fn rebooted_after_two_days() -> (Stage, Json) {
    let mut stage = Stage::alone("mischief");
    let distant = set_twelve_hour_alarm(&stage);
    wait_until("the node to note the time in its folder", || {
        std::fs::metadata(stage.data(0).join("last-time")).is_ok_and(|it| it.len() > 0)
    });
    stage.terminate(0).unwrap();
    forget_the_leads(&stage, 0);
    skew(&stage, 0, 2 * DAY);
    let file = skew_file(&stage, 0);
    stage.set_variable(0, "REPRISE_SKEW_FILE", file.to_str().unwrap());
    (stage, distant)
}

#[test]
fn after_a_reboot_a_clock_that_is_days_ahead_fires_no_timer_and_the_refusal_names_the_remedy() {
    let (mut stage, distant) = rebooted_after_two_days();

    stage.launch(0, &[]).unwrap();

    wait_until("the refusal", || {
        let answer = stage.call(0, stage.world(), "context", &json!({}), None);
        answer.is_ok_and(|it| it.body.to_string().contains("`reprise node accept-clocks`"))
    });
    skew(&stage, 0, 0);
    stage.run("context", json!({}));
    assert!(!has_rung(&stage, &distant));
}

#[test]
fn cluster_up_takes_an_outage_of_days_on_trust() {
    let (stage, distant) = rebooted_after_two_days();
    let cluster = |verb| {
        let mut command = stage.command();
        command.env("REPRISE_SKEW_FILE", skew_file(&stage, 0));
        command.args(["cluster", verb, "--data"]);
        output(command.arg(stage.data(0).parent().unwrap())).unwrap()
    };

    cluster("up");

    let rings = format!("SELECT id FROM ring WHERE alarm = {distant}");
    wait_until("the timer to fire", || {
        stage.rows_from([0], stage.world(), &rings) != json!([])
    });
    cluster("down");
}

#[test]
fn a_slow_calendar_with_a_node_down_stops_no_timer() {
    let mut stage = ringing_world();
    stage.kill(0).unwrap();
    skew(&stage, 1, -DAY);
    hear_rings(&stage);
}

#[test]
fn a_keyed_call_runs_once_across_an_outage_of_eleven_minutes() {
    let mut stage = ringing_world();
    let first = call_with_the_same_key(&stage);
    let outage = Duration::from_secs(660);

    let back_at = SystemTime::now() + outage;
    skew_in_an_outage(&mut stage, outage.as_secs().cast_signed());
    hear_rings(&stage);

    assert!(
        latest_ring(&stage) >= back_at,
        "the world's time takes in the outage"
    );
    assert_eq!(call_with_the_same_key(&stage), first);
}

#[test]
fn a_receipt_does_expire_once_the_world_has_served_for_its_lifetime() {
    let stage = Stage::start("mischief", &["amber"], &["--receipt-lifetime-ms=1000"]);
    let first = call_with_the_same_key(&stage);
    wait_until("the key to run again", || {
        call_with_the_same_key(&stage) != first
    });
}

#[test]
fn a_receipt_expires_although_no_process_lives_for_its_lifetime() {
    let mut stage = Stage::start("mischief", &["amber"], &["--receipt-lifetime-ms=10000"]);
    let first = call_with_the_same_key(&stage);
    wait_until("the key to run again", || {
        stage.kill_together(&NODES);
        stage.restart_all(&NODES);
        NODES.iter().for_each(|&node| stage.wait_to_serve(node));
        std::thread::sleep(Duration::from_secs(3));
        call_with_the_same_key(&stage) != first
    });
}

#[test]
fn a_restore_takes_neither_the_position_nor_the_time_back_with_the_calendars() {
    let (_folder, operator, mut stage) = with_folder("mischief");
    NODES.iter().for_each(|&node| skew(&stage, node, DAY));
    allow_skew(&mut stage);
    let restore_as = |old: &str, new: &str| {
        operator.gets(&["fork", "--world", old, "--as", new]);
        let call = |node| stage.call(node, new, "context", &json!({}), Some(new));
        let answer = stage.insist(NODES, call).success().unwrap();
        [&answer["position"], &answer["value"]["1"]].map(|it| it.as_u64().unwrap())
    };
    let [position, time] = restore_as("mischief", "tomorrow");
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    assert!(Duration::from_micros(time) > now + Duration::from_secs(3600));

    NODES.iter().for_each(|&node| skew(&stage, node, 0));
    let [later_position, later_time] = restore_as("tomorrow", "today");

    assert!(later_position > position && later_time >= time);
}
