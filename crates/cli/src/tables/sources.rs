//! The files of an import, and the columns of the tables that they are for.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use reprise_types::Field;
use reprise_types::evolution::parse_type;
use serde_json::Value;
use tempfile::NamedTempFile;

use super::cells::CellReader;
use super::reader::{Rows, read_rows};
use crate::output::list;
use crate::text::decoded;

const EXTENSIONS: [&str; 5] = ["csv", "tsv", "json", "jsonl", "ndjson"];

/// The rows for one table.
pub(super) struct Source {
    pub(super) table: String,
    /// `None` for the standard input.
    pub(super) file: Option<PathBuf>,
}

impl Source {
    /// Each file is named after its table.
    pub(super) fn all_in(folder: &Path) -> Result<Vec<Self>> {
        let mut sources = Vec::new();
        for entry in
            fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?
        {
            let entry = entry?;
            if let Some((table, extension)) = entry.file_name().to_string_lossy().rsplit_once('.')
                && EXTENSIONS.contains(&&*extension.to_lowercase())
                // Editors and file managers leave such files behind.
                && !table.starts_with(['.', '~'])
            {
                sources.push(Self {
                    table: table.to_owned(),
                    file: Some(entry.path()),
                });
            }
        }
        ensure!(
            !sources.is_empty(),
            "{} has no file such as TABLE.csv or TABLE.json",
            folder.display()
        );
        sources.sort_by(|left, right| left.table.cmp(&right.table));
        if let Some(pair) = sources.windows(2).find(|it| it[0].table == it[1].table) {
            bail!("{} has two files for `{}`", folder.display(), pair[0].table);
        }
        Ok(sources)
    }

    /// A pipe can be read only once, so it is copied to a file, which lasts as long as what this returns.
    pub(super) fn make_rereadable(&mut self) -> Result<Option<NamedTempFile>> {
        let mut pipe: Box<dyn io::Read> = match &self.file {
            Some(path) if path.is_file() => return Ok(None),
            Some(path) => Box::new(open_file(path)?),
            None => Box::new(io::stdin()),
        };
        let mut copy = NamedTempFile::new()?;
        io::copy(&mut pipe, &mut copy).context("cannot copy the input to a temporary file")?;
        self.file = Some(copy.path().to_owned());
        Ok(Some(copy))
    }

    pub(super) fn open(&self, schema: &Value, cells: CellReader) -> Result<Rows> {
        let columns = columns_of(schema, &self.table)?;
        let Some(path) = &self.file else {
            return read_rows(decoded(io::stdin().lock()), columns, cells);
        };
        let name = path.display().to_string();
        let rows = read_rows(decoded(open_file(path)?), columns, cells).context(name.clone())?;
        Ok(Box::new(
            rows.map(move |row| row.with_context(|| name.clone())),
        ))
    }
}

fn open_file(path: &Path) -> Result<File> {
    File::open(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Takes a schema as a node describes it.
pub(super) fn columns_of(schema: &Value, table: &str) -> Result<Vec<Field>> {
    let found = list(&schema["tables"])
        .iter()
        .find(|it| it["name"] == table);
    let columns = found
        .and_then(|it| it["columns"].as_object())
        .with_context(|| format!("there is no stored table `{table}`"))?;
    let field = |(name, ty): (&String, &Value)| Some(Field::new(name, parse_type(ty.as_str()?)?));
    columns
        .iter()
        .map(field)
        .collect::<Option<_>>()
        .context("the table has a type that this release does not know")
}
