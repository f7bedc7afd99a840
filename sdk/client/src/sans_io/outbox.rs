//! What is waiting to leave the core: messages gathered into frames, and events.

use std::collections::VecDeque;

use reprise_types::limits::MAX_CLIENT_FRAME_BYTES;
use reprise_types::protocol::ClientMessage;
use reprise_types::{Error, wire};

use crate::{Event, LinkId, Output};

#[derive(Debug, Default)]
pub(super) struct Outbox {
    outputs: VecDeque<Output>,
}

impl Outbox {
    pub(super) fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub(super) fn tell(&mut self, event: Event) {
        self.push(Output::Event(event));
    }

    /// Takes back the news of an update that the game cannot be shown whole.
    pub(super) fn retract_update(&mut self, reason: &Error) {
        self.outputs.retain_mut(|output| {
            if let Output::Event(Event::ViewChanged { result, .. }) = output {
                *result = Err(reason.clone());
            }
            !matches!(output, Output::Event(Event::Updated { .. }))
        });
    }

    /// Adds a message to the frame that is waiting, or starts one.
    pub(super) fn send(&mut self, link: LinkId, message: &ClientMessage) {
        let frame = match self.outputs.back_mut() {
            Some(Output::Send { link: to, frame }) if *to == link => {
                let start = frame.len();
                wire::write(frame, message);
                if frame.len() <= MAX_CLIENT_FRAME_BYTES {
                    return;
                }
                frame.split_off(start)
            }
            _ => wire::encode(message),
        };
        self.push(Output::Send { link, frame });
    }

    pub(super) fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
