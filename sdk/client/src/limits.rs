//! The client's own bounds. Those that a game may want to change are in `Patience`.

use std::time::Duration;

/// Calls that may be unsettled at once, sent or not. More are refused.
pub(crate) const MAX_QUEUED_CALLS: usize = 1 << 16;
/// Queries that may be waiting at once, and likewise changes of view.
pub(crate) const MAX_QUEUED_REQUESTS: usize = 1024;

/// The wait after a node's first failure. It doubles with each further one.
pub(crate) const FIRST_BACKOFF: Duration = Duration::from_millis(20);
/// The longest wait between two attempts on a node, unless the node asks for more.
pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long other nodes are preferred to one that went silent: trying it costs a whole time-out.
pub(crate) const SILENT_NODE_SHUNNED: Duration = Duration::from_secs(1);
/// How often in a row a load balancer may fail before nodes that have never been reached are tried.
pub(crate) const FRONT_DOOR_TRIES: u32 = 4;
/// How long a world that has welcomed the client may be unknown, as while it is restored under its name.
pub(crate) const WORLD_AWAITED: Duration = Duration::from_secs(600);
/// How long a node's failure counts toward every node seeming slow.
pub(crate) const FAILURE_REMEMBERED: Duration = Duration::from_secs(3);
/// How long a node's invitations are declined after one that came to nothing. It doubles with each...
pub(crate) const FIRST_DECLINE: Duration = Duration::from_secs(1);
/// ...this many times.
pub(crate) const MAX_DECLINE_DOUBLINGS: u32 = 8;

/// The most that patience is multiplied by when every node seems slow.
pub(crate) const MAX_STRETCH: u32 = 32;
/// It is multiplied by at least this on a new link, if another node has gone silent...
pub(crate) const CROWDED_STRETCH: u32 = 8;
/// ...within this long.
pub(crate) const SILENCE_REMEMBERED: Duration = Duration::from_secs(10);
/// How often a client with stretched patience measures whether it still needs it.
pub(crate) const STRETCH_REVIEW: Duration = Duration::from_millis(500);
/// How often a client pings however much it hears, since the node's pings wait behind all that.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(3);
/// A frame that stalls is awaited for as long as it has been arriving, up to this.
pub(crate) const MAX_STALL: Duration = Duration::from_secs(10);
/// A client that wakes this long after its deadline was paused itself.
pub(crate) const OWN_PAUSE: Duration = Duration::from_millis(20);
/// Own pauses that excuse one silence, so that a client that is always late still moves on.
pub(crate) const MAX_EXCUSES: u32 = 3;

/// A view that was resumed is loaded again after this long, or up to twice as long.
pub(crate) const REFRESH_DELAY: Duration = Duration::from_secs(15);
/// After this many attempts at that, it is loaded on a new link instead.
pub(crate) const MAX_REFRESH_ATTEMPTS: u32 = 2;
/// A query that was left out of the view is asked for after as long as it has been out, within these.
pub(crate) const SPOILT_RETRY: (Duration, Duration) =
    (Duration::from_secs(2), Duration::from_secs(30));
/// Once this many have come back in a row, as many more as have done so are asked for together.
pub(crate) const SPOILT_ASKED_SINGLY: usize = 32;
/// While they are refused, one more request is out at a time for each this many that wait, up to the second number.
pub(crate) const SPOILT_OVERLAP: (usize, usize) = (32, 12);
/// The least pause after a refusal, which gives a change of view its turn.
pub(crate) const SPOILT_GAP: Duration = Duration::from_millis(10);
/// Once a view's restoration has been refused for this long, a waiting change is asked for with it.
pub(crate) const REFUSED_BEFORE_CHANGING: Duration = Duration::from_secs(2);
/// A node that has refused it for this long is left, if there is another.
pub(crate) const REFUSED_BEFORE_MOVING: Duration = Duration::from_secs(3);
/// After this long the view is emptied until it can be restored, if it holds a verdict back.
pub(crate) const REFUSED_BEFORE_LOSING: Duration = Duration::from_secs(10);
/// The wait before repeating a refused withdrawal or restoration, if the node names none.
pub(crate) const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

/// A fresh token that no node has judged for this long may have run out on the way.
pub(crate) const TOKEN_FRESH: Duration = Duration::from_secs(3);
