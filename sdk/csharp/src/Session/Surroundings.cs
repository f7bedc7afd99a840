// The clock and the dice, which a replay of recorded scenarios replaces.

using System;
using System.Diagnostics;

namespace Reprise
{
    internal class Surroundings
    {
        private readonly Stopwatch clock = new Stopwatch();
        private readonly Random random = new Random(Guid.NewGuid().GetHashCode());

        /// <summary>Milliseconds since the clock was first started.</summary>
        public virtual double Now => clock.Elapsed.TotalMilliseconds;

        /// <summary>From 0 up to 1. It spreads out the refreshes of clients that resume together.</summary>
        public virtual double RefreshSpread => random.NextDouble();

        public void StartClock() => clock.Start();

        /// <summary>From 0 up to 1, for choosing a node or a back-off.</summary>
        public virtual double Lot() => random.NextDouble();
    }
}
