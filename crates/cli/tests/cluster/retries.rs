//! Keyed requests whose attempts meet another token, or another module.

use reprise_builder::bundled_module;
use serde_json::json;

use crate::rig::{NODES, Stage, assert_says};
use crate::signatures::count;

#[test]
fn a_key_runs_once_although_its_token_is_issued_again() {
    let mut stage = Stage::with("payroll-1");
    let owner = stage.token.clone();
    let mut pay_with_a_new_token = |name: &str| {
        let issued = stage.order(&format!("token issue {name} --worlds=* --write"));
        stage.set_token(issued["token"].as_str().unwrap());
        let arguments = json!({"payer": 1, "payee": 2});
        let pay = |node| stage.call(node, stage.world(), "pay", &arguments, Some("rent"));
        let status = stage.insist(NODES, pay).status;
        stage.set_token(&owner);
        stage.order(&format!("token revoke {name}"));
        (status, count(&stage, "payment"))
    };

    assert_eq!(
        ["shop", "shop", "support"].map(&mut pay_with_a_new_token),
        [(200, 1), (200, 1), (409, 1)]
    );
}

/// No node can tell the last attempt from an earlier one that was held up.
#[test]
fn a_call_that_did_not_fit_the_module_does_not_run_once_it_would() {
    let stage = Stage::with("echo");
    let stock = |key| {
        let arguments = json!({"first": 1, "count": 1});
        let call = |node| stage.call(node, stage.world(), "stock", &arguments, Some(key));
        stage.insist(NODES, call)
    };
    assert_eq!(stock("early").status, 404);

    stage
        .publish(stage.world(), &bundled_module("caravan").unwrap())
        .unwrap();

    assert_says(stock("early").body, "use a new key");
    assert_eq!(count(&stage, "cargo"), 0);
    assert_eq!(stock("timely").status, 200);
}
