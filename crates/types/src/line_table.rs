//! The lines of source that a compiled module's calls and loops come from.
//!
//! The builder makes this from the compiler's debug information, which is many times as large, and
//! keeps only the author's own files. It is a custom section, in the [`wire`](crate::wire) form.

use serde::{Deserialize, Serialize};

/// The name of the custom section.
pub const SECTION: &str = "reprise_lines";

/// The section's contents. A module may hold anything there, so no index in it can be trusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineTable {
    /// The names of functions and files, one after another.
    pub names: String,
    /// What the sites refer to.
    pub frames: Vec<Frame>,
    /// In the order of their offsets.
    pub sites: Vec<Site>,
}

/// Where a name starts and ends in [`LineTable::names`].
pub type Name = (u32, u32);

/// A line within a function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Frame {
    /// The function's name.
    pub function: Name,
    /// Its file.
    pub file: Name,
    /// The line, counting from 1.
    pub line: u32,
    /// The index of the frame that the compiler inlined the function into.
    pub caller: Option<u32>,
}

/// An instruction that calls a function or begins a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Where it is in the module's bytes.
    pub offset: u32,
    /// The index of its innermost frame.
    pub frame: u32,
}

impl LineTable {
    /// The index of the innermost frame of the site at this offset.
    pub fn frame_at(&self, offset: usize) -> Option<u32> {
        let found = (self.sites).binary_search_by_key(&offset, |it| it.offset as usize);
        Some(self.sites[found.ok()?].frame)
    }

    /// A frame, and then its callers. In a hostile table they never end.
    pub fn outwards_from(&self, frame: u32) -> impl Iterator<Item = &Frame> {
        let find = |index: u32| self.frames.get(index as usize);
        std::iter::successors(find(frame), move |it| find(it.caller?))
    }

    /// The text of a name.
    pub fn name(&self, (start, end): Name) -> &str {
        (self.names.get(start as usize..end as usize)).unwrap_or_default()
    }
}
