//! The worlds, their messages and their clusters. A step of the model is a second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use reprise_directory::{
    self as directory, Context, Duty, Filling, Ledger, Newcomer, Place, Receiver, Template, calls,
};
use reprise_past::restore::{LifeId, Rule};
use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::outside::Address;
use reprise_types::{FoundingId, Identity, Position, Revision, Timestamp, WorldId, wire};
use reprise_world::outside::{BIRTH, END};

/// The place of a life in [`Model::lives`].
pub(crate) type LifeNumber = usize;
pub(crate) type Coin = u32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub id: u64,
    pub coin: Coin,
    pub to: String,
    pub bound: Option<LifeNumber>,
}

/// A world at one position.
#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    /// By the clock of its primary.
    pub time: i64,
    pub is_open: bool,
    pub coins: BTreeSet<Coin>,
    pub outbox: Vec<Message>,
    /// Whether each message that it has taken was delivered.
    pub inbox: Arc<BTreeMap<u64, bool>>,
    pub heard: Arc<BTreeMap<LifeNumber, Position>>,
    pub newest_heard: WorldId,
    /// The life that the input which led here has dealt with, and what it heard.
    pub met: Option<(LifeNumber, Position)>,
    /// The coin that this input has touched.
    pub moved: Option<Coin>,
}

pub(crate) struct Life {
    pub name: String,
    pub cluster: usize,
    pub id: WorldId,
    /// The first life of its line, whatever the directory says.
    pub root: LifeNumber,
    pub parent: Option<(LifeNumber, usize)>,
    /// The coins that it is published with.
    pub minted: BTreeSet<Coin>,
    /// By position. It is born at 1, with no module.
    pub log: Vec<State>,
    pub skew: i64,
    /// The last position that the archive has.
    pub archived: usize,
    /// Whether the archive has its deletion, and all of its log.
    pub is_sealed: bool,
}

pub(crate) struct Cluster {
    store: Mutex<Store>,
    /// Each state of its directory, with the time. The first is at position 0.
    pub log: Vec<(i64, Tables)>,
    pub archived: usize,
    /// The first position that has not expired.
    pub floor: usize,
    pub lost_at: Option<i64>,
}

/// A rule of the nodes, for the tests that show each to be needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    Planner(Rule),
    /// Binding a message hears the receiver's birth.
    BindingHears,
    /// Reading final receipts hears the receiver's end.
    ReceiptsHear,
    /// A bound message follows its receiver's line.
    FollowsLines,
}

#[derive(Default)]
pub(crate) struct Model {
    pub now: i64,
    pub lives: Vec<Life>,
    /// The last is the present one.
    pub clusters: Vec<Cluster>,
    pub lacks: Option<Lack>,
    pub is_traced: bool,
    pub excused: BTreeSet<Coin>,
    /// Whether a message may end as unknown, since a world has been deleted without its state or a loss accepted.
    pub may_lose: bool,
    /// Counts the changes of the present directory.
    pub version: u64,
    last_message: u64,
}

pub(crate) fn nonce(life: LifeNumber) -> u64 {
    life as u64 + 1
}

pub(crate) fn number(nonce: u64) -> LifeNumber {
    nonce as usize - 1
}

pub(crate) fn founding(cluster: usize) -> FoundingId {
    FoundingId((1 << 40) + cluster as u64)
}

pub(crate) fn timestamp(seconds: i64) -> Timestamp {
    Timestamp(0) + Duration::from_secs((1_000_000 + seconds) as u64)
}

impl Life {
    pub(crate) fn end(&self) -> usize {
        self.log.len() - 1
    }

    pub(crate) fn state(&self) -> &State {
        &self.log[self.end()]
    }
}

impl Model {
    pub(crate) fn new() -> Self {
        let mut model = Self::default();
        model.found();
        model
    }

    pub(crate) fn say(&self, words: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{} {}", self.now, words());
        }
    }

    pub(crate) fn present(&mut self) -> &mut Cluster {
        self.clusters.last_mut().unwrap()
    }

    pub(crate) fn tables(&self) -> &Tables {
        &self.clusters.last().unwrap().log.last().unwrap().1
    }

    pub(crate) fn ledger(&self) -> Ledger {
        Ledger::of(self.tables(), founding(self.clusters.len() - 1))
    }

    pub(crate) fn id_of(&self, life: LifeNumber) -> LifeId {
        let (name, nonce) = (self.lives[life].name.clone(), nonce(life));
        LifeId { name, nonce }
    }

    pub(crate) fn find(&self, name: &str) -> Option<LifeNumber> {
        directory::find(self.tables(), name).map(|it| number(it.nonce))
    }

    pub(crate) fn live(&self) -> Vec<LifeNumber> {
        Vec::from_iter(directory::worlds(self.tables()).map(|it| number(it.nonce)))
    }

    pub(crate) fn found(&mut self) {
        let store = Store::new(directory::schema());
        let log = vec![(i64::MIN, store.freeze())];
        (self.clusters).push(Cluster {
            store: store.into(),
            log,
            archived: 0,
            floor: 0,
            lost_at: None,
        });
        let founder = |name: &str| Newcomer {
            name: name.into(),
            url: format!("http://{name}:1"),
            peer: format!("{name}:2"),
            duty: Duty::Votes,
        };
        self.commit(calls::found(
            ["a", "b", "c"]
                .map(|it| (founder(it), Default::default()))
                .into(),
        ));
        self.archive_directory();
    }

    /// Runs one of the directory's real rules.
    pub(crate) fn commit(&mut self, call: Invocation) {
        let (revision, now) = (Revision::NEWEST, self.now);
        let context = Context {
            revision,
            time: timestamp(now),
        };
        let reducer = directory::schema().reducer_id(&call.reducer).unwrap();
        let cluster = self.present();
        let store = cluster.store.get_mut().unwrap();
        if let Err(failure) = directory::run(store, reducer, &call.arguments, context) {
            panic!(
                "the directory refuses `{}`: {}",
                call.reducer, failure.message
            );
        }
        store.commit(&mut Vec::new());
        cluster.log.push((now, store.freeze()));
        self.version += 1;
    }

    pub(crate) fn archive_directory(&mut self) {
        let cluster = self.present();
        cluster.archived = cluster.log.len() - 1;
    }

    pub(crate) fn archive(&mut self, life: LifeNumber) {
        self.lives[life].archived = self.lives[life].end();
    }

    pub(crate) fn archive_all(&mut self) {
        self.archive_directory();
        self.live().into_iter().for_each(|it| self.archive(it));
    }

    /// Adds an input to a log.
    fn log(
        &mut self,
        life: LifeNumber,
        met: Option<(LifeNumber, Position)>,
        change: impl FnOnce(&mut State),
    ) {
        let mut state = State {
            time: self.now + self.lives[life].skew,
            met,
            moved: None,
            ..self.lives[life].state().clone()
        };
        if let Some((peer, position)) = met.filter(|it| it.1 > Position(0)) {
            let heard = Arc::make_mut(&mut state.heard).entry(peer).or_default();
            *heard = position.max(*heard);
            if self.lives[peer].cluster == self.lives[life].cluster {
                state.newest_heard = state.newest_heard.max(self.lives[peer].id);
            }
        }
        change(&mut state);
        self.lives[life].log.push(state);
    }

    fn add_life(
        &mut self,
        name: &str,
        parent: Option<(LifeNumber, usize)>,
        skew: i64,
    ) -> LifeNumber {
        let life = self.lives.len();
        self.lives.push(Life {
            name: name.to_owned(),
            cluster: self.clusters.len() - 1,
            id: directory::newest_world(self.tables()),
            root: parent.map_or(life, |it| self.lives[it.0].root),
            parent,
            minted: BTreeSet::new(),
            log: vec![State::default()],
            skew,
            archived: 0,
            is_sealed: false,
        });
        self.log(life, None, |_| {});
        self.say(|| format!("create {name} as {life}, from {parent:?}"));
        life
    }

    /// The world has no module until it is [opened](Self::open). It is a match if its name fits a live template.
    pub(crate) fn create(&mut self, name: &str, skew: i64) -> LifeNumber {
        let nonce = nonce(self.lives.len());
        let template = name
            .split_once("--")
            .and_then(|(name, key)| Some((self.find(name)?, key)));
        let call = match template {
            Some((template, key)) => {
                let world = self.lives[template].id;
                let terms = Template {
                    world,
                    max_matches: 9,
                    ..Template::default()
                };
                self.commit(directory::set_template(world, Some(terms)));
                directory::create_match(world, key, Identity::OWNER, nonce, &[])
            }
            None => calls::create_world(name, nonce, Identity::OWNER),
        };
        self.commit(call);
        self.add_life(name, None, skew)
    }

    /// The same for a pending name.
    pub(crate) fn fill(&mut self, name: &str, skew: i64) -> LifeNumber {
        let ledger = self.ledger();
        let source @ Place { life, position } = ledger.source(&ledger.pending[name]);
        self.commit(directory::fill(&Filling {
            name: name.to_owned(),
            source,
            nonce: nonce(self.lives.len()),
            cluster: ledger.cluster,
            caller: Identity::OWNER,
            ..Filling::default()
        }));
        let (parent, position) = (number(life), position.0 as usize);
        assert!(
            position <= self.lives[parent].archived,
            "the archive lacks the source"
        );
        assert!(position == 0 || self.lives[parent].log[position].is_open);
        self.add_life(name, Some((parent, position)), skew)
    }

    /// A world that opens at once with these coins.
    pub(crate) fn publish(
        &mut self,
        name: &str,
        coins: impl IntoIterator<Item = Coin>,
        skew: i64,
    ) -> LifeNumber {
        let life = self.create(name, skew);
        self.lives[life].minted = coins.into_iter().collect();
        self.open(life);
        life
    }

    /// Sends a coin, and takes its message so many steps: to its binding, its running or its settling.
    pub(crate) fn pay(&mut self, life: LifeNumber, coin: Coin, to: &str, steps: usize) {
        self.send(life, coin, to);
        (0..steps)
            .for_each(|_| self.advance(life, self.lives[life].state().outbox.len() - 1, true));
    }

    /// Publishes a world, or ends its filling.
    pub(crate) fn open(&mut self, life: LifeNumber) {
        let source = self.source_of(life).clone();
        let minted = self.lives[life].minted.clone();
        self.log(life, None, |it| {
            (it.is_open, it.coins) = (true, &source.coins | &minted);
            (it.outbox, it.inbox) = (source.outbox, source.inbox);
        });
        self.say(|| format!("{life} opens"));
    }

    pub(crate) fn source_of(&self, life: LifeNumber) -> &State {
        let (parent, position) = self.lives[life].parent.unwrap_or((life, 0));
        &self.lives[parent].log[position]
    }

    /// The model's receipts are only the life's nonce, since it has the life's state.
    pub(crate) fn receipts_of(&self, life: LifeNumber) -> Option<Vec<u8>> {
        (self.lives[life].state().is_open).then(|| wire::encode(&nonce(life)))
    }

    pub(crate) fn delete(&mut self, life: LifeNumber) {
        self.say(|| format!("delete {life} at {}", self.lives[life].end()));
        self.seal(life);
        let Life { id, log, .. } = &self.lives[life];
        let heard = self.lives[life].state().heard.iter();
        let heard =
            heard.map(|(&peer, &position)| (&*self.lives[peer].name, nonce(peer), position));
        let (last, heard) = (
            Position(log.len() as u64 - 1),
            directory::heard_of(self.tables(), heard),
        );
        self.commit(directory::delete_world_leaving(
            *id,
            last,
            self.receipts_of(life).as_deref(),
            heard,
        ));
    }

    pub(crate) fn seal(&mut self, life: LifeNumber) {
        self.archive(life);
        self.lives[life].is_sealed = true;
    }

    pub(crate) fn delete_without_state(&mut self, life: LifeNumber) {
        self.say(|| format!("delete {life} without its state"));
        self.may_lose = true;
        self.commit(calls::delete_world(self.lives[life].id, Position(0)));
    }

    pub(crate) fn send(&mut self, life: LifeNumber, coin: Coin, to: &str) {
        self.last_message += 1;
        let (id, to, bound) = (self.last_message, to.to_owned(), None);
        self.say(|| format!("{life} sends coin {coin} to {to}, as message {id}"));
        self.log(life, None, |it| {
            assert!(it.coins.remove(&coin));
            it.outbox.push(Message {
                id,
                coin,
                to,
                bound,
            });
        });
    }

    /// One step of a message: it is bound, run or settled. The receiver's reducer fails unless it `is_welcome`.
    pub(crate) fn advance(&mut self, life: LifeNumber, place: usize, is_welcome: bool) {
        let message = self.lives[life].state().outbox[place].clone();
        let Some(bound) = message.bound else {
            return match self.find(&message.to) {
                Some(to) => self.bind(life, place, to),
                None if directory::is_pending(self.tables(), &message.to) => {}
                None => self.settle(life, place, false, None),
            };
        };
        let Life { name, id, .. } = &self.lives[bound];
        let address = Address {
            name: name.clone(),
            id: *id,
            nonce: nonce(bound),
        };
        let is_listed = self.find(name) == Some(bound);
        let receiver = directory::receiver(self.tables(), &address);
        let receipts = match receiver.filter(|_| self.lacks != Some(Lack::FollowsLines)) {
            _ if is_listed => return self.deliver(life, place, bound, is_welcome),
            Some(Receiver::Live(row)) => return self.bind(life, place, number(row.nonce)),
            Some(Receiver::Pending) => return,
            Some(Receiver::Ended { last, .. }) if last.nonce != address.nonce => {
                return self.bind(life, place, number(last.nonce));
            }
            Some(Receiver::Ended { receipts, .. }) => receipts,
            None => directory::receipts_of(self.tables(), &address),
        };
        let end = if self.lacks == Some(Lack::ReceiptsHear) {
            Position(0)
        } else {
            END
        };
        let receiver = self.lives[bound].state();
        let is_delivered = match receipts.is_some() && receipts == self.receipts_of(bound) {
            true => receiver.inbox.get(&message.id) == Some(&true),
            false => {
                // A world that is deleted before it opens leaves no final receipts.
                assert!(
                    self.may_lose || !receiver.is_open,
                    "{message:?} ends as unknown"
                );
                self.excused.insert(message.coin);
                true
            }
        };
        self.settle(life, place, is_delivered, Some((bound, end)));
    }

    fn bind(&mut self, life: LifeNumber, place: usize, to: LifeNumber) {
        let heard = if self.lacks == Some(Lack::BindingHears) {
            Position(0)
        } else {
            BIRTH
        };
        self.log(life, Some((to, heard)), |it| {
            it.outbox[place].bound = Some(to);
            it.moved = Some(it.outbox[place].coin);
        });
        let own = &self.lives[life];
        self.say(|| {
            format!(
                "{life} at {} binds {:?}",
                own.end(),
                own.state().outbox[place]
            )
        });
    }

    fn deliver(&mut self, life: LifeNumber, place: usize, to: LifeNumber, is_welcome: bool) {
        let Message { id, coin, .. } = self.lives[life].state().outbox[place];
        let receiver = self.lives[to].state();
        if let Some(&is_delivered) = receiver.inbox.get(&id) {
            let heard = Position(self.lives[to].end() as u64);
            return self.settle(life, place, is_delivered, Some((to, heard)));
        }
        if !receiver.is_open {
            return;
        }
        let is_twice = is_welcome && receiver.coins.contains(&coin);
        assert!(
            !is_twice || self.excused.contains(&coin),
            "coin {coin} arrives twice"
        );
        self.log(
            to,
            Some((life, Position(self.lives[life].end() as u64))),
            |it| {
                Arc::make_mut(&mut it.inbox).insert(id, is_welcome);
                it.coins.extend(is_welcome.then_some(coin));
                it.moved = Some(coin);
            },
        );
        self.say(|| {
            format!(
                "{to} at {} takes message {id}: {is_welcome}",
                self.lives[to].end()
            )
        });
    }

    fn settle(
        &mut self,
        life: LifeNumber,
        place: usize,
        is_delivered: bool,
        met: Option<(LifeNumber, Position)>,
    ) {
        let Message { id, coin, .. } = self.lives[life].state().outbox[place];
        self.log(life, met, |it| {
            it.outbox.remove(place);
            it.coins.extend((!is_delivered).then_some(coin));
            it.moved = Some(coin);
        });
        let end = self.lives[life].end();
        self.say(|| format!("{life} at {end} settles message {id}: {is_delivered}"));
    }
}
