//! A trace as one web page that needs nothing else.

use serde_json::{Value as Json, json};

use super::{Note, Phase, Trace};

const TEMPLATE: &str = include_str!("page.html");

impl Trace {
    /// Whether a file is empty or is such a page, so that replacing it loses nothing of the user's.
    pub fn may_replace(existing: &[u8]) -> bool {
        let (opening, _) = TEMPLATE.split_once("</title>").expect("it has a title");
        existing.is_empty() || existing.starts_with(opening.as_bytes())
    }

    /// Draws the nodes, epochs and faults over time, under a heading and a verdict.
    pub fn page(&self, heading: &str, verdict: Result<(), String>) -> String {
        let note = |note: &Note| {
            json!({
                "at": note.at.0,
                "until": note.until.min(self.end).0,
                "nodes": note.nodes,
                "fault": note.legend,
                "text": note.text,
            })
        };
        let phase = |phase: &Phase| {
            json!({
                "at": phase.at.0,
                "node": phase.node,
                "world": phase.world,
                "role": phase.role,
                "epoch": phase.epoch,
            })
        };
        let progress = (self.progress.iter())
            .map(|(at, world, position)| json!({"at": at.0, "world": world, "position": position}));
        let data = json!({
            "heading": heading,
            "failure": verdict.err(),
            "names": self.names,
            "calm": self.calm.min(self.end).0,
            "end": self.end.0,
            "notes": self.notes.iter().map(note).collect::<Json>(),
            "phases": self.phases.iter().map(phase).collect::<Json>(),
            "progress": progress.collect::<Json>(),
        });

        // A module's own words can reach the page, and must not be able to close the script.
        TEMPLATE.replace("\"TRACE\"", &data.to_string().replace('<', "\\u003c"))
    }
}
