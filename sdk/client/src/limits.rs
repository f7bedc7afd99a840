//! The client's own bounds. Those that a game may want to change are in `Patience`.

use std::time::Duration;

/// Calls that may be unsettled at once, sent or not. More are refused.
pub(crate) const MAX_QUEUED_CALLS: usize = 1 << 16;
/// Queries that may be waiting at once, and likewise changes of view.
pub(crate) const MAX_QUEUED_REQUESTS: usize = 1024;

/// After a failure the client waits for this part of the time that it has been looking for a node...
pub(crate) const BACKOFF_DIVISOR: u32 = 3;
/// ...within these.
pub(crate) const BACKOFF: (Duration, Duration) =
    (Duration::from_millis(10), Duration::from_secs(4));
/// For this long after losing its node, a player may still count as present...
pub(crate) const PRESENCE: Duration = Duration::from_secs(20);
/// ...and waits no longer than this, however full the nodes are.
pub(crate) const MAX_BACKOFF_WHILE_PRESENT: Duration = Duration::from_secs(1);
/// How long other nodes are preferred to one that is out of reach.
pub(crate) const SHUNNED: Duration = Duration::from_secs(1);
/// After this many failures in one search, even an untried node waits for the back-off.
pub(crate) const PROMPT_TRIES: u32 = 3;
/// How long the nodes that serve the world may mostly be out of reach before another is asked where it is.
pub(crate) const STRANGER_WAIT: Duration = Duration::from_secs(5);
/// The longest that a node holds a client while its copy has no primary.
pub(crate) const MAX_HOLD: Duration = Duration::from_secs(10);
/// Once this many nodes in a row have not answered, the rest are dialled as seldom as silent ones.
pub(crate) const MAX_UNANSWERED: u32 = 5;
/// How often in a row a load balancer may fail before nodes that have never been reached are tried.
pub(crate) const FRONT_DOOR_TRIES: u32 = 4;
/// How long a world that has welcomed the client may be unknown, as while it is restored under its name.
pub(crate) const WORLD_AWAITED: Duration = Duration::from_secs(600);
/// How long a node's failure counts against it.
pub(crate) const FAILURE_REMEMBERED: Duration = Duration::from_secs(3);
/// How long a node's invitations are declined after one that came to nothing. It doubles with each...
pub(crate) const FIRST_DECLINE: Duration = Duration::from_secs(1);
/// ...this many times.
pub(crate) const MAX_DECLINE_DOUBLINGS: u32 = 8;

/// Sockets that may be opening, or holding their hello, at once.
pub(crate) const MAX_ATTEMPTS: usize = 4;
/// No other is opened while the nodes of this many are refusing.
pub(crate) const MAX_REFUSING: usize = 2;
/// How long a socket may take to open, and how long it is then kept without a hello.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long each has to itself, while the client does not know its round trip.
pub(crate) const FIRST_OPENING_WAIT: Duration = Duration::from_millis(400);
/// The longest that a socket holds up a try at a node which has not been silent, however slow the network has been.
pub(crate) const MAX_HEAD_START: Duration = Duration::from_secs(1);
/// The least that a silent link is given to recover, once another node has said that it reaches that one.
/// It covers two losses in a row of one packet.
pub(crate) const RECOVERY_WAIT: Duration = Duration::from_millis(600);
/// A link that has been in doubt for this long is closed, even if there is nothing to replace it with.
pub(crate) const MAX_DOUBT: Duration = Duration::from_secs(5);
/// The bytes that a token and a view may take, if the view is asked for before the welcome.
pub(crate) const MAX_EARLY_BYTES: usize = 15 << 10;

/// A false alarm multiplies the client's waits by this...
pub(crate) const STRETCH_FACTOR: u32 = 4;
/// ...up to this...
pub(crate) const MAX_STRETCH: u32 = 16;
/// ...though it makes none longer than this.
pub(crate) const MAX_STRETCHED_WAIT: Duration = Duration::from_secs(2);
/// A round trip that is this much longer than the link's shortest has been in a queue...
pub(crate) const LEAST_QUEUE: Duration = Duration::from_millis(40);
/// ...and an answer is awaited for this many times the rest before a ping, up to `MAX_ROUND_TRIP`.
pub(crate) const QUEUES_PER_ANSWER: u32 = 6;
/// No round trip counts for more than this, since one that was measured across a stall says little.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// They are halved again after this long without a silence that the usual waits would have taken for death.
pub(crate) const CALM: Duration = Duration::from_secs(2);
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
/// The wait before an older node is asked again for a view that only a newer one has accepted.
pub(crate) const OLDER_NODE_PAUSE: Duration = Duration::from_secs(1);
/// The wait before repeating a refused withdrawal or restoration, if the node names none.
pub(crate) const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

/// A fresh token that no node has judged for this long may have run out on the way.
pub(crate) const TOKEN_FRESH: Duration = Duration::from_secs(3);

/// The estimate of the world's clock loses one part in this many, so that it follows a route that has slowed.
pub(crate) const CLOCK_SLIP: i64 = 200;
/// The values that an interpolator keeps. At 60 updates a second, they cover half a second.
pub(crate) const INTERPOLATED_VALUES: usize = 32;
