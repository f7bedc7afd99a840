// The game's code that is due to run. It runs between the client's steps, never in the middle of
// one, so it may use the client freely, and what it throws cannot harm the client.

using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Reprise
{
    /// <summary>An event's handlers one by one, which .NET gives only in a new array each time.</summary>
    internal struct HandlerList
    {
        private Delegate handlers;
        private Delegate[] each;

        public Delegate[] Of(Delegate present)
        {
            if (!ReferenceEquals(handlers, present)) each = (handlers = present).GetInvocationList();
            return each;
        }
    }

    internal sealed class Callbacks
    {
        private readonly Queue<Action> due = new Queue<Action>();
        private readonly List<Exception> thrown = new List<Exception>();

        public void Add(Action callback) => due.Enqueue(callback);

        public void Finish<T>(TaskCompletionSource<T> task, T value, Exception error) => Add(() =>
        {
            if (error == null) task.TrySetResult(value);
            else task.TrySetException(error);
        });

        public void Run()
        {
            while (due.Count > 0) Try(due.Dequeue());
        }

        /// <summary>Calls each of an event's handlers, whatever those before it throw.</summary>
        public void Raise<T>(T handlers, Action<T> call) where T : class
        {
            if (handlers == null) return;
            foreach (var handler in (handlers as Delegate).GetInvocationList()) Try(() => call(handler as T));
        }

        /// <summary>The same for what happens so often that it must allocate nothing.</summary>
        public void Raise<T>(Action<T> handlers, ref HandlerList list, T value)
        {
            if (handlers == null) return;
            foreach (Action<T> handler in list.Of(handlers))
            {
                try { handler(value); }
                catch (Exception error) { thrown.Add(error); }
            }
        }

        public void Raise<T>(Action<T, T> handlers, ref HandlerList list, T value, T earlier)
        {
            if (handlers == null) return;
            foreach (Action<T, T> handler in list.Of(handlers))
            {
                try { handler(value, earlier); }
                catch (Exception error) { thrown.Add(error); }
            }
        }

        private void Try(Action callback)
        {
            try { callback(); }
            catch (Exception error) { thrown.Add(error); }
        }

        /// <summary>Throws what the game's code has thrown since this was last called.</summary>
        public void Rethrow()
        {
            if (thrown.Count == 0) return;
            var all = new AggregateException(thrown.ToArray());
            thrown.Clear();
            throw all;
        }
    }
}
