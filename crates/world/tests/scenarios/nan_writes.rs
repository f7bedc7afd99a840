//! A write that computes with a NaN or an infinity, under the revisions before and after that was allowed.

use reprise_query::Catalog;
use reprise_types::input::{Action, Packing};
use reprise_types::*;

use crate::bulk;

#[test]
fn a_nan_spoils_a_write_only_in_a_log_from_before_that_was_allowed() {
    let since = Features::SINCE.writes_compute_with_nan;
    for revision in [Revision(since.0 - 1), since] {
        let columns = [Field::new("id", Type::U8), Field::new("x", Type::F64)];
        let (tables, reducers) = (vec![bulk::table("unit", &columns)], Vec::new());
        let module = bulk::module(&Schema { tables, reducers }, &[], &[], &[]);
        let mut stage = bulk::published(module, revision);
        let catalog = Catalog::new(stage.world.tables().schema().clone()).unwrap();
        let mut runs = |sql: &str| {
            let packing = Packing::Write(catalog.write(sql, &[], Identity::OWNER).unwrap());
            let digest = None;
            matches!(stage.ask(Action::Sent { digest, packing }), Answer::Ran(_))
        };
        assert!(runs("INSERT INTO unit VALUES (1, 'NaN'), (2, 1e308)"));

        for sql in [
            "UPDATE unit SET x = x - 1 WHERE id = 1",
            "DELETE FROM unit WHERE x - 1 < 0",
            "DELETE FROM unit WHERE id = (SELECT id FROM unit ORDER BY x - 1 LIMIT 1) AND id = 9",
        ] {
            assert_eq!(runs(sql), revision == since, "{sql}");
        }
        assert!(!runs("UPDATE unit SET x = x * 10 WHERE id = 2"));
    }
}
