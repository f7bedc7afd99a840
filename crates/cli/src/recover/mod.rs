//! `reprise node lost` and `reprise recover`: an operator's word that something is gone.
//!
//! The directory may be down, and any one node's directory snapshot out of date. So both begin by asking every node.

mod account;
mod directory;
mod horizon;
mod lost;
mod revival;
mod stale_logs;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use reprise_node::survey::{DIRECTORY_NAME, Inventory, Survey, Verdict};
use reprise_types::membership::EntryId;
use reprise_types::{ErrorCode, Escaped, NodeId, WorldId};
use serde_json::{Value, json};

use self::account::{Account, Backups};
use self::directory::DirectoryLoss;
pub(crate) use self::lost::{Lost, Readmit};
use crate::api::{Cluster, Refusal, Request, Target};
use crate::backup::peers::Records;
use crate::output::{Output, list};

/// An empty node learns of its worlds only once the directory is back, and they may then stop in turn.
const WATCH: Duration = Duration::from_secs(3);
const WATCH_POLL: Duration = Duration::from_millis(250);
/// A node that takes longer has not answered.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long to wait for copies that are still reading their disks, or need more than one order.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The routes of the two orders.
const CUT_BACK: &str = "cut-back";
const ACCEPT_LOSS: &str = "accept-loss";
/// Why a cluster that knows of only one voter needs the operator's word.
const UNKNOWN_VOTERS: &str = "the nodes that answered know of only one voter, and may have forgotten others \
    that hold acknowledged writes; if the cluster has ever had another, start it and accept no loss; if it has \
    had none, or each is gone for good, add --no-other-voters";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise recover --dry-run --archive s3://studio/reprise
  reprise recover --accept-loss
  reprise recover --accept-loss --only meadow
  reprise recover --accept-loss --only '(directory)'")]
pub(crate) struct Recover {
    /// Go on from the best log that is left, though it may lack acknowledged writes
    #[arg(long, required_unless_present = "dry_run")]
    accept_loss: bool,
    /// Say what each stopped world would keep and give up, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Go on even where nothing is left of a world, not even its module
    #[arg(long)]
    allow_empty: bool,
    /// In a cluster with one voter: it has never had another, or every other is gone for good
    #[arg(long)]
    no_other_voters: bool,
    /// The archive to compare each world with: a folder, or s3://BUCKET/PREFIX [default: the nodes' folder, if
    /// this machine has it]
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: Option<String>,
    /// Leave every other world stopped
    #[arg(long, value_name = "WORLD")]
    only: Option<String>,
    /// The same for several, which is what `reprise node lost` wants.
    #[arg(skip)]
    among: Option<BTreeSet<String>>,
    #[command(flatten)]
    cluster: Cluster,
}

/// One world in one survey.
struct Stopped<'a> {
    survey: &'a Survey,
    urls: &'a BTreeMap<NodeId, String>,
    world: WorldId,
    name: &'a str,
}

/// What has come of the surveys so far.
#[derive(Default)]
struct Progress {
    /// The worlds that have taken an order.
    revived: BTreeSet<String>,
    /// What each world lacked at the last survey.
    stopped: BTreeMap<String, String>,
    accounts: BTreeMap<String, Account>,
    /// What goes with the directory, if that has an account.
    directory: Option<Result<DirectoryLoss>>,
    /// Whether the last survey found something to wait for.
    is_waiting: bool,
    /// Whether an order was held back for want of `--no-other-voters`.
    may_have_unknown_voters: bool,
}

impl Progress {
    /// Brings a world's account up to date. It has none if no node has a copy.
    fn account(&mut self, stopped: &Stopped<'_>, backups: &mut Backups) -> Option<&Account> {
        let forecast = stopped.survey.forecast(stopped.world)?;
        if stopped.world == WorldId::DIRECTORY && self.directory.is_none() {
            self.directory = Some(DirectoryLoss::foresee(backups.bucket(), stopped.survey));
        }
        let account = (self.accounts.entry(stopped.name.to_owned()))
            .or_insert_with(|| Account::new(stopped.name, forecast, stopped.survey, backups));
        account.update(forecast, stopped.survey);
        Some(account)
    }
}

impl Recover {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        self.report(self.attempt()?, output)
    }

    fn attempt(&self) -> Result<Progress> {
        let (began, mut news_at) = (Instant::now(), Instant::now());
        let (mut progress, mut backups) = (Progress::default(), None);
        while news_at.elapsed() < WATCH {
            let mut failures = BTreeMap::new();
            let note = |url: &str, failure| _ = failures.insert(url.to_owned(), failure);
            let (survey, urls) = survey_from(&self.cluster, self.cluster.urls.clone(), "", note)?;
            if progress.revived.is_empty() {
                self.check(&survey, &failures)?;
            }
            let backups =
                backups.get_or_insert_with(|| Backups::open(self.archive.as_deref(), &survey));
            let revived = progress.revived.len();
            (progress.stopped, progress.is_waiting) = (BTreeMap::new(), false);
            if let Some(Ok(loss)) = &mut progress.directory
                && progress.revived.contains(DIRECTORY_NAME)
            {
                if survey.judge(WorldId::DIRECTORY) == Verdict::Serves {
                    loss.close_again(&self.cluster);
                }
                // No later run would know of them.
                progress.is_waiting = loss.has_worlds_to_close();
            }
            let is_shown = |it: &(WorldId, &str)| it.0 == WorldId::DIRECTORY || self.concerns(it.1);
            for (world, name) in survey.worlds().filter(is_shown) {
                let stopped = Stopped {
                    survey: &survey,
                    urls: &urls,
                    world,
                    name,
                };
                if let Some(lack) = self.attend(&stopped, &mut progress, backups) {
                    progress.stopped.insert(name.to_owned(), lack);
                }
            }
            if progress.revived.len() > revived || progress.is_waiting && began.elapsed() < TIMEOUT
            {
                news_at = Instant::now();
            }
            thread::sleep(WATCH_POLL);
        }
        Ok(progress)
    }

    /// Takes one world's next step. Returns what it still lacks, unless it serves.
    fn attend(
        &self,
        stopped: &Stopped<'_>,
        progress: &mut Progress,
        backups: &mut Backups,
    ) -> Option<String> {
        let &Stopped {
            survey,
            world,
            name,
            ..
        } = stopped;
        let (verb, node, last) = match survey.judge(world) {
            Verdict::Serves => return None,
            Verdict::Lacks(_)
                if self.dry_run && self.concerns(name) && survey.awaits_directory(world) =>
            {
                progress.account(stopped, backups);
                return Some("it waits for the directory".to_owned());
            }
            Verdict::Lacks(lack) => {
                // What it has given up is known only once it serves, and other worlds may be waiting for it.
                progress.is_waiting |= progress.revived.contains(name);
                return Some(lack);
            }
            _ if !self.concerns(name) => {
                return Some(format!(
                    "it has stopped too, and an empty node needs it to find its worlds; run this with \
                     --only '{name}'"
                ));
            }
            Verdict::AwaitNode(node) => {
                progress.is_waiting = true;
                return Some(format!(
                    "node {} is still loading; run this again",
                    survey.name(node)
                ));
            }
            Verdict::CutBack(node, last) => (CUT_BACK, node, last),
            Verdict::Stand(node, last) => (ACCEPT_LOSS, node, last),
        };

        let needs_word = survey.may_have_unknown_voters() && !self.no_other_voters;
        progress.may_have_unknown_voters |= needs_word;
        let account = progress.account(stopped, backups);
        if account.is_some_and(|it| self.is_held_back(it)) {
            return Some(
                "nothing would be left of it; restore it from a backup, or add --allow-empty"
                    .to_owned(),
            );
        } else if self.dry_run || needs_word {
            return Some("its loss has not been accepted".to_owned());
        }

        let EntryId { epoch, index } = last;
        let order = |more: &str| {
            let path = format!("{verb}?world={world}&epoch={epoch}&index={index}{more}");
            (self.cluster).send_to(&stopped.urls[&node], &Request::post(path, ""))
        };
        let horizon = account.filter(|_| verb == ACCEPT_LOSS).map(|it| it.horizon);
        let answer = match order(&horizon::parameters(horizon.unwrap_or_default())) {
            // A node of an earlier release does not know those parameters.
            Err(refusal) if refusal.is_malformed() => order(""),
            answer => answer,
        };
        if answer.is_ok_and(|it| !list(&it["worlds"]).is_empty()) {
            progress.revived.insert(name.to_owned());
            progress.is_waiting = true;
        }
        let node = survey.name(node);
        if verb == CUT_BACK {
            return Some(format!(
                "node {node} has a log that cannot be run; run this again"
            ));
        }
        progress.is_waiting |= self.provide_second_copy(survey, world, name);
        Some(format!(
            "node {node} has the best log, and reaches no second copy; start a lost voter's node on an \
             empty folder, and declare any other lost again"
        ))
    }

    fn is_held_back(&self, account: &Account) -> bool {
        account.keeps_nothing() && !self.allow_empty
    }

    /// An entry must be on two disks, so a world that has one copy left is given a read copy, on the node
    /// with the fewest. Returns whether a second is on its way.
    fn provide_second_copy(&self, survey: &Survey, world: WorldId, name: &str) -> bool {
        let has_copy = |node: &&Inventory| node.copies.iter().any(|it| it.world == world);
        let is_alone = survey.0.iter().filter(has_copy).count() == 1;
        if !is_alone || survey.judge(WorldId::DIRECTORY) != Verdict::Serves {
            return false;
        }
        let ask = |path: String| self.cluster.send(&Request::get(path));
        let path = format!("worlds/{name}/copies");
        let (Ok(copies), Ok(nodes)) = (ask(path.clone()), ask("nodes".to_owned())) else {
            return false;
        };
        let has_answered = |node: &&Value| survey.0.iter().any(|it| node["id"] == it.node.0);
        let is_listed =
            |node: &&Value| (list(&copies["copies"]).iter()).any(|it| it["node"] == node["name"]);
        let (holders, others): (Vec<_>, Vec<_>) =
            (list(&nodes["nodes"]).iter().filter(has_answered)).partition(is_listed);
        let others = others.into_iter().filter(|it| it["duty"] == "votes");
        let best = others.min_by_key(|it| (it["draining"] == true, it["copies"].as_u64()));
        let add = |node| {
            self.cluster
                .send(&Request::put(format!("{path}/{node}"), ""))
        };
        holders.len() > 1
            || (best.and_then(|it| it["name"].as_str())).is_some_and(|it| add(it).is_ok())
    }

    fn concerns(&self, world: &str) -> bool {
        self.only.as_ref().is_none_or(|only| only == world)
            && self.among.as_ref().is_none_or(|all| all.contains(world))
    }

    /// Why a node that is running is missing from a survey. Nothing, if it may well be gone.
    fn obstacle(&self, url: &str, failure: &Refusal) -> Option<String> {
        if failure.is(ErrorCode::Unauthenticated) || failure.is_forbidden() {
            return Some(format!("it refused: {failure}"));
        }
        (failure.is_unasked() && self.cluster.probe(url, SURVEY_TIMEOUT))
            .then(|| "it was not asked, since no node that votes and answers lists it".to_owned())
    }

    fn check(&self, survey: &Survey, failures: &BTreeMap<String, Refusal>) -> Result<()> {
        let running = String::from_iter(survey.silent().iter().filter_map(|node| {
            let obstacle = self.obstacle(&node.url, failures.get(&node.url)?)?;
            let (name, url) = (Escaped(&node.name), Escaped(&node.url));
            Some(format!("\nnode {name} is running at {url}, but {obstacle}"))
        }));
        ensure!(
            running.is_empty(),
            "nothing was changed, since these may have what the others lack:{running}\n\
             if you trust one with your token, add it to --url; never add a confined reader"
        );
        let silent = BTreeSet::from_iter(survey.silent().iter().map(|it| it.name.clone()));
        ensure!(
            silent.is_empty(),
            "nothing was changed: no answer from {}, which may have what the others lack; start each, or if \
             it is gone for good run `reprise node lost` with its name",
            joined(&silent)
        );
        ensure!(
            survey.worlds().any(|it| self.concerns(it.1)),
            "nothing was changed: no node lists that world"
        );
        Ok(())
    }

    fn report(&self, progress: Progress, output: Output) -> Result<()> {
        let Progress {
            revived,
            stopped,
            mut accounts,
            directory,
            may_have_unknown_voters,
            ..
        } = progress;
        // A world may have come back by itself, when a node with a better disk did.
        accounts.retain(|name, _| revived.contains(name) || stopped.contains_key(name));
        let line = |(world, lack)| format!("\n{world} does not serve yet: {lack}");
        let mut lacks: String = stopped.iter().map(line).collect();
        if may_have_unknown_voters && !stopped.is_empty() {
            lacks = format!("{lacks}\n{UNKNOWN_VOTERS}");
        }
        let is_held_back =
            |(name, it): &(&String, &Account)| stopped.contains_key(*name) && self.is_held_back(it);
        let held_back =
            BTreeSet::from_iter(accounts.iter().filter(is_held_back).map(|it| it.0.clone()));
        if revived.is_empty() && held_back.is_empty() && !self.dry_run {
            ensure!(lacks.is_empty(), "nothing was changed{lacks}");
            bail!("nothing was changed: no world has stopped");
        }

        let compare = || {
            accounts
                .values_mut()
                .for_each(Account::find_archived_position);
            let directory = directory.filter(|_| accounts.contains_key(DIRECTORY_NAME));
            directory.map(|it| it?.find_unlisted())
        };
        let directory = output.during("comparing with the archive", compare);
        let records = LazyCell::new(|| Records::or_none(&self.cluster));
        for (name, account) in accounts
            .iter_mut()
            .filter(|it| !stopped.contains_key(it.0) && it.0 != DIRECTORY_NAME)
        {
            account.ask_peers(&Target::named(name.clone(), self.cluster.clone()), &records);
        }
        let losses = Value::from_iter(accounts.iter().map(|(name, it)| (name, it.json())));
        let mut json = json!({"worlds": revived, "stopped": stopped, "losses": losses, "dry_run": self.dry_run});
        let (shown, given_up) = directory
            .as_ref()
            .map(DirectoryLoss::describe)
            .unwrap_or_default();
        json["directory"] = shown;
        output.show(&json, || {
            let mut text = String::from_iter(accounts.iter().map(|(name, it)| it.text(name) + "\n"));
            text += &match (revived.is_empty(), stopped.is_empty()) {
                (true, true) => "nothing was changed: no world has stopped".to_owned(),
                (true, false) => "nothing was changed".to_owned(),
                (false, _) => format!("going on with what is left of {}", joined(&revived)),
            };
            if revived.contains(DIRECTORY_NAME) {
                text += "\nevery issued token has been revoked, since the directory may have forgotten a revocation";
            } else if self.dry_run && accounts.contains_key(DIRECTORY_NAME) {
                text += "\naccepting the directory's loss revokes every issued token";
            }
            if accounts.contains_key(DIRECTORY_NAME) {
                text += "\na node that joined after what the directory keeps was not asked, and may have more";
            }
            text + &given_up + &lacks
        })?;
        ensure!(
            self.dry_run || held_back.is_empty(),
            "{} would lose everything, which takes --allow-empty",
            joined(&held_back)
        );
        Ok(())
    }
}

/// Asks the nodes that the operator has named, and then all but `except` of those in the newest directory snapshot that
/// any of them has. Returns the answers, and where each came from.
pub(crate) fn survey(
    cluster: &Cluster,
    except: &str,
) -> Result<(Survey, BTreeMap<NodeId, String>)> {
    survey_from(cluster, cluster.urls.clone(), except, |_, _| {})
}

/// The same, beginning with the URLs in `first`. `on_failure` is told of each URL that gives no inventory.
pub(crate) fn survey_from(
    cluster: &Cluster,
    first: Vec<String>,
    except: &str,
    mut on_failure: impl FnMut(&str, Refusal),
) -> Result<(Survey, BTreeMap<NodeId, String>)> {
    let request = Request::get("survey").within(SURVEY_TIMEOUT);
    let (mut survey, mut urls) = (Survey::default(), BTreeMap::new());
    let (mut asked, mut next) = (BTreeSet::new(), first);
    while !next.is_empty() {
        for (url, answer) in next.iter().zip(ask_each(cluster, &next, &request)) {
            let Ok(answer) = answer.map_err(|it| on_failure(url, it)) else {
                continue;
            };
            let inventory: Inventory = serde_json::from_value(answer)?;
            if urls.insert(inventory.node, url.clone()).is_none() {
                survey.0.push(inventory);
            }
        }
        if urls.is_empty() {
            // This waits for a node to start, or else says what is wrong.
            cluster.send(&request)?;
            continue;
        }
        asked.extend(next);
        let unheard = survey
            .nodes()
            .iter()
            .filter(|it| it.name != except && !urls.contains_key(&it.id));
        next = unheard
            .map(|it| it.url.clone())
            .filter(|url| !asked.contains(url))
            .collect();
    }
    Ok((survey, urls))
}

pub(crate) fn ask_each(
    cluster: &Cluster,
    urls: &[String],
    request: &Request,
) -> Vec<Result<Value, Refusal>> {
    thread::scope(|scope| {
        let ask = |url: &String| {
            let url = url.clone();
            scope.spawn(move || cluster.send_to(&url, request))
        };
        let threads: Vec<_> = urls.iter().map(ask).collect();
        Vec::from_iter(
            threads
                .into_iter()
                .map(|it| it.join().expect("asking does not panic")),
        )
    })
}

fn joined(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}

#[cfg(test)]
mod tests {
    use reprise_node::survey::{Condition, Holding};

    use super::*;

    /// Whether the command goes on watching a directory that has a primary, and is still catching up.
    fn waits_for_the_directory(mut progress: Progress) -> bool {
        let copy = Holding {
            world: WorldId::DIRECTORY,
            last: EntryId::default(),
            voters: Vec::new(),
            extent: Default::default(),
            nonce: None,
            condition: Condition::Led,
            gap: None,
            refusal: Some("this copy is catching up".to_owned()),
        };
        let survey = &Survey(vec![Inventory {
            copies: vec![copy],
            ..Inventory::default()
        }]);
        let stopped = Stopped {
            survey,
            urls: &BTreeMap::new(),
            world: WorldId::DIRECTORY,
            name: DIRECTORY_NAME,
        };
        let command = <Recover as clap::Args>::augment_args(clap::Command::new("recover"));
        let flags = command.get_matches_from(["recover", "--accept-loss", "--url=http://unused"]);
        let recover = <Recover as clap::FromArgMatches>::from_arg_matches(&flags).unwrap();

        let lack = recover.attend(&stopped, &mut progress, &mut Backups::open(None, survey));
        assert!(lack.unwrap().contains("catching up"));
        progress.is_waiting
    }

    #[test]
    fn a_world_whose_loss_has_just_been_accepted_is_watched_until_it_serves() {
        let revived = Progress {
            revived: [DIRECTORY_NAME.to_owned()].into(),
            ..Progress::default()
        };
        assert!(waits_for_the_directory(revived));
        assert!(!waits_for_the_directory(Progress::default()));
    }
}
