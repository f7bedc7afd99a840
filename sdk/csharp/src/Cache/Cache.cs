// Each live query's rows, and writing what a node sends into them.
//
// Each query keeps its own copy of a row that it shares with another. Part-way through a delta the
// two may be at different positions, and a patch only means something against its own query's copy.
// They agree again when the delta ends, and only then is the game shown anything.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>One live query's rows, by key. Each is its columns' packed values, which a patch overwrites, so none is shared.</summary>
    internal sealed class Source
    {
        public readonly Dictionary<Slice, Slice[]> Rows = new Dictionary<Slice, Slice[]>();
        public TableSchema Table;
        public string Sql;
        /// <summary>Whether it names columns or totals. Its rows then belong to no table.</summary>
        public bool HasOwnResult;
        /// <summary>Whether it has <c>EVERY</c>. A row's key is then its place.</summary>
        public bool IsSampled;
        /// <summary>Its table's rows as the game sees them. Null if it has no table, or the bindings lack it.</summary>
        public Mirror Mirror;
        public Layout Layout;
        /// <summary>Its own rows. A query of whole rows has this only once the game has asked for it.</summary>
        public LiveResult Result;
        public Layout WholeLayout;
    }

    internal sealed class Cache
    {
        private enum Operation { Put, Patch, Remove, Event }

        private struct Showing
        {
            public Mirror Mirror;
            /// <summary>A row's key, or a whole event.</summary>
            public Slice Bytes;
            public bool IsEvent;
        }

        /// <summary>Stands for the table of a query that has a result of its own.</summary>
        private const int OwnResult = 65535;
        /// <summary>The same for one that has <c>EVERY</c>.</summary>
        private const int Sampled = 65534;

        /// <summary>The schema that the rows follow.</summary>
        public Schema Schema = new Schema();

        private readonly Dictionary<string, Mirror> mirrors = new Dictionary<string, Mirror>();
        /// <summary>The results that the game has asked for, by their queries.</summary>
        private readonly Dictionary<string, LiveResult> results = new Dictionary<string, LiveResult>();
        private readonly Dictionary<int, Source> sources = new Dictionary<int, Source>();
        /// <summary>A step for each row that the update in progress has touched, and for each event.</summary>
        private readonly List<Showing> showings = new List<Showing>();
        private readonly Reader sections = new Reader(), operations = new Reader(), values = new Reader();
        private readonly Writer scratch = new Writer();
        /// <summary>The schema that queries were last checked against, and those of its tables that are not as the bindings know them.</summary>
        private Schema compared;
        private List<TableSchema> changed;

        public void Bind(string table, Mirror mirror)
        {
            mirrors.Add(table, mirror);
            compared = null;
        }

        public LiveResult Result(string sql)
        {
            if (results.TryGetValue(sql, out var result)) return result;
            var held = sources.Values.FirstOrDefault(source => source.Sql == sql);
            results[sql] = result = held?.Result ?? new LiveResult(sql);
            if (held == null || held.Result != null) return result;

            held.Result = result;
            DescribeResult(held);
            foreach (var key in held.Rows.Keys)
            {
                result.Mirror.Touch(key, held, true);
                result.Mirror.Show(key);
            }
            return result;
        }

        public void Add(int query, int table, string sql)
        {
            var hasOwnResult = table == OwnResult || table == Sampled;
            CheckQuery(sql, Schema, hasOwnResult);
            if (!sources.TryGetValue(query, out var source))
            {
                sources[query] = source = new Source { Sql = sql, HasOwnResult = hasOwnResult, IsSampled = table == Sampled };
                var isAskedFor = results.TryGetValue(sql, out source.Result);
                if (!isAskedFor && source.HasOwnResult) source.Result = new LiveResult(sql);
            }
            if (!source.HasOwnResult) Point(source, table);
        }

        /// <summary>Throws if a query names a table, and a column of it that the bindings could not read in a whole row.</summary>
        /// <remarks>
        /// A query that samples whole rows uses every column. A result of its own does not say where its columns are
        /// from, so its numbers cannot be narrowed. It throws too if it selects one that has become wider.
        /// </remarks>
        public void CheckQuery(string sql, Schema schema, bool hasOwnResult = false)
        {
            if (compared != schema) changed = schema.Tables.Where(it => ShapeOf(it)?.IsAsBuilt(it) == false).ToList();
            compared = schema;
            if (changed.Count > 0) CheckNames(new QueryNames(sql), schema, hasOwnResult);
        }

        private void CheckNames(QueryNames names, Schema schema, bool hasOwnResult)
        {
            Func<string, bool> isUsed = column => names.IsNamed(column) || hasOwnResult && names.IsSelected(column);
            foreach (var table in changed.Where(it => names.IsNamed(it.Name)))
            {
                var shape = ShapeOf(table);
                shape.CheckConversion(schema, isUsed);
                // The node refuses a query that does name a column which has gone.
                shape.Within(table.Columns, column =>
                    table.Name == names.SampledTable || isUsed(column) && table.Columns.Any(it => it.Name == column));
                if (hasOwnResult) shape.CheckWidening(table.Columns, names.IsSelected);
            }
        }

        private Shape ShapeOf(TableSchema table) => mirrors.TryGetValue(table.Name, out var mirror) ? mirror.Shape : null;

        private void Point(Source source, int table)
        {
            source.Table = Schema.Tables[table];
            mirrors.TryGetValue(source.Table.Name, out source.Mirror);
            source.Layout = source.Mirror?.Shape.Within(source.Table.Columns);
            source.Mirror?.Shape.CheckConversion(Schema);
            source.Mirror?.Shape.CheckKey(source.Table);
            if (source.Result != null) DescribeResult(source);
        }

        public void Drop(int query)
        {
            var source = sources[query];
            foreach (var key in source.Rows.Keys.ToList()) Write(source, key, null);
            if (source.IsSampled) source.Result.SampledAt = null;
            sources.Remove(query);
        }

        public long Hash(int query, uint seed) => RowsHash.Of(seed, sources[query].Rows.Values);

        public void Apply(Slice delta)
        {
            for (sections.Over(delta); !sections.IsAtEnd;)
            {
                var source = sources[sections.Int()];
                for (operations.Over(sections.Sized()); !operations.IsAtEnd;) ApplyNext(source);
            }
        }

        /// <summary>Replaces the rows of a query that has <c>EVERY</c>.</summary>
        public void Resample(int query, long position, Slice pieces)
        {
            var source = sources[query];
            if (!source.IsSampled) throw RepriseException.Malformed("a sample is of a query that has no rate");
            source.Result.SampledAt = position;
            var rows = new List<Slice[]>();
            for (var reader = new Reader(pieces); !reader.IsAtEnd;)
            {
                var head = reader.Uint();
                if ((head & 1) == 0)
                {
                    rows.Add(Layout.Split(source.Table.Columns, new Slice(reader.Take(head >> 1).ToArray())));
                    continue;
                }
                var run = Enumerable.Range(reader.Int(), checked((int)(head >> 1)));
                rows.AddRange(run.Select(place => source.Rows[KeyAt(place)]));
            }
            var end = Math.Max(rows.Count, source.Rows.Count);
            for (var place = 0; place < end; place++) Write(source, KeyAt(place), rows.ElementAtOrDefault(place));
        }

        /// <summary>Ends an update: shows the game's tables what each touched row has become.</summary>
        public void Show()
        {
            foreach (var it in showings)
            {
                if (it.IsEvent) it.Mirror.Happen(it.Bytes);
                else it.Mirror.Show(it.Bytes);
            }
            showings.Clear();
        }

        /// <summary>Moves every query's rows to a new schema.</summary>
        public void CarryOver(Upgrade upgrade)
        {
            Schema = upgrade.Schema;
            foreach (var source in sources.Values) CheckQuery(source.Sql, Schema, source.HasOwnResult);
            var names = Schema.Tables.Select(table => table.Name).ToList();
            foreach (var source in sources.Values.Where(source => !source.HasOwnResult))
            {
                var table = names.IndexOf(source.Table.Name);
                Point(source, table);
                var columns = upgrade.Kept[table];
                if (columns.Count == 0)
                {
                    // The rows keep their bytes, but a result shows the columns' names, which may be new.
                    foreach (var key in source.Rows.Keys) Touch(source.Result?.Mirror, source, key, true);
                    continue;
                }
                foreach (var row in source.Rows.ToList())
                {
                    Write(source, row.Key, columns.Select(column => column(row.Value).Copy()).ToArray());
                }
            }
        }

        private void ApplyNext(Source source)
        {
            var head = operations.Uint();
            var bytes = operations.Take(head >> 2);
            var operation = (Operation)(head & 3);
            if (operation == Operation.Event && source.HasOwnResult)
            {
                Describe(source, new Reader(bytes));
                return;
            }
            switch (operation)
            {
                case Operation.Put:
                    var row = Layout.Split(source.Table.Columns, bytes.Copy());
                    Write(source, source.IsSampled ? KeyAt(source.Rows.Count) : KeyOf(source.Table, row), row);
                    break;
                case Operation.Patch:
                    Write(source, bytes, Patched(source.Table, source.Rows[bytes]));
                    break;
                case Operation.Remove:
                    Write(source, bytes, null);
                    break;
                default:
                    if (source.Mirror == null) break;
                    var happened = source.Layout.Project(Layout.Split(source.Table.Columns, bytes), scratch.Clear()).Copy();
                    showings.Add(new Showing { Mirror = source.Mirror, Bytes = happened, IsEvent = true });
                    break;
            }
        }

        /// <summary>Takes the columns and the key of a query that has a result of its own.</summary>
        private static void Describe(Source source, Reader reader)
        {
            var columns = Field.ReadAll(reader);
            source.Table = new TableSchema { Columns = columns, Key = reader.List(it => it.Int()) };
            // One that is resumed keeps its rows, and so their position.
            if (source.IsSampled && source.Result.SampledAt == null) source.Result.SampledAt = reader.Long();
            DescribeResult(source);
        }

        private static void DescribeResult(Source source)
        {
            var columns = source.Table.Columns;
            source.WholeLayout = new Layout(Enumerable.Range(0, columns.Count).ToArray(), columns);
            source.Result.KeyAt = source.IsSampled ? KeyAt : (Func<int, Slice>)null;
            source.Result.ReadAs(DataType.StructOf(columns));
        }

        private static Slice KeyAt(int place) => new Slice(BitConverter.GetBytes(place));

        private Slice KeyOf(TableSchema table, Slice[] row)
        {
            var key = scratch.Clear();
            foreach (var place in table.Key) table.Columns[place].Type.WriteKey(values.Over(row[place]), key);
            return key.Written.Copy();
        }

        private Slice[] Patched(TableSchema table, Slice[] row)
        {
            var mask = operations.Uint();
            values.Over(operations.Sized());
            for (var place = 0; place < row.Length; place++)
            {
                if ((mask >> place & 1) == 1) row[place] = table.Columns[place].Type.Take(values).CopyOver(row[place]);
            }
            return row;
        }

        /// <summary>The key is kept only if the query had no such row, so that of a patch may be part of a frame.</summary>
        private void Write(Source source, Slice key, Slice[] row)
        {
            // A number that does not fit must throw now, before any of its update is shown.
            if (row != null && source.Layout?.Translations.Count > 0) source.Layout.Project(row, scratch.Clear());
            if (row == null) source.Rows.Remove(key);
            else source.Rows[key] = row;
            Touch(source.Mirror, source, key, row != null);
            Touch(source.Result?.Mirror, source, key, row != null);
        }

        private void Touch(Mirror mirror, Source source, Slice key, bool isHeld)
        {
            var lasting = mirror?.Touch(key, source, isHeld);
            if (lasting.HasValue) showings.Add(new Showing { Mirror = mirror, Bytes = lasting.Value });
        }
    }
}
