//! Load on worlds that run `mischief`, which knows at every moment what they must hold.
//!
//! Each member bumps a tally of its own, several calls at a time. The nth call must return n, so one
//! that is lost, repeated or out of order shows at once.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use mischief::people::Tally;
use reprise_client::{Client, Core, Verdict};
use reprise_types::ErrorCode;
use serde_json::json;
use tokio::task::JoinHandle;

use super::player::RUNTIME;
use super::{NODES, Player, Stage, finish, wait_until};

const CALLS_IN_FLIGHT: usize = 4;
/// How many calls of each member count as progress. More than can have been under way before.
const PROGRESS: u64 = 25;

pub(crate) struct Crowd {
    members: Vec<Member>,
    flags: Arc<Flags>,
}

#[derive(Default)]
struct Flags {
    is_over: AtomicBool,
    /// Whether a call was refused because its world had more work than time.
    was_shed: AtomicBool,
}

struct Member {
    world: &'static str,
    name: String,
    player: Player,
    acknowledged: Arc<AtomicU64>,
    /// It ends early only by a panic, at a wrong answer.
    work: RefCell<JoinHandle<()>>,
}

/// What a crowd was told has been done.
pub(crate) struct Tallies(Vec<(&'static str, String, u64)>);

impl Crowd {
    /// Two members for each world and node, who start at that node if it is running.
    pub(crate) fn gather(stage: &Stage) -> Self {
        let nodes: Vec<_> = stage.running().flat_map(|node| [node; 2]).collect();
        Self::gather_at(stage, &stage.worlds, &nodes)
    }

    /// A member for each of these worlds and nodes, whether or not the node holds the world.
    pub(crate) fn gather_at(stage: &Stage, worlds: &[&'static str], nodes: &[usize]) -> Self {
        let flags = Arc::<Flags>::default();
        let mut members = Vec::new();
        for world in worlds {
            for &node in nodes {
                let player = Player::connect(&stage.guest_at(node), world);
                members.push(Member::start(world, player, flags.clone()));
            }
        }
        let crowd = Self { members, flags };
        crowd.make_progress();
        crowd
    }

    /// Waits until everyone has had calls answered that were made after this began.
    #[track_caller]
    pub(crate) fn make_progress(&self) {
        let goal = |member: &Member| member.acknowledged.load(SeqCst) + PROGRESS;
        let goals: Vec<_> = self.members.iter().map(goal).collect();
        for (member, goal) in self.members.iter().zip(goals) {
            wait_until(&format!("progress in {}", member.world), || {
                if member.work.borrow().is_finished() {
                    finish(&mut *member.work.borrow_mut()).unwrap();
                }
                member.acknowledged.load(SeqCst) >= goal
            });
        }
    }

    /// Waits for the calls that are under way, and leaves.
    pub(crate) fn disperse(self) -> Tallies {
        self.flags.is_over.store(true, SeqCst);
        Tallies(self.members.into_iter().map(Member::leave).collect())
    }

    /// As [`Self::disperse`], for bystanders, none of whose calls may have been shed.
    #[track_caller]
    pub(crate) fn disperse_unharmed(self) -> Tallies {
        let flags = self.flags.clone();
        let tallies = self.disperse();
        assert!(!flags.was_shed.load(SeqCst), "a bystander's call was shed");
        tallies
    }
}

impl Member {
    fn start(world: &'static str, player: Player, flags: Arc<Flags>) -> Self {
        let name = player.identity.to_string();
        player.watch(&[&format!("SELECT * FROM tally WHERE name = '{name}'")]);
        let acknowledged = Arc::new(AtomicU64::new(0));
        let client = player.client.clone();
        let work = RUNTIME.spawn(bump(client, name.clone(), acknowledged.clone(), flags));
        Self {
            world,
            name,
            player,
            acknowledged,
            work: RefCell::new(work),
        }
    }

    fn leave(self) -> (&'static str, String, u64) {
        finish(self.work.into_inner()).unwrap();
        finish(self.player.client.close());
        self.player.assert_never_went_back();
        (self.world, self.name, self.acknowledged.load(SeqCst))
    }
}

async fn bump(client: Client, name: String, count: Arc<AtomicU64>, flags: Arc<Flags>) {
    let mut calls = VecDeque::new();
    loop {
        while calls.len() < CALLS_IN_FLIGHT && !flags.is_over.load(SeqCst) {
            calls.push_back(client.call("bump", &(name.clone(),)));
        }
        let Some(call) = calls.pop_front() else {
            return;
        };
        let (verdict, expected) = (call.await, count.load(SeqCst) + 1);
        // A busy machine may shed calls. If this one has run after all, the next will show it.
        if let Verdict::Refused(error) = &verdict
            && error.code == ErrorCode::Overloaded
            && error.message.contains("more work than time")
        {
            flags.was_shed.store(true, SeqCst);
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        }
        assert_eq!(verdict.value(), Some(expected), "{verdict}");

        let tallies = |core: &Core| core.cache().table("tally").unwrap().rows::<Tally>();
        let seen = client.read(tallies).await.unwrap().unwrap();
        assert!(seen[0].count >= expected, "a reply came before its effect");
        count.store(expected, SeqCst);
    }
}

impl Tallies {
    /// Checks that every copy holds exactly these.
    #[track_caller]
    pub(crate) fn assert_kept(&self, stage: &Stage) {
        stage.settle();
        self.assert_kept_by(stage, &NODES);
    }

    #[track_caller]
    pub(crate) fn assert_kept_by(&self, stage: &Stage, nodes: &[usize]) {
        self.assert_kept_where(stage, |_| nodes.to_vec());
    }

    /// Checks each world on the nodes that `holders` names for it.
    #[track_caller]
    pub(crate) fn assert_kept_where(&self, stage: &Stage, holders: impl Fn(&str) -> Vec<usize>) {
        for (world, name, count) in &self.0 {
            let sql = format!("SELECT count FROM tally WHERE name = '{name}'");
            for node in holders(world) {
                let rows = stage.rows_from([node], world, &sql);
                assert_eq!(rows, json!([{"count": count}]), "{world} on node {node}");
            }
        }
    }
}
