// Asking the game for another token, when the one that has been in use is refused.

using System;
using System.Threading.Tasks;

namespace Reprise
{
    internal sealed class Renewal
    {
        /// <summary>How long to wait before asking again, if the game could not give one.</summary>
        private const double RetryMs = 1500;
        /// <summary>A fresh token that no node has judged for this long may have run out on the way.</summary>
        private const double FreshMs = 3000;

        private readonly Func<Task<string>> refresh;
        private Task<string> awaited;
        private double askedAt;
        /// <summary>When a refusal begins to call for another token.</summary>
        private double staleAt;

        public Renewal(Func<Task<string>> refresh) { this.refresh = refresh; }

        /// <summary>While this holds, there is no token that is worth connecting with.</summary>
        public bool IsAwaited => awaited != null;

        public void Welcomed() => staleAt = 0;

        /// <summary>Returns whether the game has been asked. It is not if the token was refused while fresh.</summary>
        public bool Begin(double now)
        {
            var isStale = now >= staleAt;
            staleAt = double.PositiveInfinity;
            if (refresh == null || !isStale) return false;
            awaited = Ask(now);
            return true;
        }

        /// <summary>The new token, if it has just come.</summary>
        public string Poll(double now)
        {
            if (awaited == null || !awaited.IsCompleted) return null;
            if (awaited.Exception != null || awaited.IsCanceled)
            {
                if (now >= askedAt + RetryMs) awaited = Ask(now);
                return null;
            }
            var token = awaited.Result;
            awaited = null;
            staleAt = now + FreshMs;
            return string.IsNullOrEmpty(token) ? null : token;
        }

        private async Task<string> Ask(double now)
        {
            askedAt = now;
            return await refresh();
        }
    }
}
