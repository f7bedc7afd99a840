// The typed faces of a table. Each is also the query for all of it, and the start of narrower ones.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>
    /// The rows of one table that are in the view. A change replaces a row, so the objects never
    /// change. Callbacks come during a pump, once the whole update that brought them is in the cache.
    /// </summary>
    public class Table<TRow, TColumns> : Query<TRow, TColumns> where TRow : class where TColumns : new()
    {
        private readonly Mirror<TRow> mirror;

        protected Table(Client client, Shape shape, Func<Reader, TRow> read) : base(shape, read)
        {
            mirror = client.Bind(shape, read, (before, after) =>
            {
                if (before == null) client.Raise(Inserted, it => it(after));
                else if (after == null) client.Raise(Deleted, it => it(before));
                else client.Raise(Updated, it => it(after, before));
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

        protected static TRow Only(IReadOnlyList<TRow> rows) => rows.Count == 0 ? null : rows[0];
    }

    /// <summary>
    /// The rows of one live query. Each is its values by column, as in
    /// <see cref="Reprise.Rows"/>. They are there while the query is in the view.
    /// </summary>
    public sealed class LiveResult
    {
        internal readonly Mirror<IReadOnlyDictionary<string, object>> Mirror =
            new Mirror<IReadOnlyDictionary<string, object>> { Changed = (before, after) => { } };

        /// <summary>If the query has <c>EVERY</c>, the key of the row at each place.</summary>
        internal Func<int, Slice> KeyAt;

        private string rowType;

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
            Mirror.Changed = (before, after) => callbacks.Add(() => callbacks.Raise(Changed, it => it(after, before)));
            return this;
        }
    }

    /// <summary>A stream of events, which are not kept.</summary>
    public sealed class Events<TRow, TColumns> : Query<TRow, TColumns> where TRow : class where TColumns : new()
    {
        public Events(Client client, Shape shape, Func<Reader, TRow> read) : base(shape, read)
        {
            client.Bind(shape, read, (before, after) => client.Raise(Happened, it => it(after)));
        }

        /// <summary>Events come in the order of their transactions, each once, however many queries match it.</summary>
        public event Action<TRow> Happened;
    }
}
