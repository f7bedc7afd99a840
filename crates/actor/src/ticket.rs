//! How results find their way back to whoever waits for them.

use reprise_types::WorldId;

use crate::{Done, Effect, GatewayEvent, GatewayId, ToGateway};

const GATEWAY_BITS: u32 = 8;
const SLOT_BITS: u32 = 20;

/// How many connections one gateway can have.
pub const MAX_SLOTS: usize = 1 << SLOT_BITS;

/// Names a connection or a request within this process. It holds the gateway, a connection's slot,
/// and a serial number, so a late result cannot reach the slot's next tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

impl Ticket {
    /// The ticket for a slot, or for a request.
    pub fn new(gateway: GatewayId, slot: usize, serial: u64) -> Self {
        Self((serial << SLOT_BITS | slot as u64) << GATEWAY_BITS | u64::from(gateway.0))
    }

    /// Whose it is.
    pub fn gateway(self) -> GatewayId {
        GatewayId(self.0 as u8)
    }

    /// Where that gateway keeps the connection.
    pub fn slot(self) -> usize {
        (self.0 >> GATEWAY_BITS) as usize % MAX_SLOTS
    }

    /// Delivers a result.
    pub fn done(self, world: WorldId, done: Done) -> Effect {
        Effect::Gateway(
            self.gateway(),
            GatewayEvent::Local(world, ToGateway::Done(self, done)),
        )
    }
}
