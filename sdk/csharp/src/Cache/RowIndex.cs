// A table's rows by their packed values in some columns.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    internal sealed class RowIndex<TRow> where TRow : class
    {
        private sealed class Group
        {
            public readonly HashSet<TRow> Rows = new HashSet<TRow>();
            public Slice Key;
        }

        private static readonly TRow[] None = new TRow[0];

        private readonly Dictionary<Slice, Group> groups = new Dictionary<Slice, Group>();
        private readonly Func<Writer, TRow, Writer> writeKey;
        private readonly Writer oldKey = new Writer(), newKey = new Writer();
        /// <summary>The last to become empty. A row that moves alone takes it along.</summary>
        private Group spare;

        public RowIndex(Func<Writer, TRow, Writer> writeKey) { this.writeKey = writeKey; }

        public IReadOnlyList<TRow> Get(Writer key) => GroupOf(key)?.Rows.ToArray() ?? None;

        public TRow Find(Writer key)
        {
            var group = GroupOf(key);
            if (group == null) return null;
            using (var rows = group.Rows.GetEnumerator()) return rows.MoveNext() ? rows.Current : null;
        }

        /// <summary>Takes the object that the index holds, if any, with one that has its earlier values.</summary>
        public void Replace(TRow held, TRow before, TRow after)
        {
            var from = held == null ? null : groups[writeKey(oldKey.Clear(), before).Written];
            var key = after == null ? default(Slice) : writeKey(newKey.Clear(), after).Written;
            var stays = from != null && after != null && key.Equals(from.Key);
            if (stays && held == after) return;

            from?.Rows.Remove(held);
            if (!stays && from?.Rows.Count == 0) groups.Remove((spare = from).Key);
            if (after != null) (stays ? from : GroupFor(key)).Rows.Add(after);
        }

        private Group GroupOf(Writer key) => key.Problem == null && groups.TryGetValue(key.Written, out var group) ? group : null;

        private Group GroupFor(Slice key)
        {
            if (groups.TryGetValue(key, out var group)) return group;
            group = spare ?? new Group();
            spare = null;
            group.Key = key.CopyOver(group.Key);
            return groups[group.Key] = group;
        }
    }
}
