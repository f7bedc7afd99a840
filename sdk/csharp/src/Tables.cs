// The typed faces of a table. Each is also the query for all of it, and the start of narrower ones.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>
    /// For bindings: sets each column of <paramref name="row"/>, or of a new one if that is null. Those that have not
    /// changed are taken from <paramref name="before"/>.
    /// </summary>
    public delegate TRow Refill<TRow>(Reader reader, TRow before, TRow row);

    /// <summary>
    /// The rows of one table that are in the view. A change replaces a row, so the objects never change, unless
    /// <see cref="Options.ReuseRows"/> is on. Callbacks come during a pump, once the whole update that brought them is in the cache.
    /// </summary>
    public class Table<TRow, TColumns> : Query<TRow, TColumns> where TRow : class where TColumns : new()
    {
        private readonly Mirror<TRow> mirror;
        private readonly Writer lookupKey = new Writer();
        private HandlerList inserted, updated, deleted;

        protected Table(Client client, Shape shape, Func<Reader, TRow> read, Refill<TRow> refill = null) : base(shape, read)
        {
            mirror = client.Bind(shape, read, refill, (callbacks, before, after) =>
            {
                if (before == null) callbacks.Raise(Inserted, ref inserted, after);
                else if (after == null) callbacks.Raise(Deleted, ref deleted, before);
                else callbacks.Raise(Updated, ref updated, after, before);
            });
        }

        /// <summary>A row came into view.</summary>
        public event Action<TRow> Inserted;

        /// <summary>A row changed and is still in view. The second argument is what it was.</summary>
        public event Action<TRow, TRow> Updated;

        /// <summary>A row went out of view.</summary>
        public event Action<TRow> Deleted;

        public int Count => mirror.Count;

        /// <summary>In no particular order.</summary>
        public IEnumerable<TRow> Rows => mirror.Rows;

        /// <summary>The rows for which <paramref name="writeKey"/> writes <paramref name="key"/>.</summary>
        protected IReadOnlyList<TRow> Matching(string index, Func<Writer, TRow, Writer> writeKey, Writer key) =>
            mirror.Index(index, writeKey).Get(key);

        /// <summary>The same for a unique index. It is null if there is no such row.</summary>
        protected TRow Find(string index, Func<Writer, TRow, Writer> writeKey, Writer key) =>
            mirror.Index(index, writeKey).Find(key);

        /// <summary>An empty writer for the key of a look-up.</summary>
        protected Writer NewKey() => lookupKey.Clear();

        /// <summary>Bindings of earlier releases use it in place of <see cref="Find"/>.</summary>
        protected static TRow Only(IReadOnlyList<TRow> rows) => rows.Count == 0 ? null : rows[0];
    }

    /// <summary>
    /// The rows of one live query. Each is its values by column, as in
    /// <see cref="Reprise.Rows"/>. They are there while the query is in the view.
    /// </summary>
    public sealed class LiveResult
    {
        internal readonly Mirror<IReadOnlyDictionary<string, object>> Mirror =
            new Mirror<IReadOnlyDictionary<string, object>>();

        /// <summary>If the query has <c>EVERY</c>, the key of the row at each place.</summary>
        internal Func<int, Slice> KeyAt;

        private string rowType;
        private HandlerList changed;

        internal LiveResult(string sql) { Sql = sql; }

        /// <summary>A row as it is and as it was. The first is null if it left, and the second if it came.</summary>
        public event Action<IReadOnlyDictionary<string, object>, IReadOnlyDictionary<string, object>> Changed;

        public string Sql { get; }

        public int Count => Mirror.Count;

        /// <summary>If the query has <c>EVERY</c>, when its rows were last known to be so.</summary>
        public long? SampledAt { get; internal set; }

        /// <summary>In no particular order, unless the query has <c>EVERY</c>. Totals are one row.</summary>
        public IEnumerable<IReadOnlyDictionary<string, object>> Rows =>
            KeyAt == null ? Mirror.Rows : Enumerable.Range(0, Count).Select(place => Mirror[KeyAt(place)]);

        /// <summary>Rows that are shown already are unpacked again only if the type is another.</summary>
        internal void ReadAs(DataType type)
        {
            if (rowType == type.ToString()) return;
            rowType = type.ToString();
            Mirror.Read = row => (IReadOnlyDictionary<string, object>)type.Unpack(row);
        }

        internal LiveResult CallingBackThrough(Callbacks callbacks)
        {
            Mirror.CallBack(callbacks, (through, before, after) => through.Raise(Changed, ref changed, after, before));
            return this;
        }
    }

    /// <summary>A stream of events, which are not kept.</summary>
    public sealed class Events<TRow, TColumns> : Query<TRow, TColumns> where TRow : class where TColumns : new()
    {
        private HandlerList happened;

        public Events(Client client, Shape shape, Func<Reader, TRow> read) : base(shape, read)
        {
            client.Bind(shape, read, null, (callbacks, before, after) => callbacks.Raise(Happened, ref happened, after));
        }

        /// <summary>Events come in the order of their transactions, each once, however many queries match it.</summary>
        public event Action<TRow> Happened;
    }
}
