//! A staged publish stops at a failure that only one copy has seen.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::rig::{Stage, assert_says, find, output, repository, wait_until};

const MODULE: &str = r#"import { onConnect, t, table } from "@reprise/module";
    table("item", { columns: { id: t.u32 }, key: "id", public: true });
    export const connect = onConnect(() => { throw new TypeError("broken"); });"#;

#[test]
fn a_soak_notices_a_connect_that_panics_only_before_one_copys_queries() {
    let (stage, folder) = (Stage::with("bank"), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(
        repository("node_modules"),
        folder.path().join("node_modules"),
    )
    .unwrap();
    let reprise = |words: &str| output(stage.command().current_dir(&folder).args(words.split(' ')));
    reprise("new game --language typescript").unwrap();
    std::fs::write(folder.path().join("game/src/index.ts"), MODULE).unwrap();
    let mut command = stage.command();
    command.args([
        "publish",
        "game",
        "--world=canary,rest",
        "--stages=1",
        "--soak=600",
        "--url",
    ]);
    command
        .arg(&stage.guest_at(0).nodes[0])
        .current_dir(&folder);
    let mut soak = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut said = BufReader::new(soak.stdout.take().unwrap()).lines();
    assert!(said.any(|it| it.unwrap().starts_with("published to canary")));

    let guest = find("a guest's token", || {
        let issued = stage.http(2, "POST", "guest", "", &[]).ok()?;
        issued.body["token"].as_str().map(str::to_owned)
    });
    wait_until("`connect` to refuse a query", || {
        let asked = stage.http(
            2,
            "POST",
            "worlds/canary/sql",
            &guest,
            b"SELECT * FROM item",
        );
        asked.is_ok_and(|it| it.status == 403)
    });

    wait_until("the soak to stop", || soak.try_wait().unwrap().is_some());
    let complaint = soak.wait_with_output().unwrap().stderr;
    assert_says(
        String::from_utf8_lossy(&complaint),
        "`connect` has logged an error",
    );
}
