//! The guests of `hostile` speak the protocol by hand, so only a real node shows that they still can.

use std::process::Command;

#[test]
fn an_attack_is_made_and_reported() {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_reprise-bench"));
    bench.args("hostile --attacks escapes --players 10 --gb 0 --seconds 1".split(' '));
    let output = bench.output().unwrap();
    let [report, problems] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(report.contains("escapes_breaches"), "{report}{problems}");
}
