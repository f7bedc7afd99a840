//! What a client did, in words that are the same for all three.

use std::collections::BTreeSet;

use reprise_client::{Event, Output, Verdict};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, Subscribe};
use reprise_types::wire;

use crate::recorder::Recording;

/// Each line has its millisecond, and the socket or the kind of event that it is about.
#[derive(Default)]
pub(crate) struct Trace(Vec<(i64, String, String)>);

impl Trace {
    pub(crate) fn note(&mut self, millis: i64, subject: &str, what: &str) {
        self.0.push((millis, subject.to_owned(), what.to_owned()));
    }

    /// Leaves out what each client chooses for itself: nonces, seeds, the numbers of requests and the order of queries.
    pub(crate) fn sent(
        &mut self,
        millis: i64,
        socket: &str,
        mut frame: &[u8],
    ) -> Vec<ClientMessage> {
        let view = |it: &Subscribe| {
            let (add, remove) = (
                BTreeSet::from_iter(&it.add),
                BTreeSet::from_iter(&it.remove),
            );
            format!("{add:?} {remove:?} {:?}", it.resume_from)
        };
        let mut messages = Vec::new();
        while !frame.is_empty() {
            let mut message = wire::take(&mut frame).unwrap();
            if let ClientMessage::Hello {
                claim: Claim::Open { nonce },
                ..
            } = &mut message
            {
                *nonce = 0;
            }
            let what = match &message {
                ClientMessage::Subscribe(it) => format!("Subscribe {}", view(it)),
                ClientMessage::Resubscribe(it, _) => format!("Resubscribe {}", view(it)),
                ClientMessage::Query { sql, .. } => format!("Query {sql}"),
                other => format!("{other:?}"),
            };
            self.note(millis, socket, &what);
            messages.push(message);
        }
        messages
    }

    /// Within a millisecond, only lines with one subject have an order.
    pub(crate) fn in_order(mut self) -> Vec<String> {
        self.0.sort_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));
        let line = |(millis, subject, what)| format!("{millis} {subject} {what}");
        self.0.into_iter().map(line).collect()
    }
}

/// The other clients take only real URLs.
pub(crate) fn real_url(name: &str) -> String {
    format!("http://{}", name.replace(' ', "-"))
}

pub(crate) fn of_core(recording: &Recording) -> Trace {
    let mut trace = Trace::default();
    for (at, output) in &recording.outputs {
        let millis = at.0 / 1000;
        match output {
            Output::Open { link, url } => trace.note(
                millis,
                &link.0.to_string(),
                &format!("open {}", real_url(url)),
            ),
            Output::Send { link, frame } => drop(trace.sent(millis, &link.0.to_string(), frame)),
            Output::Close { link } => trace.note(millis, &link.0.to_string(), "close"),
            Output::Event(event) => {
                let (subject, what) = describe(event);
                trace.note(millis, subject, &what);
            }
        }
    }
    trace
}

fn describe(event: &Event) -> (&'static str, String) {
    let outcome = |is_ok| if is_ok { "ok" } else { "error" }.to_owned();
    match event {
        Event::Connected { url, .. } => ("link", format!("connected {}", real_url(url))),
        Event::Disconnected(_) => ("link", "disconnected".into()),
        Event::Waiting { retry_in, .. } => ("link", format!("waiting {}", retry_in.as_secs())),
        Event::Closed(reason) => ("closed", outcome(reason.is_none())),
        Event::Updated {
            position,
            missed_events,
        } => (
            "view",
            format!("at {} {}", position.0, u8::from(*missed_events)),
        ),
        Event::ViewLost(_) => ("lost", "view".into()),
        Event::QueryLost { sql, .. } => ("lost", sql.clone()),
        Event::ViewChanged { result, .. } => ("changed", outcome(result.is_ok())),
        Event::Rows { result, .. } => ("rows", outcome(result.is_ok())),
        Event::Settled { call, verdict } => {
            let outcome = match verdict {
                Verdict::Committed { .. } => "committed",
                Verdict::Failed { .. } => "failed",
                Verdict::Refused(_) => "refused",
                Verdict::Unknown(_) => "unknown",
            };
            ("settled", format!("{} {outcome}", call.0))
        }
    }
}
