// The view: which live queries the client has, changing them, and restoring them on a new link.
//
// One `Subscribe` is out at a time, and the client's queries change only when it is answered. So
// whenever a link breaks, the cache holds exactly `queries` at exactly `Position`, which is what the
// next node is asked to carry on from.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>A change to the live queries, made wholly or not at all. A query is known by its text.</summary>
    internal sealed class ViewChange
    {
        public List<string> Add;
        /// <summary>Which of the others stay.</summary>
        public Func<string, bool> Keeps;
        /// <summary>Takes null, or why the view is as it was.</summary>
        public Action<RepriseException> Finish;
    }

    internal sealed class View
    {
        /// <summary>The link's node does not have the view yet.</summary>
        private sealed class Restoration
        {
            public Schema Schema;
            public long WelcomedAt;
            public double AskAt;
        }

        /// <summary>Takes whether events were missed.</summary>
        public Action<bool> Updated;
        public Action<RepriseException> Lost;

        private readonly Cache cache;
        private readonly Dictionary<int, string> queries = new Dictionary<int, string>();
        private readonly Queue<ViewChange> changes = new Queue<ViewChange>();
        /// <summary>Replies that came while the view was behind them.</summary>
        private readonly Queue<Action> held = new Queue<Action>();
        private long newestHeld;
        /// <summary>The rows are from a session that has expired, and so perhaps from another world of this name.</summary>
        private bool isStale;
        private Restoration restoration;
        private Subscribe inFlight;
        private long requests;

        public View(Cache cache) { this.cache = cache; }

        public long Position { get; private set; }
        public bool IsLive { get; private set; }

        /// <summary>Whether the node owes an answer.</summary>
        public bool IsWaiting => inFlight != null;

        /// <summary>How much of the session's history the view is known to show.</summary>
        private long Floor => isStale ? 0 : Position;

        public void Change(ViewChange change)
        {
            var refusal = Queries.Refusal(change.Add, changes.Count);
            if (refusal == null) changes.Enqueue(change);
            else change.Finish(refusal);
        }

        public void Welcomed(Schema schema, long position, double now)
        {
            CheckRising(position);
            LinkLost();
            restoration = new Restoration { Schema = schema, WelcomedAt = position, AskAt = now };
            if (queries.Count > 0) return;
            GoLive();
            MoveTo(position);
            ReleaseHeld();
        }

        /// <summary>A publish has changed the schema. The view carries on, or is loaded again.</summary>
        public void Upgraded(Upgrade upgrade, ISocket socket, double now)
        {
            if (upgrade.Kept == null)
            {
                socket.Send(Encode.Noted);
                Welcomed(upgrade.Schema, upgrade.Position, now);
            }
            else if (restoration != null)
            {
                restoration.Schema = upgrade.Schema;
                restoration.WelcomedAt = upgrade.Position;
            }
            else
            {
                CheckRising(upgrade.Position);
                cache.CarryOver(upgrade);
                Arrive(upgrade.Position, false);
            }
        }

        /// <summary>No position that the client has seen need mean anything to the next session.</summary>
        public void SessionExpired()
        {
            isStale = true;
            newestHeld = 0;
        }

        public void LinkLost()
        {
            IsLive = false;
            restoration = null;
            inFlight = null;
        }

        public void Send(ISocket socket, double now)
        {
            if (inFlight != null) return;
            if (IsLive)
            {
                inFlight = NextChange();
            }
            else if (restoration?.AskAt <= now)
            {
                inFlight = new Subscribe { Request = ++requests };
                inFlight.Add.AddRange(queries);
                var mayResume = !isStale && restoration.Schema.Encoded.Equals(cache.Schema.Encoded);
                if (mayResume) inFlight.ResumeFrom = Position;
            }
            if (inFlight != null) socket.Send(Encode.Subscribe(inFlight));
        }

        private Subscribe NextChange()
        {
            while (changes.Count > 0)
            {
                var subscribe = Plan(changes.Peek());
                // The whole view must fit in the one message that restores it.
                var whole = new Subscribe { Request = long.MaxValue, ResumeFrom = long.MaxValue };
                whole.Add.AddRange(queries.Concat(subscribe.Add));
                whole.Remove.AddRange(subscribe.Remove);
                if (Encode.Subscribe(whole).Length <= Limits.MaxFrameBytes) return subscribe;
                var error = new RepriseException(ErrorCode.TooLarge, "the view's queries are too long in all");
                changes.Dequeue().Finish(error);
            }
            return null;
        }

        /// <summary>Works out what a change adds and removes. Low numbers take less room in every delta.</summary>
        private Subscribe Plan(ViewChange change)
        {
            var subscribe = new Subscribe { Request = ++requests };
            var unwanted = queries.Where(it => !change.Add.Contains(it.Value) && !change.Keeps(it.Value));
            subscribe.Remove.AddRange(unwanted.Select(it => it.Key));

            var free = Enumerable.Range(0, int.MaxValue).Where(number => !queries.ContainsKey(number));
            var added = change.Add.Except(queries.Values);
            subscribe.Add.AddRange(added.Zip(free, (sql, number) => new KeyValuePair<int, string>(number, sql)));
            return subscribe;
        }

        public void Update(long position, Slice delta)
        {
            // Until it is restored, the view that the node is updating is an empty one.
            if (!IsLive) return;
            CheckRising(position);
            cache.Apply(delta);
            Arrive(position, false);
        }

        /// <summary>Delivers a verdict, unless the view does not yet show what the call did.</summary>
        public void Deliver(Invocation call, Verdict<byte[]> verdict)
        {
            newestHeld = Math.Max(newestHeld, verdict.Position);
            var mustWait = newestHeld > Floor || held.Count > 0;
            held.Enqueue(() => call.Settle(verdict));
            if (IsLive || !mustWait) ReleaseHeld();
        }

        /// <summary>A node sends what a call changed before its reply, so a live view has it all.</summary>
        private void ReleaseHeld()
        {
            if (IsLive) Position = Math.Max(Position, newestHeld);
            while (held.Count > 0) held.Dequeue()();
        }

        public void Subscribed(long request, Result<Swap> result, double now)
        {
            var asked = inFlight;
            if (asked?.Request != request) throw RepriseException.Malformed("a view was changed out of turn");
            inFlight = null;

            if (IsLive)
            {
                if (result.Error == null) Exchange(asked.Remove, asked, result.Value, false);
                changes.Dequeue().Finish(result.Error);
            }
            else if (result.Error == null) Restore(asked, result.Value);
            else if (result.Error.IsTransient) restoration.AskAt = now + result.Error.Pause;
            else Lose(restoration.WelcomedAt, result.Error);
        }

        private void Restore(Subscribe asked, Swap swap)
        {
            var isResumed = swap.IsResumed && asked.ResumeFrom.HasValue;
            GoLive();
            Exchange(isResumed ? new List<int>() : queries.Keys.ToList(), asked, swap, !isResumed);
            ReleaseHeld();
        }

        private void Lose(long position, RepriseException error)
        {
            GoLive();
            queries.Keys.ToList().ForEach(Drop);
            Arrive(position, true);
            Lost(error);
            ReleaseHeld();
        }

        private void GoLive()
        {
            cache.Schema = restoration?.Schema ?? cache.Schema;
            restoration = null;
            IsLive = true;
        }

        /// <summary>A query that is both dropped and added starts empty, so a reload shows as what differs.</summary>
        private void Exchange(List<int> dropped, Subscribe asked, Swap swap, bool missedEvents)
        {
            CheckRising(swap.Position);
            dropped.ForEach(Drop);
            for (var place = 0; place < asked.Add.Count; place++)
            {
                cache.Add(asked.Add[place].Key, swap.Tables[place], asked.Add[place].Value);
                queries[asked.Add[place].Key] = asked.Add[place].Value;
            }
            cache.Apply(swap.Delta);
            Arrive(swap.Position, missedEvents);
        }

        private void Drop(int query)
        {
            cache.Drop(query);
            queries.Remove(query);
        }

        private void CheckRising(long position)
        {
            if (position < Floor) throw RepriseException.Malformed("the view's position went down");
        }

        private void MoveTo(long position)
        {
            Position = position;
            isStale = false;
        }

        private void Arrive(long position, bool missedEvents)
        {
            MoveTo(position);
            cache.Show();
            Updated(missedEvents);
        }

        /// <summary>Answers everything that is waiting, since the view will never move again.</summary>
        public void GiveUpAll(RepriseException error)
        {
            // A verdict must not come beside rows that do not show it, so those go first.
            if (held.Count > 0) Lose(Position, error);
            LinkLost();
            while (changes.Count > 0) changes.Dequeue().Finish(error);
        }
    }
}
