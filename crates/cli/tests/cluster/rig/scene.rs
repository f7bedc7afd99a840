//! Setting a scene on a machine that may be busy.
//!
//! Every step goes through [`find`]: a wait for a condition, and a request or a command that the cluster may refuse for
//! the time being. A test whose subject is such a refusal makes its request directly.

use std::process::Command;
use std::time::Duration;

use reprise_harness::{Response, note_for_wait};
use reprise_types::ErrorCode;
use serde_json::Value as Json;

/// Only a test that is going to fail waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

/// Tries until `attempt` finds something.
#[track_caller]
pub(crate) fn find<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    match reprise_harness::wait_for(what, PATIENCE, attempt) {
        Ok(found) => found,
        Err(error) => panic!("{error}"),
    }
}

#[track_caller]
pub(crate) fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    find(what, || holds().then_some(()));
}

/// The first answer that does not say to try again. The request must be safe to repeat.
#[track_caller]
pub(crate) fn final_answer(mut request: impl FnMut() -> anyhow::Result<Response>) -> Response {
    let is_final = |response: &Response| ![429, 503, 504].contains(&response.status);
    find("an answer", || request().ok().filter(is_final))
}

/// What a command prints for a program. It must succeed, and is run again while the cluster is too busy to begin it.
#[track_caller]
pub(crate) fn json_lines(command: &mut Command) -> Vec<Json> {
    command.arg("--json");
    let words = format!("{:?}", Vec::from_iter(command.get_args()));
    let (output, lines) = find(&format!("the cluster to take {words}"), || {
        let output = command.output().unwrap();
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let lines: Vec<Json> = (lines.collect::<Result<_, _>>())
            .unwrap_or_else(|error| panic!("{words}: {error}: {output:?}"));
        note_for_wait(|| format!("{output:?}"));
        let is_deferred = matches!(&lines[..], [only] if is_busy(&only["error"]));
        (!is_deferred).then_some((output, lines))
    });
    assert!(output.status.success(), "{words}: {output:?}");
    lines
}

/// A command whose outcome is unknown is not among these, since a second run could do its work twice.
fn is_busy(error: &Json) -> bool {
    let code = error["code"].as_str().and_then(ErrorCode::from_name);
    matches!(code, Some(ErrorCode::Unavailable | ErrorCode::Overloaded))
}
