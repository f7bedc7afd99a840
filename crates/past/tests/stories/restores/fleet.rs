//! A cluster that is played by hand: its directory, its worlds, and the messages between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reprise_archive::{Archive, Bucket, Deletion, Facts, Heartbeat, MemoryBucket, Timeline};
use reprise_directory::{self as directory, Duty, Ledger, Newcomer, Receiver, calls};
use reprise_past::Point;
use reprise_past::restore::LifeId;
use reprise_sandbox::METERING_VERSION;
use reprise_store::Tables;
use reprise_types::input::{Action, Beginning, Input, Invocation};
use reprise_types::outside::{Address, Order, OutsideInput, Settlement};
use reprise_types::{FoundingId, Identity, NodeId, Pledge, Position, Revision, Timestamp, WorldId};
use reprise_world::World;
use reprise_world::outside::final_receipt;

use super::Without;
use super::game::Game;
use crate::studio::{RUNTIME, module};

pub(super) struct Fleet {
    pub without: Option<Without>,
    pub now: Timestamp,
    /// The archive that the stories restore from.
    pub bucket: Arc<MemoryBucket>,
    /// The one that the present cluster writes to, which is usually the same.
    pub own_bucket: Arc<MemoryBucket>,
    /// That of the worlds that begin from now on.
    pub revision: Revision,
    pub cluster: FoundingId,
    pub directory: Game,
    /// The live worlds, by name.
    pub worlds: BTreeMap<String, Game>,
    /// Those that have been deleted or lost, by nonce.
    pub ended: BTreeMap<u64, Game>,
    last_nonce: u64,
}

impl Fleet {
    pub(super) fn new(without: Option<Without>) -> Self {
        let (bucket, cluster) = (Arc::<MemoryBucket>::default(), FoundingId(1 << 32));
        let mut fleet = Self {
            without,
            now: Timestamp(1_800_000_000_000_000),
            own_bucket: bucket.clone(),
            revision: Revision::NEWEST,
            cluster,
            directory: new_directory(bucket.clone(), cluster),
            bucket,
            worlds: BTreeMap::new(),
            ended: BTreeMap::new(),
            last_nonce: 0,
        };
        fleet.found();
        fleet
    }

    pub(super) fn trading_pair(without: Option<Without>) -> Self {
        let mut fleet = Self::new(without);
        fleet.publish_pair();
        fleet
    }

    pub(super) fn publish_pair(&mut self) {
        self.publish("west");
        self.publish("east");
        let now = self.tick();
        self.game("west").call(now, "stock", (1u64, 6u64));
    }

    pub(super) fn tick(&mut self) -> Timestamp {
        self.now = self.now + Duration::from_millis(1);
        self.now
    }

    pub(super) fn wait(&mut self, seconds: u64) {
        self.now = self.now + Duration::from_secs(seconds);
    }

    /// The present moment, which nothing else has.
    pub(super) fn point(&mut self) -> Point {
        Point::Time(self.tick())
    }

    pub(super) fn draw(&mut self) -> u64 {
        self.last_nonce += 1;
        self.last_nonce
    }

    pub(super) fn game(&mut self, name: &str) -> &mut Game {
        self.worlds.get_mut(name).unwrap()
    }

    pub(super) fn tables(&self) -> &Tables {
        self.directory.world.tables()
    }

    pub(super) fn ledger(&self) -> Ledger {
        Ledger::of(self.tables(), self.cluster)
    }

    /// The last life that has had a name.
    pub(super) fn life(&self, name: &str) -> LifeId {
        let ended = self.ended.values().rfind(|it| it.address.name == name);
        let Address { name, nonce, .. } = self.worlds.get(name).or(ended).unwrap().address.clone();
        LifeId { name, nonce }
    }

    pub(super) fn commit(&mut self, call: Invocation) {
        let now = self.tick();
        self.directory.ask(now, Action::Invoke(call));
    }

    fn found(&mut self) {
        let founder = Newcomer {
            name: "a".into(),
            url: "http://a:1".into(),
            peer: "a:2".into(),
            duty: Duty::Votes,
        };
        self.commit(calls::found(vec![(founder, Default::default())]));
        let (node, revision, now) = (NodeId(1), Revision::NEWEST, self.tick());
        self.directory
            .log(now, Input::Revise(vec![Pledge { node, revision }]));
    }

    pub(super) fn heartbeat(&mut self) {
        let (now, games) = (self.tick(), self.worlds.values().chain([&self.directory]));
        let (interval, lulls) = (
            Duration::from_secs(5),
            games.map(|it| it.lull(now)).collect(),
        );
        let heartbeat = Heartbeat { interval, lulls };
        heartbeat
            .write(&*self.own_bucket, self.cluster, NodeId(1), true)
            .unwrap();
    }

    /// Loses the cluster, and founds an empty one that goes on with its archive.
    pub(super) fn lose(&mut self) {
        let bucket = match self.without {
            Some(Without::LaterDirectories) => Arc::default(),
            _ => self.bucket.clone(),
        };
        self.lose_for(bucket);
    }

    /// The same, but the new one writes to this archive.
    pub(super) fn lose_for(&mut self, bucket: Arc<MemoryBucket>) {
        self.heartbeat();
        let lost = std::mem::take(&mut self.worlds).into_values();
        self.ended.extend(lost.map(|it| (it.address.nonce, it)));
        self.wait(60);
        self.cluster.0 += 1;
        self.directory = new_directory(bucket.clone(), self.cluster);
        self.own_bucket = bucket;
        self.found();
    }

    /// A world with no module.
    pub(super) fn create(&mut self, name: &str) {
        let nonce = self.draw();
        self.commit(calls::create_world(name, nonce, Identity::OWNER));
        self.begin(name);
    }

    /// Starts the log of a world that the directory has just listed.
    pub(super) fn begin(&mut self, name: &str) {
        let row = directory::find(self.tables(), name).unwrap();
        let address = Address {
            name: row.name,
            id: row.id,
            nonce: row.nonce,
        };
        let archive = Archive::new(self.own_bucket.clone(), name, Timeline::first(row.nonce));
        let mut game = Game::new(World::new(RUNTIME.clone()), address.clone(), archive);
        let beginning = Beginning {
            era: 0,
            revision: self.revision,
            predecessors: directory::last_position(self.tables(), name),
        };
        game.log(self.tick(), Input::Begin(beginning));
        game.log(self.tick(), OutsideInput::Identify(address));
        self.worlds.insert(name.to_owned(), game);
        self.record_facts(name, None);
    }

    pub(super) fn record_facts(&mut self, name: &str, deletion: Option<Deletion>) {
        let (game, stamp) = (&self.worlds[name], (0, self.directory.world.position()));
        let facts = Facts {
            home: Some((self.cluster, game.address.id, self.now)),
            settings: Some((stamp, directory::settings(self.tables(), game.address.id))),
            deletion,
        };
        game.archive.record(&facts, &Facts::default()).unwrap();
    }

    /// A world of crates that takes messages from any other.
    pub(super) fn publish(&mut self, name: &str) {
        self.publish_module(name, "caravan");
        self.order(name, Order::Accept("*".into(), true));
    }

    pub(super) fn publish_module(&mut self, name: &str, module_name: &str) {
        if !self.worlds.contains_key(name) {
            self.create(name);
        }
        let publish = Action::Publish {
            module: module(module_name),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        };
        let now = self.tick();
        self.game(name).ask(now, publish);
    }

    pub(super) fn order(&mut self, name: &str, order: Order) {
        let now = self.tick();
        self.game(name).ask(now, Action::Outside(order));
    }

    /// A write that involves no other world. Returns its position.
    pub(super) fn play(&mut self, name: &str) -> Position {
        let now = self.now.0;
        self.order(name, Order::Setting("played".into(), Some(now.to_string())));
        self.game(name).world.position()
    }

    pub(super) fn stall(&mut self, name: &str) {
        self.game(name).is_stalled = true;
    }

    pub(super) fn delete(&mut self, name: &str) -> LifeId {
        let Game { world, address, .. } = &self.worlds[name];
        let heard = world.outside().correspondents();
        let heard = directory::heard_of(
            self.tables(),
            heard.map(|(&nonce, it)| (&*it.name, nonce, it.position)),
        );
        let receipts = world
            .is_published()
            .then(|| world.outside().final_receipts());
        let call = directory::delete_world_leaving(
            address.id,
            world.position(),
            receipts.as_deref(),
            heard,
        );
        self.end(name);
        self.commit(call);
        self.life(name)
    }

    /// Completes a world's archive, and marks it as deleted.
    pub(super) fn end(&mut self, name: &str) {
        let (time, last) = (self.tick(), self.game(name).last());
        self.game(name).catch_up();
        self.record_facts(name, Some(Deletion { last, time }));
        let game = self.worlds.remove(name).unwrap();
        self.ended.insert(game.address.nonce, game);
    }

    pub(super) fn delete_without_state(&mut self, name: &str) {
        let game = self.worlds.remove(name).unwrap();
        self.commit(calls::delete_world(game.address.id, Position(0)));
        self.ended.insert(game.address.nonce, game);
    }

    /// Removes the files of a life whose paths go on so.
    pub(super) fn remove_files(&self, life: &LifeId, start: &str) {
        let start = format!("{}/{}/{start}", life.name, Timeline::first(life.nonce));
        self.bucket
            .contents()
            .retain(|path, _| !path.starts_with(&start));
    }

    /// Puts a crate in the outbox, and no more.
    pub(super) fn send(&mut self, from: &str, to: &str) {
        let now = self.tick();
        self.game(from).call(now, "ship", (to.to_owned(),));
    }

    /// Sends a crate, and sees it through.
    pub(super) fn ship(&mut self, from: &str, to: &str) {
        self.send(from, to);
        while self.advance(from, to) {}
    }

    fn hear(&mut self, name: &str, input: OutsideInput) -> bool {
        let now = self.tick();
        self.game(name).log(now, input);
        true
    }

    /// One step of the first message for a name, as a primary takes it: it is bound, run or settled.
    pub(super) fn advance(&mut self, from: &str, name: &str) -> bool {
        let sender = &self.worlds[from].world;
        let Some(message) = sender.outside().outbox.after(name, 0).next().cloned() else {
            return false;
        };
        let (through, queue) = (message.number, name.to_owned());
        let Some(bound) = message.bound_to else {
            let to = self.worlds.get(name).map(|it| it.address.clone());
            return !directory::is_pending(self.tables(), name)
                && self.hear(
                    from,
                    OutsideInput::Bind {
                        name: queue,
                        through,
                        to,
                    },
                );
        };
        if let Some(receiver) = self
            .worlds
            .get(&bound.name)
            .filter(|it| it.address == bound)
        {
            let receiver = &receiver.world;
            let receipt = receiver
                .outside()
                .receipt(message.stream, receiver.position());
            let parcel = sender
                .outside()
                .parcel(name, (0, through), sender.position());
            return match receipt.filter(|it| it.outcomes.of(through).is_some()) {
                Some(receipt) => self.hear(from, Settlement::Receipt(receipt).into_input(name)),
                None => {
                    receiver.is_published()
                        && self.hear(&bound.name, OutsideInput::Parcel(parcel.unwrap()))
                }
            };
        }
        let follow = |to| OutsideInput::Follow {
            name: queue,
            from: bound.nonce,
            to,
        };
        let receipts = match directory::receiver(self.tables(), &bound) {
            Some(Receiver::Pending) => return false,
            Some(Receiver::Live(row)) => {
                return self.hear(from, follow(self.worlds[&row.name].address.clone()));
            }
            Some(Receiver::Ended { last, .. }) if last.nonce != bound.nonce => {
                return self.hear(from, follow(last));
            }
            Some(Receiver::Ended { receipts, .. }) => receipts,
            None => directory::receipts_of(self.tables(), &bound),
        };
        let ended = receipts.and_then(|it| final_receipt(&it, &bound, message.stream));
        self.hear(
            from,
            ended.unwrap_or(Settlement::Gone(bound)).into_input(name),
        )
    }

    /// Delivers all that waits, and then gives the crates of each live world that has any.
    pub(super) fn crates(&mut self) -> Vec<(&str, Vec<u64>)> {
        for from in Vec::from_iter(self.worlds.keys().cloned()) {
            let outside = self.worlds[&from].world.outside().clone();
            for (name, _) in outside.outbox.queues() {
                while self.advance(&from, name) {}
            }
        }
        let all = self.worlds.iter().map(|(name, it)| (&**name, it.crates()));
        all.filter(|it| !it.1.is_empty()).collect()
    }

    pub(super) fn assert_each_crate_is_in_one_place(&mut self) {
        let mut all = Vec::from_iter(self.crates().into_iter().flat_map(|it| it.1));
        all.sort();
        assert_eq!(all, [1, 2, 3, 4, 5, 6]);
    }
}

fn new_directory(bucket: Arc<dyn Bucket>, cluster: FoundingId) -> Game {
    let address = Address {
        name: String::new(),
        id: WorldId::DIRECTORY,
        nonce: cluster.0,
    };
    Game::new(
        World::directory(RUNTIME.clone()),
        address,
        Archive::directory(bucket, cluster),
    )
}
