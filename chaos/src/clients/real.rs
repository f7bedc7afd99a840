//! A player on the real client. What is recorded is what a game would be shown.

use rand::Rng;
use reprise_client::{Config, Core, Event, PackedRow, RowChange, Verdict, ViewChange};
use reprise_types::{Data, Moment, Outcome, Sequence};
use rustc_hash::FxHashMap;
use witness::{Echo, SHELVES};

use super::socket::Sockets;
use super::{Seat, invocation};
use crate::editions::unstamped;
use crate::record::{Note, Read, View, now};
use crate::watch::{Watch, charms_by_subquery_sql, echoes_sql, fingerprint, sampled_purses_sql};

struct Player {
    seat: Seat,
    core: Core,
    sockets: Sockets,
    shelf: u64,
    watches: FxHashMap<String, Watch>,
    unsettled: FxHashMap<Sequence, u64>,
    /// The position of the last view that was noted.
    noted: Option<u64>,
    /// That of the last sample that was noted.
    sampled_at: Option<u64>,
    is_changing_view: bool,
}

fn moment() -> Moment {
    Moment(now() as i64)
}

pub(super) fn play(mut seat: Seat) {
    let mut config = Config::new(seat.target.urls.clone());
    config.discover = false;
    let mut player = Player {
        core: Core::new(config, seat.random.random(), moment()),
        sockets: Sockets::default(),
        shelf: seat.random.random_range(0..SHELVES),
        watches: Watch::all().map(|watch| (watch.sql(), watch)).collect(),
        unsettled: FxHashMap::default(),
        noted: None,
        sampled_at: None,
        is_changing_view: false,
        seat,
    };
    (player.watches).insert(
        charms_by_subquery_sql(player.shelf),
        Watch::Charms(player.shelf),
    );
    while !(player.seat.is_stopping() && player.is_settled() || player.seat.is_out_of_time()) {
        if player.is_settled() {
            player.seat.note_nothing_owed();
        }
        player.take_turn();
        player.drive();
        player.listen();
        player.drive();
    }

    let is_settled = player.is_settled();
    player.core.close();
    player.drive();
    player.seat.finish("the last calls to settle", is_settled);
}

impl Player {
    fn is_settled(&self) -> bool {
        self.unsettled.is_empty() && !self.is_changing_view
    }

    fn take_turn(&mut self) {
        if self.noted.is_none() {
            return self.change_view();
        }
        while let Some(tag) = self.seat.act(self.unsettled.len()) {
            let call = self.core.call(invocation(tag), None);
            self.unsettled.insert(call, tag);
            if self.seat.one_in(40) {
                self.change_view();
            }
        }
    }

    fn change_view(&mut self) {
        if std::mem::replace(&mut self.is_changing_view, true) {
            return;
        }
        let random = &mut self.seat.random;
        let watches = [
            Watch::Head,
            Watch::Letters,
            Watch::draw(random),
            Watch::draw(random),
        ];
        let queries = watches.map(Watch::sql).into_iter();
        let queries = queries
            .chain(
                [echoes_sql, charms_by_subquery_sql, sampled_purses_sql].map(|it| it(self.shelf)),
            )
            .collect();
        self.core.change_view(ViewChange::Replace(queries));
    }

    fn listen(&mut self) {
        self.sockets.listen(&mut self.core, moment);
    }

    fn drive(&mut self) {
        while let Some(event) = (self.sockets).next_event(&mut self.core, &self.seat.world, moment)
        {
            self.observe(event);
        }
    }

    fn observe(&mut self, event: Event) {
        match event {
            Event::Connected { identity, .. } => self.seat.note(Note::Joined(identity)),
            Event::Updated { missed_events, .. } => {
                self.note_view(self.echoes(), missed_events || self.noted.is_none());
                self.note_sample();
            }
            Event::ViewChanged { result, .. } => {
                self.is_changing_view = false;
                if let Some(error) = result.err().filter(|it| !it.code.is_transient()) {
                    self.seat
                        .note(Note::Nonsense(format!("a view was refused: {error}")));
                }
            }
            Event::Settled { call, verdict } => self.settle(call, verdict),
            Event::ViewLost(error)
            | Event::QueryLost { error, .. }
            | Event::Closed(Some(error)) => {
                self.seat
                    .note(Note::Nonsense(format!("the client gave up: {error}")));
            }
            Event::Disconnected(_)
            | Event::Waiting { .. }
            | Event::Rows { .. }
            | Event::Closed(None) => {}
        }
    }

    fn settle(&mut self, call: Sequence, verdict: Verdict) {
        let Some(tag) = self.unsettled.remove(&call) else {
            return self
                .seat
                .note(Note::Nonsense(format!("call {call} was settled twice")));
        };
        if self.noted != Some(self.core.position().0) {
            self.note_view(Vec::new(), false);
        }
        let (position, result) = match verdict {
            Verdict::Committed { position, value } => (position, Ok(value.into())),
            Verdict::Failed { position, failure } => (position, Err(failure)),
            Verdict::Refused(_) => return self.seat.note_refusal(tag),
            Verdict::Unknown(error) => {
                return self
                    .seat
                    .note(Note::Nonsense(format!("act {tag} is unknown: {error}")));
            }
        };
        self.seat.note_outcome(tag, Outcome { position, result });
    }

    fn echoes(&self) -> Vec<u64> {
        let echo = |(_, change): (_, RowChange<PackedRow<'_>>)| match change {
            RowChange::Event(echo) => Echo::from_packed(&echo).ok().map(|it| it.tag),
            _ => None,
        };
        self.core.cache().changes().filter_map(echo).collect()
    }

    /// It is checked as a query that was asked for long ago.
    fn note_sample(&mut self) {
        let result = self.core.cache().result(&sampled_purses_sql(self.shelf));
        let Some((result, position)) = result.and_then(|it| Some((it, it.sampled_at()?.0))) else {
            return;
        };
        if self.sampled_at.replace(position) != Some(position) {
            self.seat.note(Note::Read(Read {
                asked: 0,
                local_to: None,
                position,
                watch: Watch::Purses(self.shelf),
                print: fingerprint(result.packed().map(|it| unstamped(result.columns(), it))),
            }));
        }
    }

    fn note_view(&mut self, echoes: Vec<u64>, is_reloaded: bool) {
        let (cache, position) = (self.core.cache(), self.core.position().0);
        let print = |(id, sql)| {
            let table = cache.source(id).map(|it| cache.schema().table(it));
            let columns = table.map_or(&[][..], |it| &it.columns);
            let rows = cache.rows_of(id).map(|row| unstamped(columns, row));
            Some((*self.watches.get(sql)?, fingerprint(rows)))
        };
        let view = View {
            position,
            prints: self.core.view().filter_map(print).collect(),
            shelf: self.shelf,
            echoes,
            is_reloaded,
        };
        self.noted = Some(position);
        self.seat.note(Note::View(view));
    }
}
