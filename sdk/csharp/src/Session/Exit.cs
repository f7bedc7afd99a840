// What the client does as its process exits.

using System;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Reprise
{
    /// <summary>
    /// Holds up the process's exit, for a bounded time, until the client's background work has ended. Otherwise a
    /// goodbye may go unsent. And Mono aborts its background threads, and may crash or stall if one is at work.
    /// </summary>
    internal static class Exit
    {
        private static int unfinished;

        static Exit() { AppDomain.CurrentDomain.ProcessExit += (sender, arguments) => Wait(); }

        public static T WaitsFor<T>(T work) where T : Task
        {
            Interlocked.Increment(ref unfinished);
            work.ContinueWith(_ => Interlocked.Decrement(ref unfinished), TaskScheduler.Default);
            return work;
        }

        private static void Wait()
        {
            SpinWait.SpinUntil(() => Volatile.Read(ref unfinished) == 0, Limits.ExitWait);
            if (Dialling.IsMono) LetPoolSettle();
        }

        /// <summary>Mono has work of its own to do after a socket has closed or a request has ended.</summary>
        private static void LetPoolSettle()
        {
            var clock = Stopwatch.StartNew();
            for (var idleLooks = 0; idleLooks < Limits.IdleLooks && clock.ElapsedMilliseconds < Limits.SettleWait; Thread.Sleep(5))
            {
                ThreadPool.GetMaxThreads(out var most, out _);
                ThreadPool.GetAvailableThreads(out var available, out _);
                idleLooks = available == most ? idleLooks + 1 : 0;
            }
        }
    }
}
