//! The marks of a world that is closed to players, or has been deleted. Each is an empty file, which is there or is not.

use std::{fmt, iter};

use crate::names::Name;
use crate::{Archive, Result};

const ACCESS: &str = "access";

/// Why a world is not to be played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AccessMark {
    /// It is closed to players.
    Closed,
    /// It has been deleted.
    Deleted,
}

impl Name for AccessMark {
    fn from_fields(_: &str, fields: &[&str]) -> Option<Self> {
        match fields {
            ["closed"] => Some(Self::Closed),
            ["deleted"] => Some(Self::Deleted),
            _ => None,
        }
    }
}

impl fmt::Display for AccessMark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Closed => write!(out, "{ACCESS}/closed"),
            Self::Deleted => write!(out, "{ACCESS}/deleted"),
        }
    }
}

impl Archive {
    /// Whether the world was closed to players when its copies last said.
    pub fn is_closed(&self) -> Result<bool> {
        Ok(self.list(ACCESS, "")?.contains(&AccessMark::Closed))
    }

    /// Whether the world's copies have said that it has been deleted.
    pub fn is_deleted(&self) -> Result<bool> {
        Ok(self.list(ACCESS, "")?.contains(&AccessMark::Deleted))
    }

    /// Writes a mark, or removes it.
    pub fn set_mark(&self, mark: AccessMark, is_set: bool) -> Result<()> {
        match is_set {
            true => self.put(&mark, &[]),
            false => self.remove(iter::once(mark)),
        }
    }
}
