//! A publish goes between nodes without its module, once the voter has had that from the same caller.

use reprise_builder::bundled_module;

use crate::rig::{Stage, final_answer, read_status, send_raw};

const WORLD: &str = "mischief";

#[test]
fn a_node_with_no_copy_passes_on_a_publish_whether_or_not_the_voter_holds_its_module() {
    let stage = Stage::fleet(4, &[WORLD], &[], 60_000);
    let voters = stage.voters(WORLD);
    let stranger = (0..4).find(|it| !voters.contains(it)).unwrap();
    let newer = [&bundled_module(WORLD).unwrap()[..], b"\x00\x03\x02v2"].concat();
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
    stage.settle();
}
