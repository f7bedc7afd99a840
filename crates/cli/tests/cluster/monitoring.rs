//! What an operator's tools see of a cluster: metrics, probes and the log.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use serde_json::{Value as Json, json};

use crate::rig::{NODES, Newcomer, Player, Stage, assert_says, finish, others, output, wait_until};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn scrape(stage: &Stage, node: usize) -> String {
    stage.metrics(node, &stage.token).unwrap()
}

/// The sum of the samples whose lines have all of these.
fn sample(page: &str, parts: &[&str]) -> f64 {
    let lines = page.lines().filter(|line| !line.starts_with('#'));
    let lines = lines.filter(|line| parts.iter().all(|part| line.contains(part)));
    let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap();
    lines.map(value).sum()
}

fn promtool(arguments: &[&str]) -> Command {
    let mut command = Command::new("promtool");
    command
        .current_dir(Path::new(ROOT).join("deploy"))
        .args(arguments);
    command
}

fn metrics_named_in(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    words.filter(|word| word.starts_with("reprise_"))
}

#[test]
fn the_metrics_count_what_players_did_and_name_the_one_who_abuses_a_reducer() {
    // With TLS and an archive, a node has every metric that there is.
    let archive = tempfile::tempdir().unwrap();
    let archiving = format!("--archive={}", archive.path().display());
    let stage = Stage::up("mischief", &["mischief"], &["--tls", "--", &archiving]);
    let (vandal, honest) = (Player::bound_to(&stage, 1), Player::bound_to(&stage, 1));
    (0..7).for_each(|_| _ = honest.run::<u64>("bump", &("rent".to_owned(),)));
    honest.call("erase", &(9_u64,));
    honest.call("ban", &(vandal.identity,));
    let loops = [(); 200].map(|()| vandal.client.call("dither", &true));
    loops.into_iter().for_each(|call| _ = finish(call));
    stage.settle();

    let caller = format!(r#"reducer="dither",caller="{}""#, vandal.identity);
    for page in NODES.map(|node| scrape(&stage, node)) {
        assert_eq!(sample(&page, &["reducer_calls_total", "bump"]), 7.0);
        assert_eq!(sample(&page, &["reducer_failures_total", "erase"]), 1.0);
        assert!(sample(&page, &["reducer_throttles_total", "dither"]) > 0.0);
        assert!(sample(&page, &["caller_throttles_total", &caller]) > 0.0);
        assert!(sample(&page, &["caller_work_seconds_total", &caller]) > 0.0);
        assert!(sample(&page, &["log_flush_seconds_count"]) > 0.0);
        assert!(sample(&page, &["world_busy_seconds_total", "mischief"]) > 0.0);
        assert!(sample(&page, &["rows_read_total", "mischief", "calls"]) >= 6.0);
        assert!(sample(&page, &["rows_written_total", "mischief", "calls"]) >= 8.0);
    }
    wait_until("both players to be counted", || {
        sample(&scrape(&stage, 1), &["world_players", "mischief"]) == 2.0
    });
    let page = scrape(&stage, 1);
    assert!(sample(&page, &["world_call_seconds_count", "mischief"]) >= 8.0);
    assert_eq!(
        sample(&page, &["refusals_total", "mischief", "forbidden"]),
        1.0
    );

    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(page.as_bytes()).unwrap();
    output(promtool(&["check", "metrics"]).stdin(file.reopen().unwrap())).unwrap();

    let read = |path| std::fs::read_to_string(Path::new(ROOT).join(path)).unwrap();
    let (alerts, guide) = (
        read("deploy/alerts.yml"),
        read("docs/operate/monitoring.md"),
    );
    metrics_named_in(&alerts).for_each(|name| assert_says(&page, name));
    let names = alerts.lines().filter_map(|it| it.split("- alert: ").nth(1));
    names.for_each(|name| assert_says(&guide, &format!("| `{name}` |")));
    let families = page.lines().filter(|line| line.starts_with("# TYPE"));
    (families.flat_map(metrics_named_in)).for_each(|name| assert_says(&guide, name));
}

#[test]
fn the_alert_rules_are_valid_and_fire_when_they_should() {
    output(&mut promtool(&["check", "rules", "alerts.yml"])).unwrap();
    output(&mut promtool(&["test", "rules", "alerts.test.yml"])).unwrap();
}

#[test]
fn a_node_names_a_world_that_it_has_no_copy_of_and_says_that_a_read_copy_has_no_vote() {
    let stage = Stage::with("bank");
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    let page = || reader.api.metrics(0, &stage.token).unwrap_or_default();
    wait_until("the world to be named", || {
        sample(&page(), &["world_listed", "bank"]) == 1.0
    });
    assert_eq!(sample(&page(), &["world_serving", "bank"]), 0.0);

    stage.order("copy add d --world bank");
    wait_until("the read copy to serve", || {
        sample(&page(), &["world_serving", "bank"]) == 1.0
    });
    assert_says(page(), r#"reprise_world_votes{world="bank"} 0"#);
    assert_eq!(sample(&scrape(&stage, 0), &["world_votes", "bank"]), 1.0);
}

#[test]
fn a_node_that_has_lost_its_peers_is_alive_but_not_ready_and_its_metrics_say_why() {
    let mut stage = Stage::with("bank");
    let issue = |worlds| {
        let printed = output(
            stage
                .command()
                .args(["token", "issue", "--json"])
                .args(worlds),
        );
        serde_json::from_str::<Json>(&printed.unwrap()).unwrap()["token"].take()
    };
    let tokens = [
        issue(["all", "--worlds=*"]),
        issue(["one", "--worlds=bank"]),
    ];
    let [monitor, narrow] = [0, 1].map(|it| tokens[it].as_str().unwrap());
    let status =
        |stage: &Stage, path, token| stage.http(0, "GET", path, token, b"").unwrap().status;
    let everywhere =
        |stage: &Stage, parts: &[&str]| NODES.map(|node| sample(&scrape(stage, node), parts));

    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    wait_until(
        "one primary, and hashes that agree at the last position",
        || {
            let primaries = everywhere(&stage, &["world_role", "bank", "primary"]);
            let position = stage.copy(0, "bank")["position"].as_f64();
            primaries.iter().sum::<f64>() == 1.0
                && everywhere(&stage, &["world_position", "bank"]).map(Some) == [position; 3]
                && everywhere(&stage, &["agreed_position", "bank"]).map(Some) == [position; 3]
                && status(&stage, "ready", "") == 200
        },
    );
    let guest = Player::starting_at(&stage, 0).token;
    assert_eq!(
        ["", &guest, narrow].map(|it| status(&stage, "metrics", it)),
        [401, 403, 403]
    );

    assert_says(stage.metrics(0, monitor).unwrap(), "reprise_world_serving");

    stage.kill_together(&others(0));
    wait_until("the node to notice", || {
        let page = scrape(&stage, 0);
        sample(&page, &["peer_up"]) + sample(&page, &["world_serving"]) == 0.0
    });
    assert_eq!(
        ["alive", "health", "ready"].map(|it| status(&stage, it, "")),
        [200, 503, 503]
    );
}

#[test]
fn the_log_can_be_json_that_names_each_event_and_its_world() {
    let stage = Stage::start_alone("bank", &["bank"], &["--log-format=json"]);
    wait_until("the copy's role in the log", || {
        let log = stage.log(0).unwrap();
        let lines = log
            .split_inclusive('\n')
            .filter(|line| line.ends_with('\n'));
        let mut lines = lines.map(|line| serde_json::from_str::<Json>(line).unwrap());
        lines.any(|it| it["event"] == "role" && it["world"] == "bank" && it["level"] == "INFO")
    });
}
