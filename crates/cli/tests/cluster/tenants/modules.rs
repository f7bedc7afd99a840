//! Modules that are made to take a node's memory or its threads.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use reprise_harness::Usage;
use reprise_types::Revision;

use super::{ask, assemble, peak_megabytes, spin, spinning_module, spinning_schema, tenant};
use crate::rig::{Crowd, Stage, assert_says, find, run, wait_until};

/// Each `call_indirect` is a few bytes, which the compiler makes into several blocks.
fn hungry_module() -> Vec<u8> {
    let calls = "(call_indirect (local.get 0))".repeat(70_000);
    spinning_module(1000, &format!("(func (param i32) {calls})").repeat(6))
}

/// The compiler's time grows with the square of a function's branches.
fn slow_module(functions: usize, branches: usize) -> Vec<u8> {
    let branches = "(br_if 0 (local.get 0))".repeat(branches);
    spinning_module(
        1000,
        &format!("(func (param i32) {branches})").repeat(functions),
    )
}

#[test]
fn a_module_that_is_too_costly_to_compile_is_refused_and_the_node_does_not_grow() {
    let stage = Stage::with("mischief");
    let token = tenant(&stage, "studio", &["--worlds=t-*"]);
    let crowd = Crowd::gather(&stage);
    let before = peak_megabytes(&stage, 0);

    for (module, excess) in [
        (hungry_module(), "too many branches"),
        (slow_module(24, 40_000), "too many branches"),
    ] {
        let response = ask(
            &stage,
            &token,
            "POST worlds/t-1/publish?until=planned",
            &module,
        );
        assert_eq!(response.body["error"]["code"], "bad_module");
        assert_says(response.body, excess);
        crowd.make_progress();
    }
    let after = peak_megabytes(&stage, 0);
    assert!(after < before + 300, "from {before} MB to {after}");

    let fit = spinning_module(1000, "");
    ask(&stage, &token, "POST worlds/t-1/publish", &fit)
        .success()
        .unwrap();
    crowd.disperse_unharmed().assert_kept(&stage);
}

/// It goes by the processor time that a node has used, which a busy machine does not stretch.
#[test]
fn a_deleted_worlds_call_is_interrupted() {
    let stage = Stage::with("mischief");
    let token = tenant(&stage, "studio", &["--worlds=t-*", "--ceiling-us=10000000"]);
    let module = spinning_module(10_000_000, "");
    let publish = "POST worlds/t-1/publish?ceiling_us=10000000";
    super::publish_long_call(&stage, &token, "t-1");
    let used = || Usage::of(stage.pid(0).unwrap()).unwrap().cpu;

    thread::scope(|scope| {
        let before = used();
        scope.spawn(|| spin(&stage, &token, "t-1"));
        wait_until("the call", || {
            used() > before + Duration::from_secs(1)
                && (0..20).all(|_| has_a_running_executor(&stage))
        });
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

#[test]
fn a_deleted_world_stops_waiting_for_its_module_to_be_compiled() {
    let stage = Stage::with("bank");
    let token = tenant(&stage, "studio", &["--worlds=t-*"]);
    let module = slow_module(1, 12_000);
    let compiler = || compiler_of(&stage, 1);
    // A publish that was repeated after the deletion would make the world again.
    let is_logged = AtomicBool::new(false);

    thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the publish to be logged", || {
                let answer = stage.http(0, "POST", "worlds/t-1/publish", &token, &module);
                let is_put_off = answer.as_ref().is_ok_and(|it| it.status == 503);
                eprintln!("the publish gave {:?}", answer.and_then(|it| it.success()));
                !is_put_off || is_logged.load(Ordering::SeqCst)
            })
        });
        let pid = find("another node to compile it", compiler);
        is_logged.store(true, Ordering::SeqCst);
        run(Command::new("sh").args(["-c", &format!("kill -STOP {pid}")]));

        ask(&stage, &token, "DELETE worlds/t-1", b"")
            .success()
            .unwrap();
        wait_until("the compiler to be ended", || compiler().is_none());
    });
    assert!(!stage.log(1).unwrap().contains("interrupted"));
}

/// A publish waits 12 s for a copy to serve. A busy machine can only make that longer.
#[test]
fn a_slow_compiler_does_not_use_up_the_wait_for_a_copy_to_serve() {
    let stage = Stage::with("bank");
    let (module, patience) = (slow_module(1, 6_000), Duration::from_secs(12));
    let signal = |name: &str, pid: &str| {
        run(Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]));
    };

    thread::scope(|scope| {
        let offer =
            scope.spawn(|| stage.http(0, "POST", "worlds/bank/publish", &stage.token, &module));
        let pid = find("a compiler", || compiler_of(&stage, 0));
        signal("STOP", &pid);
        (1..3).for_each(|node| stage.pause(node).unwrap());
        thread::sleep(patience);

        let released = Instant::now();
        signal("CONT", &pid);
        let refusal = offer.join().unwrap().unwrap();
        let waited = released.elapsed();
        (1..3).for_each(|node| stage.resume(node).unwrap());
        assert_eq!(refusal.body["error"]["code"], "unavailable");
        assert!(waited >= patience, "it gave up after {waited:?}");
    });
}

/// A compiler aborts when it meets its bound on memory.
#[test]
fn memory_counts_against_a_module_only_when_one_thread_has_run_out_of_it() {
    let stage = Stage::with("bank");
    let module = slow_module(1, 60_000);
    let read = |pid: &str, file| {
        std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default()
    };
    let abort_compiler = |is_serial| {
        let is_wanted = |pid: &String| read(pid, "cmdline").contains("serial") == is_serial;
        let pid = find("a compiler", || compilers_of(&stage, 0).find(is_wanted));
        let bound = ((1 << 30) + 192 * module.len()).to_string();
        wait_until("its bound", || read(&pid, "limits").contains(&bound));
        run(Command::new("sh").args(["-c", &format!("kill -ABRT {pid}")]));
    };

    thread::scope(|scope| {
        let offer = scope.spawn(|| ask(&stage, &stage.token, "POST worlds/t-1/publish", &module));
        abort_compiler(false);
        abort_compiler(true);

        let refusal = offer.join().unwrap().body;
        assert_eq!(refusal["error"]["code"], "bad_module");
        assert_says(refusal, "of memory");
    });
}

/// As when the system runs out of memory, and picks the compiler.
#[test]
fn a_compiler_that_is_killed_decides_nothing() {
    let stage = Stage::with("bank");
    let module = slow_module(1, 12_000);
    let publish = || stage.http(0, "POST", "worlds/t-1/publish", &stage.token, &module);
    let kill_compiler_of = |node| {
        let pid = find("a compiler", || compiler_of(&stage, node));
        run(Command::new("sh").args(["-c", &format!("kill -KILL {pid}")]));
    };

    thread::scope(|scope| {
        let offer = scope.spawn(publish);
        kill_compiler_of(0);
        let refusal = offer.join().unwrap().unwrap();
        assert_eq!(refusal.body["error"]["code"], "unavailable");
    });
    thread::scope(|scope| {
        scope.spawn(|| ask(&stage, &stage.token, "POST worlds/t-1/publish", &module));
        kill_compiler_of(1);
    });
    for node in 0..3 {
        wait_until("every copy to have the module", || {
            let schema = stage.http(node, "GET", "worlds/t-1/schema", &stage.token, b"");
            schema.is_ok_and(|it| it.body.to_string().contains("spin"))
        });
    }
}

#[test]
fn a_node_compiles_only_two_of_its_worlds_modules_at_once() {
    let stage = &Stage::with("bank");
    let modules = [0, 1, 2].map(|more| slow_module(1, 12_000 + more));
    let signal = |name: &str, pid: &str| {
        let command = format!("kill -{name} {pid}");
        _ = Command::new("sh").args(["-c", &command]).output();
    };

    // Each compiler is held still, so that any which the node would run together are seen together.
    let mut held = BTreeSet::new();
    let together = thread::scope(|scope| {
        let offers = Vec::from_iter(modules.iter().enumerate().map(|(number, module)| {
            let publish = format!("POST worlds/t-{number}/publish");
            scope.spawn(move || ask(stage, &stage.token, &publish, module))
        }));
        let mut looks_left = 100;
        wait_until("the publishes", || {
            for pid in compilers_of(stage, 1).filter(|pid| held.insert(pid.clone())) {
                signal("STOP", &pid);
            }
            looks_left -= u32::from(held.len() >= 2 || offers.iter().all(|it| it.is_finished()));
            looks_left == 0
        });
        let together = compilers_of(stage, 1)
            .filter(|it| held.contains(it))
            .count();
        held.iter().for_each(|pid| signal("CONT", pid));
        together
    });

    assert!(together <= 2, "{together}");
    for number in 0..3 {
        let path = format!("worlds/t-{number}/schema");
        wait_until("the node to have every module", || {
            let schema = stage.http(1, "GET", &path, &stage.token, b"");
            schema.is_ok_and(|it| it.body.to_string().contains("spin"))
        });
    }
}

/// `spin` calls a function that recurses, and only copies locals, some under a condition.
fn copying_module(segments: usize) -> Vec<u8> {
    let get =
        |first: usize| String::from_iter((0..20).map(|it| format!("(local.get {})", first + it)));
    let copy = |to: usize, from: usize, turn: usize| {
        let set = |it| {
            format!(
                "(local.set {} (local.get {}))",
                to + it,
                from + (it + turn) % 20
            )
        };
        String::from_iter((0..20).map(set))
    };
    let segment = |(to, from)| {
        let (same, turned) = (copy(to, from, 0), copy(to, from, 1));
        format!(
            "{same} (if (local.get 60) (then {turned})) (call $sink {})",
            get(from)
        )
    };
    let body = [(40, 20), (20, 40)]
        .map(segment)
        .concat()
        .repeat(segments / 2);
    let (floats, [kept, first, second]) = ("f64 ".repeat(20), [0, 20, 40].map(get));
    let functions = format!(
        "(func $sink (param {floats})) (func $deep (param {floats} {floats} {floats} i32) {body}
            (call $deep {kept} {first} {second} (local.get 60)) (call $sink {kept}) (call $sink {first}))"
    );
    let call = format!("(call $deep {} (i32.const 0))", "(f64.const 0)".repeat(60));
    assemble(&spinning_schema(10_000), &[], &call, &functions)
}

#[test]
fn no_module_overflows_the_native_stack() {
    let stage = Stage::start_alone("mischief", &[], &[]);
    let owner = |request, body: &[u8]| ask(&stage, &stage.token, request, body);

    let refusal = owner("POST worlds/deep/publish", &copying_module(1300));
    assert_eq!(refusal.body["error"]["code"], "bad_module");

    (owner("POST worlds/deep/publish", &copying_module(10)).success()).unwrap();
    wait_until("the newest rules", || {
        stage.copy(0, "deep")["revision"] == Revision::NEWEST.0
    });
    assert_says(
        owner("POST worlds/deep/call/spin", b"").body,
        "nested too deeply",
    );
}

fn compiler_of(stage: &Stage, node: usize) -> Option<String> {
    compilers_of(stage, node).next()
}

fn compilers_of(stage: &Stage, node: usize) -> impl Iterator<Item = String> + use<> {
    let parent = stage.pid(node).unwrap().to_string();
    states_in("/proc").filter_map(move |state| {
        let (own, rest) = state.rsplit_once(") ")?;
        let pid = own.split(' ').next()?;
        (rest.split(' ').nth(1)? == parent).then(|| pid.to_owned())
    })
}

/// The `stat` of each process or thread in a folder of `/proc`.
pub(super) fn states_in(folder: &str) -> impl Iterator<Item = String> + use<> {
    let entries = std::fs::read_dir(folder).unwrap();
    entries.flat_map(|it| std::fs::read_to_string(it?.path().join("stat")))
}

fn has_a_running_executor(stage: &Stage) -> bool {
    let mut states = states_in(&format!("/proc/{}/task", stage.pid(0).unwrap()));
    states.any(|state| state.contains("(executor) R"))
}
