//! How a node that did not found the cluster learns who it is: it asks once, and remembers.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use reprise_node::{Member, Newcomer};
use serde_json::json;

use crate::api::{Cluster, Request};

const FILE: &str = "node.json";
/// What a bad sector gives.
const EIO: i32 = 5;

/// Asks the cluster only if the data folder does not know, so a restart needs no one.
pub(super) fn recall_or_join(data: &Path, cluster: &Cluster, own: &Newcomer) -> Result<Member> {
    let path = data.join(FILE);
    let Some(known) = read(&path)? else {
        let member = join(cluster, own).context("cannot join the cluster")?;
        write(&member, data).with_context(|| format!("cannot write {}", path.display()))?;
        return Ok(member);
    };

    let Member { name, url, .. } = &known;
    ensure!(
        (name, url) == (&own.name, &own.url),
        "{} belongs to the node that joined as `{name}` at {url}",
        data.display()
    );
    Ok(known)
}

fn join(cluster: &Cluster, own: &Newcomer) -> Result<Member> {
    let body = json!({"url": own.url, "peer": own.peer, "duty": own.duty});
    let request = Request::put(format!("nodes/{}", own.name), body.to_string());
    let members: Vec<Member> = serde_json::from_value(cluster.send(&request)?["nodes"].take())?;
    let member = members.into_iter().find(|it| it.name == own.name);
    member.context("this node was retired as it joined")
}

/// A damaged file counts as absent. The log says whose the folder is, so it cannot pass to another node.
fn read(path: &Path) -> Result<Option<Member>> {
    match fs::read(path) {
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if error.raw_os_error() == Some(EIO) => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// The file is whole or absent. If it is absent, joining again gives the same answer.
fn write(member: &Member, data: &Path) -> Result<()> {
    fs::create_dir_all(data)?;
    let draft = data.join(format!("{FILE}.new"));
    let mut file = File::create(&draft)?;
    writeln!(file, "{}", serde_json::to_string_pretty(member)?)?;
    file.sync_all()?;
    fs::rename(&draft, data.join(FILE))?;
    Ok(File::open(data)?.sync_all()?)
}
