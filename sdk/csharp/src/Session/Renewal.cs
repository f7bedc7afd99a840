// Asking the game for another token, when the one that has been in use is refused.

using System;
using System.Threading.Tasks;

namespace Reprise
{
    internal sealed class Renewal
    {
        /// <summary>How long to wait before asking again, if the game could not give one.</summary>
        private const double RetryMs = 1500;
        /// <summary>How long an answer is awaited before asking again. It doubles up to the second, since the player may be signing in.</summary>
        private const double FirstPatienceMs = 10000, MaxPatienceMs = 80000;
        /// <summary>A fresh token that no node has judged for this long may have run out on the way.</summary>
        private const double FreshMs = 3000;

        private readonly Func<Task<string>> refresh;
        /// <summary>Takes the first token to come, however late.</summary>
        private TaskCompletionSource<string> awaited;
        private Task lastRequest;
        private double askedAt, patience;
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
            awaited = new TaskCompletionSource<string>();
            patience = FirstPatienceMs;
            lastRequest = Ask(awaited, now);
            return true;
        }

        /// <summary>The new token, if it has just come.</summary>
        public string Poll(double now)
        {
            if (awaited == null) return null;
            if (!awaited.Task.IsCompleted)
            {
                var hasFailed = lastRequest.Exception != null || lastRequest.IsCanceled;
                if (now < askedAt + (hasFailed ? RetryMs : patience)) return null;
                if (!hasFailed) patience = Math.Min(2 * patience, MaxPatienceMs);
                lastRequest = Ask(awaited, now);
                return null;
            }
            var token = awaited.Task.Result;
            awaited = null;
            staleAt = now + FreshMs;
            return string.IsNullOrEmpty(token) ? null : token;
        }

        private async Task Ask(TaskCompletionSource<string> answer, double now)
        {
            askedAt = now;
            answer.TrySetResult(await refresh());
        }
    }
}
