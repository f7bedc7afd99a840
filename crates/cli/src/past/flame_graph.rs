//! Shows a profile: as a page with a flame graph, as JSON, and as a table of the costliest lines.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use reprise_sandbox::Profile;
use serde_json::{Value as Json, json};

use super::show::{count, thousands};
use crate::output::rows_table;

const PAGE: &str = include_str!("../../flame-graph/page.html");
const SCRIPT: &str = include_str!("../../flame-graph/dist/draw.js");
/// Comes before the profile, and so tells a flame graph from any other page.
const DATA_TAG: &str = r#"<script type="application/json" id="profile">"#;
const LINES_SHOWN: usize = 10;

/// The page needs no other file, and no network.
pub(super) fn write_page(profile: &Profile, world: &str, path: &Path) -> Result<()> {
    let is_ours = |page: String| page.is_empty() || page.contains(DATA_TAG);
    ensure!(
        !path.is_file() || fs::read_to_string(path).is_ok_and(is_ours),
        "{} is not a flame graph, so it was left alone; name another file",
        path.display()
    );
    let mut data = to_json(profile);
    data["world"] = world.into();
    // A module chooses the names of its functions, and none may end the element that they are in.
    let data = data.to_string().replace('<', "\\u003c");
    let scripts = format!(
        "{DATA_TAG}{data}</script>\n\
         <script type=\"module\">{SCRIPT}</script>\n</body>"
    );
    fs::write(path, PAGE.replace("</body>", &scripts))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn to_json(profile: &Profile) -> Json {
    let stacks = profile.stacks.iter();
    let stacks = stacks.map(|(frames, work_us)| json!({"frames": frames, "work_us": work_us}));
    json!({"calls": profile.calls, "stacks": Vec::from_iter(stacks)})
}

/// The work of one line, without that of the author's other functions that it calls.
#[derive(Default)]
struct LineWork {
    all_us: f64,
    database_us: f64,
}

pub(super) fn describe(profile: &Profile, page: &Path) -> String {
    let mut lines = BTreeMap::<&str, LineWork>::new();
    for (frames, work_us) in &profile.stacks {
        let is_import = |frame: &&String| frame.starts_with('[');
        let innermost = frames.iter().rfind(|it| !is_import(it));
        let line = lines.entry(innermost.map_or("", |it| it)).or_default();
        line.all_us += work_us;
        line.database_us += frames.last().filter(is_import).map_or(0.0, |_| *work_us);
    }
    let mut lines = Vec::from_iter(lines);
    lines.sort_by(|left, right| right.1.all_us.total_cmp(&left.1.all_us));

    let total_us: f64 = profile.stacks.values().sum();
    let share = |work_us: f64| format!("{:.1}%", 100.0 * work_us / total_us);
    let rows = lines.iter().take(LINES_SHOWN).map(|(line, work)| {
        json!({
            "line": line,
            "computing": share(work.all_us - work.database_us),
            "in the database": share(work.database_us),
        })
    });
    let summary = format!(
        "{} did {} µs of work. The flame graph is in {}.",
        count(profile.calls, "call"),
        thousands(total_us.round() as u64),
        page.display()
    );
    let paragraphs = [Some(summary), rows_table(&Vec::from_iter(rows))];
    Vec::from_iter(paragraphs.into_iter().flatten()).join("\n\n")
}
