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

        /// <summary>How many have come back since one was last lost or refused.</summary>
        private int run;
        private double since;
        private double retryAt;

        public bool IsDue(double now) => Waiting.Count > 0 && retryAt <= now;

        /// <summary>The most to ask for next. Hundreds would take too long at a round trip each.</summary>
        public int Next => run < Limits.SpoiltAskedSingly ? 1 : run;

        public void Wait(string sql, RepriseException error, double now)
        {
            Waiting.Add(sql);
            run = 0;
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

        /// <summary>The first so many are back, so the next are due.</summary>
        public void Returned(int count, double now)
        {
            Waiting.RemoveRange(0, count);
            run += count;
            retryAt = now;
        }

        /// <summary>The first so many are refused again, for now or for good. Of several, each may yet do by itself.</summary>
        public void Refused(int count, RepriseException error, bool isFinal, double now)
        {
            run = 0;
            if (count > 1)
            {
                retryAt = now;
                return;
            }
            Pause(now);
            var sql = Waiting[0];
            Waiting.RemoveAt(0);
            if (isFinal) Lost(sql, error);
            else Waiting.Add(sql);
        }
    }
}
