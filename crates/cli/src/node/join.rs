//! How a node that did not found the cluster learns who it is: it asks once, and remembers.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use reprise_node::{MAX_FOUNDERS, Member, Newcomer};
use reprise_types::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::api::{Cluster, Request};

const FILE: &str = "node.json";

/// Who a node is, and whom it calls.
#[derive(Serialize, Deserialize)]
pub(super) struct Membership {
    pub(super) own: Member,
    pub(super) founders: Vec<Member>,
}

impl Membership {
    /// Asks the cluster only if the data folder does not know, so a restart needs no one.
    pub(super) fn recall_or_join(data: &Path, cluster: &Cluster, own: &Newcomer) -> Result<Self> {
        let path = data.join(FILE);
        let Some(known) = Self::read(&path)? else {
            let membership = Self::join(cluster, own).context("cannot join the cluster")?;
            let written = membership.write(data);
            written.with_context(|| format!("cannot write {}", path.display()))?;
            return Ok(membership);
        };

        let Member { name, url, .. } = &known.own;
        ensure!(
            (name, url) == (&own.name, &own.url),
            "{} belongs to the node that joined as `{name}` at {url}",
            data.display()
        );
        Ok(known)
    }

    fn join(cluster: &Cluster, own: &Newcomer) -> Result<Self> {
        let Newcomer {
            name,
            url,
            peer,
            holds_every_world,
        } = own;
        let body = json!({"url": url, "peer": peer, "holds_every_world": holds_every_world});
        let request = Request::put(format!("nodes/{name}"), body.to_string());
        let mut members: Vec<Member> =
            serde_json::from_value(cluster.send(&request)?["nodes"].take())?;

        let own = members.iter().find(|it| it.name == *name).cloned();
        members.retain(|member| member.id <= NodeId(MAX_FOUNDERS));
        Ok(Self {
            own: own.context("this node was retired as it joined")?,
            founders: members,
        })
    }

    fn read(path: &Path) -> Result<Option<Self>> {
        let read = || match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The file is whole or absent. If it is absent, joining again gives the same answer.
    fn write(&self, data: &Path) -> Result<()> {
        fs::create_dir_all(data)?;
        let draft = data.join(format!("{FILE}.new"));
        let mut file = File::create(&draft)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.sync_all()?;
        fs::rename(&draft, data.join(FILE))?;
        Ok(File::open(data)?.sync_all()?)
    }
}
