//! What an archive assumes of its store, checked on a folder, on the mock of S3 and on a real store.

use std::io::ErrorKind;
use std::thread;

use reprise_archive::Bucket;
use reprise_server::{open_bucket, open_bucket_with};
use serde_json::json;

use crate::backups::{backups, play_until_snapshots};
use crate::rig::{Crowd, NODES, Operator, S3, Seaweed, wait_until};

/// S3 gives 1,000 names for each request.
const SEGMENTS: usize = 1100;

fn sorted(names: std::io::Result<Vec<String>>) -> Vec<String> {
    let mut names = names.unwrap();
    names.sort();
    names
}

fn check_contract(bucket: &dyn Bucket) {
    let segments = Vec::from_iter((0..SEGMENTS).map(|it| format!("{:05}", 2 * it)));
    let others = [
        "ember/1/packs/7/piece",
        "ember/1/snapshots/5",
        "ember/1/snapshots/nested/6",
        "ember/1/snapshots-old/7",
        "ember/1-2/log/8",
        "ember-2/3/log/9",
    ];
    let logs = segments.iter().map(|it| format!("ember/1/log/{it}"));
    let paths = Vec::from_iter(logs.chain(others.map(str::to_owned)));
    thread::scope(|scope| {
        for paths in paths.chunks(SEGMENTS / 4) {
            let put = |path: &String| bucket.put(path, path.clone().into()).unwrap();
            scope.spawn(move || paths.iter().for_each(put));
        }
    });
    let files = |folder, after| sorted(bucket.files(folder, after));

    assert_eq!(files("ember/1/snapshots", ""), ["5"]);
    assert_eq!(files("ember/1/log", ""), segments);
    // A marker may be a name, lie between two, be the start of some, or follow them all.
    for after in ["00002", "00003", "0", "002", "02198", "9"] {
        let later = segments.iter().filter(|it| it.as_str() > after);
        assert_eq!(files("ember/1/log", after), Vec::from_iter(later.cloned()));
    }
    for after in ["", "0"] {
        assert!(files("ember/1-2/snapshots", after).is_empty());
        assert!(files("ember/1/absent", after).is_empty());
    }
    assert_eq!(sorted(bucket.folders("")), ["ember", "ember-2"]);
    assert_eq!(sorted(bucket.folders("ember")), ["1", "1-2"]);
    assert!(sorted(bucket.folders("absent")).is_empty());

    bucket.put(others[0], "again".into()).unwrap();
    assert_eq!(bucket.get(others[0]).unwrap(), "again");
    assert!(bucket.date(others[0]).unwrap().is_some());
    let absent = "ember/1/log/absent".to_owned();
    assert_eq!(bucket.get(&absent).unwrap_err().kind(), ErrorKind::NotFound);
    (bucket.remove(&[&paths[1..SEGMENTS], &[absent]].concat())).unwrap();
    assert_eq!(files("ember/1/log", ""), ["00000"]);
}

#[test]
fn a_folder_does_what_an_archive_assumes() {
    let folder = tempfile::tempdir().unwrap();
    check_contract(&*open_bucket(folder.path().to_str().unwrap()).unwrap());
}

#[test]
fn the_mock_of_s3_does_what_an_archive_assumes() {
    let store = S3::start();
    check_contract(&*open_bucket_with("s3://backups/studio", &store.variables()).unwrap());
}

#[test]
fn seaweedfs_does_what_an_archive_assumes() {
    let store = Seaweed::start();
    check_contract(&*open_bucket_with("s3://backups/studio", &store.variables()).unwrap());
}

#[test]
fn on_seaweedfs_snapshots_are_kept_the_beginning_expires_and_a_deleted_world_comes_back() {
    let store = Seaweed::start();
    let retention = ["--archive-retention=2s"];
    let (operator, stage) = Operator::with_cluster("mischief", &store.variables(), &retention);
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(2, &crowd, &operator);
    wait_until("the beginning to expire", || {
        crowd.make_progress();
        backups(&operator)[0]["from"] != "the beginning"
    });
    let tallies = crowd.disperse();
    stage.wait_for_archive();
    wait_until("no alarm", || {
        let alarm = |node| stage.copy(node, stage.world())["archive"]["alarm"].take();
        NODES.map(alarm) == [json!(null), json!(null), json!(null)]
    });

    operator.gets(&["world", "delete", "mischief", "--yes"]);
    operator.gets(&["restore"]);

    stage.settle();
    tallies.assert_kept(&stage);
}
