// The protocol's bounds, which a node enforces, and the client's own. Times are in milliseconds.
// They have no digit separators, which Mono 6.8 misreads: it takes 10_000 for 100000.

namespace Reprise
{
    internal static class Limits
    {
        public const int MaxFrameBytes = 1 << 20;
        /// <summary>What a compressed frame from a node may come to.</summary>
        public const int MaxDecompressedBytes = 2 << 20;
        /// <summary>A buffer that is used again is let go if it has grown beyond this, as for a whole view.</summary>
        public const int MaxKeptBufferBytes = 1 << 20;
        public const int MaxArgumentBytes = 512 << 10;
        public const int MaxSqlBytes = 16 << 10;
        public const int MaxQueriesInFlight = 32;
        /// <summary>How far the newest call on the wire may be ahead of the oldest unsettled one.</summary>
        public const int MaxUnsettledCalls = 4096;
        public const int MaxTypeDepth = 16;

        /// <summary>Calls that may be unsettled at once, sent or not. More are refused.</summary>
        public const int MaxQueuedCalls = 1 << 16;
        /// <summary>Queries that may be waiting at once, and likewise changes of view.</summary>
        public const int MaxQueuedRequests = 1024;
        /// <summary>Frames that may wait for a pump, before the socket stops reading.</summary>
        public const int MaxQueuedFrames = 1024;
        /// <summary>A whole view arrives as one frame, or as its pieces.</summary>
        public const int MaxReceivedFrameBytes = 256 << 20;

        /// <summary>For the first connection. After that, a client never stops looking for a node.</summary>
        public const double ConnectTimeout = 10000;

        /// <summary>The most that a gap between two pumps counts towards that.</summary>
        public const double Stall = 500;
        /// <summary>How long a closed socket may go on sending.</summary>
        public const int Linger = 1000;
        /// <summary>How long the process's exit waits for closed sockets and for requests to end.</summary>
        public const int ExitWait = 2 * Linger;
        /// <summary>On Mono it then waits until it has found the thread pool idle so many times in a row, or for so long.</summary>
        public const int IdleLooks = 10, SettleWait = 500;
        /// <summary>After a failure the client waits for this part of the time that it has been looking for a node...</summary>
        public const double BackoffDivisor = 3;
        /// <summary>...within these.</summary>
        public const double LeastBackoff = 10, MaxBackoff = 4000;
        /// <summary>For this long after losing its node, a player may still count as present...</summary>
        public const double Presence = 20000;
        /// <summary>...and waits no longer than this, however full the nodes are.</summary>
        public const double MaxBackoffWhilePresent = 1000;
        /// <summary>How long other nodes are preferred to one that is out of reach.</summary>
        public const double Shunned = 1000;
        /// <summary>After this many failures in one search, even an untried node waits for the back-off.</summary>
        public const int PromptTries = 3;
        /// <summary>How long the nodes that serve the world may mostly be out of reach before another is asked where it is.</summary>
        public const double StrangerWait = 5000;
        /// <summary>The longest that a node holds a client while its copy has no primary.</summary>
        public const double MaxHold = 10000;
        /// <summary>Once this many nodes in a row have not answered, the rest are dialled as seldom as silent ones.</summary>
        public const int MaxUnanswered = 5;
        /// <summary>How often in a row a load balancer may fail before nodes that have never been reached are tried.</summary>
        public const int FrontDoorTries = 4;
        /// <summary>How long a world that has welcomed the client may be unknown, as while it is restored.</summary>
        public const double WorldAwaited = 600000;
        /// <summary>How long a node's failure counts against it.</summary>
        public const double FailureRemembered = 3000;
        /// <summary>How long a node's invitations are declined after one that came to nothing. It then doubles.</summary>
        public const double FirstDecline = 1000;
        public const double MaxDecline = 256000;

        /// <summary>Sockets that may be opening, or holding their hello, at once.</summary>
        public const int MaxAttempts = 4;
        /// <summary>No other is opened while the nodes of this many are refusing.</summary>
        public const int MaxRefusing = 2;
        /// <summary>How long a socket may take to open, and how long it is then kept without a hello.</summary>
        public const double AttemptTimeout = 10000;
        /// <summary>How long each has to itself, while the client does not know its round trip.</summary>
        public const double FirstOpeningWait = 400;
        /// <summary>The longest that a socket holds up a try at a node which has not been silent, however slow the network has been.</summary>
        public const double MaxHeadStart = 1000;
        /// <summary>The least that a silent link is given to recover, once another node has said that it reaches that one.</summary>
        public const double RecoveryWait = 600;
        /// <summary>A link that has been in doubt for this long is closed, even if there is nothing to replace it with.</summary>
        public const double MaxDoubt = 5000;
        /// <summary>The wait before an older node is asked again for a view that only a newer one has accepted.</summary>
        public const int OlderNodePause = 1000;
        /// <summary>The bytes that a token and a view may take, if the view is asked for before the welcome.</summary>
        public const int MaxEarlyBytes = 15 << 10;

        /// <summary>A false alarm multiplies the client's waits by the first, up to the second...</summary>
        public const int StretchFactor = 4, MaxStretch = 16;
        /// <summary>...though it makes none longer than this.</summary>
        public const double MaxStretchedWait = 2000;
        /// <summary>A round trip that is this much longer than the link's shortest has been in a queue...</summary>
        public const double LeastQueue = 40;
        /// <summary>...and an answer is awaited for this many times the rest before a ping, up to <c>MaxRoundTrip</c>.</summary>
        public const double QueuesPerAnswer = 6;
        /// <summary>No round trip counts for more than this, since one that was measured across a stall says little.</summary>
        public const double MaxRoundTrip = 1000;
        /// <summary>They are halved again after this long without a silence that the usual waits would have taken for death.</summary>
        public const double Calm = 2000;
        /// <summary>How often a client pings however much it hears, since the node's pings wait behind all that.</summary>
        public const double KeepAlive = 3000;
        /// <summary>A socket that has been given nothing for this long pings by itself.</summary>
        public const int KeepAliveAtRest = 4000;
        /// <summary>A frame that stalls is awaited for as long as it has been arriving, up to this.</summary>
        public const double MaxStall = 10000;
        /// <summary>A pump that is this much later than a deadline follows a pause, not a frame.</summary>
        public const double OwnPause = 100;
        /// <summary>Own pauses that excuse one silence, so that a slow game still moves on.</summary>
        public const int MaxExcuses = 3;
        /// <summary>A view that was resumed is loaded again after this long, or up to twice as long.</summary>
        public const double RefreshDelay = 15000;
        /// <summary>After this many attempts at that, it is loaded on a new link instead.</summary>
        public const int MaxRefreshAttempts = 2;
        /// <summary>A query that was left out of the view is asked for after as long as it has been out, within these.</summary>
        public const double LeastSpoiltRetry = 2000, MostSpoiltRetry = 30000;
        /// <summary>Once this many have come back in a row, as many more as have done so are asked for together.</summary>
        public const int SpoiltAskedSingly = 32;
        /// <summary>While they are refused, one more request is out at a time for each this many that wait, up to the second number.</summary>
        public const int SpoiltPerRequest = 32, MostSpoiltRequests = 12;
        /// <summary>The least pause after a refusal, which gives a change of view its turn.</summary>
        public const double SpoiltGap = 10;
        /// <summary>Once a view's restoration has been refused this long, a waiting change is asked for with it.</summary>
        public const double RefusedBeforeChanging = 2000;
        /// <summary>A node that has refused it for this long is left, if there is another.</summary>
        public const double RefusedBeforeMoving = 3000;
        /// <summary>After this long the view is emptied until it can be restored, if it holds a verdict back.</summary>
        public const double RefusedBeforeLosing = 10000;
        /// <summary>The wait before repeating something that was refused, if the node names none.</summary>
        public const double RefusalPause = 50;

        /// <summary>The estimate of the world's clock loses one part in this many, so that it follows a route that has slowed.</summary>
        public const int ClockSlip = 200;
        /// <summary>The values that an interpolator keeps. At 60 updates a second, they cover half a second.</summary>
        public const int InterpolatedValues = 32;
    }
}
