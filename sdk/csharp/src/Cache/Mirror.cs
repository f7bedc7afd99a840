// One table's rows as the game sees them: each once, unpacked, and as of one position.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>What the cache needs of a table, whatever the class of its rows.</summary>
    internal abstract class Mirror
    {
        /// <summary>Null for a result, which shows every column that its query has.</summary>
        public Shape Shape;

        /// <summary>Notes whether a query now has a row. True if this is the update's first word of it.</summary>
        public abstract bool Touch(Slice key, Source source, bool isHeld);

        public abstract void Show(Slice key);

        public abstract void Happen(Slice packed);
    }

    internal sealed class Mirror<TRow> : Mirror where TRow : class
    {
        private sealed class Entry
        {
            public readonly List<Source> Holders = new List<Source>(1);
            public bool IsTouched;
            public Slice Packed;
            public TRow Row;
            /// <summary>What unpacked the row. After a rename, a result reads the same bytes as another row.</summary>
            public Func<Reader, TRow> Read;
        }

        public Func<Reader, TRow> Read;
        /// <summary>Takes a row as it was and as it is. Either may be null, and an event has no past.</summary>
        public Action<TRow, TRow> Changed;

        private readonly Dictionary<Slice, Entry> entries = new Dictionary<Slice, Entry>();
        /// <summary>Each is built when it is first used, and kept up from then on.</summary>
        private readonly Dictionary<string, RowIndex<TRow>> indexes = new Dictionary<string, RowIndex<TRow>>();

        public int Count { get; private set; }
        /// <summary>An update that fails leaves entries that were never shown, and so have no row.</summary>
        public IEnumerable<TRow> Rows => entries.Values.Select(entry => entry.Row).Where(row => row != null);

        public TRow this[Slice key] => entries[key].Row;

        public RowIndex<TRow> Index(string name, Func<Writer, TRow, Writer> writeKey)
        {
            if (indexes.TryGetValue(name, out var index)) return index;
            indexes[name] = index = new RowIndex<TRow>(writeKey);
            foreach (var row in Rows) index.Replace(null, row);
            return index;
        }

        public override bool Touch(Slice key, Source source, bool isHeld)
        {
            if (!entries.TryGetValue(key, out var entry)) entries[key] = entry = new Entry();
            entry.Holders.Remove(source);
            if (isHeld) entry.Holders.Add(source);

            var isFirst = !entry.IsTouched;
            entry.IsTouched = true;
            return isFirst;
        }

        public override void Show(Slice key)
        {
            var entry = entries[key];
            entry.IsTouched = false;
            var holder = entry.Holders.FirstOrDefault();
            if (holder == null) entries.Remove(key);

            var layout = Shape == null ? holder?.WholeLayout : holder?.Layout;
            var packed = layout?.Project(holder.Rows[key]) ?? default(Slice);
            if (packed.Equals(entry.Packed) && (holder == null || entry.Read == Read)) return;
            var before = entry.Row;
            entry.Packed = packed;
            entry.Read = Read;
            entry.Row = holder == null ? null : Read(new Reader(packed));
            Count += (entry.Row == null ? 0 : 1) - (before == null ? 0 : 1);
            foreach (var index in indexes.Values) index.Replace(before, entry.Row);
            Changed(before, entry.Row);
        }

        public override void Happen(Slice packed) => Changed(null, Read(new Reader(packed)));
    }

    /// <summary>The rows by their packed values in some columns.</summary>
    internal sealed class RowIndex<TRow> where TRow : class
    {
        private readonly Dictionary<Slice, HashSet<TRow>> groups = new Dictionary<Slice, HashSet<TRow>>();
        private readonly Func<Writer, TRow, Writer> writeKey;

        public RowIndex(Func<Writer, TRow, Writer> writeKey) { this.writeKey = writeKey; }

        public IReadOnlyList<TRow> Get(Writer key) =>
            key.Problem == null && groups.TryGetValue(new Slice(key.ToArray()), out var group)
                ? group.ToArray()
                : new TRow[0];

        public void Replace(TRow before, TRow after)
        {
            if (before != null)
            {
                var key = KeyOf(before);
                groups[key].Remove(before);
                if (groups[key].Count == 0) groups.Remove(key);
            }
            if (after != null)
            {
                var key = KeyOf(after);
                if (!groups.ContainsKey(key)) groups[key] = new HashSet<TRow>();
                groups[key].Add(after);
            }
        }

        private Slice KeyOf(TRow row) => new Slice(writeKey(new Writer(), row).ToArray());
    }
}
