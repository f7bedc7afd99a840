//! `reprise subscribe`: prints a view's rows, and then each change to them.

use anyhow::Result;
use reprise_client::{Cache, Client, Config, Event, LiveResult, RowChange};
use reprise_types::{Escaped, Position, Table, Type, json};
use serde_json::json;
use tokio::sync::mpsc;

use crate::api::Target;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise subscribe 'SELECT * FROM account WHERE id < 10' --world bank")]
pub(crate) struct Subscribe {
    /// One or more SELECTs
    #[arg(required = true)]
    queries: Vec<String>,
    #[command(flatten)]
    target: Target,
}

impl Subscribe {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build()?.block_on(self.watch(output))
    }

    async fn watch(self, output: Output) -> Result<()> {
        let config = Config {
            token: self.target.cluster.token,
            authority: self.target.cluster.authority,
            ..Config::new(self.target.cluster.urls)
        };
        let client = Client::connect(config, &self.target.world).await?;
        let (failures, mut failed) = mpsc::channel(1);
        client.on_event(move |event, cache| {
            if let Err(error) = show(event, cache, output) {
                _ = failures.try_send(error);
            }
        });
        client.subscribe(self.queries).await?;

        let ending = tokio::select! {
            Some(error) = failed.recv() => Err(error),
            interrupted = tokio::signal::ctrl_c() => interrupted.map_err(Into::into),
        };
        client.close().await;
        ending
    }
}

/// Fails when there is nothing more to watch.
fn show(event: &Event, cache: &Cache, output: Output) -> Result<()> {
    match event {
        Event::Updated {
            position,
            missed_events,
        } => {
            if *missed_events {
                eprintln!("the view was reloaded, so events may have been missed");
            }
            for change in cache.all_changes() {
                show_change(*position, change, output)?;
            }
            for result in cache.results().filter(|result| result.has_changed()) {
                show_result(*position, result, output)?;
            }
        }
        Event::Disconnected(error) => eprintln!("reconnecting: {error}"),
        Event::QueryLost { sql, error } if error.code.is_transient() => {
            eprintln!("going on without `{sql}` for now: {error}")
        }
        Event::QueryLost { error, .. } | Event::ViewLost(error) | Event::Closed(Some(error)) => {
            return Err(error.clone().into());
        }
        _ => {}
    }
    Ok(())
}

fn show_change(
    position: Position,
    change: RowChange<(&Table, &[u8])>,
    output: Output,
) -> Result<()> {
    let (kind, (table, row)) = match change {
        RowChange::Insert(row) => ("insert", row),
        RowChange::Update { after, .. } => ("update", after),
        RowChange::Delete(row) => ("delete", row),
        RowChange::Event(row) => ("event", row),
    };
    let (name, position) = (&table.name, position.0);
    let row = json::from_packed(&Type::Struct(table.columns.clone()), row)?;
    let line = json!({"position": position, "change": kind, "table": name, "row": row});
    output.show(&line, || {
        format!("{position:>8} {kind:<6} {name} {}", Escaped(row))
    })
}

/// A query that names columns or totals is shown whole each time that it changes.
fn show_result(position: Position, result: &LiveResult, output: Output) -> Result<()> {
    let position = result.sampled_at().unwrap_or(position).0;
    let ty = Type::Struct(result.columns().to_vec());
    let rows = result.packed().map(|row| json::from_packed(&ty, row));
    let rows = serde_json::Value::Array(rows.collect::<Result<_, _>>()?);
    let line =
        json!({"position": position, "change": "result", "query": result.sql(), "rows": rows});
    output.show(&line, || format!("{position:>8} result {}", Escaped(rows)))
}
