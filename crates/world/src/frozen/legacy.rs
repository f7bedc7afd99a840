//! Reading the headers of snapshot format 4. Archives never change, so this stays.

use std::sync::Arc;

use reprise_types::{Malformed, wire};
use serde::Deserialize;

use super::Header;
use crate::game::{DraftRoom, FormerReducers, Relapses, Trace};
use crate::service::Service;

/// What follows the fixed part in the later form of format 4. The earlier form has nothing there.
#[derive(Deserialize)]
struct Additions {
    era: u64,
    cap_bytes: Option<u64>,
    upgrade_room: Option<DraftRoom>,
    receipt_limit_bytes: u64,
    is_carrying: bool,
    session_offset: u64,
    service: Service,
    relapses: Relapses,
    former: Arc<FormerReducers>,
    allowance_bytes: u64,
    trace: Trace,
    /// A flag for each session, which nothing uses.
    _flags: Vec<bool>,
}

impl Header {
    /// Reads the header of a snapshot of format 4, in either of its forms.
    pub fn decode_format_4(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let mut header: Self = wire::take(&mut bytes)?;
        if !bytes.is_empty() {
            let sections = &mut header.sections;
            Additions {
                era: sections.era,
                cap_bytes: sections.cap_bytes,
                upgrade_room: sections.upgrade_room,
                receipt_limit_bytes: sections.receipt_limit_bytes,
                is_carrying: sections.is_carrying,
                session_offset: sections.session_offset,
                service: sections.service,
                relapses: sections.relapses,
                former: sections.former,
                allowance_bytes: sections.allowance_bytes,
                trace: sections.trace,
                _flags: _,
            } = wire::decode(bytes)?;
        }
        Ok(header)
    }
}
