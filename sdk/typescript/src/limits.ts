// The protocol's bounds, which a node enforces, and the client's own.

export const MAX_FRAME_BYTES = 1 << 20;
/** What a compressed frame from a node may come to. */
export const MAX_DECOMPRESSED_BYTES = 2 << 20;
export const MAX_ARGUMENT_BYTES = 512 << 10;
export const MAX_SQL_BYTES = 16 << 10;
export const MAX_QUERIES_IN_FLIGHT = 32;
/** How far the newest call on the wire may be ahead of the oldest that is unsettled. */
export const MAX_UNSETTLED_CALLS = 4096;
export const MAX_TYPE_DEPTH = 16;

/** Calls that may be unsettled at once, sent or not. More are refused. */
export const MAX_QUEUED_CALLS = 1 << 16;
/** Queries that may be waiting at once, and likewise changes of view. */
export const MAX_QUEUED_REQUESTS = 1024;

/** How long the first connection may take. After that, a client never stops looking for a node. */
export const CONNECT_TIMEOUT_MS = 10_000;
/** After a failure the client waits for this part of the time that it has been looking for a node... */
export const BACKOFF_DIVISOR = 3;
/** ...within these. */
export const [LEAST_BACKOFF_MS, MAX_BACKOFF_MS] = [10, 4000];
/** For this long after losing its node, a player may still count as present... */
export const PRESENCE_MS = 20_000;
/** ...and waits no longer than this, however full the nodes are. */
export const MAX_BACKOFF_WHILE_PRESENT_MS = 1000;
/** How long other nodes are preferred to one that is out of reach. */
export const SHUNNED_MS = 1000;
/** After this many failures in one search, even an untried node waits for the back-off. */
export const PROMPT_TRIES = 3;
/** How long the nodes that serve the world may mostly be out of reach before another is asked where it is. */
export const STRANGER_WAIT_MS = 5000;
/** The longest that a node holds a client while its copy has no primary. */
export const MAX_HOLD_MS = 10_000;
/** Once this many nodes in a row have not answered, the rest are dialled as seldom as silent ones. */
export const MAX_UNANSWERED = 5;
/** How often in a row a load balancer may fail before nodes that have never been reached are tried. */
export const FRONT_DOOR_TRIES = 4;
/** How long a world that has welcomed the client may be unknown, as while it is restored. */
export const WORLD_AWAITED_MS = 600_000;
/** How long a node's failure counts against it. */
export const FAILURE_REMEMBERED_MS = 3000;
/** How long a node's invitations are declined after one that came to nothing. It then doubles. */
export const FIRST_DECLINE_MS = 1000;
export const MAX_DECLINE_MS = 256_000;

/** Sockets that may be opening, or holding their hello, at once. */
export const MAX_ATTEMPTS = 4;
/** No other is opened while the nodes of this many are refusing. */
export const MAX_REFUSING = 2;
/** How long a socket may take to open, and how long it is then kept without a hello. */
export const ATTEMPT_TIMEOUT_MS = 10_000;
/** How long each has to itself, while the client does not know its round trip. */
export const FIRST_OPENING_WAIT_MS = 400;
/** The longest that a socket holds up a try at a node which has not been silent, however slow the network has been. */
export const MAX_HEAD_START_MS = 1000;
/** The least that a silent link is given to recover, once another node has said that it reaches that one. */
export const RECOVERY_WAIT_MS = 600;
/** A link that has been in doubt for this long is closed, even if there is nothing to replace it with. */
export const MAX_DOUBT_MS = 5000;
/** The wait before an older node is asked again for a view that only a newer one has accepted. */
export const OLDER_NODE_PAUSE_MS = 1000;
/** The bytes that a token and a view may take, if the view is asked for before the welcome. */
export const MAX_EARLY_BYTES = 15 << 10;

/** A false alarm multiplies the client's waits by the first, up to the second... */
export const [STRETCH_FACTOR, MAX_STRETCH] = [4, 16];
/** ...though it makes none longer than this. */
export const MAX_STRETCHED_WAIT_MS = 2000;
/** A round trip that is this much longer than the link's shortest has been in a queue... */
export const LEAST_QUEUE_MS = 40;
/** ...and an answer is awaited for this many times the rest before a ping, up to `MAX_ROUND_TRIP_MS`. */
export const QUEUES_PER_ANSWER = 6;
/** No round trip counts for more than this, since one that was measured across a stall says little. */
export const MAX_ROUND_TRIP_MS = 1000;
/** They are halved again after this long without a silence that the usual waits would have taken for death. */
export const CALM_MS = 2000;
/** How often a client pings however much it hears, since the node's pings wait behind all that. */
export const KEEPALIVE_MS = 3000;
/** A frame that stalls is awaited for as long as it has been arriving, up to this. */
export const MAX_STALL_MS = 10_000;
/** A client that wakes this long after its deadline was paused itself. */
export const OWN_PAUSE_MS = 20;
/** Own pauses that excuse one silence, so that a client that is always late still moves on. */
export const MAX_EXCUSES = 3;
/** A view that was resumed is loaded again after this long, or up to twice as long. */
export const REFRESH_DELAY_MS = 15_000;
/** After this many attempts at that, it is loaded on a new link instead. */
export const MAX_REFRESH_ATTEMPTS = 2;
/** A query that was left out of the view is asked for after as long as it has been out, within these. */
export const [LEAST_SPOILT_RETRY_MS, MOST_SPOILT_RETRY_MS] = [2000, 30_000];
/** Once this many have come back in a row, as many more as have done so are asked for together. */
export const SPOILT_ASKED_SINGLY = 32;
/** While they are refused, one more request is out at a time for each this many that wait, up to the second number. */
export const [SPOILT_PER_REQUEST, MOST_SPOILT_REQUESTS] = [32, 12];
/** The least pause after a refusal, which gives a change of view its turn. */
export const SPOILT_GAP_MS = 10;
/** Once a view's restoration has been refused for this long, a waiting change is asked for with it. */
export const REFUSED_BEFORE_CHANGING_MS = 2000;
/** A node that has refused it for this long is left, if there is another. */
export const REFUSED_BEFORE_MOVING_MS = 3000;
/** After this long the view is emptied until it can be restored, if it holds a verdict back. */
export const REFUSED_BEFORE_LOSING_MS = 10_000;
/** The wait before repeating a refused withdrawal or restoration, if the node names none. */
export const REFUSAL_PAUSE_MS = 50;

/** A fresh token that no node has judged for this long may have run out on the way. */
export const TOKEN_FRESH_MS = 3000;

/** The estimate of the world's clock loses one part in this many, so that it follows a route that has slowed. */
export const CLOCK_SLIP = 200;
/** The values that an interpolator keeps. At 60 updates a second, they cover half a second. */
export const INTERPOLATED_VALUES = 32;

/** The unsettled calls that are predicted. Each is run again after every update. */
export const MAX_PREDICTED_CALLS = 64;
/** The function calls and turns of loops that a prediction may take, for each microsecond of its reducer's budget. */
export const STEPS_PER_US = 1000;
/** A larger budget counts as this, since a prediction holds up the game's frame. */
export const MAX_PREDICTION_US = 10_000;
/** What a read or a write counts as, and each row that a scan passes. */
export const [IMPORT_STEPS, ROW_STEPS] = [500, 100];
/** The steps in which the predicted reducers must be loaded. */
export const PREPARING_STEPS = 2 ** 31 - 1;
/** The reasons for not predicting that are counted apart. A panic's message may differ each time. */
export const MAX_GIVE_UP_REASONS = 256;
