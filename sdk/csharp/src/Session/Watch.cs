// Timing a link's silences.
//
// A paused or cut-off node closes no socket, so silence is the only sign. It is also what a lost
// packet or a full network looks like, so it only puts the link in doubt, and another node is asked.
// Any byte counts as life: a node that answers pings will see its calls through, or say that it cannot.

using System;

namespace Reprise
{
    internal enum Alarm { None, Ping, Leave }

    internal sealed class Watch
    {
        private readonly Options patience;
        /// <summary>What the waits are multiplied by, after false alarms.</summary>
        private int stretch = 1;
        private double calmSince;
        /// <summary>The lower of the last two measurements, so that one lost packet does not count.</summary>
        private double? roundTrip;
        private double lastMeasurement;
        /// <summary>The least that has been measured on this link.</summary>
        private double shortest;
        /// <summary>How many probes there have been, and when the last was sent if it is unanswered.</summary>
        private int probes;
        private double? probedAt;

        private double heardAt;
        /// <summary>When the first part came of a frame that is not yet whole.</summary>
        private double? arrivingSince;
        /// <summary>Since when the node has owed an answer, if it does.</summary>
        private double? owedSince;
        /// <summary>Whether something is owed that may be large, or that an earlier link did not see through.</summary>
        private bool isCatchingUp;
        /// <summary>When the client pinged, if it has heard nothing since.</summary>
        private double? pingedAt;
        /// <summary>Since when that ping has been overdue.</summary>
        private double? doubtedAt;
        /// <summary>Own pauses during this silence.</summary>
        private int excuses;
        private double keepAliveAt;

        public Watch(Options patience) { this.patience = patience; }

        /// <summary>Whether the node has said that it can answer nothing for now. The client is then looking for another already.</summary>
        public bool IsCutOff { get; set; }

        public double? RoundTrip => roundTrip;

        public bool IsInDoubt => doubtedAt.HasValue;

        /// <summary>How long a node that is alive may take to answer a ping.</summary>
        public double AnswerWait => Stretched(Usual(patience.LeaveAfterMs));

        /// <summary>How long a socket has to itself, before another is opened beside it.</summary>
        public double OpeningWait => roundTrip.HasValue
            ? Stretched(patience.PingAfterMs + patience.LeaveAfterMs + roundTrip.Value * 4)
            : Math.Max(patience.PingAfterMs + patience.LeaveAfterMs, Limits.FirstOpeningWait);

        /// <summary>How long a node that says it is cut off is given to come back: no time at all, unless there have been false alarms.</summary>
        public double CutOffWait => AnswerWait - Usual(patience.LeaveAfterMs);

        /// <summary>How long a link in doubt may yet recover, if its node is alive. Where a socket is slow to open, so is TCP to repair one.</summary>
        public double RecoveryWait(double opening) => Stretched(Math.Max(opening, Limits.RecoveryWait));

        /// <summary>Starts on a new link, whose node owes a welcome. Opening it took two round trips, or more.</summary>
        public void Restart(double opening, double now)
        {
            shortest = lastMeasurement = opening / 2;
            roundTrip = Math.Min(lastMeasurement, Limits.MaxRoundTrip);
            owedSince = calmSince = heardAt = now;
            probedAt = arrivingSince = pingedAt = doubtedAt = null;
            probes = excuses = 0;
            isCatchingUp = true;
            keepAliveAt = now + Limits.KeepAlive;
        }

        public void Heard(double now)
        {
            HeardPart(now);
            arrivingSince = null;
        }

        public void HeardPart(double now)
        {
            if (stretch > 1) ReviewStretch(now);
            arrivingSince = arrivingSince ?? now;
            heardAt = now;
            pingedAt = doubtedAt = null;
            excuses = 0;
        }

        /// <summary>Patience does not shrink while whatever needed it may still be unanswered.</summary>
        private void ReviewStretch(double now)
        {
            var expectedSince = Math.Max(owedSince ?? pingedAt ?? now, heardAt);
            if (now - expectedSince >= Usual(patience.PingAfterMs) + Usual(patience.LeaveAfterMs))
            {
                calmSince = now;
            }
            else if (now >= calmSince + Limits.Calm && !isCatchingUp)
            {
                stretch /= 2;
                calmSince = now;
            }
        }

        public void BeMorePatient(double now)
        {
            stretch = Math.Min(stretch * Limits.StretchFactor, Limits.MaxStretch);
            calmSince = now;
        }

        /// <summary>A pong may come unasked, so only a probe is timed.</summary>
        public byte[] Ping(bool mayProbe, double now)
        {
            if (!mayProbe || probedAt.HasValue) return Encode.Ping;
            probedAt = now;
            return Encode.Probe(++probes);
        }

        public void Probed(long number, double now)
        {
            if (probedAt == null || number != probes) return;
            roundTrip = Math.Min(Math.Min(lastMeasurement, now - probedAt.Value), Limits.MaxRoundTrip);
            lastMeasurement = now - probedAt.Value;
            shortest = Math.Min(shortest, lastMeasurement);
            probedAt = null;
        }

        /// <summary>An answer takes a round trip or more, so a prompt one shows at once that a queue has gone.</summary>
        public void SetOwed(bool isOwed, bool isCatchingUp, double now)
        {
            this.isCatchingUp = isCatchingUp;
            if (!isOwed && owedSince.HasValue) roundTrip = Math.Min(roundTrip ?? 0, now - owedSince.Value);
            owedSince = isOwed ? owedSince ?? now : (double?)null;
        }

        /// <summary>What the silence calls for.</summary>
        public Alarm Poll(double now)
        {
            var wasInDoubt = IsInDoubt;
            var deadline = doubtedAt + Limits.MaxDoubt ?? Math.Min(EndOfSilence(), keepAliveAt);
            if (now < deadline) return Alarm.None;
            var isOver = now >= EndOfSilence();
            if (!wasInDoubt && (!isOver || pingedAt == null))
            {
                keepAliveAt = now + Limits.KeepAlive;
                if (isOver) pingedAt = now;
                return Alarm.Ping;
            }

            // The ping may not have left, or its answer may lie unread, so the wait starts again.
            if (now - deadline > Limits.OwnPause && excuses++ < Limits.MaxExcuses)
            {
                pingedAt = now;
                keepAliveAt = now + Limits.KeepAlive;
                if (wasInDoubt) doubtedAt = now;
                return Alarm.None;
            }
            doubtedAt = now;
            return wasInDoubt ? Alarm.Leave : Alarm.None;
        }

        private double EndOfSilence()
        {
            var spent = heardAt - (arrivingSince ?? heardAt);
            if (pingedAt.HasValue) return pingedAt.Value + Math.Max(AnswerWait, Math.Min(spent, Limits.MaxStall));
            var wait = Stretched(Usual(patience.PingAfterMs));
            var idle = heardAt + Math.Max(patience.IdleMs, wait);
            return owedSince.HasValue && !IsCutOff ? Math.Min(Math.Max(owedSince.Value, heardAt) + wait, idle) + Queueing : idle;
        }

        /// <summary>A call crosses a full network's queues more often than a ping, and a ping for each would keep them full.</summary>
        private double Queueing =>
            Math.Min(Math.Max((roundTrip ?? 0) - shortest - Limits.LeastQueue, 0) * Limits.QueuesPerAnswer, Limits.MaxRoundTrip);

        private double Usual(double least) => least + (roundTrip ?? 0) * 1.5;

        private double Stretched(double wait) => Math.Max(Math.Min(wait * stretch, Limits.MaxStretchedWait), wait);
    }
}
