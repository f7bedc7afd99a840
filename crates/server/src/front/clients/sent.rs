//! What a gateway has sent to its players, for the page of metrics.

use std::sync::Arc;

use reprise_metrics::{Count, Family, Page};

use crate::runtime::socket::Written;

const PACKETS: Family = Family(
    "reprise_sent_packets_total",
    "The packets of data sent to players, if each holds up to 1,448 bytes.",
);
const BYTES: Family = Family(
    "reprise_sent_bytes_total",
    "The bytes in those, with TLS's headers and without TCP's and IP's.",
);

/// Only one gateway's thread adds to it.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Sent {
    packets: Count,
    bytes: Count,
}

impl Sent {
    pub(super) fn add(&self, written: Written) {
        self.packets.add(written.packets.into());
        self.bytes.add(written.bytes.into());
    }

    pub(crate) fn write(gateways: &[Arc<Self>], page: &mut Page) {
        let sum =
            |count: fn(&Self) -> &Count| gateways.iter().map(|it| count(it).get()).sum::<u64>();
        page.add(PACKETS, &[], sum(|it| &it.packets));
        page.add(BYTES, &[], sum(|it| &it.bytes));
    }
}
