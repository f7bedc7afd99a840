// The last few values of one moving thing, so that it can be drawn between two of them.

using System;
using System.Collections.Generic;

namespace Reprise
{
    /// <summary>Give it each value with <see cref="WorldClock.UpdatedAt"/>, and ask it for <see cref="WorldClock.RenderTime"/>.</summary>
    public sealed class Interpolator<T>
    {
        private readonly double maxStepMs;
        /// <summary>Oldest first.</summary>
        private readonly List<KeyValuePair<double, T>> values = new List<KeyValuePair<double, T>>();

        /// <param name="maxStepMs">A move takes this long at most. After a longer gap, the thing is taken to have stood still until then.</param>
        public Interpolator(double maxStepMs)
        {
            if (!(maxStepMs >= 0)) throw new ArgumentOutOfRangeException(nameof(maxStepMs), "a step is a number of milliseconds");
            this.maxStepMs = maxStepMs;
        }

        /// <summary>Adds a value, in place of any that are not earlier. Without a time, as from an older node, it replaces them all.</summary>
        public void Push(double? time, T value)
        {
            var at = time ?? 0;
            if (!(at >= 0)) throw new ArgumentOutOfRangeException(nameof(time), "a time is a number of milliseconds");
            while (values.Count > 0 && values[values.Count - 1].Key >= at) values.RemoveAt(values.Count - 1);
            if (values.Count == Limits.InterpolatedValues) values.RemoveAt(0);
            values.Add(new KeyValuePair<double, T>(at, value));
        }

        /// <summary>
        /// The thing is <paramref name="fraction"/> of the way between two values, unless it has none. This never guesses
        /// beyond the last, which it gives if the time is unknown.
        /// </summary>
        public bool TryAt(double? time, out T from, out T to, out float fraction)
        {
            from = to = default(T);
            fraction = 0;
            if (values.Count == 0) return false;

            var next = values.Count;
            while (next > 0 && values[next - 1].Key > time) next--;
            KeyValuePair<double, T> start = values[Math.Max(next - 1, 0)], end = values[Math.Min(next, values.Count - 1)];
            double step = Math.Min(end.Key - start.Key, maxStepMs), left = end.Key - time ?? 0;
            from = start.Value;
            to = end.Value;
            if (left > 0 && left < step) fraction = (float)(1 - left / step);
            return true;
        }
    }
}
