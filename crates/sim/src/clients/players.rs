//! Players: the shipped client's core, making calls, asking questions and changing its view.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use reprise_client::{Config, Core, Event as News, LinkId, Output, Verdict, ViewChange};
use reprise_node::ConnectionId;
use reprise_types::protocol::Rows;
use reprise_types::{Bytes, Error, ErrorCode, Moment, RequestId, Sequence};

use super::{SocketEvent, choose_call, choose_query};
use crate::checks::{Asked, Checked, History, Promise, Realm, SessionCalls, ViewCheck, require};
use crate::dice::Dice;
use crate::faults::Blow;
use crate::settings::{ADMIN_TOKEN, node_at, url};
use crate::simulation::{Event, Simulation};

/// A player waits for answers when this many are owed.
const MAX_OUTSTANDING: usize = 12;

/// A person, who outlives their client's crashes.
pub(crate) struct Player {
    pub(crate) realm: Realm,
    token: Option<String>,
    client: Option<Client>,
    /// What each of their earlier clients called and was told.
    past: Vec<SessionCalls>,
    pub(super) paused_until: Moment,
    away_until: Moment,
    alarm: Option<Moment>,
}

/// One run of the game on a player's machine.
struct Client {
    core: Core,
    socket: Option<ConnectionId>,
    calls: SessionCalls,
    view: ViewCheck,
    unsettled: BTreeSet<Sequence>,
    queries: BTreeMap<RequestId, Asked>,
    view_changes: usize,
    /// The calls made since the storm, and whether one has got through.
    calm_calls: BTreeSet<Sequence>,
    has_got_through: bool,
}

pub(crate) enum PlayerEvent {
    /// It is time to do something.
    Act,
    Alarm,
    Opened((ConnectionId, LinkId)),
    Frame((ConnectionId, LinkId), Bytes),
    Closed((ConnectionId, LinkId)),
}

impl Player {
    pub(crate) fn new(realm: Realm, is_owner: bool) -> Self {
        Self {
            realm,
            token: is_owner.then(|| ADMIN_TOKEN.into()),
            client: None,
            past: Vec::new(),
            paused_until: Moment(0),
            away_until: Moment(0),
            alarm: None,
        }
    }

    /// What the player is still waiting for, now that the storm is over.
    pub(crate) fn is_owed(&self) -> Option<&'static str> {
        match &self.client {
            None => Some("a welcome"),
            Some(client) if client.outstanding() > 0 => Some("an answer"),
            Some(client) if !client.core.is_live() => Some("a live view"),
            Some(client) => (!client.has_got_through).then_some("a call that gets through"),
        }
    }

    pub(crate) fn calls_ran_once(&self, history: &History) -> Checked {
        let present = self.client.iter().map(|client| &client.calls);
        (self.past.iter().chain(present)).try_for_each(|calls| calls.all_run_once(history))
    }

    /// Ends the client, and gives up its socket.
    fn quit(&mut self) -> Option<ConnectionId> {
        let client = self.client.take()?;
        self.token = client.core.token().map(str::to_owned);
        self.past.push(client.calls);
        client.socket
    }
}

impl Client {
    fn new(core: Core) -> Self {
        Self {
            core,
            socket: None,
            calls: SessionCalls::default(),
            view: ViewCheck::default(),
            unsettled: BTreeSet::new(),
            queries: BTreeMap::new(),
            view_changes: 0,
            calm_calls: BTreeSet::new(),
            has_got_through: false,
        }
    }

    fn outstanding(&self) -> usize {
        self.unsettled.len() + self.queries.len() + self.view_changes
    }

    fn act(&mut self, now: Moment, history: &History, dice: &mut Dice) {
        let Some(identity) = self.core.identity() else {
            return;
        };
        let has_view = self.core.view().next().is_some() || self.view_changes > 0;
        match dice.within(0..20) {
            _ if self.outstanding() >= MAX_OUTSTANDING => {}
            roll if roll < 2 || (roll < 10 && !has_view) => self.change_view(history, dice),
            2..6 => {
                let Some(mut asked) = choose_query(identity, history, dice) else {
                    return;
                };
                asked.seen_by_asker = self.core.position();
                let request = self.core.query(asked.question.sql.clone(), asked.freshness);
                self.queries.insert(request, asked);
            }
            _ => {
                for _ in 0..*dice.weighted(&[(1, 6), (2, 2), (5, 1)]) {
                    let deadline = dice.one_in(20).then(|| now + dice.millis(1..=1000));
                    self.call(deadline, history, dice);
                }
            }
        }
    }

    fn call(
        &mut self,
        deadline: Option<Moment>,
        history: &History,
        dice: &mut Dice,
    ) -> Option<Sequence> {
        let invocation = choose_call(self.core.identity()?, history, dice);
        let call = self.core.call(invocation.clone(), deadline);
        self.calls.made(call, invocation, history);
        self.unsettled.insert(call);
        Some(call)
    }

    fn change_view(&mut self, history: &History, dice: &mut Dice) {
        let (model, viewer) = (history.model(), self.core.identity().unwrap_or_default());
        let mut add = Vec::new();
        for _ in 0..dice.within(0..=4) {
            if let Some(watch) = model.game.choose_watch(&model.state, viewer, dice) {
                add.push(watch.sql.clone());
                self.view.asked_for(watch);
            }
        }

        let current = self.core.view().map(|(_, sql)| sql.to_owned());
        let remove = current.filter(|_| dice.one_in(3)).collect();
        self.core.change_view(match dice.one_in(4) {
            true => ViewChange::Replace(add),
            false => ViewChange::Amend { add, remove },
        });
        self.view_changes += 1;
    }

    /// Checks what the client tells its user.
    fn hear(&mut self, news: News, history: &mut History) -> Checked {
        match news {
            News::Connected { session, .. } => self.calls.welcomed(session),
            News::Updated { missed_events, .. } => {
                self.view.updated(&self.core, missed_events, history)?;
            }
            News::ViewChanged { result, .. } => {
                self.view_changes -= 1;
                result.map_or_else(|error| excuse(&error, history), |_| Ok(()))?;
            }
            News::Settled { call, verdict } => self.settled(call, verdict, history)?,
            News::Rows { request, result } => self.answered(request, result, history)?,
            News::ViewLost(error) => excuse(&error, history)?,
            News::Disconnected(_) | News::Closed(_) => {}
        }
        history.seen = history.seen.max(self.core.position());
        Ok(())
    }

    fn settled(&mut self, call: Sequence, verdict: Verdict, history: &History) -> Checked {
        self.unsettled.remove(&call);
        if let Some(position) = verdict.position() {
            self.view.includes(position, &self.core, history)?;
        }
        let is_final = match &verdict {
            Verdict::Refused(error) => !error.code.is_transient(),
            _ => verdict.position().is_some(),
        };
        self.has_got_through |= is_final && self.calm_calls.contains(&call);
        self.calls.settled(call, verdict, history)
    }

    fn answered(
        &mut self,
        request: RequestId,
        result: Result<Rows, Error>,
        history: &mut History,
    ) -> Checked {
        let asked = self.queries.remove(&request);
        let asked = asked.ok_or_else(|| Promise::RunOnce.broken("a query is answered twice"))?;
        match result {
            Ok(rows) => {
                history.seen = history.seen.max(rows.position);
                asked.answered(&rows, history)
            }
            Err(error) => excuse(&error, history),
        }
    }
}

/// Every query that a workload makes is good, though perhaps not under the module that a copy has.
pub(super) fn excuse(error: &Error, history: &History) -> Checked {
    let is_about_upgrade = error.code == ErrorCode::BadQuery && history.model().upgrades > 0;
    require!(
        Promise::NoBreakdown,
        error.code.is_transient() || is_about_upgrade,
        "a good query in {} is refused: {error}",
        history.name
    );
    Ok(())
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
            (PlayerEvent::Opened((socket, link)), Some(it)) if it.socket == Some(socket) => {
                it.core.handle_opened(link, now);
            }
            (PlayerEvent::Frame((socket, link), frame), Some(it)) if it.socket == Some(socket) => {
                it.core.handle_frame(link, frame, now);
            }
            (PlayerEvent::Closed((socket, link)), Some(it)) if it.socket == Some(socket) => {
                it.core.handle_closed(link);
            }
            _ => {}
        }
        self.poll_player(id)
    }

    /// In the calm, a player only tries to get one call through.
    fn player_acts(&mut self, id: usize) {
        let (now, is_calm) = (self.now(), self.is_calm());
        let wait = self.settings.thought * self.dice.magnitude(1..=400) as u32 / 100;
        self.agenda.after(wait, Event::Player(id, PlayerEvent::Act));

        let (player, dice) = (&mut self.players[id], &mut self.dice);
        let history = &self.checker.histories[player.realm];
        match &mut player.client {
            None if now >= player.away_until && history.model().is_published() => {
                let mut config = Config::new(self.settings.node_ids().map(url));
                config.token = player.token.clone();
                player.client = Some(Client::new(Core::new(config, dice.number(), now)));
            }
            None => {}
            Some(client) if !is_calm => client.act(now, history, dice),
            Some(client) if client.has_got_through || client.outstanding() > 0 => {}
            Some(client) => {
                let call = client.call(None, history, dice);
                client.calm_calls.extend(call);
            }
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

    fn obey_client(&mut self, id: usize, output: Output) -> Checked {
        let (now, player) = (self.now(), &mut self.players[id]);
        let client = player.client.as_mut().expect("it has just been polled");
        match output {
            Output::Open { link, url } => {
                let socket = self.open_socket(id, link, node_at(&url));
                (self.client(id).into_iter()).for_each(|client| client.socket = Some(socket));
            }
            Output::Send { frame, .. } => {
                self.trace.absorb(now, &frame);
                if let Some(socket) = client.socket {
                    self.send_to_node(socket, SocketEvent::Frame(frame));
                }
            }
            Output::Close { .. } => {
                if let Some(socket) = client.socket.take() {
                    self.send_to_node(socket, SocketEvent::Close);
                }
            }
            Output::Event(News::Closed(reason)) => {
                // A game may turn a player away, and anything else that ends a client is a bug.
                let is_fair = reason
                    .as_ref()
                    .is_none_or(|it| it.code == ErrorCode::Forbidden);
                require!(
                    Promise::OnlyForward,
                    is_fair,
                    "player {id} gives up: {reason:?}"
                );
                player.quit();
            }
            Output::Event(news) => {
                self.trace.detail(now, || format!("player {id}: {news:?}"));
                client.hear(news, &mut self.checker.histories[player.realm])?;
            }
        }
        Ok(())
    }

    fn client(&mut self, id: usize) -> Option<&mut Client> {
        self.players[id].client.as_mut()
    }

    /// The game is killed, or loses power, or says goodbye without waiting for its answers.
    pub(crate) fn crash_player(&mut self, until: Moment) -> Option<Blow> {
        let (id, now) = (self.dice.within(0..self.players.len()), self.now());
        let mut last_words = Vec::new();
        if self.dice.one_in(3) {
            let core = &mut self.client(id)?.core;
            core.close();
            while let Some(Output::Send { frame, .. }) = core.poll(now) {
                last_words.push(SocketEvent::Frame(frame));
            }
        }
        last_words.extend((!self.dice.one_in(3)).then_some(SocketEvent::Close));

        self.players[id].away_until = until;
        if let Some(socket) = self.players[id].quit() {
            for event in mem::take(&mut last_words) {
                self.send_to_node(socket, event);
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
