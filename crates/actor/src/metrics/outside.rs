//! What a copy's metrics say of its world's outbox.

use reprise_metrics::{Family, Page};
use reprise_types::Timestamp;
use reprise_world::outside::Outside;

const WAITING: Family = Family(
    "reprise_world_outbox_waiting",
    "Messages and HTTP calls that await their outcomes.",
);
const BYTES: Family = Family("reprise_world_outbox_bytes", "What the outbox weighs.");
const OLDEST: Family = Family(
    "reprise_world_outbox_oldest_timestamp_seconds",
    "When the oldest of those was asked for, or 0.",
);
const HELD: Family = Family(
    "reprise_world_outbox_held",
    "Whether the outbox is held, as after a restore.",
);
const FAILED: Family = Family(
    "reprise_world_failed_outcomes",
    "Outcomes that are kept because their reducers failed.",
);
const OUTCOMES: Family = Family(
    "reprise_world_outcomes_total",
    "Messages and HTTP calls that have ended, by outcome.",
);
const RECEIVED: Family = Family(
    "reprise_world_messages_received_total",
    "Messages from other worlds, run or refused.",
);
const WEBHOOKS: Family = Family("reprise_world_webhooks_total", "Webhooks that have run.");

/// The series that alerts read. Each is 0 if there is nothing to ring for.
pub(super) fn alarms(Outside { outbox, .. }: &Outside) -> [(Family, u64); 2] {
    let heads = outbox
        .queues()
        .filter_map(|it| outbox.after(it.0, 0).next());
    let Timestamp(oldest_us) = heads.map(|it| it.sent_at).min().unwrap_or_default();
    [
        (OLDEST, u64::try_from(oldest_us / 1_000_000).unwrap_or(0)),
        (FAILED, outbox.failed_count() as u64),
    ]
}

/// The others, which a world that has had no such dealings lacks.
pub(super) fn write(outside: &Outside, world: &str, page: &mut Page) {
    let (outbox, totals, labels) = (&outside.outbox, outside.totals, &[("world", world)]);
    if outside.news() == 0 && totals.webhooks == 0 {
        return;
    }
    page.add(WAITING, labels, outbox.waiting());
    page.add(BYTES, labels, outbox.bytes());
    page.add_flag(HELD, labels, outside.is_held);
    for (outcome, count) in [
        ("delivered", totals.delivered),
        ("refused", totals.refused),
        ("unknown", totals.unknown),
    ] {
        page.add(OUTCOMES, &[("world", world), ("outcome", outcome)], count);
    }
    page.add(RECEIVED, labels, totals.received);
    page.add(WEBHOOKS, labels, totals.webhooks);
}
