//! The modules that the workloads play, as they were last built by `./x sim-modules`.
//!
//! A module's size and its metered work steer a run, and both depend on the compiler. So the bytes
//! are kept here, and a seed gives the same run on every machine.

use reprise_types::Bytes;

macro_rules! modules {
    ($($name:literal),*) => {
        &[$(($name, include_bytes!(concat!("../../modules/", $name, ".wasm")))),*]
    };
}

/// Each by its name in `examples` or `tests/modules`.
pub const ALL: &[(&str, &[u8])] = modules![
    "bank",
    "lanternfall",
    "orchard-1",
    "orchard-2",
    "orchard-3",
    "orchard-4",
    "club-1",
    "club-2",
    "mischief",
    "caravan",
    "horde"
];

/// One of [`ALL`].
pub fn named(name: &str) -> Bytes {
    let (_, module) = (ALL.iter().find(|it| it.0 == name)).expect("the module is kept");
    Bytes::from_static(module)
}
