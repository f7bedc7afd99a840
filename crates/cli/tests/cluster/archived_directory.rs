//! The directory has an archive of its own, from which a restore learns which worlds there were.

use reprise_archive::Archive;
use reprise_past::{Past, Point};
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::LogIndex;
use tempfile::TempDir;

use crate::rig::{Stage, find};

#[test]
fn the_directory_is_replayed_from_its_archive_which_has_grants_and_no_token() {
    let folder = TempDir::new().unwrap();
    let place = folder.path().display().to_string();
    let flags = ["--", "--archive", &place, "--archive-interval=50ms"];
    let stage = Stage::of_size(1, "mischief", &["mischief"], &flags);
    let grant = br#"{"worlds": ["mischief"]}"#;
    let issue = |node| stage.http(node, "POST", "tokens/tenant", &stage.token, grant);
    let issued = stage.insist([0], issue).success().unwrap();

    let bucket = reprise_server::open_bucket(&place).unwrap();
    let runtime = Runtime::new(Compilation::Serial).unwrap();
    let (archive, state) = find("the grant in the archive", || {
        let archive = Archive::directories(&bucket).unwrap().pop()?;
        let past = Past {
            recording: Box::new(archive.clone()),
            runtime: runtime.clone(),
            threads: 1,
            may_run_on: true,
        };
        let state = past.state_at(Point::End).ok()?;
        let grants = state.query("SELECT name FROM token").unwrap().rows;
        (!grants.is_empty()).then_some((archive, state))
    });

    assert_eq!(state.query("SELECT id FROM world").unwrap().rows.len(), 1);
    assert_eq!(archive.life().to_string(), stage.founding(0));
    assert!(
        Archive::worlds(&*bucket)
            .unwrap()
            .iter()
            .all(|it| it == "mischief")
    );
    let entries = archive.stretches(LogIndex(0)).unwrap();
    let entries = entries.flat_map(|it| it.unwrap().entries);
    let log = Vec::from_iter(entries.flat_map(|it| it.data.to_vec()));
    let as_text = String::from_utf8_lossy(&log);
    let as_hex = String::from_iter(log.iter().map(|it| format!("{it:02x}")));
    let (_, seal) = issued["token"].as_str().unwrap().split_once('.').unwrap();
    assert!(as_text.contains("tenant"));
    for secret in [seal, &stage.token] {
        assert!(!as_text.contains(secret) && !as_hex.contains(secret));
    }
}
