//! Shards whose parts run whatever they are mailed.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use super::*;
use crate::limits::{LONGEST_SHARD_WAIT, SHARD_OVERRUN, SHARD_REVIEW};
use crate::runtime::mailbox::Mailbox;
use crate::runtime::reactor::Reactor;

const PATIENCE: Duration = Duration::from_secs(60);

type Work = Box<dyn FnOnce() + Send>;

/// Its reactor, its mail, and when it last looked at its sockets.
struct Worker(Reactor<Work>, Vec<Work>, Arc<Mutex<Instant>>);

impl Part for Worker {
    fn handle(&self) -> io::Result<Handle> {
        self.0.handle()
    }

    fn wait(&mut self, deadline: Option<Moment>) -> io::Result<()> {
        self.0.wait(deadline, &mut Vec::new(), &mut self.1)?;
        *self.2.lock() = Instant::now();
        Ok(())
    }

    fn run(&mut self) -> Result<()> {
        self.0.collect(&mut self.1);
        self.1.drain(..).for_each(|work| work());
        Ok(())
    }

    fn deadline(&self) -> Option<Moment> {
        None
    }
}

struct Rig {
    shards: Arc<Shards>,
    looks: [Arc<Mutex<Instant>>; 3],
    mailboxes: Vec<Arc<Mailbox<Work>>>,
    pool: Pool,
    failures: mpsc::Receiver<anyhow::Error>,
}

impl Rig {
    fn start() -> Self {
        let reactors = [(); 3].map(|()| Reactor::new().unwrap());
        let mailboxes = reactors.iter().map(Reactor::mailbox).collect();
        let workers = reactors.map(|it| Worker(it, Vec::new(), Arc::new(Instant::now().into())));
        let looks = workers.each_ref().map(|it| it.2.clone());
        let parts = workers.map(|it| Box::new(it) as Box<dyn Part>);
        let ((sender, failures), node) = (mpsc::channel(), Arc::new(WaitingWrites::new(2)));
        let on_failure = move |it| _ = sender.send(it);
        let shards = Shards::start(parts.into(), node, Cores::default(), on_failure).unwrap();
        Self {
            shards,
            looks,
            mailboxes,
            pool: Pool::with_stand_ins("test", 1, 1 << 20).unwrap(),
            failures,
        }
    }

    fn post(&self, part: usize, work: impl FnOnce() + Send + 'static) {
        self.mailboxes[part].post([Box::new(work) as Work]);
    }

    fn post_turn(&self, part: usize, task: impl FnMut() -> bool + Send + 'static) {
        let (task, pool) = (Box::new(task), self.pool.clone());
        self.mailboxes[part].post_turn(Turn { task, pool });
    }

    /// Keeps a part busy for so long, and says which thread ran it.
    fn occupy(&self, part: usize, time: Duration) -> ThreadId {
        let (sender, receiver) = mpsc::channel();
        self.post(part, move || {
            thread::sleep(time);
            sender.send(thread::current().id()).unwrap();
        });
        receiver.recv_timeout(PATIENCE).unwrap()
    }

    fn share_a_thread(&self, work: Duration) -> bool {
        let threads = [0, 1, 2].map(|part| self.occupy(part, work));
        threads == [threads[0]; 3]
    }
}

fn eventually(mut condition: impl FnMut() -> bool) {
    let give_up_at = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < give_up_at);
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn parts_split_under_load_and_merge_when_it_has_passed() {
    let rig = Rig::start();
    for _ in 0..2 {
        eventually(|| rig.share_a_thread(Duration::ZERO));
        eventually(|| !rig.share_a_thread(Duration::from_millis(10)));
    }
}

#[test]
fn a_full_replicator_makes_pressure_only_while_no_core_is_idle() {
    let rig = Rig::start();
    let node = &rig.shards.node;
    node.set_batching(true);
    for has_idle_cores in [false, true] {
        node.set_idle_cores(has_idle_cores);
        eventually(|| {
            rig.occupy(0, SHARD_REVIEW);
            node.pressure().percent() == if has_idle_cores { 0 } else { 100 }
        });
    }
}

#[test]
fn a_brief_turn_runs_on_the_thread_of_its_part() {
    let rig = Rig::start();
    eventually(|| {
        let (sender, receiver) = mpsc::channel();
        rig.post_turn(1, move || sender.send(thread::current().id()).is_err());
        receiver.recv_timeout(PATIENCE).unwrap() == rig.occupy(1, Duration::ZERO)
    });
}

#[test]
fn a_turn_that_leaves_a_little_to_do_keeps_its_thread_and_one_with_a_backlog_does_not() {
    let rig = Rig::start();
    let threads_of_two_turns = |length| {
        let ((sender, receiver), mut turns) = (mpsc::channel(), 0);
        rig.post_turn(1, move || {
            thread::sleep(length);
            turns += 1;
            sender.send(thread::current()).is_ok() && turns < 2
        });
        let is_pools = |it: thread::Thread| it.name() == Some("test");
        [(); 2].map(|()| is_pools(receiver.recv_timeout(PATIENCE).unwrap()))
    };

    eventually(|| threads_of_two_turns(Duration::ZERO) == [false, false]);
    assert!(threads_of_two_turns(EXECUTOR_SLICE)[1]);
}

#[test]
fn turns_that_never_end_hold_up_neither_the_parts_nor_other_turns() {
    let (rig, gate) = (Rig::start(), Arc::new(Mutex::new(())));
    let (shut, (sender, receiver)) = (gate.lock(), mpsc::channel());
    for _ in 0..10 {
        let (gate, stuck, brief) = (gate.clone(), sender.clone(), sender.clone());
        rig.post_turn(1, move || {
            drop(gate.lock());
            stuck.send("stuck").is_err()
        });
        rig.post_turn(1, move || brief.send("brief").is_err());
        assert_eq!(receiver.recv_timeout(PATIENCE), Ok("brief"));
        rig.share_a_thread(Duration::ZERO);
    }

    drop((shut, sender));
    assert_eq!(receiver.iter().count(), 10);
}

#[test]
fn on_a_node_that_batches_a_turn_loses_its_shard_for_running_long_but_not_for_a_short_wait() {
    let rig = Rig::start();
    rig.shards.node.set_batching(true);
    // Says whether the turn's part was run before the turn ended, which takes another thread.
    let is_relieved_of = |turn: fn(&AtomicBool)| {
        let ((sender, receiver), part) = (mpsc::channel(), rig.mailboxes[1].clone());
        rig.post_turn(1, move || {
            let has_run = Arc::new(AtomicBool::new(false));
            let flag = has_run.clone();
            part.post([Box::new(move || flag.store(true, SeqCst)) as Work]);
            turn(&has_run);
            sender.send(has_run.load(SeqCst)).is_err()
        });
        receiver.recv_timeout(PATIENCE).unwrap()
    };

    eventually(|| !is_relieved_of(|_| thread::sleep(LONGEST_SHARD_WAIT * 3 / 4)));
    assert!(is_relieved_of(|has_run| while !has_run.load(SeqCst) {}));
    assert!(is_relieved_of(
        |has_run| eventually(|| has_run.load(SeqCst))
    ));
}

#[test]
fn a_gateway_that_is_stuck_does_not_hold_up_the_replicator() {
    let (rig, (release, released)) = (Rig::start(), mpsc::channel::<()>());
    let (begin, begun) = mpsc::channel();
    rig.post(1, move || {
        begin.send(()).unwrap();
        _ = released.recv();
    });
    begun.recv_timeout(PATIENCE).unwrap();

    rig.occupy(0, Duration::ZERO);
    drop(release);
    eventually(|| rig.share_a_thread(Duration::ZERO));
}

#[test]
fn no_mail_is_lost_or_overtaken_while_parts_change_threads() {
    let (rig, (sender, receiver)) = (Rig::start(), mpsc::channel());
    for number in 0..3000 {
        let sender = sender.clone();
        rig.post(2, move || sender.send(number).unwrap());
        match number % 1000 {
            0..20 => _ = rig.share_a_thread(Duration::from_millis(4)),
            _ => thread::sleep(Duration::from_micros(500)),
        }
    }
    assert!((0..3000).all(|it| receiver.recv_timeout(PATIENCE) == Ok(it)));
}

#[test]
fn a_shard_that_is_summoned_as_it_joins_another_leaves_no_summons_to_keep_that_awake() {
    let rig = Rig::start();
    let (shards, inbox) = (&rig.shards, &rig.mailboxes[1]);
    eventually(|| {
        rig.occupy(1, SHARD_OVERRUN * 10);
        thread::sleep(SHARD_OVERRUN * 3);
        let mut listed = shards.listed.lock();
        if !listed.contains_key(&1) {
            return false;
        }

        // Its review comes to wait for the list, and then finds room in the first shard.
        let (release, released) = mpsc::channel::<()>();
        rig.post(0, move || _ = released.recv());
        thread::sleep(SHARD_REVIEW * 3);
        listed.entry(0).and_modify(|it| it.load = -10.0);
        inbox.summon();
        drop(listed);
        eventually(|| !shards.listed.lock().contains_key(&1));
        drop(release);
        true
    });
    assert!(!inbox.take_summons());
}

#[test]
fn a_part_that_was_held_up_looks_at_its_sockets_before_it_runs() {
    let (rig, (sender, receiver)) = (Rig::start(), mpsc::channel());
    eventually(|| rig.share_a_thread(Duration::ZERO));
    let (gateway, look) = (rig.mailboxes[1].clone(), rig.looks[1].clone());
    let posted_at = Instant::now();
    rig.post(0, move || {
        thread::sleep(SHARD_OVERRUN * 10);
        gateway.post([Box::new(move || sender.send(*look.lock()).unwrap()) as Work]);
    });
    assert!(receiver.recv_timeout(PATIENCE).unwrap() > posted_at);
}

#[test]
fn a_part_that_panics_is_reported() {
    let rig = Rig::start();
    rig.post(2, || panic!("a broken invariant"));
    let failure = rig.failures.recv_timeout(PATIENCE).unwrap();
    assert_eq!(failure.to_string(), "a broken invariant");
}
