//! Modules that are made to take a node's memory or its threads.

use std::thread;
use std::time::Duration;

use reprise_harness::Usage;

use super::{ask, peak_megabytes, spinning_module, tenant};
use crate::rig::{Crowd, Stage, assert_says, wait_until};

/// Each `call_indirect` is a few bytes, which the compiler makes into several blocks.
fn hungry_module() -> Vec<u8> {
    let calls = "(call_indirect (local.get 0))".repeat(70_000);
    spinning_module(1000, &format!("(func (param i32) {calls})").repeat(6))
}

/// The compiler's time grows with the square of a function's branches.
fn slow_module() -> Vec<u8> {
    let branches = "(br_if 0 (local.get 0))".repeat(95_000);
    spinning_module(1000, &format!("(func (param i32) {branches})").repeat(24))
}

#[test]
fn a_module_that_is_too_costly_to_compile_is_refused_and_the_node_does_not_grow() {
    let stage = Stage::with("mischief");
    let token = tenant(&stage, "studio", &["--worlds=t-*"]);
    let crowd = Crowd::gather(&stage);
    let before = peak_megabytes(&stage, 0);

    for (module, excess) in [
        (hungry_module(), "of memory"),
        (slow_module(), "takes over"),
    ] {
        let response = ask(
            &stage,
            &token,
            "POST worlds/t-1/publish?until=planned",
            &module,
        );
        assert_eq!(response.body["error"]["code"], "bad_module");
        eprintln!("{}", response.body);
        assert_says(response.body, excess);
        crowd.make_progress();
    }
    let after = peak_megabytes(&stage, 0);
    eprintln!("from {before} MB to {after}");
    assert!(after < before + 300, "from {before} MB to {after}");

    let fit = spinning_module(1000, "");
    ask(&stage, &token, "POST worlds/t-1/publish", &fit)
        .success()
        .unwrap();
    crowd.disperse().assert_kept(&stage);
}

/// It goes by the processor time that a node has used, which a busy machine does not stretch.
#[test]
fn a_deleted_worlds_call_is_interrupted() {
    let stage = Stage::with("mischief");
    let token = tenant(&stage, "studio", &["--worlds=t-*", "--ceiling-us=10000000"]);
    let module = spinning_module(10_000_000, "");
    let publish = "POST worlds/t-1/publish?ceiling_us=10000000";
    ask(&stage, &token, publish, &module).success().unwrap();
    let used = || Usage::of(stage.pid(0).unwrap()).unwrap().cpu;

    thread::scope(|scope| {
        let before = used();
        scope.spawn(|| stage.http(0, "POST", "worlds/t-1/call/spin", &token, b""));
        wait_until("the call", || used() > before + Duration::from_secs(1));
        ask(&stage, &token, "DELETE worlds/t-1", b"")
            .success()
            .unwrap();

        let deleted = used();
        wait_until("the executors to rest", || {
            (0..20).all(|_| !has_a_running_executor(&stage))
        });
        let since = used() - deleted;
        assert!(since < Duration::from_secs(3), "it ran on for {since:?}");
    });

    ask(&stage, &token, publish, &module).success().unwrap();
    Crowd::gather(&stage).disperse().assert_kept(&stage);
    assert!(!stage.log(0).unwrap().contains("interrupted"));
}

fn has_a_running_executor(stage: &Stage) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", stage.pid(0).unwrap())).unwrap();
    let mut states = threads.flat_map(|it| std::fs::read_to_string(it?.path().join("stat")));
    states.any(|state| state.contains("(executor) R"))
}
