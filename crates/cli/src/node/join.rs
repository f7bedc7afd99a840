//! How a node that did not found the cluster learns who it is: it asks, and remembers.
//!
//! While the directory is down the answer comes from a directory snapshot that may be old, and the name may have been
//! retired and have joined again since. So the node runs under that id, but asks on until the directory confirms it.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_node::{Duty, MAX_FOUNDERS, Member, Newcomer};
use reprise_os::fs::{is_damage, sync_folder};
use reprise_server::{Exit, holder};
use reprise_types::{NodeId, Position};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::start_again;
use crate::api::{Cluster, Request};
use crate::output::list;
use crate::recover::survey_from;

const FILE: &str = "node.json";
/// How often a node asks about an id that has not been confirmed, and how long it waits for the directory.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);

/// A node that has an id.
pub(super) struct Joined {
    data: PathBuf,
    cluster: Cluster,
    own: Newcomer,
    known: Known,
}

/// What the file holds.
#[derive(Serialize, Deserialize)]
struct Known {
    #[serde(flatten)]
    member: Member,
    /// What it is listed to do, unless an earlier release wrote the file.
    duty: Option<Duty>,
    /// The stamp of the directory snapshot that gave the id, until the directory has confirmed it.
    as_of: Option<(u64, Position)>,
    /// An id that it was given in error, while the folder still has that one's log.
    former: Option<NodeId>,
    /// The nodes that were listed beside it.
    #[serde(default)]
    others: Vec<Member>,
    /// The URLs among theirs that are not known to be voters', and so may lead to a confined reader. If an earlier
    /// release wrote the file, any may.
    untrusted: Option<Vec<String>>,
    /// The directory's voters, as of a directory snapshot that did not have this node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stewards: Vec<Member>,
}

impl Joined {
    /// Asks the cluster only if the data folder does not know, so a restart needs no one.
    pub(super) fn recall_or_join(data: &Path, cluster: Cluster, own: &Newcomer) -> Result<Self> {
        let mut known = match read(&data.join(FILE))? {
            Some(known) => known,
            None => {
                let known = join(&cluster, own).context("cannot join the cluster")?;
                known.save(data)?;
                known
            }
        };
        let Member { name, url, .. } = &known.member;
        ensure!(
            (name, url) == (&own.name, &own.url),
            "{} belongs to the node that joined as `{name}` at {url}",
            data.display()
        );
        // A reader needs its flag only to join.
        if let Some(listed) = known.duty.filter(|_| own.duty != Duty::Votes) {
            check_duty(listed, own)?;
        }
        if known.member.peer != own.peer {
            known.member.peer.clone_from(&own.peer);
            known.save(data)?;
        }
        if let Some(former) = known.former.take() {
            set_log_aside(data, former)?;
            known.save(data)?;
        }
        let data = data.to_owned();
        Ok(Self {
            data,
            cluster,
            own: own.clone(),
            known,
        })
    }

    pub(super) fn member(&self) -> Member {
        self.known.member.clone()
    }

    /// A reader needs its flag only to join, so the flags cannot tell.
    pub(super) fn may_be_reader(&self) -> bool {
        self.known.duty != Some(Duty::Votes)
    }

    /// The founders that wait for this node to dial them, if it is a later one, and any who can tell it that it is retired.
    pub(super) fn contacts(&self) -> Vec<Member> {
        let own = self.known.member.id;
        let waits = |it: &&Member| it.id < own && own.0 <= MAX_FOUNDERS;
        let founders = self.known.others.iter().filter(waits);
        founders.chain(&self.known.stewards).cloned().collect()
    }

    /// Runs the node. The process starts again if its id turns out to be wrong.
    pub(super) fn run(mut self, node: impl FnOnce() -> Result<Exit>) -> Result<()> {
        let (dismiss, dismissal) = mpsc::channel();
        let reviewer = thread::spawn(move || {
            let mut is_last = false;
            while !is_last && self.known.as_of.is_some() {
                match dismissal.recv_timeout(REVIEW_INTERVAL) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    news => is_last = news.is_ok(),
                }
                if let Err(error) = self.review() {
                    tracing::warn!("cannot yet confirm this node's id: {error:#}");
                }
            }
            let has_waited =
                || dismissal.recv_timeout(CONFIRM_TIMEOUT) == Err(RecvTimeoutError::Timeout);
            while !is_last && has_waited() && self.seek_directory_voters().is_err() {}
        });
        // It may be the wrong id that has been dismissed, so there is one last review.
        if node()? == Exit::Dismissed && dismiss.send(()).is_ok() {
            _ = reviewer.join();
        }
        Ok(())
    }

    /// A node that has moved, or is no longer listed, may know no address that is still good, and no one may have
    /// its own. Then only `--join` leads to the cluster. It is still the directory's log that tells a node to exit.
    fn seek_directory_voters(&mut self) -> Result<()> {
        let request = Request::get("nodes").within(CONFIRM_TIMEOUT);
        let mut answers = (self.cluster.urls.iter()).map(|url| self.cluster.send_to(url, &request));
        let answer = answers.find_map(Result::ok).context("no one answers")?;
        let nodes = list(&answer["nodes"]);
        let stewards = nodes.iter().filter(|it| it["directory"] == true).cloned();
        let stewards: Vec<Member> = serde_json::from_value(stewards.collect())?;

        let own = &self.known.member;
        let row = nodes.iter().find(|it| it["id"] == own.id.0);
        if let Some(row) = row.filter(|it| it["peer"] == own.peer) {
            return self.learn_duty(row);
        }
        if stewards.iter().all(|it| self.known.stewards.contains(it)) {
            ensure!(
                row.is_none(),
                "the voters' new addresses may have yet to be listed"
            );
            return Ok(());
        }
        tracing::warn!(
            "this node is not listed at its address; starting again to ask the directory's voters"
        );
        self.known.stewards = stewards;
        self.known.save(&self.data)?;
        start_again()
    }

    /// A node that already serves is not stopped for its flags, now or at its next start.
    fn learn_duty(&mut self, row: &Value) -> Result<()> {
        if self.known.duty.is_some() {
            return Ok(());
        }
        let listed = Duty::deserialize(&row["duty"])?;
        match check_duty(listed, &self.own) {
            Err(error) if self.own.duty != Duty::Votes => tracing::error!("{error}"),
            _ => {
                self.known.duty = Some(listed);
                self.known.save(&self.data)?;
            }
        }
        Ok(())
    }

    fn review(&mut self) -> Result<()> {
        let (own, mut cluster) = (self.member(), self.cluster.clone());
        // Those in `cluster.urls` are shown the owner's token.
        let others = self.known.others.iter().map(|it| it.url.clone());
        let untrusted = (self.known.untrusted.clone()).unwrap_or_else(|| others.clone().collect());
        (cluster.urls).extend(others.filter(|it| !untrusted.contains(it)));
        cluster.urls.push(own.url.clone());
        cluster.urls.sort();
        cluster.urls.dedup();
        let first = [&cluster.urls[..], &untrusted[..]].concat();
        let (survey, urls) = survey_from(&cluster, first, &own.name, |_, _| {})?;
        let Some(newest) = survey.0.iter().max_by_key(|it| it.stamp) else {
            return Ok(());
        };

        // An accepted loss can bring back a lower id. That is no reason to give up this one's log.
        let is_successor = |it: &&Member| {
            (&it.name, &it.url, &it.peer) == (&own.name, &own.url, &own.peer) && it.id > own.id
        };
        if let Some(listed) = newest.nodes.iter().find(is_successor)
            && Some(newest.stamp) > self.known.as_of
        {
            let (old, new) = (own.id, listed.id);
            ensure!(
                !urls.contains_key(&new),
                "another machine runs as node {new}"
            );
            tracing::warn!("an old listing gave this node the id {old}; starting again as {new}");
            let others = newest.nodes.iter().map(|it| it.url.clone());
            let known = Known {
                member: Member { id: new, ..own },
                duty: None,
                as_of: Some(newest.stamp),
                former: Some(old),
                others: newest.nodes.clone(),
                untrusted: Some(others.filter(|it| !cluster.urls.contains(it)).collect()),
                stewards: Vec::new(),
            };
            known.save(&self.data)?;
            return start_again();
        }

        let request = Request::get("nodes").within(CONFIRM_TIMEOUT);
        let fresh = cluster.send_to(&urls[&newest.node], &request);
        if fresh.is_ok_and(|it| list(&it["nodes"]).iter().any(|it| it["id"] == own.id.0)) {
            self.known.as_of = None;
            self.known.save(&self.data)?;
        }
        Ok(())
    }
}

fn join(cluster: &Cluster, own: &Newcomer) -> Result<Known> {
    let mut answer = ask_to_join(cluster, own)?;
    let row = (list(&answer["nodes"]).iter()).find(|it| it["name"] == own.name);
    let duty = row.map(|it| Duty::deserialize(&it["duty"])).transpose()?;
    // An old listing may be of an earlier node with this name, and must not keep a voter out.
    let duty = duty.filter(|_| answer["as_of"].is_null() || own.duty != Duty::Votes);
    duty.map_or(Ok(()), |listed| check_duty(listed, own))?;
    let readers = (list(&answer["nodes"]).iter())
        .filter(|it| it["duty"] != json!(Duty::Votes) && it["name"] != own.name);
    let untrusted = readers
        .filter_map(|it| it["url"].as_str().map(str::to_owned))
        .collect();
    let mut others: Vec<Member> = serde_json::from_value(answer["nodes"].take())?;
    let member = others.extract_if(.., |it| it.name == own.name).next();
    Ok(Known {
        member: member.context("this node was retired as it joined")?,
        duty,
        as_of: serde_json::from_value(answer["as_of"].take())?,
        former: None,
        others,
        untrusted: Some(untrusted),
        stewards: Vec::new(),
    })
}

fn check_duty(listed: Duty, own: &Newcomer) -> Result<()> {
    let how = match listed {
        Duty::Votes => "to vote",
        Duty::Reads => "with --reader",
        Duty::ReadsEveryWorld => "with --every-world",
    };
    ensure!(
        listed == own.duty,
        "node {} joined {how}, and its flags now say otherwise. To change its duty, retire it and \
         let it join again with an empty folder",
        own.name
    );
    Ok(())
}

/// Has a reader listed, on its behalf. It cannot review its id, so the directory must vouch for that.
pub(crate) fn list_reader(cluster: &Cluster, reader: &Newcomer) -> Result<Member> {
    let answer = ask_to_join(cluster, reader)?;
    ensure!(answer["as_of"].is_null(), "the directory is down");
    let row = (list(&answer["nodes"]).iter()).find(|it| it["name"] == reader.name);
    let row = row.context("it was retired as it joined")?;
    ensure!(
        row["duty"] != json!(Duty::Votes),
        "it is listed as a node that votes"
    );
    if reader.duty == Duty::ReadsEveryWorld {
        check_duty(Duty::deserialize(&row["duty"])?, reader)?;
    }
    Ok(serde_json::from_value(row.clone())?)
}

/// Each request says how many retirements it knows of, so one that is held up cannot undo this node's own.
fn ask_to_join(cluster: &Cluster, own: &Newcomer) -> Result<Value> {
    let body = json!({"url": own.url, "peer": own.peer, "duty": own.duty}).to_string();
    let mut known = 0;
    loop {
        let path = format!("nodes/{}?retirements={known}", own.name);
        let refusal = match cluster.send(&Request::put(path, body.clone())) {
            Err(refusal) if refusal.is_malformed() => refusal,
            answer => return Ok(answer?),
        };
        let listed = cluster.send(&Request::get("nodes"))?["retirements"].as_u64();
        known = listed.filter(|&it| it != known).ok_or(refusal)?;
    }
}

/// A log belongs to one id. Snapshots that outlive it are dealt with as after any loss of the log.
fn set_log_aside(data: &Path, former: NodeId) -> Result<()> {
    ensure!(holder(data)?.is_none(), "{} is in use", data.display());
    for entry in fs::read_dir(data)?.collect::<Result<Vec<_>, _>>()? {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("log-") {
            fs::rename(entry.path(), data.join(format!("retired-{former}-{name}")))?;
        }
    }
    Ok(sync_folder(data)?)
}

/// A damaged file counts as absent. The log says whose the folder is, so it cannot pass to another node.
fn read(path: &Path) -> Result<Option<Known>> {
    match fs::read(path) {
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if is_damage(&error) => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

impl Known {
    /// The file is whole or absent. If it is absent, joining again gives the same answer.
    fn save(&self, data: &Path) -> Result<()> {
        let write = || {
            reprise_server::create_durably(&std::path::absolute(data)?)?;
            let draft = data.join(format!("{FILE}.new"));
            let mut file = File::create(&draft)?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.sync_all()?;
            fs::rename(&draft, data.join(FILE))?;
            anyhow::Ok(sync_folder(data)?)
        };
        write().with_context(|| format!("cannot write {}", data.join(FILE).display()))
    }
}
