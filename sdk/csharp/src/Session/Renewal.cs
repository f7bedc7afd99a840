// Asking the game for another token, when the one that has been in use is refused.

using System;
using System.Threading.Tasks;

namespace Reprise
{
    internal sealed class Renewal
    {
        /// <summary>How long to wait before asking again, if the game could not give one.</summary>
        private const double RetryMs = 1500;

        private readonly Func<Task<string>> refresh;
        private Task<string> awaited;
        private double askedAt;
        /// <summary>The game is asked once between two welcomes, so that a player who is shut out is told so.</summary>
        private bool mayAsk = true;

        public Renewal(Func<Task<string>> refresh) { this.refresh = refresh; }

        /// <summary>While this holds, there is no token that is worth connecting with.</summary>
        public bool IsAwaited => awaited != null;

        public void Welcomed() => mayAsk = true;

        /// <summary>Returns whether the game has been asked.</summary>
        public bool Begin(double now)
        {
            if (refresh == null || !mayAsk) return false;
            mayAsk = false;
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
            return string.IsNullOrEmpty(token) ? null : token;
        }

        private async Task<string> Ask(double now)
        {
            askedAt = now;
            return await refresh();
        }
    }
}
