//! A small game's tables, written and read as JSON.

use std::sync::Arc;

use reprise_query::{Budget, Catalog, FeedChanges, FeedId, Feeds, LiveQuery};
use reprise_store::{Change, Store};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{
    Error, Field, Identity, Index, Schema, Table, TableId, TableKind, Type, Visibility, json,
};
use serde_json::{Value as Json, json};

pub(crate) const ANN: Identity = Identity(0xa);
pub(crate) const BOB: Identity = Identity(0xb);

pub(crate) struct Game {
    pub(crate) catalog: Catalog,
    pub(crate) store: Store,
    pub(crate) feeds: Feeds,
}

pub(crate) fn schema() -> Schema {
    use Type::{F64, I32, U32, U64};
    let kind = Type::Enum(
        ["Ore", "Gem"]
            .map(|name| Field::new(name, Type::UNIT))
            .into(),
    );
    let own = || Visibility::Rule("owner = :caller".to_owned());
    let of_party = || {
        Visibility::Rule("party IN (SELECT party FROM member WHERE player = :caller)".to_owned())
    };
    let location = [("entity", U64), ("chunk", U32), ("x", I32), ("y", I32)];
    let item = [
        ("id", U64),
        ("owner", Type::Identity),
        ("kind", kind),
        ("worth", U64),
    ];
    let tables = vec![
        table("location", Visibility::Public, &location, &[&[0], &[1, 2]]),
        table(
            "avatar",
            Visibility::Public,
            &[("entity", U64), ("name", Type::String)],
            &[&[0]],
        ),
        table("item", own(), &item, &[&[0], &[3], &[1]]),
        table(
            "secret",
            Visibility::Private,
            &[("entity", U64), ("odds", F64)],
            &[&[0]],
        ),
        table(
            "whisper",
            own(),
            &[("owner", Type::Identity), ("text", Type::String)],
            &[],
        ),
        table(
            "member",
            Visibility::Private,
            &[("player", Type::Identity), ("party", U32)],
            &[&[0], &[1]],
        ),
        table(
            "loot",
            of_party(),
            &[("id", U64), ("party", U32), ("worth", U64)],
            &[&[0], &[2], &[1]],
        ),
        table(
            "monster",
            Visibility::Public,
            &[("id", U64), ("x", I32), ("y", I32)],
            &[&[0], &[1], &[1, 2]],
        ),
    ];
    Schema {
        tables,
        reducers: Vec::new(),
    }
}

pub(crate) fn table(
    name: &str,
    visibility: Visibility,
    columns: &[(&str, Type)],
    indexes: &[&[u16]],
) -> Table {
    let index = |(place, columns): (usize, &&[u16])| Index {
        name: format!("index_{place}"),
        columns: columns.to_vec(),
        unique: place == 0,
    };
    Table {
        name: name.to_owned(),
        kind: if indexes.is_empty() {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        visibility,
        columns: columns
            .iter()
            .map(|(name, ty)| Field::new(name, ty.clone()))
            .collect(),
        indexes: indexes.iter().enumerate().map(index).collect(),
        auto_increment: None,
    }
}

impl Game {
    pub(crate) fn new() -> Self {
        Self::with_schema(schema())
    }

    pub(crate) fn with_schema(schema: Schema) -> Self {
        let schema = Arc::new(schema);
        let (catalog, mut store) = (Catalog::new(schema.clone()).unwrap(), Store::new(schema));
        (catalog.index_predicates())
            .for_each(|(id, predicate)| store.add_partial_index(id, predicate));
        Self {
            catalog,
            store,
            feeds: Feeds::default(),
        }
    }

    /// Entities 0 to `count`, ten to a chunk, each with an avatar.
    pub(crate) fn with_crowd(count: u64) -> Self {
        let mut game = Self::new();
        for entity in 0..count {
            game.put("location", json!([entity, entity / 10, entity % 10, 0]));
            game.put("avatar", json!([entity, format!("p{entity}")]));
        }
        game.commit();
        game
    }

    pub(crate) fn pack(&self, table: &str, values: Json) -> (TableId, Vec<u8>) {
        let id = self.catalog.schema().table_id(table).unwrap();
        let mut row = Vec::new();
        for (field, value) in self
            .catalog
            .schema()
            .table(id)
            .columns
            .iter()
            .zip(values.as_array().unwrap())
        {
            json::to_value(&field.ty, value)
                .unwrap()
                .pack(&field.ty, &mut row)
                .unwrap();
        }
        (id, row)
    }

    pub(crate) fn put(&mut self, table: &str, values: Json) {
        let (id, row) = self.pack(table, values);
        self.store.upsert(id, &row).unwrap();
    }

    pub(crate) fn give(&mut self, id: u64, owner: Identity, worth: u64) {
        self.put("item", json!([id, owner.to_string(), "Ore", worth]));
    }

    pub(crate) fn delete(&mut self, table: &str, key: u64) {
        let (id, key) = self.pack(table, json!([key]));
        assert!(self.store.delete(id, &key));
    }

    pub(crate) fn commit(&mut self) -> Vec<Change> {
        let mut changes = Vec::new();
        self.store.commit(&mut changes);
        changes
    }

    pub(crate) fn ask(&self, viewer: Identity, sql: &str) -> Json {
        self.ask_within(usize::MAX, viewer, sql).unwrap()
    }

    pub(crate) fn ask_within(
        &self,
        rows: usize,
        viewer: Identity,
        sql: &str,
    ) -> Result<Json, Error> {
        let query = self.catalog.query(sql, viewer)?;
        let found = query.run(
            self.store.tables(),
            Budget {
                rows,
                ..Budget::UNLIMITED
            },
        )?;
        let ty = Type::Struct(query.columns().to_vec());
        Ok(found
            .iter()
            .map(|row| json::from_packed(&ty, row).unwrap())
            .collect())
    }

    pub(crate) fn live(&self, viewer: Identity, sql: &str) -> LiveQuery {
        self.catalog.live(sql, viewer).unwrap()
    }

    pub(crate) fn watch(&mut self, viewer: Identity, sql: &str) -> FeedId {
        self.feeds.open(self.live(viewer, sql)).unwrap()
    }

    pub(crate) fn advance(&mut self) -> FeedChanges {
        let changes = self.commit();
        self.feeds.advance(self.store.tables(), &changes, [])
    }
}

/// What a feed was told, in a few words for each operation.
pub(crate) fn told(changes: &FeedChanges, feed: FeedId) -> Vec<String> {
    describe(changes.get(feed).unwrap_or_default())
}

/// Every stored table here starts with its key, and every event ends with its text.
pub(crate) fn describe(operations: &[u8]) -> Vec<String> {
    let id = |row: &[u8]| u64::from_be_bytes(*row.first_chunk().unwrap());
    let operations = reprise_query::unstamped(operations);
    let words = delta::operations(&operations).map(|operation| match operation.unwrap() {
        Operation::Put(row) => format!("put {}", id(row)),
        Operation::Patch { key, mask, .. } => format!("patch {} {mask:04b}", id(key)),
        Operation::Remove(key) => format!("remove {}", id(key)),
        Operation::Event(event) => format!("event {}", String::from_utf8_lossy(&event[17..])),
    });
    words.collect()
}
