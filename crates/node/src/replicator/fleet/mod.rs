//! What concerns more than one world or node: founding the cluster, creating and deleting worlds,
//! placing and moving their copies, and dealing with machines that are lost.

pub(crate) mod abandoning;
mod closures;
pub(crate) mod controller;
pub(crate) mod ending;
pub(crate) mod founding;
pub(crate) mod fullness;
pub(crate) mod losses;
pub(crate) mod partners;
pub(crate) mod placement;
pub(crate) mod rivals;
pub(crate) mod starting;
