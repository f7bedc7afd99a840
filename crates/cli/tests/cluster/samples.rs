//! Live queries with `EVERY`.

use serde_json::json;

use crate::rig::{Player, Stage, finish, wait_until};

#[test]
fn a_row_that_its_rule_hides_leaves_an_hourly_result_at_once() {
    const SQL: &str = "SELECT text FROM letter EVERY 3600 S";
    let stage = Stage::with("mischief");
    let (ann, bob) = (Player::bound_to(&stage, 0), Player::bound_to(&stage, 1));
    let letters = || {
        let read = (ann.client).read(|core| core.cache().result(SQL).unwrap().packed().count());
        finish(read).unwrap()
    };
    let ids = ["first", "second"].map(|it| bob.run::<u64>("post", &(ann.identity, it.to_owned())));
    ann.watch(&[SQL]);
    assert_eq!(letters(), 2);

    for (id, left) in ids.into_iter().zip([1, 0]) {
        let sql = format!(
            "UPDATE letter SET recipient = '{}' WHERE id = {id}",
            bob.identity
        );
        assert_eq!(
            stage.post(0, "sql", &stage.token, sql.as_bytes()).status,
            200
        );
        wait_until("the letter has left the result", || letters() == left);
    }
    assert_eq!(
        stage.rows("SELECT COUNT(*) AS n FROM letter"),
        json!([{"n": 2}])
    );
}
