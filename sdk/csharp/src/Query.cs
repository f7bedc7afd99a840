// Queries that the compiler can check, and what any query finds.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>Something to watch: a typed query, a whole table, or a string of SQL.</summary>
    public class Query
    {
        private string sql;

        internal Query() { }

        public static implicit operator Query(string sql) => new Query { sql = sql };

        /// <summary>The SQL.</summary>
        public override string ToString() => sql;
    }

    internal sealed class Clauses
    {
        public IEnumerable<Condition> Conditions = new Condition[0];
        public string Join;
        public IEnumerable<Condition> PartnerConditions = new Condition[0];
        public string Order;
        public int? Limit;

        public Clauses Copy() => (Clauses)MemberwiseClone();
    }

    /// <summary>Whole rows of one table. A query never changes: each method returns another.</summary>
    public class Query<TRow, TColumns> : Query where TColumns : new()
    {
        /// <summary>How many times as many rows a join is asked for again.</summary>
        private const int LimitGrowth = 4;

        private static readonly TColumns Columns = new TColumns();

        private readonly Shape shape;
        private readonly Func<Reader, TRow> read;
        private Clauses clauses = new Clauses();

        internal Query(Shape shape, Func<Reader, TRow> read)
        {
            this.shape = shape;
            this.read = read;
        }

        /// <summary>Keeps the rows for which a condition holds.</summary>
        public Query<TRow, TColumns> Where(Func<TColumns, Condition> condition)
        {
            CheckUnlimited(nameof(Where));
            return With(it => it.Conditions = it.Conditions.Concat(new[] { condition(Columns) }));
        }

        /// <summary>
        /// Keeps the rows that have a partner among another query's. Both columns must lead an index.
        /// </summary>
        public Query<TRow, TColumns> Join<TOther, TOthers, T>(
            Query<TOther, TOthers> partners, Func<TColumns, Column<T>> own, Func<TOthers, Column<T>> theirs)
            where TOthers : new()
        {
            CheckUnlimited(nameof(Join));
            var earlier = clauses.Join ?? partners.clauses.Join;
            if (earlier != null) throw new ArgumentException("a query has one join at most");
            string ownName = own(Columns).Name, theirName = theirs(Query<TOther, TOthers>.Columns).Name;
            // A join has no place for a limit on the partners, and a subquery has.
            if (partners.clauses.Limit != null)
            {
                var values = partners.Select($"a.\"{theirName}\"");
                return Where(_ => new Condition(alias => $"{alias}.\"{ownName}\" IN ({values})"));
            }
            var on = $"a.\"{ownName}\" = b.\"{theirName}\"";
            return With(it =>
            {
                it.Join = $" JOIN \"{partners.shape.Table}\" b ON {on}";
                it.PartnerConditions = partners.clauses.Conditions;
            });
        }

        /// <summary>Sorts, after any earlier order. In a view, it only says which rows a limit keeps.</summary>
        public Query<TRow, TColumns> OrderBy<T>(Func<TColumns, Column<T>> column, bool descending = false)
        {
            CheckUnlimited(nameof(OrderBy));
            var term = $"a.\"{column(Columns).Name}\" {(descending ? "DESC" : "ASC")}";
            return With(it => it.Order += (it.Order == null ? " ORDER BY " : ", ") + term);
        }

        /// <summary>Keeps only the first rows. In a view, they are kept up to date. Only another limit may follow it.</summary>
        public Query<TRow, TColumns> Limit(int rows) => With(it => it.Limit = Math.Min(rows, it.Limit ?? rows));

        /// <summary>
        /// The same query at a rate: it is run again after each gap, from 50 ms to an hour, if its tables have changed.
        /// Its rows then keep their order, and are read by this text.
        /// </summary>
        public string Every(TimeSpan gap)
        {
            // Such a query would give a row once for each of its partners.
            var columns = clauses.Join == null ? "a.*" : "DISTINCT a.*";
            return $"{Select(columns)} EVERY {gap.Ticks / TimeSpan.TicksPerMillisecond} MS";
        }

        public override string ToString() => Select("a.*");

        /// <summary>SQL applies its limit last, so a later step would find rows that the limit had left out.</summary>
        private void CheckUnlimited(string step)
        {
            if (clauses.Limit != null) throw new InvalidOperationException($"`{step}` must come before `Limit`");
        }

        private string Select(string columns)
        {
            var tests = clauses.Conditions.Select(it => it.Sql("a"))
                .Concat(clauses.PartnerConditions.Select(it => it.Sql("b"))).ToList();
            var filter = tests.Count == 0 ? "" : " WHERE " + string.Join(" AND ", tests);
            var limit = clauses.Limit == null ? "" : $" LIMIT {clauses.Limit}";
            return $"SELECT {columns} FROM \"{shape.Table}\" a{clauses.Join}{filter}{clauses.Order}{limit}";
        }

        /// <summary>What to ask next if repeated rows have used up the limit, or else null.</summary>
        internal Query<TRow, TColumns> Widened(Query<TRow, TColumns> asked, PackedRows found)
        {
            var isShort = found.Rows.Count == asked.clauses.Limit && EachOnce(found).Count() < clauses.Limit;
            return isShort ? With(it => it.Limit = found.Rows.Count * LimitGrowth) : null;
        }

        /// <summary>SQL gives a row once for each of its partners, and counts every one against the limit.</summary>
        private IEnumerable<Slice> EachOnce(PackedRows found)
        {
            if (clauses.Join == null) return found.Rows;
            var seen = new HashSet<Slice>();
            return found.Rows.Where(seen.Add).Take(clauses.Limit ?? int.MaxValue).ToList();
        }

        internal IReadOnlyList<TRow> Unpack(PackedRows found, Schema schema)
        {
            var layout = shape.Within(found.Columns);
            shape.CheckConversion(schema);
            var rows = EachOnce(found).Select(row => layout.Project(Layout.Split(found.Columns, row)));
            return rows.Select(row => read(new Reader(row))).ToList();
        }

        private Query<TRow, TColumns> With(Action<Clauses> change)
        {
            var query = new Query<TRow, TColumns>(shape, read) { clauses = clauses.Copy() };
            change(query.clauses);
            return query;
        }
    }

    /// <summary>
    /// What a query in SQL found. A struct is a dictionary, and a variant is its name, or a pair of its
    /// name and its payload.
    /// </summary>
    public sealed class Rows : List<IReadOnlyDictionary<string, object>>
    {
        internal Rows(PackedRows found)
        {
            Position = found.Position;
            var type = DataType.StructOf(found.Columns);
            foreach (var row in found.Rows) Add((IReadOnlyDictionary<string, object>)type.Unpack(new Reader(row)));
        }

        /// <summary>The state that the query read.</summary>
        public long Position { get; }
    }
}
