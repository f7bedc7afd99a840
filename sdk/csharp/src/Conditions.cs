// Conditions that the compiler can check, and the SQL that they become.

using System;
using System.Globalization;
using System.Linq;

namespace Reprise
{
    /// <summary>Something that is true of some rows. Combine them with <c>&amp;</c>, <c>|</c> and <c>!</c>.</summary>
    public sealed class Condition
    {
        /// <summary>Takes the name that the query gives the row's table.</summary>
        internal readonly Func<string, string> Sql;

        internal Condition(Func<string, string> sql) { Sql = sql; }

        public static Condition operator &(Condition left, Condition right) =>
            new Condition(alias => $"({left.Sql(alias)} AND {right.Sql(alias)})");

        public static Condition operator |(Condition left, Condition right) =>
            new Condition(alias => $"({left.Sql(alias)} OR {right.Sql(alias)})");

        public static Condition operator !(Condition inner) => new Condition(alias => $"NOT ({inner.Sql(alias)})");
    }

    public sealed class Column<T>
    {
        internal readonly string Name;

        public Column(string name) { Name = name; }

        public Condition Eq(T value) => Is($"= {Literal(value)}");
        public Condition Ne(T value) => Is($"<> {Literal(value)}");
        public Condition Lt(T value) => Is($"< {Literal(value)}");
        public Condition Le(T value) => Is($"<= {Literal(value)}");
        public Condition Gt(T value) => Is($"> {Literal(value)}");
        public Condition Ge(T value) => Is($">= {Literal(value)}");
        public Condition In(params T[] values) => Is($"IN ({string.Join(", ", values.Select(it => Literal(it)))})");
        public Condition IsNull() => Is("IS NULL");

        /// <summary>For a column of identities: whether it is that of whoever is asking.</summary>
        public Condition IsCaller() => Is("= :caller");

        private Condition Is(string test) => new Condition(alias => $"{alias}.\"{Name}\" {test}");

        private static string Literal(object value)
        {
            if (value == null) throw new ArgumentNullException(nameof(value), "use IsNull instead");
            if (value is Timestamp) return Literal(((Timestamp)value).Microseconds);
            if (value is Duration) return Literal(((Duration)value).Microseconds);
            if (value is byte[]) return $"X'{BitConverter.ToString((byte[])value).Replace("-", "")}'";
            if (value is float || value is double) return Literal(Convert.ToDouble(value));
            if (value.GetType().IsPrimitive) return Convert.ToString(value, CultureInfo.InvariantCulture);
            // Text, an identity, or the name of a variant.
            return $"'{value.ToString().Replace("'", "''")}'";
        }

        private static string Literal(double value)
        {
            if (double.IsNaN(value)) return "'NaN'";
            if (double.IsInfinity(value)) return value > 0 ? "'inf'" : "'-inf'";
            return value.ToString("G17", CultureInfo.InvariantCulture);
        }
    }
}
