//! What a live query was planned from, where its plan does not tell all of that.
//!
//! This is part of what makes queries equal, since those that share a feed must share their fate at a publish. Most
//! plans have lost nothing, and so have none. They are shared however they were spelled.

use reprise_types::Identity;

use crate::plan::Names;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub(crate) names: Names,
    /// Set if the query may have to be planned again: it has `EVERY`, or is under a rule that would show a new variant.
    pub(crate) text: Option<Text>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Text {
    pub(crate) sql: Box<str>,
    /// One to whom it means what it does to all who share it. There is none if the text means the same to every player.
    pub(crate) viewer: Option<Identity>,
}

impl Text {
    pub(crate) fn new(sql: &str, viewer: Option<Identity>) -> Self {
        let sql = sql.into();
        Self { sql, viewer }
    }

    /// Someone to whom it means what it did to those who asked.
    pub(super) fn any_viewer(&self) -> Identity {
        self.viewer.unwrap_or(Identity::guest(0))
    }
}
