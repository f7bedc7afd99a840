//! Players, and what drives their clients: sockets, alarms, pauses and crashes.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_client::{Config, Core, Event as News, LinkId, Output};
use reprise_node::{ConnectionId, Tuning};
use reprise_types::{Bytes, ErrorCode, Identity, Moment, NodeId, Position, SessionId, probe};

use super::SocketEvent;
use super::client::Client;
use crate::accounts::credentials;
use crate::checks::{Checked, History, Realm, SessionCalls};
use crate::faults::Blow;
use crate::settings::{ADMIN_TOKEN, node_at, url};
use crate::simulation::{Event, Simulation};

/// In the storm, a client vanishes in place of one action in this many.
const VANISHING_ODDS: u32 = 150;

/// A person, who outlives their client's crashes.
pub(crate) struct Player {
    pub(crate) realm: Realm,
    token: Option<String>,
    /// If that is an issued one, its place among the administrator's.
    pub(super) holds: Option<usize>,
    identity: Option<Identity>,
    pub(super) client: Option<Client>,
    /// What each of their earlier clients called and was told.
    past: Vec<SessionCalls>,
    pub(crate) paused_until: Moment,
    away_until: Moment,
    /// When they were last told that they may read again.
    pub(crate) reads_again_at: Moment,
    /// The game has turned them away since the storm, which is an answer too.
    pub(super) is_banned: bool,
    alarm: Option<Moment>,
    /// If another history has followed the game's: where that was after the storm.
    pub(super) sequel_line: Option<Position>,
}

pub(crate) enum PlayerEvent {
    /// It is time to do something.
    Act,
    Alarm,
    Opened((ConnectionId, LinkId)),
    Frame((ConnectionId, LinkId), Bytes),
    Pinged(ConnectionId),
    Closed((ConnectionId, LinkId)),
}

impl Player {
    pub(crate) fn new(realm: Realm, is_owner: bool) -> Self {
        Self {
            realm,
            token: is_owner.then(|| ADMIN_TOKEN.into()),
            identity: is_owner.then_some(Identity::OWNER),
            holds: None,
            client: None,
            past: Vec::new(),
            paused_until: Moment(0),
            away_until: Moment(0),
            reads_again_at: Moment(0),
            is_banned: false,
            alarm: None,
            sequel_line: None,
        }
    }

    /// The tokens cover the first game.
    pub(super) fn holding(place: usize, token: String) -> Self {
        Self {
            token: Some(token),
            holds: Some(place),
            ..Self::new(1, false)
        }
    }

    /// What the player is still waiting for, now that the storm is over.
    pub(crate) fn is_owed(&self) -> Option<&'static str> {
        let without_client = (!self.is_banned).then_some("a welcome");
        self.client.as_ref().map_or(without_client, Client::is_owed)
    }

    pub(crate) fn is_guest(&self) -> bool {
        self.identity != Some(Identity::OWNER) && self.holds.is_none()
    }

    /// Whether the player's view has had everything but its samples up to `position`.
    pub(crate) fn has_seen(&self, position: Position, history: &History) -> bool {
        (self.client.as_ref()).is_none_or(|it| it.view.has_had(position, &it.core, history))
    }

    /// The same for its samples.
    pub(crate) fn has_sampled(&self, position: Position, history: &History) -> bool {
        (self.client.as_ref()).is_none_or(|it| it.view.has_sampled(position, &it.core, history))
    }

    /// The session that the player's running client was last welcomed to.
    pub(crate) fn session(&self) -> Option<SessionId> {
        self.client.as_ref()?.calls.session()
    }

    pub(crate) fn calls_ran_once(&self, history: &History) -> Checked {
        let present = self.client.iter().map(|client| &client.calls);
        (self.past.iter().chain(present)).try_for_each(|calls| calls.all_run_once(history))
    }

    /// Ends the client, and gives up its sockets.
    fn quit(&mut self) -> BTreeMap<LinkId, ConnectionId> {
        let Some(client) = self.client.take() else {
            return BTreeMap::new();
        };
        self.token = client.core.token().map(str::to_owned);
        self.identity = client.core.identity().or(self.identity);
        self.past.push(client.calls);
        client.sockets
    }
}

impl Simulation {
    pub(crate) fn player_event(&mut self, id: usize, event: PlayerEvent) -> Checked {
        let now = self.now();
        let player = &mut self.players[id];
        if player.paused_until > now {
            self.agenda
                .at(player.paused_until, Event::Player(id, event));
            return Ok(());
        }

        match (event, &mut player.client) {
            (PlayerEvent::Act, _) => self.player_acts(id),
            (PlayerEvent::Alarm, _) => player.alarm = player.alarm.filter(|alarm| *alarm > now),
            (PlayerEvent::Opened((socket, link)), Some(it)) if it.has(socket) => {
                it.core.handle_opened(link, now);
            }
            (PlayerEvent::Frame((socket, link), frame), Some(it)) if it.has(socket) => {
                it.core.handle_frame(link, frame, now);
            }
            (PlayerEvent::Pinged(socket), Some(it)) if it.has(socket) => {
                self.send_to_node(socket, SocketEvent::Pong);
            }
            (PlayerEvent::Closed((socket, link)), Some(it)) if it.has(socket) => {
                it.core.handle_closed(link);
            }
            _ => {}
        }
        self.poll_player(id)
    }

    fn player_acts(&mut self, id: usize) {
        let (now, is_calm) = (self.now(), self.is_calm());
        let next = self.next_action(400);
        self.agenda.at(next, Event::Player(id, PlayerEvent::Act));

        let (player, dice) = (&mut self.players[id], &mut self.dice);
        let history = &self.checker.histories[player.realm];
        match &mut player.client {
            None if player.is_banned => {}
            None if now >= player.away_until && history.model().is_published() => {
                let mut config = Config::new(self.settings.node_ids().map(url));
                let has_account = history.model().game.takes_accounts() && !id.is_multiple_of(3);
                let account = || credentials(2 * id).filter(|_| has_account).map(|it| it.1);
                config.compress = !id.is_multiple_of(4);
                config.timestamps = id.is_multiple_of(3);
                config.token = player.token.clone().or_else(account);
                player.client = Some(Client::new(
                    Core::new(config, dice.number(), now),
                    player.identity,
                    super::sockets::minor_of(id),
                ));
            }
            None => {}
            Some(client) if is_calm => client.try_to_get_through(history, dice),
            Some(_) if dice.one_in(VANISHING_ODDS) => {
                probe::reached("sim: a client vanishes without closing its socket");
                player.quit();
            }
            Some(client) => client.act(now, history, dice),
        }
    }

    fn poll_player(&mut self, id: usize) -> Checked {
        let now = self.now();
        while let Some(output) = self.client(id).and_then(|client| client.core.poll(now)) {
            self.obey_client(id, output)?;
        }

        let deadline = self.client(id).and_then(|client| client.core.deadline());
        let alarm = &mut self.players[id].alarm;
        if let Some(deadline) = deadline.filter(|it| alarm.is_none_or(|alarm| *it < alarm)) {
            let time = *alarm.insert(deadline.max(Moment(now.0 + 1)));
            self.agenda.at(time, Event::Player(id, PlayerEvent::Alarm));
        }
        Ok(())
    }

    fn give_up_on_a_full_world(&mut self, id: usize) {
        self.players[id].is_banned = true;
        for socket in self.players[id].quit().into_values() {
            self.send_to_node(socket, SocketEvent::Close);
        }
    }

    /// A client reports only the loss of a connection that it had, and none of the attempts that fail before or
    /// after. So for one that is outside, the refusal itself shows a full world.
    pub(crate) fn mind_refusal(&mut self, id: usize, error: &reprise_types::Error) {
        let player = &self.players[id];
        let history = &self.checker.histories[player.realm];
        let is_shut_out = |it: &Client| !it.core.is_live() && it.is_crowded_out(error, history);
        if self.is_calm() && player.client.as_ref().is_some_and(is_shut_out) {
            self.give_up_on_a_full_world(id);
        }
    }

    fn obey_client(&mut self, id: usize, output: Output) -> Checked {
        let (now, is_calm) = (self.now(), self.is_calm());
        if let Output::Event(news) = &output {
            self.watch_refusals_of_player(id, news)?;
        }
        let is_broken_off = self.is_broken_off(self.players[id].realm);
        let player = &mut self.players[id];
        let client = player.client.as_mut().expect("it has just been polled");
        match output {
            Output::Open { link, url } => {
                let socket = self.open_socket(id, link, node_at(&url));
                if let Some(client) = self.client(id) {
                    client.sockets.insert(link, socket);
                }
            }
            Output::Send { link, frame } => {
                self.trace.absorb(now, &frame);
                if let Some(&socket) = client.sockets.get(&link) {
                    self.send_to_node(socket, SocketEvent::Frame(frame));
                }
            }
            Output::Close { link } => {
                if let Some(socket) = client.sockets.remove(&link) {
                    self.send_to_node(socket, SocketEvent::Close);
                }
            }
            Output::Event(News::Closed(_)) => {
                player.is_banned = is_calm;
                player.quit();
            }
            Output::Event(News::Disconnected(error))
                if is_calm
                    && client.is_crowded_out(&error, &self.checker.histories[player.realm]) =>
            {
                self.give_up_on_a_full_world(id);
            }
            Output::Event(news) => {
                self.trace.detail(now, || format!("player {id}: {news:?}"));
                if let Some(wait) = wait_for_reads(&news) {
                    player.reads_again_at = now + wait;
                }
                let history = &self.checker.histories[player.realm];
                // Under a cut-down limit, a game's timers alone can keep an ordinary view beyond it.
                if is_calm
                    && self.settings.tuning.advance_bytes < Tuning::default().advance_bytes
                    && history.model().has_timers()
                {
                    client.watch_less(&news);
                }
                if is_broken_off {
                    let histories = [history]
                        .into_iter()
                        .chain(self.checker.sequels(player.realm));
                    return client.hear_of_one(news, &Vec::from_iter(histories));
                }
                client.hear(news, &mut self.checker.histories[player.realm])?;
            }
        }
        Ok(())
    }

    /// Has a player send so many queries of the greatest length.
    pub(crate) fn ask_at_length(&mut self, id: usize, count: usize, rows: usize) -> Checked<bool> {
        let player = &mut self.players[id];
        let history = &self.checker.histories[player.realm];
        let has_asked = (player.client.as_mut())
            .is_some_and(|it| it.ask_at_length(count, rows, history, &mut self.dice));
        self.poll_player(id).map(|()| has_asked)
    }

    /// Has each player ask for another view, unless they are waiting for one.
    pub(crate) fn keep_changing_views(&mut self) -> Checked {
        (0..self.players.len()).try_for_each(|id| {
            let player = &mut self.players[id];
            let history = &self.checker.histories[player.realm];
            (player.client.iter_mut())
                .for_each(|it| it.keep_changing_view(history, &mut self.dice));
            self.poll_player(id)
        })
    }

    /// The node that serves a player, if one does.
    pub(crate) fn host_of(&self, id: usize) -> Option<NodeId> {
        let client = self.players[id].client.as_ref()?;
        self.sockets
            .node(client.socket().filter(|_| client.core.is_live())?)
    }

    /// How many of a realm's players are connected to a node.
    pub(crate) fn players_at(&self, node: NodeId, realm: Realm) -> usize {
        let players = self.players.iter().filter(|it| it.realm == realm);
        let sockets = players.filter_map(|it| it.client.as_ref()?.socket());
        (sockets.filter(|&it| self.sockets.node(it) == Some(node))).count()
    }

    fn client(&mut self, id: usize) -> Option<&mut Client> {
        self.players[id].client.as_mut()
    }

    /// The game is killed, or loses power, or says goodbye without waiting for its answers.
    pub(crate) fn crash_player(&mut self, until: Moment) -> Option<Blow> {
        let (id, is_polite) = (self.dice.within(0..self.players.len()), self.dice.one_in(3));
        self.end_client(id, is_polite, until)
    }

    pub(crate) fn end_client(&mut self, id: usize, is_polite: bool, until: Moment) -> Option<Blow> {
        let (now, mut last_words) = (self.now(), Vec::new());
        if is_polite {
            let core = &mut self.client(id)?.core;
            core.close();
            while let Some(Output::Send { link, frame }) = core.poll(now) {
                last_words.push((link, frame));
            }
        }
        let is_closed = !self.dice.one_in(3);

        self.players[id].away_until = until;
        for (link, socket) in self.players[id].quit() {
            for (_, frame) in last_words.extract_if(.., |it| it.0 == link) {
                self.send_to_node(socket, SocketEvent::Frame(frame));
            }
            if is_closed {
                self.send_to_node(socket, SocketEvent::Close);
            }
        }
        Blow::lasting([], format!("player {id} quits"))
    }

    pub(crate) fn pause_player(&mut self, until: Moment) -> Option<Blow> {
        let id = self.dice.within(0..self.players.len());
        let (now, player) = (self.now(), &mut self.players[id]);
        (player.paused_until < now).then(|| player.paused_until = until)?;
        Blow::lasting([], format!("player {id} stops reading"))
    }
}

/// How long a player is told to wait, if this refuses a read of theirs for their limit.
fn wait_for_reads(news: &News) -> Option<Duration> {
    let error = match news {
        News::ViewChanged { result, .. } => result.as_ref().err()?,
        News::Rows { result, .. } => result.as_ref().err()?,
        _ => return None,
    };
    let wait_ms = (error.retry_after_ms).filter(|_| error.code == ErrorCode::Throttled)?;
    Some(Duration::from_millis(wait_ms.into()))
}
