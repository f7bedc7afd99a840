//! A core that writes down all that it is told and all that it does, so that the other clients can be held to the same.

use std::ops::Deref;

use reprise_client::{Config, Core, LinkId, Output, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::protocol::Freshness;
use reprise_types::{Bytes, Moment, RequestId, Sequence};

pub(crate) const SEED: u64 = 1;

pub(crate) struct Recorder {
    core: Core,
    now: Moment,
    /// `None` if the scenario uses something that only the Rust client has.
    recording: Option<Recording>,
}

#[allow(dead_code, reason = "only the replay reads it")]
pub(crate) struct Recording {
    pub(crate) nodes: Vec<String>,
    pub(crate) inputs: Vec<Input>,
    pub(crate) outputs: Vec<(Moment, Output)>,
}

#[allow(dead_code, reason = "only the replay reads it")]
pub(crate) enum Input {
    /// Time passes until then, and the client is woken whenever it likes.
    Wait(Moment),
    /// Time passes until then, and the client's process stands still.
    Pause(Moment),
    Wake,
    Opened(LinkId),
    Frame(LinkId, Bytes),
    Progress(LinkId),
    Closed(LinkId),
    Call(Option<Moment>),
    View(Vec<String>),
    Query(String),
    Close,
}

impl Recorder {
    pub(crate) fn new(config: Config) -> Self {
        let expected = config.expected;
        let is_plain = config.refresh_token.is_none()
            && expected.reducers.is_empty()
            && expected.tables.is_empty();
        let recording = is_plain.then(|| Recording {
            nodes: config.nodes.clone(),
            inputs: Vec::new(),
            outputs: Vec::new(),
        });
        Self {
            core: Core::new(config, SEED, Moment(0)),
            now: Moment(0),
            recording,
        }
    }

    /// Says that the scenario is not one for the other clients.
    pub(crate) fn stop_recording(&mut self) {
        self.recording = None;
    }

    fn note(&mut self, input: Input) {
        let Some(Recording { inputs, .. }) = &mut self.recording else {
            return;
        };
        if matches!(
            (inputs.last(), &input),
            (Some(Input::Wait(_)), Input::Wait(_))
        ) {
            inputs.pop();
        }
        inputs.push(input);
    }

    /// Returns whether the clock had moved without a wait.
    fn note_pause(&mut self, now: Moment) -> bool {
        let was_paused = std::mem::replace(&mut self.now, now) < now;
        if was_paused {
            self.note(Input::Pause(now));
        }
        was_paused
    }

    pub(crate) fn waited_until(&mut self, now: Moment) {
        self.now = now;
        self.note(Input::Wait(now));
    }

    pub(crate) fn poll(&mut self, now: Moment) -> Option<Output> {
        if self.note_pause(now) {
            self.note(Input::Wake);
        }
        let output = self.core.poll(now)?;
        if let Some(recording) = &mut self.recording {
            recording.outputs.push((now, output.clone()));
        }
        Some(output)
    }

    pub(crate) fn call(&mut self, invocation: Invocation, deadline: Option<Moment>) -> Sequence {
        match invocation.arguments.is_empty() {
            true => self.note(Input::Call(deadline)),
            false => self.stop_recording(),
        }
        self.core.call(invocation, deadline)
    }

    pub(crate) fn set_view(&mut self, queries: Vec<String>) -> RequestId {
        self.note(Input::View(queries.clone()));
        self.core.change_view(ViewChange::Replace(queries))
    }

    pub(crate) fn query(&mut self, sql: String, freshness: Freshness) -> RequestId {
        self.note(Input::Query(sql.clone()));
        self.core.query(sql, freshness)
    }

    pub(crate) fn close(&mut self) {
        self.note(Input::Close);
        self.core.close();
    }

    pub(crate) fn handle_opened(&mut self, link: LinkId, now: Moment) {
        self.note_pause(now);
        self.note(Input::Opened(link));
        self.core.handle_opened(link, now);
    }

    pub(crate) fn handle_frame(&mut self, link: LinkId, frame: Bytes, now: Moment) {
        self.note_pause(now);
        self.note(Input::Frame(link, frame.clone()));
        self.core.handle_frame(link, frame, now);
    }

    pub(crate) fn handle_progress(&mut self, link: LinkId, now: Moment) {
        self.note_pause(now);
        self.note(Input::Progress(link));
        self.core.handle_progress(link, now);
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.note(Input::Closed(link));
        self.core.handle_closed(link);
    }
}

impl Deref for Recorder {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.core
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            while self.poll(self.now).is_some() {}
            self.recording.iter().for_each(crate::replay);
        }
    }
}
