//! The links between nodes, which delay, lose, repeat and reorder messages, and can be cut or full.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use reprise_types::{Moment, NodeId, probe};

use crate::agenda::Fifo;
use crate::dice::Dice;

/// How a network treats messages. Odds are one in so many, and 0 is never.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weather {
    pub(crate) delay: Duration,
    pub(crate) spike_odds: u32,
    pub(crate) loss_odds: u32,
    pub(crate) repeat_odds: u32,
    pub(crate) straggle_odds: u32,
}

/// What happens to messages on a link that is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cut {
    /// They are lost, as when the connection is given up.
    Drops,
    /// They all arrive when it heals, as when TCP keeps trying.
    Holds,
}

#[derive(Default)]
struct Link {
    order: Fifo,
    cuts: Vec<(Cut, Range<Moment>)>,
    /// When the last packet left, or is to, and when it had passed the queues. Messages that leave together share one.
    packet: (Moment, Moment),
}

/// TCP's least wait before it sends a dropped packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// A limit on a node's packets, each way, to and from its peers and its clients.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cap {
    pub(crate) packets_per_s: u32,
    /// A packet that would wait longer is dropped, and holds up its connection until it has been sent again.
    pub(crate) queue: Duration,
    pub(crate) until: Moment,
}

/// Which of a node's two queues a packet joins.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    Out,
    In,
}

/// Each node that has a cap, and until when each of its queues is busy.
#[derive(Default)]
struct Caps(BTreeMap<NodeId, (Cap, [Moment; 2])>);

impl Caps {
    /// When a packet that joins a queue now has passed it.
    fn pass(&mut self, node: NodeId, way: Way, now: Moment) -> Moment {
        let Some((cap, queues)) = self.0.get_mut(&node).filter(|it| now < it.0.until) else {
            return now;
        };
        let busy_until = &mut queues[way as usize];
        if *busy_until > now + cap.queue {
            probe::reached("sim: a full queue drops a packet");
            return *busy_until + RETRANSMISSION;
        }
        *busy_until = now.max(*busy_until) + Duration::from_secs(1) / cap.packets_per_s;
        *busy_until
    }
}

/// Decides whether and when each message arrives. Each direction of a link is on its own.
pub(crate) struct Network {
    weather: Weather,
    links: BTreeMap<(NodeId, NodeId), Link>,
    /// The links that a scenario has cut, until it says otherwise.
    severed: BTreeSet<(NodeId, NodeId)>,
    caps: Caps,
    /// The least time between two of a node's writes to a peer, while it has one.
    spacings: BTreeMap<NodeId, Duration>,
    dice: Dice,
}

impl Weather {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let mut odds = |range| match dice.one_in(3) {
            true => dice.magnitude(range) as u32,
            false => 0,
        };
        Self {
            spike_odds: odds(30..=1000),
            loss_odds: odds(10..=500),
            repeat_odds: odds(5..=200),
            straggle_odds: odds(10..=500),
            delay: dice.micros(50..=8000),
        }
    }

    pub(crate) fn fair(delay: Duration) -> Self {
        Self {
            delay,
            spike_odds: 0,
            loss_odds: 0,
            repeat_odds: 0,
            straggle_odds: 0,
        }
    }

    /// How long one message takes.
    pub(crate) fn roll_delay(&self, dice: &mut Dice) -> Duration {
        match dice.one_in(self.spike_odds) {
            true => self.delay + dice.millis(1..=200),
            false => self.delay * dice.within(50..=150) / 100,
        }
    }
}

impl Network {
    pub(crate) fn new(weather: Weather, dice: Dice) -> Self {
        let links = BTreeMap::new();
        Self {
            weather,
            links,
            severed: BTreeSet::new(),
            caps: Caps::default(),
            spacings: BTreeMap::new(),
            dice,
        }
    }

    /// The times at which a message sent now arrives: none, one or two.
    pub(crate) fn send(&mut self, from: NodeId, to: NodeId, now: Moment) -> [Option<Moment>; 2] {
        let (weather, dice) = (&self.weather, &mut self.dice);
        let link = self.links.entry((from, to)).or_default();
        link.cuts.retain(|(_, span)| span.end > now);
        let mut sent = now;
        for (cut, span) in link.cuts.iter().filter(|(_, span)| span.contains(&now)) {
            match cut {
                Cut::Drops => return [None, None],
                Cut::Holds => sent = sent.max(span.end),
            }
        }
        if dice.one_in(weather.loss_odds) {
            return [None, None];
        }

        let spacing = self.spacings.get(&from).copied().unwrap_or_default();
        if spacing.is_zero() || now > link.packet.0 {
            let leaves_at = now.max(link.packet.0 + spacing);
            let left_at = self.caps.pass(from, Way::Out, leaves_at);
            let wait = self.caps.pass(to, Way::In, leaves_at).since(leaves_at);
            link.packet = (leaves_at, left_at + wait);
        }
        let sent = sent.max(link.packet.1);
        let mut arrival = link.order.admit(sent + weather.roll_delay(dice));
        if dice.one_in(weather.straggle_odds) {
            probe::reached("sim: a message is overtaken");
            arrival = arrival + dice.millis(1..=3000);
        }
        let repeats = dice.one_in(weather.repeat_odds);
        let again = repeats.then(|| arrival + dice.micros(1..=3_000_000));
        [Some(arrival), again]
    }

    pub(crate) fn set_spacing(&mut self, node: NodeId, spacing: Duration) {
        self.spacings.insert(node, spacing);
    }

    pub(crate) fn cap(&mut self, node: NodeId, cap: Cap) {
        self.caps.0.insert(node, (cap, [Moment(0); 2]));
    }

    /// Whether one of a node's queues is too long to take a packet.
    pub(crate) fn is_dropping(&self, node: NodeId, now: Moment) -> bool {
        let capped = self.caps.0.get(&node).filter(|it| now < it.0.until);
        capped.is_some_and(|(cap, queues)| queues.iter().any(|&it| it > now + cap.queue))
    }

    /// When a packet between a node and a client has passed the node's queue, if it joins that now.
    pub(crate) fn pass(&mut self, node: NodeId, way: Way, now: Moment) -> Moment {
        self.caps.pass(node, way, now)
    }

    /// Cuts one direction of a link.
    pub(crate) fn cut(&mut self, from: NodeId, to: NodeId, cut: Cut, span: Range<Moment>) {
        let link = self.links.entry((from, to)).or_default();
        link.cuts.push((cut, span));
    }

    pub(crate) fn heal(&mut self, from: NodeId, to: NodeId) {
        self.links.entry((from, to)).or_default().cuts.clear();
    }

    pub(crate) fn set_severed(&mut self, one: NodeId, other: NodeId, is_severed: bool) {
        for link in [(one, other), (other, one)] {
            match is_severed {
                true => self.severed.insert(link),
                false => self.severed.remove(&link),
            };
        }
    }

    /// Whether a message that would arrive now is lost.
    pub(crate) fn is_severed(&self, from: NodeId, to: NodeId) -> bool {
        self.severed.contains(&(from, to))
    }

    /// Whether neither direction of a link is cut.
    pub(crate) fn is_open(&self, one: NodeId, other: NodeId, now: Moment) -> bool {
        [(one, other), (other, one)].iter().all(|ends| {
            let mut cuts = self.links.get(ends).into_iter().flat_map(|it| &it.cuts);
            !self.severed.contains(ends) && !cuts.any(|(_, span)| span.contains(&now))
        })
    }

    pub(crate) fn set_weather(&mut self, weather: Weather) {
        self.weather = weather;
    }

    /// From here on, messages on links that are not cut arrive once, in order and promptly.
    pub(crate) fn calm(&mut self) {
        self.weather = Weather::fair(self.weather.delay);
    }
}
