//! One seed, from empty disks to the last check.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use reprise_node::ConnectionId;
use reprise_sandbox::Runtime;
use reprise_types::{Moment, NodeId, Position, Timestamp};

use crate::agenda::Agenda;
use crate::backups::Backups;
use crate::checks::{Checked, Checker, Promise};
use crate::clients::{
    Administrator, Caller, CallerEvent, Player, PlayerEvent, Requests, SocketEvent, Sockets,
};
use crate::clock::Clock;
use crate::cluster::{Internal, Life, Machine, Packet};
use crate::dice::Dice;
use crate::disk::{Disk, Image};
use crate::faults::{FaultEvent, Poison, Rot, Storm, Stray, Twin};
use crate::fleet::Fleet;
use crate::network::Network;
use crate::scale::Meter;
use crate::settings::Settings;
use crate::trace::Trace;
use crate::workloads::Workload;

/// How often, after the storm, to see whether the run is over.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// Some hundred times what a run takes. More means that something is spinning.
const MAX_EVENTS: u64 = 10_000_000;

/// A cluster, its clients, its faults and its checks. Each part's file adds the methods for it.
pub(crate) struct Simulation {
    pub(crate) agenda: Agenda<Event>,
    pub(crate) dice: Dice,
    pub(crate) settings: Settings,
    pub(crate) storm: Storm,
    pub(crate) stray: Option<Stray>,
    pub(crate) rot: Rot,
    pub(crate) twin: Option<Twin>,
    pub(crate) fleet: Fleet,
    pub(crate) backups: Option<Backups>,
    pub(crate) caravans: Option<crate::caravans::Caravans>,
    /// Whether a storm may have those. A run that is about one game has none.
    may_trade: bool,
    pub(crate) poison: Option<Poison>,
    pub(crate) runtime: Arc<Runtime>,
    pub(crate) machines: Vec<Machine>,
    pub(crate) network: Network,
    pub(crate) players: Vec<Player>,
    pub(crate) sockets: Sockets,
    pub(crate) callers: Vec<Caller>,
    pub(crate) requests: Requests,
    pub(crate) administrator: Administrator,
    pub(crate) checker: Checker,
    pub(crate) trace: Trace,
    /// Every one that a node has been given at a start, even one that failed.
    pub(crate) nonces: BTreeSet<u64>,
    /// Set while a fleet is being measured.
    pub(crate) meter: Option<Meter>,
    /// Once every client has been served: where each realm was then, which all must reach.
    pub(crate) finish_line: Option<Vec<Position>>,
    /// And each realm's next timer then, if that was to fire soon.
    pub(crate) imminent_timers: Option<Vec<Option<Timestamp>>>,
    /// Whether they have, so that only the fleet's upkeep is left.
    pub(crate) has_served: bool,
}

pub(crate) enum Event {
    Start(NodeId),
    Internal(NodeId, Life, Internal),
    Packet(Packet),
    Socket(ConnectionId, SocketEvent),
    Player(usize, PlayerEvent),
    Caller(usize, CallerEvent),
    Fault(FaultEvent),
    /// The operator asks this process of the first founder to found the cluster.
    Init(Life),
    /// The operator may give an order.
    Operate,
    /// Another may begin a restore, or repeat a step of it.
    Restore,
    /// A token may be issued, used or revoked.
    Administer,
    /// The caravans may be given their next order.
    Trade,
    /// See whether the run is over.
    Review,
}

impl Simulation {
    pub(crate) fn new(
        (mut settings, storm): (Settings, Storm),
        mut dice: Dice,
        workloads: &[Arc<dyn Workload>],
        runtime: Arc<Runtime>,
        mut trace: Trace,
    ) -> Self {
        trace.detail(Moment(0), || format!("{storm:?}"));

        let weighted: Vec<_> = workloads.iter().map(|it| (it, it.weight())).collect();
        let game = |number| {
            let workload = dice.weighted(&weighted);
            (
                format!("{}-{number}", workload.name()),
                workload.deal(&mut dice),
            )
        };
        let games = (1..=settings.worlds).map(game).collect();
        let checker = Checker::new(&runtime, settings.founders(), games);
        let modules = (checker.histories[1..].iter()).flat_map(|it| it.model().game.modules());
        modules.for_each(|module| settings.make_room_for(module.len()));
        trace.detail(Moment(0), || format!("{settings:?}"));
        trace.detail(Moment(0), || format!("{:?}", settings.tuning));
        let backups = Backups::draw(storm.ends, dice.fork());
        (backups.iter()).for_each(|it| trace.detail(Moment(0), || it.describe()));
        let names: Vec<&str> = checker.histories[1..].iter().map(|it| &*it.name).collect();
        let (nodes, players) = (settings.node_ids().count(), settings.players);
        let text = format!("{nodes} nodes, {players} players, and {}", names.join(", "));
        trace.note(Moment(0), &[], text);

        let machine = |_| {
            let disk = Disk::new(Image::default(), dice.fork());
            Machine::new(disk, Clock::new(settings.drift_ppm, &mut dice))
        };
        let machines = (1..=settings.nodes).map(machine).collect();
        let player = |_| Player::new(dice.within(1..=settings.worlds), dice.one_in(8));
        let players = (0..players).map(player).collect();
        let callers = (1..=settings.worlds).flat_map(|realm| {
            [true, false].map(|is_owner| Caller::new(realm, &checker.histories[realm], is_owner))
        });
        Self {
            agenda: Agenda::new(),
            network: Network::new(settings.weather, dice.fork()),
            machines,
            players,
            sockets: Sockets::default(),
            callers: callers.collect(),
            requests: Requests::default(),
            administrator: Administrator::default(),
            meter: None,
            stray: None,
            nonces: BTreeSet::new(),
            rot: Rot::default(),
            twin: None,
            caravans: None,
            may_trade: workloads.len() > 1,
            backups,
            fleet: Fleet::default(),
            poison: None,
            finish_line: None,
            imminent_timers: None,
            has_served: false,
            dice,
            settings,
            storm,
            runtime,
            checker,
            trace,
        }
    }

    pub(crate) fn now(&self) -> Moment {
        self.agenda.now()
    }

    /// Whether every world has been published.
    pub(crate) fn is_set_up(&self) -> bool {
        self.checker
            .games()
            .all(|history| history.model().is_published())
    }

    /// Runs until all is well after the storm, or until a promise is broken.
    pub(crate) fn run(&mut self) -> Checked {
        self.fill_agenda();
        self.run_to_the_end()
    }

    pub(crate) fn run_to_the_end(&mut self) -> Checked {
        for _ in 0..MAX_EVENTS {
            if self.step()? {
                if self.has_recovered()? {
                    return self.last_checks();
                }
                self.agenda.after(REVIEW_INTERVAL, Event::Review);
            }
        }
        Err(Promise::Progress.broken(format!("{MAX_EVENTS} events have led nowhere")))
    }

    pub(crate) fn run_for(&mut self, span: Duration) -> Checked {
        self.agenda.after(span, Event::Review);
        while !self.step()? {}
        Ok(())
    }

    /// Lets the next event happen, and says whether it is time for a review.
    pub(crate) fn step(&mut self) -> Checked<bool> {
        match self.agenda.advance().expect("a review is always to come") {
            Event::Start(node) => self.start(node)?,
            Event::Internal(node, life, internal) => self.internal(node, life, internal)?,
            Event::Packet(packet) => self.packet_arrives(packet),
            Event::Socket(connection, event) => self.socket_event(connection, event),
            Event::Player(player, event) => self.player_event(player, event)?,
            Event::Caller(caller, event) => self.caller_event(caller, event)?,
            Event::Fault(event) => self.fault_event(event)?,
            Event::Init(life) => self.order_init(life),
            Event::Operate => self.operate()?,
            Event::Restore => self.restore(),
            Event::Administer => self.administer(),
            Event::Trade => self.trade()?,
            Event::Review => return Ok(true),
        }
        Ok(false)
    }

    pub(crate) fn into_trace(mut self) -> Trace {
        let name = |(world, realm): (_, usize)| (world, self.checker.histories[realm].name.clone());
        let names = self.checker.worlds().map(name).collect();
        (self.trace).finish(self.storm.ends, self.agenda.now(), names);
        self.trace
    }

    fn fill_agenda(&mut self) {
        for node in self.settings.node_ids() {
            self.agenda
                .after(self.dice.millis(1..=100), Event::Start(node));
        }
        // A world that is published at once has only the founders to be placed on.
        let is_late = self.settings.is_fleet() && self.dice.one_in(2);
        let delay = self.dice.millis(1..=2000) * u32::from(is_late);
        self.admit_clients(delay);
        for (time, event) in self.storm.first_events(&mut self.dice) {
            self.agenda.at(time, Event::Fault(event));
        }
        if self.settings.node_ids().count() > self.settings.founders().len() {
            // Some founders stay alone for the whole storm.
            let latest_ms = if self.is_growing() { 10_000 } else { 1000 };
            self.agenda
                .after(self.dice.millis(100..=latest_ms), Event::Operate);
        }
        if self.dice.one_in(4) {
            self.begin_roll_out();
        }
        if self.dice.one_in(4) {
            self.agenda.at(Moment(0), Event::Administer);
        }
        if self.backups.is_some() && self.dice.one_in(3) {
            (self.agenda).after(self.dice.millis(1000..=10_000), Event::Restore);
        }
        if self.may_trade && self.dice.one_in(4) {
            let upheavals = self.dice.one_in(2).then(Default::default);
            self.begin_trade(delay, upheavals);
        }
        self.begin_resizing_now_and_then();
        self.agenda.at(self.storm.ends, Event::Review);
    }

    pub(crate) fn admit_clients(&mut self, delay: Duration) {
        for player in 0..self.players.len() {
            (self.agenda).after(delay, Event::Player(player, PlayerEvent::Act));
        }
        for caller in 0..self.callers.len() {
            (self.agenda).after(delay, Event::Caller(caller, CallerEvent::Act));
        }
    }

    fn last_checks(&mut self) -> Checked {
        let histories = &self.checker.histories;
        (self.players.iter()).try_for_each(|it| it.calls_ran_once(&histories[it.realm]))?;
        let mut callers = self.callers.iter().filter(|it| self.owes_service(it.realm));
        callers.try_for_each(|it| it.calls_ran_once(&histories[it.realm]))?;
        self.audit_steady_time()?;
        self.audit_caravans()?;
        self.audit_archive()?;
        self.audit_disks()
    }
}
