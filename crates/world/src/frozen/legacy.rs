//! Reading the headers of snapshot format 4. Archives never change, so this stays.

use std::sync::Arc;

use reprise_types::limits::FIRST_ATTEMPT_AT_A_SECOND_SESSION;
use reprise_types::{Malformed, wire};
use serde::Deserialize;

use super::{Header, Sections};
use crate::game::{DraftRoom, FormerReducers, Relapses, Trace};
use crate::service::Service;
use crate::sessions::Session;

/// What follows the fixed part in the later form of format 4. The earlier form has nothing there.
#[derive(Deserialize)]
struct Additions {
    era: u64,
    cap_bytes: Option<u64>,
    upgrade_room: Option<DraftRoom>,
    receipt_loan_bytes: u64,
    is_carrying: bool,
    session_offset: u64,
    service: Service,
    relapses: Relapses,
    former: Arc<FormerReducers>,
    allowance_bytes: u64,
    trace: Trace,
    may_be_second: Vec<bool>,
}

impl Header {
    /// Reads the header of a snapshot of format 4, in either of its forms.
    pub fn decode_format_4(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let header: Self = wire::take(&mut bytes)?;
        let mut sections = Sections::default();
        if bytes.is_empty() {
            let guesses = header.sessions.iter().map(|it| guess_if_second(it));
            sections.may_be_second = guesses.collect();
        } else {
            Additions {
                era: sections.era,
                cap_bytes: sections.cap_bytes,
                upgrade_room: sections.upgrade_room,
                receipt_loan_bytes: sections.receipt_loan_bytes,
                is_carrying: sections.is_carrying,
                session_offset: sections.session_offset,
                service: sections.service,
                relapses: sections.relapses,
                former: sections.former,
                allowance_bytes: sections.allowance_bytes,
                trace: sections.trace,
                may_be_second: sections.may_be_second,
            } = wire::decode(bytes)?;
        }
        header.with_sections(sections)
    }
}

/// The earlier form has only a session's latest attempt to connect, which is no earlier than the one that
/// opened it.
fn guess_if_second(session: &Session) -> bool {
    session.attachment >= FIRST_ATTEMPT_AT_A_SECOND_SESSION && !session.receipts.show_a_run()
}
