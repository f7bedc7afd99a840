// One table's rows as the game sees them: each once, unpacked, and as of one position.
//
// A change to a row allocates at most that row and its changed columns. So nothing here may make a closure, an
// enumerator or a buffer for each.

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

        /// <summary>Notes whether a query now has a row. If this is the update's first word of it, returns a key that lasts.</summary>
        public abstract Slice? Touch(Slice key, Source source, bool isHeld);

        public abstract void Show(Slice key);

        public abstract void Happen(Slice packed);
    }

    internal sealed class Mirror<TRow> : Mirror where TRow : class
    {
        private sealed class Entry
        {
            public readonly List<Source> Holders = new List<Source>(1);
            public Slice Key;
            public bool IsTouched;
            public Slice Packed;
            public TRow Row;
            /// <summary>What unpacked the row. After a rename, a result reads the same bytes as another row.</summary>
            public Func<Reader, TRow> Read;
        }

        /// <summary>A row as it was and as it is. Either may be null, and an event has no past.</summary>
        private struct Change
        {
            public TRow Before, After;
        }

        public Func<Reader, TRow> Read;
        /// <summary>Null unless the rows are a table's.</summary>
        public Refill<TRow> Refill;
        /// <summary>See <see cref="Options.ReuseRows"/>.</summary>
        public bool ReusesRows;

        private readonly Dictionary<Slice, Entry> entries = new Dictionary<Slice, Entry>();
        /// <summary>Each is built when it is first used, and kept up from then on.</summary>
        private readonly Dictionary<string, RowIndex<TRow>> indexes = new Dictionary<string, RowIndex<TRow>>();
        /// <summary>Those whose callbacks are due. There is one <see cref="announce"/> among the callbacks for each.</summary>
        private readonly Queue<Change> unannounced = new Queue<Change>();
        /// <summary>Objects that have held what a row was, and can again.</summary>
        private readonly Stack<TRow> spares = new Stack<TRow>();
        private readonly Reader reader = new Reader();
        private readonly Writer projection = new Writer();
        private Callbacks callbacks;
        private Action announce;

        public int Count { get; private set; }
        /// <summary>An update that fails leaves entries that were never shown, and so have no row.</summary>
        public IEnumerable<TRow> Rows => entries.Values.Select(entry => entry.Row).Where(row => row != null);

        public TRow this[Slice key] => entries[key].Row;

        /// <summary>From now on, has <paramref name="changed"/> called with each row as it was and as it is.</summary>
        public void CallBack(Callbacks through, Action<Callbacks, TRow, TRow> changed)
        {
            callbacks = through;
            announce = announce ?? (() =>
            {
                var change = unannounced.Dequeue();
                changed(callbacks, change.Before, change.After);
                if (ReusesRows && change.Before != null && change.After != null) spares.Push(change.Before);
            });
        }

        public RowIndex<TRow> Index(string name, Func<Writer, TRow, Writer> writeKey)
        {
            if (indexes.TryGetValue(name, out var index)) return index;
            indexes[name] = index = new RowIndex<TRow>(writeKey);
            foreach (var row in Rows) index.Replace(null, null, row);
            return index;
        }

        public override Slice? Touch(Slice key, Source source, bool isHeld)
        {
            if (!entries.TryGetValue(key, out var entry))
            {
                entry = new Entry { Key = key.Copy() };
                entries[entry.Key] = entry;
            }
            entry.Holders.Remove(source);
            if (isHeld) entry.Holders.Add(source);

            var isFirst = !entry.IsTouched;
            entry.IsTouched = true;
            return isFirst ? entry.Key : (Slice?)null;
        }

        public override void Show(Slice key)
        {
            var entry = entries[key];
            entry.IsTouched = false;
            TRow held = entry.Row, before = held;
            if (entry.Holders.Count == 0)
            {
                entries.Remove(key);
                if (held == null) return;
                entry.Row = null;
            }
            else
            {
                var holder = entry.Holders[0];
                var layout = Shape == null ? holder.WholeLayout : holder.Layout;
                var packed = layout.Project(holder.Rows[key], projection.Clear());
                if (packed.Equals(entry.Packed) && entry.Read == Read) return;
                if (held != null && ReusesRows) before = Refill(reader.Over(packed, layout.NoneChanged), held, spares.Count > 0 ? spares.Pop() : null);
                entry.Row = held == null || Refill == null
                    ? Read(reader.Over(packed))
                    : Refill(reader.Over(packed, layout.UnchangedSizes(entry.Packed, packed)), before, ReusesRows ? held : null);
                entry.Packed = packed.CopyOver(entry.Packed);
                entry.Read = Read;
            }
            Count += (entry.Row == null ? 0 : 1) - (held == null ? 0 : 1);
            foreach (var index in indexes) index.Value.Replace(held, before, entry.Row);
            Changed(before, entry.Row);
        }

        public override void Happen(Slice packed) => Changed(null, Read(reader.Over(packed)));

        private void Changed(TRow before, TRow after)
        {
            if (announce == null) return;
            unannounced.Enqueue(new Change { Before = before, After = after });
            callbacks.Add(announce);
        }
    }
}
