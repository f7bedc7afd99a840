//! What a module may declare that it needs, beyond what every module has.
//!
//! The declarations are in a custom section. Each is two little-endian `u32`s: a resource's number, and an amount.

/// The name of that section.
pub const SECTION: &str = "reprise_resources";
/// The size of one declaration.
pub const DECLARATION_BYTES: usize = 8;

/// Something of which a module may ask for more.
#[derive(Clone, Copy, Debug)]
pub struct Resource {
    /// What the section calls it.
    pub number: u32,
    /// What a module's source calls it.
    pub name: &'static str,
    /// The most that may be declared. The least is 1.
    pub most: u32,
}

/// The module's whole memory, in MiB.
pub const MEMORY_MIB: Resource = Resource {
    number: 0,
    name: "memory_mib",
    most: 256,
};
/// The budget for preparing the module, in milliseconds.
pub const PREPARE_MS: Resource = Resource {
    number: 1,
    name: "prepare_ms",
    most: 5000,
};
/// How often a stream of changes is written to each player.
pub const UPDATES_PER_S: Resource = Resource {
    number: 2,
    name: "updates_per_s",
    most: 1000,
};
/// That an interpreter's script asks what is left of its budget, which its imports cannot show. The builder declares it.
pub const READS_BUDGET: Resource = Resource {
    number: 3,
    name: "reads_budget",
    most: 1,
};
/// Every resource, by its number.
pub const ALL: [Resource; 4] = [MEMORY_MIB, PREPARE_MS, UPDATES_PER_S, READS_BUDGET];

impl Resource {
    /// The bytes that declare this amount.
    pub const fn declare(self, amount: u32) -> [u8; DECLARATION_BYTES] {
        ((amount as u64) << u32::BITS | self.number as u64).to_le_bytes()
    }

    /// Reads those bytes, unless they name no resource.
    pub fn read(declaration: [u8; DECLARATION_BYTES]) -> Option<(Self, u32)> {
        let both = u64::from_le_bytes(declaration);
        Some((*ALL.get(both as u32 as usize)?, (both >> u32::BITS) as u32))
    }
}
