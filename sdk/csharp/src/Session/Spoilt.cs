// The queries that the rows do not allow for now. The rest of the view goes on without them.

using System;
using System.Collections.Generic;

namespace Reprise
{
    internal sealed class Spoilt
    {
        public Action<string, RepriseException> Lost;

        /// <summary>The one that the node's next refusal is for.</summary>
        public int? Named;
        /// <summary>Those that the view is being restored without. Their rows stay in the cache until it is.</summary>
        public readonly Dictionary<int, RepriseException> Omitted = new Dictionary<int, RepriseException>();
        /// <summary>Those that have left the cache. Each in turn is asked for again.</summary>
        public readonly List<string> Waiting = new List<string>();

        private double since;
        private double retryAt;

        public bool IsDue(double now) => Waiting.Count > 0 && retryAt <= now;

        public void Wait(string sql, RepriseException error, double now)
        {
            Waiting.Add(sql);
            since = now;
            retryAt = now + Limits.LeastSpoiltRetry;
            Lost(sql, new RepriseException(ErrorCode.Throttled, error.Message));
        }

        /// <summary>They share the pause, so that each is asked for as often as one alone would be.</summary>
        public void Pause(double now)
        {
            var round = Math.Min(Math.Max(now - since, Limits.LeastSpoiltRetry), Limits.MostSpoiltRetry);
            retryAt = now + round / Waiting.Count;
        }

        /// <summary>The first is back, so the next is due.</summary>
        public void Returned(double now)
        {
            Waiting.RemoveAt(0);
            retryAt = now;
        }

        /// <summary>The first is refused again, for now or for good.</summary>
        public void Refused(RepriseException error, bool isFinal, double now)
        {
            Pause(now);
            var sql = Waiting[0];
            Waiting.RemoveAt(0);
            if (isFinal) Lost(sql, error);
            else Waiting.Add(sql);
        }
    }
}
