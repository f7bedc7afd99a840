//! Queries that name a column which a migration function has converted since the bindings were written.

use std::sync::Arc;

use reprise_client::{Config, Event, Shape};
use reprise_types::protocol::{ServerMessage, Upgraded};
use reprise_types::{ErrorCode, Field, Position, Reducer, Schema, Trigger, Type};

use crate::stage::{Stage, table};

fn schema(is_converted: bool) -> Schema {
    let row = |ty: Type| {
        let [ore, gold] = ["ore", "gold"].map(|name| Field::new(name, ty.clone()));
        vec![Field::new("id", Type::U8), ore, gold]
    };
    let mut item = table("item");
    item.columns = row(if is_converted { Type::U16 } else { Type::U8 });
    let function = Reducer {
        name: "rescale".to_owned(),
        trigger: Trigger::Migration,
        parameters: vec![Field::new("item", Type::Struct(row(Type::U8)))],
        returns: Type::Struct(row(Type::U16)),
        budget_us: None,
    };
    Schema {
        tables: vec![table("ship"), item],
        reducers: Vec::from_iter(is_converted.then_some(function)),
    }
}

/// Whether the client closes, which it must do alike if it connects after the upgrade and if it lives through it.
fn closes(sql: &str) -> bool {
    let [connected, lived_through] = [true, false].map(|is_converted| {
        let mut config = Config::new(["a"]);
        config.expected.tables = &[Shape {
            table: "item",
            key: &["id"],
            columns: &[("id", "u8"), ("ore", "u8"), ("gold", "u8")],
        }];
        let mut stage = Stage::dialling(config);
        stage.schema = schema(is_converted);
        stage.welcome(10);
        stage.set_view(&[sql]);
        stage.swap(10, false, &[]);
        if !is_converted {
            assert!(stage.core.is_live());
            stage.hear(ServerMessage::Upgraded(Box::new(Upgraded {
                position: Position(11),
                schema: Arc::new(schema(true)),
                kept: Some(vec![Vec::new(); 2]),
            })));
        }
        let Some(Event::Closed(Some(error))) = stage.events.last() else {
            return false;
        };
        assert_eq!(error.code, ErrorCode::OutdatedClient);
        assert!(error.message.contains("`item.gold`"), "{error}");
        true
    });
    assert_eq!(connected, lived_through, "{sql}");
    connected
}

#[test]
fn a_query_may_not_name_a_converted_column() {
    assert!(closes("SELECT id, GOLD FROM item"));
    assert!(closes("SELECT SUM(gold) AS n FROM item"));
    assert!(closes("SELECT id, /* it's */ gold FROM item"));
    assert!(closes(
        r#"SELECT a.* FROM ship a JOIN "item" b ON a.id = b.id WHERE b."gold" > 100"#
    ));
}

#[test]
fn one_that_names_only_its_table_or_a_namesake_carries_on() {
    assert!(!closes("SELECT id FROM item WHERE name = 'it''s gold'"));
    assert!(!closes("SELECT gold FROM ship"));
    assert!(!closes("SELECT GOLD(*) AS n FROM item"));
}
