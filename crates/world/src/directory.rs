//! The world that lists all the others.
//!
//! It is an ordinary [`World`](crate::World), with a log, receipts and hashes like any other. Only
//! its rules differ: they are native code, so a new cluster has nothing to compile.

use std::sync::{Arc, LazyLock};

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::limits::MAX_NAME_BYTES;
use reprise_types::{
    BootId, Bytes, Data, Failure, FailureKind, Field, Index, IndexId, KeyPart, Reducer, Schema,
    Table, TableId, TableKind, Trigger, Type, Visibility, WorldId,
};

const WORLDS: TableId = TableId(0);
const BY_NAME: IndexId = IndexId(1);
const CREATE_WORLD: &str = "create_world";

/// One world of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorldRow {
    /// From 1, in order of creation.
    pub id: WorldId,
    /// As clients spell it.
    pub name: String,
    /// The runs of the nodes' processes that were alive when it was created.
    pub boots: Vec<BootId>,
}

/// Every world in the directory's tables, in order of id.
pub fn worlds(tables: &Tables) -> impl Iterator<Item = WorldRow> {
    tables.rows(WORLDS).map(unpack)
}

/// The world with this name in the directory's tables.
pub fn find(tables: &Tables, name: &str) -> Option<WorldRow> {
    let mut key = Vec::new();
    name.pack_key(&mut key);
    tables.get_by(WORLDS, BY_NAME, &key).map(unpack)
}

/// The owner's call that adds a world, unless one has that name. Either way its value is the
/// world's id, as a `u64`.
pub fn create_world(name: &str, boots: &[BootId]) -> Invocation {
    let boots: Vec<u64> = boots.iter().map(|boot| boot.0).collect();
    Invocation {
        reducer: CREATE_WORLD.into(),
        arguments: (name.to_owned(), boots).to_packed().into(),
    }
}

/// Runs the directory's one reducer, on arguments that have been checked.
pub(crate) fn run(store: &mut Store, arguments: &[u8]) -> Result<Bytes, Failure> {
    let (name, boots) =
        <(String, Vec<u64>)>::from_packed(arguments).expect("the arguments were checked");
    let refuse = |message| Failure {
        kind: FailureKind::Error,
        message,
    };
    check_name(&name).map_err(refuse)?;

    let id = match find(store.tables(), &name) {
        Some(world) => world.id.0,
        None => (store.insert(WORLDS, &(0u64, name, boots).to_packed()))
            .map_err(|error| refuse(error.to_string()))?
            .expect("a row inserted as 0 is given a number"),
    };
    Ok(id.to_packed().into())
}

/// A name is part of a URL's path.
fn check_name(name: &str) -> Result<(), String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    match name.bytes().all(is_plain) && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        true => Ok(()),
        false => Err(format!(
            "a world's name must be 1 to {MAX_NAME_BYTES} letters, digits, hyphens or underscores"
        )),
    }
}

fn unpack(row: &[u8]) -> WorldRow {
    let (id, name, boots) =
        <(u64, String, Vec<u64>)>::from_packed(row).expect("these are the directory's tables");
    WorldRow {
        id: WorldId(id),
        name,
        boots: boots.into_iter().map(BootId).collect(),
    }
}

pub(crate) fn schema() -> Arc<Schema> {
    static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| Arc::new(describe()));
    Arc::clone(&SCHEMA)
}

fn describe() -> Schema {
    let name = Field::new("name", Type::String);
    let boots = Field::new("boots", <Vec<u64>>::ty());
    let unique = |name: &str, column| Index {
        name: name.into(),
        columns: vec![column],
        unique: true,
    };
    Schema {
        tables: vec![Table {
            name: "world".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Private,
            columns: vec![Field::new("id", Type::U64), name.clone(), boots.clone()],
            indexes: vec![unique("id", 0), unique("name", 1)],
            auto_increment: Some(0),
        }],
        reducers: vec![Reducer {
            name: CREATE_WORLD.into(),
            trigger: Trigger::Owner,
            parameters: vec![name, boots],
            returns: Type::U64,
            budget_us: None,
        }],
    }
}
