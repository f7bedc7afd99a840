//! The mark of a world that is closed to players. It is an empty file, which is there or is not.

use std::{fmt, iter};

use crate::names::Name;
use crate::{Archive, Result};

const ACCESS: &str = "access";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ClosedMark;

impl Name for ClosedMark {
    fn from_fields(_: &str, _: &[&str]) -> Option<Self> {
        Some(Self)
    }
}

impl fmt::Display for ClosedMark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{ACCESS}/closed")
    }
}

impl Archive {
    /// Whether the world was closed to players when its copies last said.
    pub fn is_closed(&self) -> Result<bool> {
        Ok(!self.list::<ClosedMark>(ACCESS, "")?.is_empty())
    }

    /// Records whether the world is closed to players.
    pub fn set_closed(&self, is_closed: bool) -> Result<()> {
        match is_closed {
            true => self.put(&ClosedMark, &[]),
            false => self.remove(iter::once(ClosedMark)),
        }
    }
}
