// A player's connection to a world, as the game uses it. Generated bindings extend this class.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Reprise
{
    /// <summary>
    /// It keeps a local copy of the rows that the player watches, runs each call at most once, and
    /// moves to another node when its own fails, without the game having to notice.
    /// </summary>
    /// <remarks>
    /// Use it from one thread, and call <see cref="Pump"/> there once a frame. Nothing changes, no
    /// callback runs and no task completes at any other time. Requests may be made at once: they wait
    /// for the connection.
    /// </remarks>
    public class Client : IDisposable
    {
        private readonly Callbacks callbacks = new Callbacks();
        private readonly Cache cache = new Cache();
        private readonly Session session;
        private readonly bool reusesRows;
        private readonly Action pump;
        private HandlerList updatedHandlers;
        private bool isPumping;

        protected Client(Options options)
        {
            session = new Session(options, cache, callbacks, new Surroundings())
            {
                Connected = url => callbacks.Add(() => Raise(Connected, it => it(url))),
                Disconnected = reason => callbacks.Add(() => Raise(Disconnected, it => it(reason))),
                Waiting = (reason, retryInMs) =>
                {
                    callbacks.Add(() => Raise(Waiting, it => it(reason, TimeSpan.FromMilliseconds(retryInMs))));
                    return Waiting != null;
                },
                Closed = reason => callbacks.Add(() => Raise(Closed, it => it(reason))),
            };
            reusesRows = options.ReuseRows;
            pump = session.Pump;
            Action moved = () => callbacks.Raise(Updated, ref updatedHandlers, false);
            Action reloaded = () => callbacks.Raise(Updated, ref updatedHandlers, true);
            session.View.Updated = missedEvents => callbacks.Add(missedEvents ? reloaded : moved);
            session.View.Lost = reason => callbacks.Add(() => Raise(ViewLost, it => it(reason)));
            session.View.Spoilt.Lost = (sql, reason) => callbacks.Add(() => Raise(QueryLost, it => it(sql, reason)));
        }

        /// <summary>The node at this URL has welcomed the client.</summary>
        public event Action<string> Connected;

        /// <summary>The client has left its node, which was lost or has asked it to move.</summary>
        public event Action<RepriseException> Disconnected;

        /// <summary>
        /// A node has no room for the player, and the client will ask again after this long. While anyone listens
        /// to this, the first connection goes on for as long as the nodes keep saying so.
        /// </summary>
        public event Action<RepriseException, TimeSpan> Waiting;

        /// <summary>
        /// The view has moved, and every row's callback has been called. The argument is true if the
        /// view had to be reloaded: its rows are right, but events since the last update are lost.
        /// </summary>
        public event Action<bool> Updated;

        /// <summary>
        /// The view could not be restored, as when a publish has dropped its table. It is now empty.
        /// If the reason is transient and the client goes on, it comes back once a node can load it.
        /// </summary>
        public event Action<RepriseException> ViewLost;

        /// <summary>
        /// The view has been restored without this query, which the rows do not allow for, as when its sum
        /// does not fit. If the reason is transient, the query comes back once a node can load it.
        /// </summary>
        public event Action<string, RepriseException> QueryLost;

        /// <summary>The client has stopped for good. The reason is null if it was asked to.</summary>
        public event Action<RepriseException> Closed;

        /// <summary>Who the client is, once it has been welcomed.</summary>
        public Identity? Identity => session.Identity;

        /// <summary>The token that signs in as the same player again. A guest has one once it is welcomed.</summary>
        public string Token => session.Token;

        /// <summary>The URL of the node that the client is connected to, or null.</summary>
        public string Node => session.Node;

        /// <summary>Where the view stands. It goes down only if the cluster has been founded again.</summary>
        public long Position => session.View.Position;

        /// <summary>Whether a node is keeping the view up to date.</summary>
        public bool IsLive => session.View.IsLive;

        /// <summary>The round trip to the node, and the world's clock as far as the client can tell.</summary>
        public WorldClock Clock => session.Clock;

        /// <summary>How long later calls go on trying. If it is null, they try until they know.</summary>
        public TimeSpan? CallTimeout { get; set; }

        /// <summary>Applies what has arrived, runs the callbacks, and looks after the connection.</summary>
        /// <exception cref="AggregateException">What callbacks threw. The rest of them have still run.</exception>
        public void Pump() => Step(pump);

        /// <summary>Says goodbye, so that the player leaves the world at once, and settles every request.</summary>
        public void Dispose()
        {
            session.Close(null);
            Step(() => { });
        }

        /// <summary>Adds live queries to the view. When this is done, their rows are in the cache.</summary>
        public Task Subscribe(params Query[] queries) => ChangeView(queries, sql => true, needsLost: true);

        public Task Unsubscribe(params Query[] queries)
        {
            var unwanted = new HashSet<string>(queries.Select(query => query.ToString()));
            return ChangeView(new Query[0], sql => !unwanted.Contains(sql));
        }

        /// <summary>Makes these the whole view, in one step. Those already in it are not loaded again.</summary>
        public Task SetView(params Query[] queries) => ChangeView(queries, sql => false);

        /// <summary>
        /// The rows of one live query, by its text. Only here are those of a query that names columns or
        /// totals. What this returns is kept, with its callbacks, for as long as the client.
        /// </summary>
        public LiveResult Result(string sql) => cache.Result(sql).CallingBackThrough(callbacks);

        /// <summary>Runs a query once.</summary>
        public async Task<IReadOnlyList<TRow>> Query<TRow, TColumns>(
            Query<TRow, TColumns> query, Freshness freshness = Freshness.Latest) where TColumns : new()
        {
            var found = new TaskCompletionSource<PackedRows>();
            Fetch(query, query, freshness, found);
            session.SendRequests();
            var rows = query.Unpack(await found.Task, session.Schema);
            cache.CheckQuery(query.ToString(), session.Schema);
            return rows;
        }

        /// <summary>Runs any <c>SELECT</c> once.</summary>
        public async Task<Rows> Sql(string sql, Freshness freshness = Freshness.Latest)
        {
            var found = new TaskCompletionSource<PackedRows>();
            Ask(sql, freshness, result => callbacks.Finish(found, result.Value, result.Error));
            session.SendRequests();
            var rows = new Rows(await found.Task);
            cache.CheckQuery(sql, session.Schema, hasOwnResult: true);
            return rows;
        }

        /// <summary>For bindings: runs a reducer once, after this client's earlier calls.</summary>
        public Call<T> Call<T>(string reducer, string signature, Writer arguments, Func<Reader, T> read)
        {
            var call = new Call<T>(callbacks);
            var invocation = new Invocation
            {
                Problem = arguments.Problem,
                Reducer = reducer,
                Signature = signature,
                Arguments = arguments.ToArray(),
                Deadline = session.Now + (CallTimeout?.TotalMilliseconds ?? double.PositiveInfinity),
            };
            invocation.Settle = verdict => callbacks.Add(() => call.Settle(Unpack(invocation, verdict, read)));
            session.Calls.Add(invocation);
            session.SendRequests();
            return call;
        }

        /// <summary>A result that cannot be read still settles its call.</summary>
        private Verdict<T> Unpack<T>(Invocation call, Verdict<byte[]> verdict, Func<Reader, T> read)
        {
            if (verdict.Error != null) return new Verdict<T>(verdict.Outcome, verdict.Error, verdict.Position);
            try
            {
                var reader = new Reader(call.TranslateResult(verdict.Value));
                var value = read(reader);
                if (reader.IsAtEnd) return new Verdict<T>(verdict.Outcome, null, verdict.Position, value);
            }
            catch (RepriseException overflow) when (overflow.Code == ErrorCode.OutdatedClient)
            {
                var reason = new RepriseException(overflow.Code, $"the call committed, but {overflow.Message}");
                session.Close(reason);
                return new Verdict<T>(Outcome.Unknown, reason);
            }
            catch (Exception)
            {
                // It is reported as one that is too long is.
            }
            var error = new RepriseException(ErrorCode.OutdatedClient, "its result is of another type");
            return new Verdict<T>(Outcome.Unknown, error);
        }

        internal Mirror<TRow> Bind<TRow>(Shape shape, Func<Reader, TRow> read, Refill<TRow> refill, Action<Callbacks, TRow, TRow> changed)
            where TRow : class
        {
            var mirror = new Mirror<TRow> { Shape = shape, Read = read, Refill = refill, ReusesRows = reusesRows && refill != null };
            mirror.CallBack(callbacks, changed);
            cache.Bind(shape.Table, mirror);
            return mirror;
        }

        private void Raise<T>(T handlers, Action<T> call) where T : class => callbacks.Raise(handlers, call);

        /// <summary>A callback that pumps is already inside a pump, which will carry on.</summary>
        private void Step(Action step)
        {
            if (isPumping) return;
            isPumping = true;
            try
            {
                step();
                callbacks.Run();
            }
            finally
            {
                isPumping = false;
            }
            callbacks.Rethrow();
        }

        private Task ChangeView(Query[] add, Func<string, bool> keeps, bool needsLost = false)
        {
            var done = new TaskCompletionSource<Unit>();
            session.View.Change(new ViewChange
            {
                Add = add.Select(query => query.ToString()).ToList(),
                Keeps = keeps,
                NeedsLost = needsLost,
                Finish = error => callbacks.Finish(done, default(Unit), error),
            });
            session.SendRequests();
            return done.Task;
        }

        /// <summary>Asks again within the pump that hears the answer, so that a close settles that request too.</summary>
        private void Fetch<TRow, TColumns>(Query<TRow, TColumns> query, Query<TRow, TColumns> asked,
            Freshness freshness, TaskCompletionSource<PackedRows> found) where TColumns : new()
        {
            Ask(asked.ToString(), freshness, result =>
            {
                var wider = result.Error == null ? query.Widened(asked, result.Value) : null;
                if (wider == null) callbacks.Finish(found, result.Value, result.Error);
                else Fetch(query, wider, freshness, found);
            });
        }

        private void Ask(string sql, Freshness freshness, Action<Result<PackedRows>> answer) =>
            session.Queries.Add(new Question { Sql = sql, Freshness = freshness, Answer = answer });
    }
}
