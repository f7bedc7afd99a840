//! Stands in for what the world is about to offer.
use reprise_types::WorldId;
pub(super) trait Shim {
    fn newest_heard(&self) -> WorldId {
        WorldId(0)
    }
    fn may_have_forgotten_peers(&self) -> bool {
        false
    }
}
impl Shim for reprise_world::outside::Outside {}
pub(super) fn final_receipts_nonce(mut bytes: &[u8]) -> Option<u64> {
    reprise_types::wire::take(&mut bytes).ok()
}
