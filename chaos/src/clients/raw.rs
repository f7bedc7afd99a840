//! A player who speaks the protocol directly, and takes every liberty that it allows.
//!
//! It stays with a silent node far longer than the real client would, asks again about calls whose
//! answers it has had, and withdraws others. A restless one also hangs up for no reason.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use rand::Rng;
use reprise_types::input::Claim;
use reprise_types::protocol::{
    ClientMessage, Freshness, ServerMessage, Swap, Upgraded, VERSION, Welcome,
};
use reprise_types::{Answer, Error, RequestId, Sequence, wire};
use witness::SHELVES;

use super::raw_view::RawView;
use super::socket::Socket;
use super::{Seat, invocation, sleep_ms};
use crate::editions::unstamped;
use crate::record::{Note, Read, Time, now};
use crate::watch::{Watch, fingerprint};

const PING_AFTER: Time = 300_000;
const LEAVE_AFTER: Time = 1_500_000;
/// Calls that ran and are left unacknowledged, to be repeated on the next connection.
const REPEATED: usize = 4;
/// Longer than a player with a broken connection stays present.
const LONG_ABSENCE_MS: u64 = 7000;

struct Player {
    seat: Seat,
    is_restless: bool,
    token: Option<String>,
    claim: Claim,
    attachment: u64,
    view: RawView,
    calls: BTreeMap<Sequence, Call>,
    last_call: Sequence,
}

struct Call {
    tag: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    FirstAttempt,
    Repeated,
    Withdrawn,
    Ran,
}

/// One connection.
#[derive(Default)]
struct Link {
    greeted: Time,
    is_welcomed: bool,
    is_over: bool,
    /// The query that awaits its answer, and when it was asked.
    question: Option<(Watch, Time)>,
    /// An upgrade has dropped the view, and replies wait until it is back.
    is_reloading: bool,
    held_back: Vec<(Sequence, Answer)>,
    outbox: Vec<u8>,
}

impl Link {
    fn say(&mut self, message: &ClientMessage) {
        wire::write(&mut self.outbox, message);
    }
}

pub(super) fn play(mut seat: Seat, is_restless: bool) {
    let mut player = Player {
        is_restless,
        token: None,
        claim: Claim::Open {
            nonce: seat.random.random(),
        },
        attachment: 0,
        view: RawView::new(seat.random.random_range(0..SHELVES)),
        calls: BTreeMap::new(),
        last_call: Sequence(0),
        seat,
    };
    while !player.is_done() {
        // A broken connection is no news: the record has whatever was said on it.
        let has_hung_up = player.visit().is_ok() && is_restless;
        let is_away = has_hung_up && !player.seat.is_stopping() && player.seat.one_in(10);
        sleep_ms(if is_away { LONG_ABSENCE_MS } else { 20 });
    }
    let is_settled = player.unsettled() == 0;
    player.seat.finish("the last calls to settle", is_settled);
}

impl Player {
    fn unsettled(&self) -> usize {
        self.calls
            .values()
            .filter(|it| it.stage != Stage::Ran)
            .count()
    }

    fn is_done(&self) -> bool {
        self.seat.is_stopping() && self.unsettled() == 0 || self.seat.is_out_of_time()
    }

    /// Stays on one connection for as long as it lasts, and then leaves without a goodbye.
    fn visit(&mut self) -> Result<()> {
        let node = self.seat.any_node();
        let mut socket = Socket::open(&self.seat.target.urls[node], &self.seat.world)?;
        let mut link = self.greet();
        let stay = self.seat.random.random_range(0..5_000_000);
        let (mut heard, mut pinged) = (now(), now());

        while !(self.is_done() || self.is_restless && now() > link.greeted + stay) {
            if link.is_welcomed && self.view.is_live() {
                self.take_turn(&mut link);
            }
            if now() > heard.max(pinged) + PING_AFTER {
                link.say(&ClientMessage::Ping);
                pinged = now();
            }
            if !link.outbox.is_empty() {
                socket.send(std::mem::take(&mut link.outbox))?;
            }
            if let Some(frame) = socket.receive()? {
                heard = now();
                if let Err(error) = self.read(&mut link, &frame) {
                    self.seat
                        .note(Note::Nonsense(format!("node {node}: {error}")));
                    return Err(error);
                }
            }
            if link.is_over || now() > heard + LEAVE_AFTER {
                bail!("the node is of no more use");
            }
        }
        Ok(())
    }

    fn greet(&mut self) -> Link {
        self.attachment += 1;
        let mut link = Link {
            greeted: now(),
            ..Link::default()
        };
        link.say(&ClientMessage::Hello {
            version: VERSION,
            token: self.token.clone(),
            claim: self.claim,
            attachment: self.attachment,
        });
        link
    }

    fn take_turn(&mut self, link: &mut Link) {
        if self.unsettled() == 0 {
            self.seat.note_nothing_owed();
        }
        while let Some(tag) = self.seat.act(self.unsettled()) {
            self.last_call.0 += 1;
            let stage = Stage::FirstAttempt;
            self.calls.insert(self.last_call, Call { tag, stage });
            self.send_call(link, self.last_call);

            let watch = Watch::draw(&mut self.seat.random);
            if self.seat.one_in(40)
                && let Some(change) = self.view.replace(watch)
            {
                link.say(&ClientMessage::Subscribe(change));
            } else if self.seat.one_in(10) && link.question.is_none() {
                link.question = Some((watch, now()));
                link.say(&ClientMessage::Query {
                    request: RequestId(self.last_call.0),
                    sql: watch.sql(),
                    freshness: Freshness::Latest,
                });
            }
        }
    }

    fn send_call(&self, link: &mut Link, sequence: Sequence) {
        let oldest = self.calls.keys().next().unwrap_or(&sequence);
        link.say(&match &self.calls[&sequence] {
            call if call.stage == Stage::Withdrawn => ClientMessage::Withdraw { sequence },
            call => ClientMessage::Call {
                sequence,
                acknowledged: Sequence(oldest.0 - 1),
                invocation: invocation(call.tag),
            },
        });
    }

    fn repeat_calls(&mut self, link: &mut Link) {
        for call in self.calls.values_mut() {
            if matches!(call.stage, Stage::FirstAttempt | Stage::Repeated) {
                let gives_up = self.seat.one_in(8);
                call.stage = if gives_up {
                    Stage::Withdrawn
                } else {
                    Stage::Repeated
                };
            }
        }
        for sequence in self.calls.keys() {
            self.send_call(link, *sequence);
        }
    }

    /// An error is a breach of the protocol.
    fn read(&mut self, link: &mut Link, mut frame: &[u8]) -> Result<()> {
        while !frame.is_empty() && !link.is_over {
            match wire::take(&mut frame)? {
                ServerMessage::Welcome(welcome) => self.settle_in(link, *welcome),
                ServerMessage::Update { position, delta } if self.view.is_live() => {
                    self.seat
                        .note(Note::View(self.view.update(position, &delta)?));
                }
                ServerMessage::Update { .. }
                | ServerMessage::Spoilt(_)
                | ServerMessage::TakesHashes
                | ServerMessage::Kept(_)
                | ServerMessage::Pong
                | ServerMessage::Speaks(_)
                | ServerMessage::Probed { .. }
                | ServerMessage::Time { .. }
                | ServerMessage::CutOff(_)
                | ServerMessage::Standing(_)
                | ServerMessage::Nodes(_) => {}
                ServerMessage::Sampled { .. } => bail!("a sample that was not asked for"),
                ServerMessage::Upgraded(upgraded) => self.upgrade(link, &upgraded)?,
                ServerMessage::Reply { sequence, answer } if link.is_reloading => {
                    link.held_back.push((sequence, answer));
                }
                ServerMessage::Reply { sequence, answer } => self.hear(link, sequence, answer),
                ServerMessage::Subscribed {
                    result: Ok(swap), ..
                } => self.swap(link, &swap)?,
                ServerMessage::Rows {
                    result: Ok(rows), ..
                } => {
                    let Some((watch, asked)) = link.question.take() else {
                        bail!("rows that were not asked for");
                    };
                    self.seat.note(Note::Read(Read {
                        asked,
                        local_to: None,
                        position: rows.position.0,
                        watch,
                        print: fingerprint(rows.rows.iter().map(|it| unstamped(&rows.columns, it))),
                    }));
                }
                ServerMessage::Rows {
                    result: Err(error), ..
                } => {
                    link.question = None;
                    excuse(error)?;
                }
                ServerMessage::Subscribed {
                    result: Err(error), ..
                }
                | ServerMessage::Closing(error) => {
                    link.is_over = true;
                    excuse(error)?;
                }
            }
        }
        Ok(())
    }

    fn upgrade(&mut self, link: &mut Link, upgraded: &Upgraded) -> Result<()> {
        let was_live = self.view.is_live();
        if let Some(request) = self.view.upgrade(upgraded)? {
            link.is_reloading |= was_live;
            link.say(&ClientMessage::Noted);
            link.say(&ClientMessage::Subscribe(request));
        } else if was_live {
            let view = self.view.update(upgraded.position, &[])?;
            self.seat.note(Note::View(view));
        }
        Ok(())
    }

    fn swap(&mut self, link: &mut Link, swap: &Swap) -> Result<()> {
        let was_live = self.view.is_live();
        self.seat.note(Note::View(self.view.swap(swap)?));
        if std::mem::take(&mut link.is_reloading) {
            for (sequence, answer) in std::mem::take(&mut link.held_back) {
                self.hear(link, sequence, answer);
            }
        } else if !was_live {
            self.repeat_calls(link);
        }
        Ok(())
    }

    fn settle_in(&mut self, link: &mut Link, welcome: Welcome) {
        self.seat.note(Note::Joined(welcome.identity));
        self.seat.note(Note::Welcomed {
            asked: link.greeted,
            position: welcome.position.0,
        });
        self.token = welcome.token.or(self.token.take());
        self.claim = Claim::Resume(welcome.session);
        link.is_welcomed = true;
        link.say(&ClientMessage::Subscribe(self.view.restore(welcome.schema)));
    }

    fn hear(&mut self, link: &mut Link, sequence: Sequence, answer: Answer) {
        // A repeated call may have been acknowledged since, and then its answer means nothing.
        let Some(call) = self.calls.get_mut(&sequence) else {
            return;
        };
        match (answer, call.stage) {
            (Answer::Ran(outcome), _) => {
                call.stage = Stage::Ran;
                self.seat.note_outcome(call.tag, outcome);
            }
            (Answer::NeverRuns(_), _) | (Answer::Refused(_), Stage::FirstAttempt) => {
                self.seat.note_refusal(call.tag);
                self.calls.remove(&sequence);
            }
            (Answer::Refused(_), Stage::Repeated) => {
                call.stage = Stage::Withdrawn;
                link.say(&ClientMessage::Withdraw { sequence });
            }
            (Answer::Refused(_), Stage::Withdrawn) => link.is_over = true,
            (Answer::Refused(_), Stage::Ran) => {}
        }

        let ran = self.calls.values().take_while(|it| it.stage == Stage::Ran);
        for _ in REPEATED..ran.count() {
            self.calls.pop_first();
        }
    }
}

/// Lets pass the errors that a fault can explain.
fn excuse(error: Error) -> Result<()> {
    if error.code.is_transient() {
        return Ok(());
    }
    Err(error.into())
}
