//! The Rust client for Reprise.
//!
//! It keeps a local copy of the rows that a player can see, runs each call at most once, and moves
//! to another node when its own fails, without the game having to notice. All of that is decided by
//! [`Core`], which does no I/O, so the simulator and the load generator run the code that ships.
//! `Client` runs a core over real sockets, and `reprise generate` writes typed bindings for it.
//! Without them, it is used like this:
//!
//! ```no_run
//! # #[cfg(feature = "driver")]
//! # async fn play() -> Result<(), reprise_client::types::Error> {
//! use reprise_client::{Client, Config, RowChange, Verdict};
//!
//! let client = Client::connect(Config::new(["http://127.0.0.1:7001"]), "bank").await?;
//! let show = |change: RowChange<(u32, i64)>, _: &_| println!("{change:?}");
//! client.on_row("account", show).await?;
//! client.subscribe(["SELECT * FROM account WHERE id < 10"]).await?;
//!
//! match client.call("transfer", &(1_u32, 2_u32, 50_i64)).await {
//!     Verdict::Committed { .. } => println!("paid, and the cache already shows it"),
//!     other => println!("{other}"),
//! }
//! # Ok(())
//! # }
//! ```

mod cache;
mod clock;
mod config;
#[cfg(feature = "driver")]
mod driver;
mod expected;
mod interpolator;
mod layout;
mod limits;
mod names;
mod output;
mod own_types;
mod packed;
mod sans_io;
#[cfg(feature = "driver")]
pub mod typed;

pub use cache::{Cache, CachedTable, LiveResult, RowChange};
pub use clock::Clock;
pub use config::{Config, Patience, TokenSource, WaitingListener};
#[cfg(feature = "driver")]
pub use driver::{Client, LiveClock, Match};
pub use expected::{Expected, Shape};
pub use interpolator::{Blend, Interpolator};
pub use layout::Layout;
pub use output::{Event, LinkId, Output, Verdict};
pub use packed::{PackedRow, PackedValue};
pub use reprise_types as types;
pub use sans_io::{Core, ViewChange};
