//! How long the cluster may take before the test says that it has made no progress.
//!
//! These find a cluster that is stuck. How quick a failover is, `./x bench failover` measures.

use std::time::Duration;

/// For every world to commit a call, during a fault that leaves two sound copies in touch.
pub(crate) const PROGRESS: Duration = Duration::from_secs(10);
/// For every copy to serve and catch up once all is mended, and for the last calls to settle.
pub(crate) const RECOVERY: Duration = Duration::from_secs(30);
/// An absent voter keeps its seats for at least this long.
pub(crate) const SEATS_KEPT: Duration = Duration::from_secs(2);
/// A match is kept for at least this long.
pub(crate) const MATCH_EXPIRY: Duration = Duration::from_secs(8);
