// Telling a node that is gone from one that is busy, or far away.
//
// A paused or cut-off node closes no socket, so silence is the only sign. Any byte counts as life:
// a node that answers pings will see its calls through, or say that it cannot.

using System;

namespace Reprise
{
    internal enum Alarm { None, Ping, Leave }

    internal sealed class Watch
    {
        private readonly Options patience;
        private double heardAt;
        /// <summary>When the first part came of a frame that is not yet whole.</summary>
        private double? arrivingSince;
        /// <summary>Since when the node has owed an answer.</summary>
        private double owedSince;
        /// <summary>When the client pinged, if it has heard nothing since.</summary>
        private double? pingedAt;
        /// <summary>When the oldest unanswered ping was sent.</summary>
        private double? timingSince;
        private double roundTrip;
        private double timedAt;
        /// <summary>Own pauses during this silence.</summary>
        private int excuses;

        public Watch(Options patience) { this.patience = patience; }

        private int stretch = 1;
        /// <summary>The least that it is on this link.</summary>
        private int leastStretch = 1;

        /// <summary>What patience is multiplied by.</summary>
        public int Stretch => Math.Max(stretch, leastStretch);

        /// <summary>Starts on a new link.</summary>
        public void Restart(bool mayBeCrowded, double now)
        {
            leastStretch = mayBeCrowded ? Limits.CrowdedStretch : 1;
            Heard(now);
            owedSince = double.PositiveInfinity;
            timingSince = null;
        }

        public void Heard(double now)
        {
            HeardPart(now);
            arrivingSince = null;
        }

        public void HeardPart(double now)
        {
            arrivingSince = arrivingSince ?? now;
            heardAt = now;
            pingedAt = null;
            excuses = 0;
        }

        /// <summary>A ping has been sent.</summary>
        public void Time(double now)
        {
            timingSince = timingSince ?? now;
            timedAt = now;
        }

        /// <summary>
        /// A pong that would have come in good time with half the patience halves it, but not while
        /// whatever needed that patience may still be unanswered.
        /// </summary>
        public void Ponged(bool isCatchingUp, double now)
        {
            if (timingSince == null) return;
            roundTrip = Math.Min(now - timingSince.Value, patience.IdleMs);
            timingSince = null;
            var isQuick = roundTrip * 4 < patience.LeaveAfterMs * Stretch;
            if (!isQuick || isCatchingUp) return;
            stretch = Math.Max(stretch / 2, 1);
            leastStretch = Math.Max(leastStretch / 2, 1);
        }

        public void BeMorePatient() => stretch = Math.Min(stretch * 2, Limits.MaxStretch);

        /// <summary>What the silence calls for.</summary>
        public Alarm Poll(bool isOwed, double now)
        {
            owedSince = isOwed ? Math.Min(owedSince, now) : double.PositiveInfinity;
            var lateness = now - Deadline();
            var interval = Stretch > 1 ? Limits.StretchReview : Limits.KeepAlive;
            if (lateness < 0) return now >= timedAt + interval ? Alarm.Ping : Alarm.None;
            var hasPinged = pingedAt.HasValue;
            pingedAt = now;
            if (!hasPinged) return Alarm.Ping;

            // The ping may not have left, or its answer may lie unread, so the wait starts again.
            return lateness > Limits.OwnPause && excuses++ < Limits.MaxExcuses ? Alarm.None : Alarm.Leave;
        }

        private double Deadline()
        {
            var start = pingedAt ?? heardAt;
            var whenOwed = pingedAt.HasValue ? patience.LeaveAfterMs + roundTrip : patience.PingAfterMs;
            var owed = Math.Max(owedSince, start) + whenOwed * Stretch;
            var usual = Math.Min(owed, start + Math.Max(patience.IdleMs, whenOwed) * Stretch);
            var stall = Math.Min(heardAt - (arrivingSince ?? heardAt), Limits.MaxStall);
            return pingedAt.HasValue ? Math.Max(usual, start + stall) : usual;
        }
    }
}
