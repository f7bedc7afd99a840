// The queries that the rows do not allow for now. The rest of the view goes on without them.

using System;
using System.Collections.Generic;
using System.Linq;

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
        /// <summary>Whether one has been refused again.</summary>
        private bool isStuck;
        private double since;
        /// <summary>Each refusal adds its share of the pause to this, which begins when the requests are sent.</summary>
        private double pausedUntil;
        private double retryAt;

        public bool IsDue(double now) => Waiting.Count > 0 && retryAt <= now;

        /// <summary>The size of each request to send now. Hundreds would take too long at a round trip each, and a refusal names only one.</summary>
        public IEnumerable<int> Attempt(double now)
        {
            var count = isStuck ? Math.Min(1 + Waiting.Count / Limits.SpoiltPerRequest, Limits.MostSpoiltRequests) : 1;
            pausedUntil = now;
            retryAt = now + ShareOfPause(now);
            return run < Limits.SpoiltAskedSingly ? Enumerable.Repeat(1, count) : new[] { run };
        }

        public void Wait(string sql, RepriseException error, double now)
        {
            Waiting.Add(sql);
            run = 0;
            since = now;
            retryAt = now + Limits.LeastSpoiltRetry;
            Lost(sql, new RepriseException(ErrorCode.Throttled, error.Message));
        }

        /// <summary>They share the pause, so that each is asked for as often as one alone would be.</summary>
        private double ShareOfPause(double now)
        {
            var round = Math.Min(Math.Max(now - since, Limits.LeastSpoiltRetry), Limits.MostSpoiltRetry);
            return Math.Floor(round / Waiting.Count);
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
            isStuck = true;
            pausedUntil += ShareOfPause(now);
            retryAt = Math.Max(pausedUntil, now + Limits.SpoiltGap);
            var sql = Waiting[0];
            Waiting.RemoveAt(0);
            if (isFinal) Lost(sql, error);
            else Waiting.Add(sql);
        }
    }
}
