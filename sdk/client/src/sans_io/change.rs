//! What the game asks of its view, and the message that asks a node for that.

use reprise_types::limits::MAX_CLIENT_FRAME_BYTES;
use reprise_types::protocol::Subscribe;
use reprise_types::{Error, ErrorCode, QueryId, RequestId};

use super::queries;
use super::view::View;

/// A change to the set of live queries, made wholly or not at all. A query is known by its text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ViewChange {
    /// Makes these the whole view. Those that are in it already are not loaded again.
    Replace(Vec<String>),
    /// Leaves the rest of the view as it is.
    Amend {
        /// Queries to start.
        add: Vec<String>,
        /// Queries to end, unless they are also added.
        remove: Vec<String>,
    },
}

impl ViewChange {
    pub(super) fn wanted(&self) -> &[String] {
        let (Self::Replace(wanted) | Self::Amend { add: wanted, .. }) = self;
        wanted
    }

    pub(super) fn ends(&self, sql: &String) -> bool {
        match self {
            Self::Replace(wanted) => !wanted.contains(sql),
            Self::Amend { add, remove } => remove.contains(sql) && !add.contains(sql),
        }
    }
}

impl View {
    /// Every query that the game has asked for and not lost for good.
    fn texts(&self) -> impl Iterator<Item = &String> {
        self.queries.values().chain(&self.spoilt.waiting)
    }

    /// Low ids take less room in every delta.
    pub(super) fn free_ids(&self) -> impl Iterator<Item = QueryId> {
        (0..)
            .map(QueryId)
            .filter(|id| !self.queries.contains_key(id))
    }

    /// Works out what a change adds and removes.
    pub(super) fn plan(&self, request: RequestId, change: &ViewChange) -> Subscribe {
        let wanted = change.wanted();
        // A lost query does not hold up a view that merely keeps it. One that is added must come with its rows.
        let is_held = |sql| match change {
            ViewChange::Replace(_) => self.texts().any(|it| it == sql),
            ViewChange::Amend { .. } => self.queries.values().any(|it| it == sql),
        };
        let is_new = |&(place, sql): &(usize, _)| !wanted[..place].contains(sql) && !is_held(sql);
        let added = wanted.iter().enumerate().filter(is_new);
        let removed = self.queries.iter().filter(|(_, sql)| change.ends(sql));
        Subscribe {
            request,
            add: self
                .free_ids()
                .zip(added.map(|(_, sql)| sql.clone()))
                .collect(),
            remove: removed.map(|(id, _)| *id).collect(),
            resume_from: None,
        }
    }

    /// The whole view must fit in the one message that restores it.
    pub(super) fn check_size(&self, subscribe: &Subscribe) -> Result<(), Error> {
        const FRAMING_BYTES: usize = 16;

        let added = subscribe.add.iter().map(|(_, sql)| sql);
        added
            .clone()
            .try_for_each(|sql| queries::check_length(sql))?;
        let sizes = added.chain(self.texts());
        let bytes: usize = sizes.map(|sql| sql.len() + FRAMING_BYTES).sum();
        if bytes + FRAMING_BYTES > MAX_CLIENT_FRAME_BYTES {
            return Err(ErrorCode::TooLarge.because("the view's queries are too long in all"));
        }
        Ok(())
    }
}
