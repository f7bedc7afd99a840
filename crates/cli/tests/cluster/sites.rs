//! A whole site is lost, and one command fills a new cluster from its archive.

use serde_json::json;

use crate::rig::{Crowd, Stage, output, wait_until};

#[test]
fn every_world_that_is_neither_deleted_nor_left_out_is_restored_and_a_second_run_resumes() {
    let archive = tempfile::tempdir().unwrap();
    let place = format!("--archive={}", archive.path().display());
    let old = Stage::start("mischief", &["ash", "birch", "elm", "oak"], &[&place]);
    let acknowledged = Crowd::gather_at(&old, &["ash", "birch"], &[0]).disperse();
    old.order("world delete elm --yes");
    for world in ["ash", "birch", "oak"] {
        wait_until("the archive to have it all", || {
            let dry_run = ["restore", "--dry-run", "--world", world, &place];
            let hash = old.copy(0, world)["hash"].take();
            output(old.command().args(dry_run)).is_ok_and(|it| it.contains(hash.as_str().unwrap()))
        });
    }
    drop(old);

    let new = Stage::start("mischief", &[], &[]);
    new.order(&format!("restore --world ash {place}"));
    // This is what an interrupted restore leaves.
    new.order("world create birch");
    let answer = new.order(&format!("restore --all --except oak {place}"));

    let outcomes = json!({"restored": ["birch"], "live": ["ash"], "deleted": ["elm"]});
    assert_eq!(answer["worlds"], outcomes);
    acknowledged.assert_kept(&new);

    // A deleted world comes back by name, and its new life is not taken for the deleted one.
    let other = Stage::start("mischief", &[], &[&place]);
    other.order(&format!("restore --world elm {place}"));
    wait_until("the new life to be archived", || {
        let dry_run = ["restore", "--all", "--dry-run", &place];
        output(other.command().args(dry_run)).is_ok_and(|it| it.contains("checked (4)"))
    });
}
