// A table as the bindings know it, and finding its columns in the table as it is now.
//
// Columns are matched by name, so a game goes on working when its world gains new ones.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>A table's name, and the name and type of each column that its rows are read from.</summary>
    public sealed class Shape
    {
        private readonly List<KeyValuePair<string, string>> columns = new List<KeyValuePair<string, string>>();
        private string[] key;

        public Shape(string table) { Table = table; }

        public string Table { get; }

        public Shape Column(string name, string type)
        {
            columns.Add(new KeyValuePair<string, string>(name, type));
            return this;
        }

        /// <summary>The columns of the primary key.</summary>
        public Shape Key(params string[] names)
        {
            key = names;
            return this;
        }

        /// <summary>Throws unless the bindings' key is the one that tells the table's rows apart.</summary>
        internal void CheckKey(TableSchema live)
        {
            var found = (live.Key ?? new int[0]).Select(place => live.Columns[place].Name);
            if (key == null || key.SequenceEqual(found)) return;
            Func<IEnumerable<string>, string> words = names => $"keyed by ({string.Join(", ", names)})";
            throw RepriseException.Outdated(Table, words(key), words(found));
        }

        /// <summary>Throws if a migration function takes a row that the bindings can read, and changes a column's type.</summary>
        /// <remarks>With <paramref name="isUsed"/>, only those columns count.</remarks>
        internal void CheckConversion(Schema schema, Func<string, bool> isUsed = null)
        {
            var live = schema.Tables.Where(it => it.Name == Table).SelectMany(it => it.Columns).ToList();
            Func<string, string, bool> isRetyped = (name, type) => live.Any(it => it.Name == name && it.Type.ToString() != type);
            foreach (var row in schema.OldRows.Where(it => it.Name == Table && CanRead(it.Type.Parts)))
            {
                var retyped = row.Type.Parts.Where(it => isRetyped(it.Name, it.Type.ToString()))
                    .Select(it => it.Name).Where(name => isUsed == null || isUsed(name));
                var converted = columns.FirstOrDefault(it => isRetyped(it.Key, it.Value) && retyped.Contains(it.Key));
                if (converted.Key == null) continue;
                throw RepriseException.Outdated($"{Table}.{converted.Key}", converted.Value, "converted by a migration");
            }
        }

        /// <summary>Throws if a column that is selected now holds a number of another type than the bindings have.</summary>
        internal void CheckWidening(IReadOnlyList<Field> live, Func<string, bool> isSelected)
        {
            foreach (var column in columns.Where(it => isSelected(it.Key)))
            {
                var found = live.FirstOrDefault(it => it.Name == column.Key)?.Type;
                if (found == null || !DataType.Parse(column.Value).IsWidenedIn(found)) continue;
                throw RepriseException.Outdated($"{Table}.{column.Key}", column.Value, found.ToString());
            }
        }

        private bool CanRead(IReadOnlyList<Field> fields) =>
            columns.All(column => fields.Any(it => it.Name == column.Key
                && (it.Type.ToString() == column.Value || DataType.Parse(column.Value).Fits(it.Type, isSent: false))));

        /// <summary>Whether the table still has every column that the bindings know, with the same type.</summary>
        internal bool IsAsBuilt(TableSchema live) =>
            columns.All(column => live.Columns.Any(it => it.Name == column.Key && it.Type.ToString() == column.Value));

        /// <summary>Throws unless rows with these columns have all that the bindings promise.</summary>
        /// <remarks>With <paramref name="isUsed"/>, only those columns count.</remarks>
        internal Layout Within(IReadOnlyList<Field> live, Func<string, bool> isUsed = null)
        {
            var names = live.Select(column => column.Name).ToList();
            var layout = new Layout(columns.Select(column => names.IndexOf(column.Key)).ToArray(), live);
            foreach (var column in columns.Where(it => isUsed == null || isUsed(it.Key)))
            {
                var place = names.IndexOf(column.Key);
                var found = live.ElementAtOrDefault(place)?.Type;
                if (found?.ToString() == column.Value) continue;
                var known = DataType.Parse(column.Value);
                if (found == null || !known.Fits(found, isSent: false))
                {
                    throw RepriseException.Outdated($"{Table}.{column.Key}", column.Value, found?.ToString());
                }
                layout.Translations[place] = value => known.Project(found, value);
            }
            return layout;
        }
    }

    /// <summary>Where each of the bindings' columns is in a row as the node sends it.</summary>
    internal sealed class Layout
    {
        /// <summary>By place, for the columns whose types have grown since the bindings were written.</summary>
        public readonly Dictionary<int, Func<Slice, Slice>> Translations = new Dictionary<int, Func<Slice, Slice>>();

        /// <summary>For a reader that is to copy every column of a row from another.</summary>
        public readonly int[] NoneChanged;

        private readonly int[] places;
        private readonly bool[] hasFixedSize;
        /// <summary>The size of each column of the row that was last projected.</summary>
        private readonly int[] sizes;

        public Layout(int[] places, IReadOnlyList<Field> live)
        {
            this.places = places;
            hasFixedSize = places.Select(place => place >= 0 && live[place].Type.HasFixedSize).ToArray();
            NoneChanged = new int[places.Length];
            sizes = new int[places.Length];
        }

        public static Slice[] Split(IReadOnlyList<Field> columns, Slice row)
        {
            var reader = new Reader(row);
            var values = new Slice[columns.Count];
            for (var place = 0; place < values.Length; place++) values[place] = columns[place].Type.Take(reader);
            return values;
        }

        /// <summary>The row, packed as the bindings expect it.</summary>
        public Slice Project(Slice[] row) => Project(row, new Writer());

        public Slice Project(Slice[] row, Writer writer)
        {
            for (var column = 0; column < places.Length; column++)
            {
                var value = row[places[column]];
                if (Translations.Count > 0 && Translations.TryGetValue(places[column], out var translate)) value = translate(value);
                sizes[column] = value.Length;
                writer.Raw(value);
            }
            return writer.Written;
        }

        /// <summary>For the row that was just projected, the size of each column that is as it was before, and -1 for the others.</summary>
        public int[] UnchangedSizes(Slice before, Slice after)
        {
            // No packed value is the start of another. But once a column may have changed its size, the rest may have moved.
            var isAligned = true;
            for (int column = 0, offset = 0; column < sizes.Length; column++)
            {
                var size = sizes[column];
                var isSame = isAligned && offset + size <= before.Length
                    && new Slice(before.Array, before.Start + offset, size).Equals(new Slice(after.Array, after.Start + offset, size));
                if (!isSame) sizes[column] = -1;
                isAligned &= isSame || hasFixedSize[column];
                offset += size;
            }
            return sizes;
        }
    }
}
