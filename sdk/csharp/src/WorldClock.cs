// The client's estimate of the world's clock.
//
// Each time that a node gives is late by however long it took to come, so the estimate follows whichever
// was least late. It runs a little slow, so that it also follows a route that has become slower, without
// ever stepping back.

using System;

namespace Reprise
{
    /// <summary>The round trip, and the time that reducers see. Times are milliseconds since 1970.</summary>
    public sealed class WorldClock
    {
        private readonly Func<double> steady;
        private readonly Func<double?> roundTrip;
        /// <summary>The least late of the times that have come, and when it came.</summary>
        private double? freshest;
        private double freshestAt;
        /// <summary>The sum of the steps on this link.</summary>
        private double linkMs;

        internal WorldClock(Func<double> steady, Func<double?> roundTrip)
        {
            this.steady = steady;
            this.roundTrip = roundTrip;
        }

        /// <summary>How long the node takes to answer a ping, once a socket has opened. It includes the wait for a pump.</summary>
        public double? RoundTripMs => roundTrip();

        /// <summary>The world's time at the latest update, if <see cref="Options.Timestamps"/> is on.</summary>
        public double? UpdatedAt { get; private set; }

        /// <summary>The world's time now. It is known once a ping has been answered, or an update has had a timestamp.</summary>
        public double? Now => Arriving + (RoundTripMs ?? 0) / 2;

        private double? Arriving => freshest + (steady() - freshestAt) * (1 - 1.0 / Limits.ClockSlip);

        /// <summary>
        /// The time to draw others at: this long before that of an update which comes promptly now. Within a session it
        /// never goes back. Two of the world's ticks make a good delay.
        /// </summary>
        public double? RenderTime(double delayMs)
        {
            if (!(delayMs >= 0)) throw new ArgumentOutOfRangeException(nameof(delayMs), "a delay is a number of milliseconds");
            return Arriving - delayMs;
        }

        internal void LinkBegan() => linkMs = 0;

        /// <summary>The link's node is too old to send times.</summary>
        internal void ForgetUpdateTime() => UpdatedAt = null;

        /// <summary>The world may be another of the same name.</summary>
        internal void SessionBegan() => freshest = UpdatedAt = null;

        internal void Stepped(long stepMs)
        {
            linkMs += stepMs;
            UpdatedAt = Math.Max(UpdatedAt ?? 0, linkMs);
            Heard(linkMs);
        }

        internal void Probed(long micros)
        {
            if (micros > 0) Heard(micros / 1000.0);
        }

        private void Heard(double time)
        {
            if (Arriving >= time) return;
            freshest = time;
            freshestAt = steady();
        }
    }
}
