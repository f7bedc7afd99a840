// A call as the game sees it, and what may be said about one.

using System;
using System.Runtime.CompilerServices;
using System.Threading.Tasks;

namespace Reprise
{
    public enum Outcome
    {
        /// <summary>It ran once, and its effects are durable and in the cache.</summary>
        Committed,
        /// <summary>It ran once, and was rolled back. The error's message is the reducer's own.</summary>
        Failed,
        /// <summary>It has not run and never will.</summary>
        Refused,
        /// <summary>It ran once or not at all, and the client can no longer find out which.</summary>
        Unknown,
    }

    /// <summary>What came of a call.</summary>
    public sealed class Verdict<T>
    {
        internal Verdict(Outcome outcome, RepriseException error, long position = 0, T value = default(T))
        {
            Outcome = outcome;
            Error = error;
            Position = position;
            Value = value;
        }

        public Outcome Outcome { get; }

        /// <summary>Null if the call committed.</summary>
        public RepriseException Error { get; }

        /// <summary>Where the call ran, or 0 if it is not known to have.</summary>
        public long Position { get; }

        /// <summary>What the call returned, if it committed.</summary>
        public T Value { get; }
    }

    /// <summary>A call that is not known to have committed.</summary>
    public sealed class CallException : RepriseException
    {
        internal CallException(Outcome outcome, RepriseException error)
            : base(error.Code, error.Message, error.RetryAfterMs)
        {
            Outcome = outcome;
        }

        public Outcome Outcome { get; }
    }

    /// <summary>
    /// A call that has been made. Await it for its value or a <see cref="CallException"/>, give it a
    /// callback, or leave it be.
    /// </summary>
    public sealed class Call<T>
    {
        private readonly TaskCompletionSource<Verdict<T>> verdict = new TaskCompletionSource<Verdict<T>>();
        private readonly Callbacks caller;
        private Action<Verdict<T>> callbacks;

        internal Call(Callbacks caller) { this.caller = caller; }

        /// <summary>Completes during a pump, and never faults.</summary>
        public Task<Verdict<T>> Verdict => verdict.Task;

        /// <summary>Calls back during a pump, or at once if the call is already settled.</summary>
        public void Then(Action<Verdict<T>> callback)
        {
            if (Verdict.IsCompleted) callback(Verdict.Result);
            else callbacks += callback;
        }

        public TaskAwaiter<T> GetAwaiter() => Value().GetAwaiter();

        internal void Settle(Verdict<T> settled)
        {
            verdict.SetResult(settled);
            caller.Raise(callbacks, it => it(settled));
        }

        private async Task<T> Value()
        {
            var settled = await Verdict;
            if (settled.Error != null) throw new CallException(settled.Outcome, settled.Error);
            return settled.Value;
        }
    }
}
