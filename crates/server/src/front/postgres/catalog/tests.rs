//! The interpreter's own rules. The tools' queries are tested with the tools.

use reprise_types::json;
use serde_json::json;

use super::*;

async fn ask(sql: &str) -> Result<Json> {
    let indexes = json!([{"name": "key", "columns": [1, 0], "unique": true}]);
    let tables = json!([{"name": "Lot", "columns": {"id": "u32", "note": "option<string>"}, "indexes": indexes}]);
    let inquiry = Inquiry {
        sql: sql.to_owned(),
        arguments: Some(vec!["1".into()]),
        world: "meadow".into(),
        schema: json!({"tables": tables}),
        settings: Vec::new(),
    };
    let (outline, rows) = inquiry.answer(false).await?;
    let values = |row| {
        let values = outline
            .columns
            .iter()
            .zip(reprise_types::row::columns(&outline.columns, row));
        Json::from_iter(values.map(|(column, value)| json::from_packed(&column.ty, value).unwrap()))
    };
    Ok(rows.iter().map(|it| values(it)).collect())
}

#[tokio::test]
async fn a_query_gives_what_postgresql_would() {
    let cases = r#"
        SELECT column_name, data_type, is_nullable FROM information_schema.columns ORDER BY 1 DESC => [["note", "text", "YES"], ["id", "bigint", "NO"]]
        SELECT conrelid::regclass, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = '"Lot"'::regclass => [["\"Lot\"", "PRIMARY KEY (note, id)"]]
        SELECT attname, adnum FROM pg_attribute LEFT JOIN pg_attrdef ON adnum = attnum WHERE attnum = $1 => [["id", null]]
        SELECT count(*), max(adnum) FROM pg_attrdef => [[0, null]]
        SELECT array_agg(attname ORDER BY attnum DESC) FROM pg_attribute GROUP BY attrelid HAVING count(*) > 1 => [[["note", "id"]]]
        SELECT unnest(indkey), generate_subscripts(indkey, 1) FROM pg_index => [[2, 0], [1, 1]]
        SELECT NULL AND false, NULL OR false, 1 NOT IN (2, NULL), 1 <> ALL ('{2,3}') => [[false, null, null, true]]
        SELECT 2 UNION SELECT NULL UNION SELECT 1 UNION SELECT 2 ORDER BY 1 LIMIT 5 OFFSET 1 => [[2], [null]]
        SELECT n FROM generate_series(1, 3) n WHERE NOT EXISTS (SELECT 1 FROM pg_attribute WHERE attnum = n) => [[3]]"#;
    for (sql, rows) in cases.lines().filter_map(|it| it.split_once("=>")) {
        assert_eq!(ask(sql).await, Ok(rows.parse().unwrap()), "{sql}");
    }
}

#[tokio::test]
async fn a_query_cannot_take_unbounded_time_memory_or_stack() {
    let doubled = (0..30).fold("SELECT 'aaaaaaaa' AS a".to_owned(), |inner, _| {
        format!("SELECT a || a || a || a AS a FROM ({inner}) t")
    });
    for sql in [
        "SELECT generate_series(1, 9000000000000)".to_owned(),
        "SELECT count(*) FROM pg_class a, pg_class b, pg_class c, pg_class d, pg_class e, pg_class f".to_owned(),
        format!("SELECT {}1", "(".repeat(3000)),
        format!("SELECT {}1", "1+".repeat(16_000)),
        format!("SELECT {}1 AT TIME ZONE 'a'", "1+".repeat(1990)),
        format!("SELECT ({}1) AT TIME ZONE 'a'", "1+".repeat(1990)),
        doubled,
    ] {
        assert!(ask(&sql).await.is_err());
    }
    assert_eq!(
        ask(&format!("SELECT {}1", "1+".repeat(1990))).await,
        Ok(json!([[1991]]))
    );
}
