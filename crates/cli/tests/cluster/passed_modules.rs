//! A publish goes without its module, once the node that takes it has had that from the same caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reprise_builder::bundled_module;

use crate::rig::{NarrowLink, Stage, final_answer, json_lines, read_status, send_raw};

const WORLD: &str = "mischief";

/// A custom section makes it another module with the same rules.
fn newer_module() -> Vec<u8> {
    [&bundled_module(WORLD).unwrap()[..], b"\x00\x03\x02v2"].concat()
}

#[test]
fn a_rollout_uploads_its_module_once() {
    let worlds = ["w1", "w2", "w3", "w4", "w5", "w6"];
    let (stage, newer) = (Stage::start_alone(WORLD, &worlds, &[]), newer_module());
    let file = tempfile::NamedTempFile::with_suffix(".wasm").unwrap();
    std::fs::write(&file, &newer).unwrap();
    let (carried, link) = (
        Arc::new(AtomicUsize::new(0)),
        NarrowLink {
            bytes_per_second: 100 << 20,
            is_deep: true,
        },
    );
    let counted = carried.clone();
    let tap = move |bytes: &[u8]| _ = counted.fetch_add(bytes.len(), Relaxed);

    let mut publish = stage.command();
    publish.env("REPRISE_URL", link.tapped(&stage.urls[0], tap));
    let flags = ["--world", "w*", "--stages", "6"];
    let published = json_lines(publish.arg("publish").arg(file.path()).args(flags));

    assert_eq!(published.len(), worlds.len());
    assert_eq!(carried.load(Relaxed) / newer.len(), 1);
}

#[test]
fn a_node_with_no_copy_passes_on_a_publish_whether_or_not_the_voter_holds_its_module() {
    let stage = Stage::fleet(4, &[WORLD], &[], 60_000);
    let voters = stage.voters(WORLD);
    let stranger = (0..4).find(|it| !voters.contains(it)).unwrap();
    let newer = newer_module();
    let holders = || {
        let request = format!(
            "POST /v1/worlds/{WORLD}/publish?until=planned HTTP/1.1\r\nhost: node\r\n\
             authorization: Bearer {}\r\nreprise-module: {}\r\ncontent-length: 0\r\n\r\n",
            stage.token,
            blake3::hash(&newer)
        );
        let status = |node: usize| read_status(&send_raw(&stage.urls[node], request.as_bytes()));
        let statuses = voters.iter().map(|&it| status(it).unwrap());
        statuses.filter(|&it| it != 412).count()
    };
    assert_eq!(holders(), 0);

    // It tries the voters in turn, so some of these find the module there.
    let path = format!("worlds/{WORLD}/publish");
    for _ in 0..2 * voters.len() {
        let answer = final_answer(|| stage.http(stranger, "POST", &path, &stage.token, &newer));
        assert_eq!(answer.status, 200, "{}", answer.body);
    }

    assert!(holders() > 0);
}
