//! A change feed as SQL that fills the table `reprise_change`. PostgreSQL and DuckDB both take all of it.
//!
//! The command never sees that table, so whatever depends on its rows is decided by the statements themselves.

use std::collections::BTreeMap;
use std::io::{self, Write};

use reprise_past::Commit;
use reprise_types::{Escaped, Position};
use serde_json::Value;

use crate::output::plain;

/// A transaction of the target ends with the commit that takes it past so many rows.
const ROWS_PER_TRANSACTION: usize = 20_000;
const ROWS_PER_STATEMENT: usize = 500;
/// The opening reset is numbered from here, so that it follows the changes of its position and is taken for none of them.
const FIRST_OPENING_ORDINAL: u64 = 1 << 40;
const COLUMNS: &str = "world TEXT, \"position\" NUMERIC(20), ordinal BIGINT, time_us BIGINT, table_name TEXT, \
    op TEXT, before JSON, after JSON, PRIMARY KEY (world, table_name, \"position\", ordinal)";

pub(super) struct SqlWriter<'a> {
    world: &'a str,
    /// With none, all are wanted.
    tables: &'a [String],
    /// Whether the target may have rows of another history.
    begins_again: bool,
    /// Those that have been ended.
    transactions: u64,
    rows_in_transaction: usize,
    rows_in_statement: usize,
}

impl<'a> SqlWriter<'a> {
    pub(super) fn begin(
        out: &mut impl Write,
        world: &'a str,
        tables: &'a [String],
        begins_again: bool,
    ) -> io::Result<Self> {
        // The temporary tables have the opening reset, and how many of this run's transactions have been stored.
        writeln!(
            out,
            "CREATE TABLE IF NOT EXISTS reprise_change ({COLUMNS});\n\
             CREATE TEMPORARY TABLE IF NOT EXISTS reprise_opening ({COLUMNS});\n\
             CREATE TEMPORARY TABLE IF NOT EXISTS reprise_run (transactions_stored BIGINT NOT NULL);\n\
             DELETE FROM reprise_run;\n\
             INSERT INTO reprise_run VALUES (0);"
        )?;
        Ok(Self {
            world,
            tables,
            begins_again,
            transactions: 0,
            rows_in_transaction: 0,
            rows_in_statement: 0,
        })
    }

    /// Each table's changes are numbered apart, so that feeds of different tables may fill one target.
    pub(super) fn write(&mut self, out: &mut impl Write, commit: Commit<'_>) -> io::Result<()> {
        let (world, position, time) = (self.world, commit.position, commit.time.0);
        let (target, first) = match commit.is_opening {
            true => ("reprise_opening", FIRST_OPENING_ORDINAL),
            false => ("reprise_change", 0),
        };
        let (mut ordinals, mut is_reset) = (BTreeMap::new(), false);
        for change in commit.changes {
            self.begin_row(out, target)?;
            let (table, op) = (plain(&change["table"]), plain(&change["op"]));
            let ordinal = ordinals
                .entry(table.clone())
                .and_modify(|it| *it += 1)
                .or_insert(first);
            let (before, after) = (literal(&change["before"]), literal(&change["after"]));
            write!(
                out,
                "\n('{world}', {position}, {ordinal}, {time}, '{table}', '{op}', {before}, {after})"
            )?;
            is_reset |= op == "reset";
        }

        if is_reset && self.begins_again {
            self.end_statement(out)?;
            let wanted = match self.tables {
                [] => String::new(),
                tables => format!(" AND table_name IN ({})", names(tables)),
            };
            // Another history may have had tables that this one knows nothing of.
            writeln!(
                out,
                "INSERT INTO reprise_change SELECT world, {position}, {first}, {time}, table_name, 'reset', NULL, NULL \
                 FROM reprise_change WHERE world = '{world}' AND \"position\" < {position} \
                 AND table_name NOT IN ({}){wanted} GROUP BY world, table_name \
                 HAVING max(\"position\") FILTER (WHERE op <> 'reset') = max(\"position\") ON CONFLICT DO NOTHING;",
                names(ordinals.keys())
            )?;
        }
        if is_reset && commit.is_opening {
            ordinals
                .keys()
                .try_for_each(|table| self.store_opening(out, table, position))?;
            writeln!(out, "DELETE FROM reprise_opening;")?;
        }
        if self.rows_in_transaction >= ROWS_PER_TRANSACTION {
            self.end_transaction(out)?;
        }
        Ok(())
    }

    /// Stores a table's opening reset, unless the changes since an earlier reset add up to just the same rows.
    fn store_opening(
        &self,
        out: &mut impl Write,
        table: &str,
        position: Position,
    ) -> io::Result<()> {
        let earlier = format!(
            "reprise_change WHERE world = '{}' AND table_name = '{table}' AND \"position\" <= {position} \
             AND (\"position\" < {position} OR ordinal < {FIRST_OPENING_ORDINAL})",
            self.world
        );
        writeln!(
            out,
            "INSERT INTO reprise_change WITH opening AS (SELECT * FROM reprise_opening WHERE table_name = '{table}'), \
             last_reset AS (SELECT \"position\" AS place, ordinal AS number FROM {earlier} AND op = 'reset' \
             ORDER BY 1 DESC, 2 DESC LIMIT 1), \
             since AS (SELECT before, after FROM last_reset, {earlier} \
             AND \"position\" >= place AND (\"position\" > place OR ordinal > number)), \
             terms AS (SELECT after::TEXT AS body, 1 AS weight FROM since UNION ALL SELECT before::TEXT, -1 FROM since \
             UNION ALL SELECT after::TEXT, -1 FROM opening) \
             SELECT * FROM opening WHERE NOT EXISTS (SELECT 1 FROM last_reset) \
             OR EXISTS (SELECT 1 FROM terms WHERE body IS NOT NULL GROUP BY body HAVING sum(weight) <> 0) \
             ON CONFLICT DO NOTHING;"
        )
    }

    fn begin_row(&mut self, out: &mut impl Write, target: &str) -> io::Result<()> {
        if self.rows_in_transaction == 0 {
            self.begin_transaction(out)?;
        }
        if self.rows_in_statement == ROWS_PER_STATEMENT {
            self.end_statement(out)?;
        }
        self.rows_in_transaction += 1;
        self.rows_in_statement += 1;
        match self.rows_in_statement {
            1 => write!(out, "INSERT INTO {target} VALUES"),
            _ => write!(out, ","),
        }
    }

    fn end_statement(&mut self, out: &mut impl Write) -> io::Result<()> {
        match std::mem::take(&mut self.rows_in_statement) {
            0 => Ok(()),
            _ => writeln!(out, " ON CONFLICT DO NOTHING;"),
        }
    }

    /// `psql` goes on after an error. So each transaction writes a null where none may be, and fails, unless all
    /// before it have been stored. The table then has no hole for a later run to resume beyond.
    fn begin_transaction(&self, out: &mut impl Write) -> io::Result<()> {
        let (earlier, own) = (self.transactions, self.transactions + 1);
        writeln!(
            out,
            "BEGIN;\nUPDATE reprise_run SET transactions_stored = CASE transactions_stored WHEN {earlier} THEN {own} END;"
        )
    }

    pub(super) fn end_transaction(&mut self, out: &mut impl Write) -> io::Result<()> {
        self.end_statement(out)?;
        if std::mem::take(&mut self.rows_in_transaction) > 0 {
            self.transactions += 1;
            writeln!(out, "COMMIT;")?;
        }
        Ok(())
    }
}

fn names<'a>(tables: impl IntoIterator<Item = &'a String>) -> String {
    let quoted = tables
        .into_iter()
        .map(|it| format!("'{}'", it.replace('\'', "''")));
    Vec::from_iter(quoted).join(", ")
}

/// A quote is written as JSON's escape for it, so no player's text can end the string in any dialect.
fn literal(row: &Value) -> String {
    match row {
        Value::Null => "NULL".into(),
        row => format!("'{}'", Escaped(row).to_string().replace('\'', "\\u0027")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_players_text_stays_text() {
        let row = serde_json::json!({"name": "\\'); DROP TABLE x; --\n\\! é"});

        let literal = literal(&row);

        let inner = &literal[1..literal.len() - 1];
        assert!(!inner.contains(['\'', '\n']));
        assert_eq!(serde_json::from_str::<Value>(inner).unwrap(), row);
    }
}
