// The view: which live queries the client has, changing them, and restoring them on a new link.
//
// One change is out at a time, and the client's queries change only when it is answered. So
// whenever a link breaks, the cache holds exactly `queries` at exactly `Position`, which is what the
// next node is asked to carry on from, unless the view has been set aside.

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
        /// <summary>Whether it fails unless those of Add that have been lost can be loaded again at once.</summary>
        public bool NeedsLost;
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
        public readonly Spoilt Spoilt = new Spoilt();
        /// <summary>Whether the link's node takes hashes in place of sending rows again.</summary>
        public bool MayVouch;
        /// <summary>What that node has said of the swap that comes next.</summary>
        public Kept Kept = new Kept();

        private readonly Cache cache;
        private readonly Dictionary<int, string> queries = new Dictionary<int, string>();
        private readonly Queue<ViewChange> changes = new Queue<ViewChange>();
        /// <summary>The rows are from a session that has expired, and so perhaps from another world of this name.</summary>
        private bool isStale;
        private Restoration restoration;
        private Subscribe inFlight;
        /// <summary>Whether the restoration that is on its way also makes the next change.</summary>
        private bool isChanging;
        /// <summary>Retries of spoilt queries that have followed it without waiting.</summary>
        private readonly Queue<Subscribe> following = new Queue<Subscribe>();
        private long requests;
        private double refusedAt;
        /// <summary>
        /// Resumed rows came from another copy, which may have ended before it was found wrong. So they are
        /// loaded again then, in one swap that misses no event.
        /// </summary>
        private double? refreshAt;
        private long refreshRequest;
        private int refreshAttempts;
        /// <summary>The queries that the present attempt has yet to replace. The whole may be too much for one swap.</summary>
        private readonly Stack<List<int>> refreshParts = new Stack<List<int>>();
        private long retryRequest;
        private readonly double refreshDelay;

        public View(Cache cache, double refreshSpread)
        {
            this.cache = cache;
            refreshDelay = Limits.RefreshDelay * (1 + refreshSpread);
        }

        public long Position { get; private set; }
        public bool IsLive { get; private set; }

        /// <summary>The cache has been emptied, and the queries are still to be restored.</summary>
        public bool IsSetAside { get; private set; }

        /// <summary>Since when its restoration has been refused, and since when on this link.</summary>
        public double? RefusedSince { get; private set; }
        public double? RefusedHereSince { get; private set; }

        /// <summary>Whether the node owes an answer.</summary>
        public bool IsWaiting => inFlight != null;

        /// <summary>A node holds both views during a refresh, and may never have room for that.</summary>
        public bool NeedsReload => refreshAttempts >= Limits.MaxRefreshAttempts && refreshParts.Count == 0;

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
            restoration = new Restoration { Schema = schema, WelcomedAt = position, AskAt = now };
            if (queries.Count > 0) return;
            GoLive();
            MoveTo(position);
        }

        /// <summary>A publish has changed the schema. The view carries on, or is loaded again.</summary>
        public void Upgraded(Upgrade upgrade, ISocket socket, double now)
        {
            if (upgrade.Kept == null)
            {
                socket.Send(Encode.Noted);
                LinkLost();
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
        public void SessionExpired() => isStale = true;

        public void LinkLost()
        {
            IsLive = false;
            RefusedHereSince = null;
            Spoilt.Named = null;
            Kept = new Kept();
            restoration = null;
            inFlight = null;
            following.Clear();
            refreshParts.Clear();
        }

        public void Send(ISocket socket, double now)
        {
            if (inFlight != null) return;
            if (IsLive)
            {
                inFlight = Refresh(now) ?? RetrySpoilt(now) ?? NextChange();
            }
            else if (restoration?.AskAt <= now)
            {
                inFlight = NextAttempt(restoration.Schema, now);
            }
            if (inFlight != null) socket.Send(Encoded(inFlight));
            foreach (var asked in following) socket.Send(Encoded(asked));
        }

        /// <summary>Asks before the welcome, if that takes no more than <c>room</c>. The schema is the last that a node sent.</summary>
        public void SendEarly(ISocket socket, Schema schema, int room, double now)
        {
            // For a query's number, its length and its hash.
            const int FramingBytes = 24;

            if (inFlight != null) return;
            var texts = queries.Values.Concat(changes.Take(1).SelectMany(it => it.Add));
            if (texts.Sum(sql => System.Text.Encoding.UTF8.GetByteCount(sql) + FramingBytes) > room) return;
            inFlight = queries.Count == 0 ? NextChange() : NextAttempt(schema, now);
            if (inFlight != null) socket.Send(Encoded(inFlight));
        }

        /// <summary>Whether it has asked to carry on from rows that turn out to be of another schema.</summary>
        public bool HasResumedInVain(Schema schema) => inFlight?.ResumeFrom != null && !MayResume(schema);

        private bool MayResume(Schema schema) =>
            !isStale && !IsSetAside && !NeedsReload && schema.Encoded.Equals(cache.Schema.Encoded);

        /// <summary>Vouches for the rows that the cache has, unless the view nearly fills a frame without that.</summary>
        private byte[] Encoded(Subscribe asked)
        {
            var plain = Encode.Subscribe(asked);
            var hasRows = asked.Request == refreshRequest || asked.ResumeFrom.HasValue;
            if (!hasRows || !MayVouch || plain.Length > Limits.MaxFrameBytes / 2) return plain;
            var seed = BitConverter.ToUInt32(Guid.NewGuid().ToByteArray(), 0);
            return Encode.Resubscribe(asked, seed, asked.Add.Select(it => cache.Hash(it.Key, seed)).ToList());
        }

        /// <summary>If the view keeps being refused, this asks for what the next change would make of it.</summary>
        private Subscribe NextAttempt(Schema schema, double now)
        {
            var change = now >= RefusedSince + Limits.RefusedBeforeChanging ? NextChange() : null;
            isChanging = change != null;
            var asked = change ?? new Subscribe { Request = ++requests };
            asked.Add.AddRange(queries.Where(it => !asked.Remove.Contains(it.Key) && !Spoilt.Omitted.ContainsKey(it.Key)));
            asked.Remove.Clear();
            if (MayResume(schema) && change == null) asked.ResumeFrom = Position;
            return asked;
        }

        /// <summary>If it is refused, or its link breaks, it is due again after the same delay.</summary>
        private Subscribe Refresh(double now)
        {
            if (queries.Count == 0) Loaded();
            if (refreshParts.Count == 0 && now >= refreshAt)
            {
                refreshAt = now + refreshDelay;
                refreshAttempts++;
                refreshParts.Push(queries.Keys.OrderBy(it => it).ToList());
            }
            if (refreshParts.Count == 0) return null;
            var asked = new Subscribe { Request = refreshRequest = ++requests };
            asked.Remove.AddRange(refreshParts.Peek());
            asked.Add.AddRange(asked.Remove.Select(it => new KeyValuePair<int, string>(it, queries[it])));
            return asked;
        }

        private IEnumerable<KeyValuePair<int, string>> Numbered(IEnumerable<string> added)
        {
            var free = Enumerable.Range(0, int.MaxValue).Where(number => !queries.ContainsKey(number));
            return added.Zip(free, (sql, number) => new KeyValuePair<int, string>(number, sql));
        }

        private Subscribe RetrySpoilt(double now)
        {
            if (!Spoilt.IsDue(now)) return null;
            retryRequest = ++requests;
            var numbered = Numbered(Spoilt.Waiting);
            foreach (var size in Spoilt.Attempt(now))
            {
                var asked = new Subscribe { Request = retryRequest };
                asked.Add.AddRange(numbered.Take(size));
                numbered = numbered.Skip(size);
                following.Enqueue(asked);
            }
            return following.Dequeue();
        }

        /// <summary>No row that was resumed is left.</summary>
        private void Loaded()
        {
            refreshAt = null;
            refreshAttempts = 0;
        }

        private Subscribe NextChange()
        {
            while (changes.Count > 0)
            {
                var subscribe = Plan(changes.Peek());
                // The whole view must fit in the one message that restores it.
                var whole = new Subscribe { Request = long.MaxValue, ResumeFrom = long.MaxValue };
                whole.Add.AddRange(queries.Concat(Numbered(Spoilt.Waiting)).Concat(subscribe.Add));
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
            var added = change.Add.Except(queries.Values);
            subscribe.Add.AddRange(Numbered(change.NeedsLost ? added : added.Except(Spoilt.Waiting)));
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

        /// <summary>Whether the view shows what a call that has been answered did at this position.</summary>
        public bool Reach(long position)
        {
            // A node sends what a call changed before its reply, so a live view has it all.
            if (IsLive) Position = Math.Max(Position, position);
            return IsLive || (!isStale && !IsSetAside && position <= Position);
        }

        public void Sampled(int query, long position, Slice pieces)
        {
            if (!IsLive) return;
            cache.Resample(query, position, pieces);
            Arrive(Position, false);
        }

        public void Subscribed(long request, Result<Swap> result, double now)
        {
            var asked = inFlight;
            if (asked?.Request != request) throw RepriseException.Malformed("a view was changed out of turn");
            inFlight = following.Count > 0 ? following.Dequeue() : null;
            var kept = Kept;
            Kept = new Kept();
            var named = Spoilt.Named;
            Spoilt.Named = null;

            if (request == retryRequest)
            {
                if (result.Error == null) Return(asked, result.Value, now);
                else Spoilt.Refused(asked.Add.Count, result.Error, named == null && !result.Error.IsTransient, now);
            }
            else if (request == refreshRequest)
            {
                FinishRefresh(asked, result, kept, named.HasValue);
            }
            else if (IsLive)
            {
                if (result.Error == null) Exchange(asked.Remove, asked, result.Value, false);
                FinishChange(result.Error);
            }
            else if (result.Error == null) Restore(asked, result.Value, kept, now);
            else if (named != null && queries.ContainsKey(named.Value)) Spoilt.Omitted[named.Value] = result.Error;
            else if (result.Error.IsTransient || isChanging) Refused(result.Error, now);
            else Abandon(result.Error);
        }

        /// <summary>A node names a query when the rows are to blame, and then each half may do by itself.</summary>
        private void FinishRefresh(Subscribe asked, Result<Swap> result, Kept kept, bool namesAQuery)
        {
            var part = refreshParts.Pop();
            if (result.Error == null)
            {
                if (refreshParts.Count == 0) Loaded();
                Exchange(part.Except(kept.Queries).ToList(), asked, result.Value, false);
            }
            else if (namesAQuery && part.Count > 1)
            {
                refreshParts.Push(part.Skip(part.Count / 2).ToList());
                refreshParts.Push(part.Take(part.Count / 2).ToList());
            }
            else
            {
                refreshParts.Clear();
            }
        }

        private void Return(Subscribe asked, Swap swap, double now)
        {
            Spoilt.Returned(asked.Add.Count, now);
            Exchange(new List<int>(), asked, swap, true);
        }

        private void FinishChange(RepriseException error)
        {
            var change = changes.Dequeue();
            if (error == null) Spoilt.Waiting.RemoveAll(sql => change.Add.Contains(sql) ? change.NeedsLost : !change.Keeps(sql));
            change.Finish(error);
        }

        private void Refused(RepriseException error, double now)
        {
            restoration.AskAt = now + Math.Min(error.Pause, Limits.RefusedBeforeMoving);
            // An outage between two refusals counts for no more than the longest pause.
            RefusedSince = RefusedSince + Math.Max(now - refusedAt - Limits.RefusedBeforeMoving, 0) ?? now;
            refusedAt = now;
            RefusedHereSince = RefusedHereSince ?? now;
            if (isChanging) changes.Dequeue().Finish(error);
        }

        private void Restore(Subscribe asked, Swap swap, Kept kept, double now)
        {
            var isResumed = swap.IsResumed && asked.ResumeFrom.HasValue;
            if (isResumed) refreshAt = refreshAt ?? now + refreshDelay;
            else Loaded();
            GoLive();
            var omitted = Spoilt.Omitted.ToDictionary(it => queries[it.Key], it => it.Value);
            var dropped = isResumed ? Spoilt.Omitted.Keys : queries.Keys.Except(kept.Queries);
            Exchange(dropped.ToList(), asked, swap, !isResumed && !kept.HasEveryEvent);
            Spoilt.Omitted.Clear();
            foreach (var query in omitted) Spoilt.Wait(query.Key, query.Value, now);
            if (isChanging) FinishChange(null);
        }

        /// <summary>Empties the view, which then has nothing to be restored.</summary>
        public void Abandon(RepriseException error)
        {
            SetAside(error);
            queries.Clear();
            Spoilt.Omitted.Clear();
            Spoilt.Waiting.Clear();
            IsSetAside = false;
            GoLive();
        }

        /// <summary>Empties the cache and tells the game, which may then watch less. Verdicts wait until the view is back.</summary>
        public void SetAside(RepriseException error)
        {
            cache.Schema = restoration?.Schema ?? cache.Schema;
            if (!IsSetAside) queries.Keys.ToList().ForEach(cache.Drop);
            IsSetAside = true;
            Arrive(Math.Max(restoration?.WelcomedAt ?? Position, Floor), true);
            Lost(error);
        }

        private void GoLive()
        {
            cache.Schema = restoration?.Schema ?? cache.Schema;
            restoration = null;
            RefusedSince = RefusedHereSince = null;
            IsLive = true;
        }

        /// <summary>A query that is both dropped and added starts empty, so a reload shows as what differs.</summary>
        private void Exchange(List<int> dropped, Subscribe asked, Swap swap, bool missedEvents)
        {
            CheckRising(swap.Position);
            dropped.ForEach(Drop);
            IsSetAside = false;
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
            if (!IsSetAside) cache.Drop(query);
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
            LinkLost();
            while (changes.Count > 0) changes.Dequeue().Finish(error);
        }
    }
}
