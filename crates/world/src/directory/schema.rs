//! The directory's tables, and the names and parameters of its reducers.

use std::sync::{Arc, LazyLock};

use reprise_types::input::Invocation;
use reprise_types::{
    Data, Field, Index, IndexId, Reducer, ReducerId, Schema, Table, TableId, TableKind, Trigger,
    Type, Visibility,
};

pub(super) const WORLDS: TableId = TableId(0);
pub(super) const NODES: TableId = TableId(1);
pub(super) const COPIES: TableId = TableId(2);
pub(super) const TOKENS: TableId = TableId(3);
/// Of worlds, nodes and tokens.
pub(super) const BY_NAME: IndexId = IndexId(1);

/// The reducers, in the schema's order.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    CreateWorld,
    Join,
    Retire,
    AddCopy,
    MarkReady,
    RemoveCopy,
    IssueToken,
    RevokeToken,
}

impl Rule {
    const ALL: [Self; 8] = [
        Self::CreateWorld,
        Self::Join,
        Self::Retire,
        Self::AddCopy,
        Self::MarkReady,
        Self::RemoveCopy,
        Self::IssueToken,
        Self::RevokeToken,
    ];

    pub(super) fn of(reducer: ReducerId) -> Self {
        Self::ALL[usize::from(reducer.0)]
    }

    pub(super) fn call(self, arguments: &impl Data) -> Invocation {
        Invocation {
            reducer: self.describe().name,
            arguments: arguments.to_packed().into(),
        }
    }

    fn describe(self) -> Reducer {
        let copy = || vec![number("world"), number("node")];
        let (name, parameters, returns) = match self {
            Self::CreateWorld => ("create_world", about_world(), Type::U64),
            Self::Join => ("join", about_node(), Type::UNIT),
            Self::Retire => ("retire", vec![number("node")], Type::UNIT),
            Self::AddCopy => ("add_copy", copy(), Type::UNIT),
            Self::MarkReady => ("mark_ready", copy(), Type::UNIT),
            Self::RemoveCopy => ("remove_copy", copy(), Type::UNIT),
            Self::IssueToken => ("issue_token", tokens().columns, Type::UNIT),
            Self::RevokeToken => ("revoke_token", vec![number("id")], Type::UNIT),
        };
        Reducer {
            name: name.into(),
            trigger: Trigger::Owner,
            parameters,
            returns,
            budget_us: None,
        }
    }
}

pub(crate) fn schema() -> Arc<Schema> {
    static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| {
        Arc::new(Schema {
            tables: vec![
                named("world", about_world()),
                named("node", about_node()),
                copies(),
                tokens(),
            ],
            reducers: Rule::ALL.map(Rule::describe).into(),
        })
    });
    Arc::clone(&SCHEMA)
}

fn about_world() -> Vec<Field> {
    vec![text("name"), Field::new("boots", <Vec<u64>>::ty())]
}

fn about_node() -> Vec<Field> {
    let holds_every_world = Field::new("holds_every_world", Type::Bool);
    vec![text("name"), text("url"), text("peer"), holds_every_world]
}

/// A table of things with an id, and then a name.
fn named(name: &str, about: Vec<Field>) -> Table {
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: [vec![number("id")], about].concat(),
        indexes: vec![unique("id", &[0]), unique("name", &[1])],
        auto_increment: Some(0),
    }
}

fn copies() -> Table {
    let is_ready = Field::new("is_ready", Type::Bool);
    Table {
        name: "copy".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: vec![number("world"), number("node"), is_ready],
        indexes: vec![unique("world_and_node", &[0, 1])],
        auto_increment: None,
    }
}

fn tokens() -> Table {
    let worlds = Field::new("worlds", <Vec<String>>::ty());
    let may_write = Field::new("may_write", Type::Bool);
    Table {
        auto_increment: None,
        ..named("token", vec![text("name"), worlds, may_write])
    }
}

fn unique(name: &str, columns: &[u16]) -> Index {
    Index {
        name: name.into(),
        columns: columns.to_vec(),
        unique: true,
    }
}

fn number(name: &str) -> Field {
    Field::new(name, Type::U64)
}

fn text(name: &str) -> Field {
    Field::new(name, Type::String)
}
