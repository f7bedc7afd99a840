//! How many gateways a node has, unless its operator chooses.

/// A busy world needs the other cores for its executor, its views and the replicator...
const CORES_PER_PROMPT_GATEWAY: usize = 2;
/// ...but it has a gateway for each of this many.
const FEW_GATEWAYS: usize = 4;
/// Beyond this many gateways, each is for twice as many cores, since every one hears of every world.
const MANY_GATEWAYS: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Gateways {
    /// Small worlds run beside their gateways, and are most of a fleet's work. So it needs one for each core.
    pub(super) all: u8,
    /// Those that take players while the node is not batching.
    pub(super) prompt: u8,
}

impl Gateways {
    pub(super) fn exactly(count: u8) -> Self {
        Self {
            all: count,
            prompt: count,
        }
    }

    pub(super) fn for_cores(cores: usize) -> Self {
        let prompt = (cores.div_ceil(CORES_PER_PROMPT_GATEWAY)).max(cores.min(FEW_GATEWAYS));
        let prompt = prompt.min(MANY_GATEWAYS).max(prompt / 2);
        let [all, prompt] = [prompt.max(cores.min(MANY_GATEWAYS)), prompt]
            .map(|it| u8::try_from(it).unwrap_or(u8::MAX));
        Self { all, prompt }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_has_a_gateway_for_each_of_eight_cores_and_a_busy_world_half_as_many() {
        let gateways = [1, 2, 6, 8, 12, 32, 64].map(Gateways::for_cores);
        assert_eq!(gateways.map(|it| it.all), [1, 2, 6, 8, 8, 8, 16]);
        assert_eq!(gateways.map(|it| it.prompt), [1, 2, 4, 4, 6, 8, 16]);
    }
}
