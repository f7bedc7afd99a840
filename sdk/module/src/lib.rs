//! Write a world's tables and rules in Rust. `docs/guide/modules.md` is the guide.
//!
//! ```
//! use reprise_module::prelude::*;
//!
//! #[table(public)]
//! pub struct Vein {
//!     #[key]
//!     id: u64,
//!     #[index]
//!     chunk: u32,
//!     ore_left: u32,
//! }
//!
//! #[reducer]
//! pub fn gather(tx: &mut Tx, vein_id: u64) -> Result<u32> {
//!     let mut vein = tx.vein().get(vein_id).ok_or("no such vein")?;
//!     ensure!(vein.ore_left > 0, "the vein is empty");
//!     vein.ore_left -= 1;
//!     tx.vein().update(&vein)?;
//!     Ok(vein.ore_left)
//! }
//! ```

mod declarations;
mod error;
#[cfg(target_arch = "wasm32")]
mod guest;
mod host;
mod index;
mod key;
mod outside;
mod predicting;
mod refusal;
mod resources;
mod rows;
mod sweep;
mod table;
mod tx;
mod writes;

pub use declarations::{Event, Row, Timer};
pub use error::{Error, Result, WriteError};
pub use index::Index;
pub use key::{Coordinate, Key, Matches};
pub use log;
pub use rand;
pub use reprise_macros::{
    ModuleData as Data, Refusal, event, migration, precomputed, reducer, table,
};
pub use reprise_types::outside::{Header, HttpRequest, Outcome, Payload, Response};
pub use reprise_types::{Account, Blob, Data, Identity, Position, Timestamp};
pub use rows::Rows;
pub use sweep::{Cursor, Job};
pub use table::Table;
pub use tx::Tx;

/// What nearly every file of a module needs.
pub mod prelude {
    pub use std::time::Duration;

    pub use crate::rand::Rng as _;
    pub use crate::{Blob, Cursor, Data, Identity, Result, Timestamp, Tx};
    pub use crate::{bail, ensure, event, log, migration, precomputed, reducer, table};
}

/// What the macros expand to. Nothing here is stable.
#[doc(hidden)]
pub mod internal {
    pub use inventory;
    pub use reprise_types::resources::{MEMORY_MIB, PREPARE_MS, UPDATES_PER_S};
    pub use reprise_types::{
        Data, Field, KeyPart, Malformed, Reader, Trigger, Type, describe_once,
    };

    pub use crate::Error;
    pub use crate::declarations::*;
    pub use crate::predicting::IS_PREDICTING;
    pub use crate::refusal::refusal;
    pub use crate::{__in_world as in_world, __predicted as predicted};
}
