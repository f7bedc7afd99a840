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

        /// <summary>The operator that joins its outermost parts, if it has several.</summary>
        private readonly string joiner;

        internal Condition(Func<string, string> sql, string joiner = null)
        {
            Sql = sql;
            this.joiner = joiner;
        }

        public static Condition operator &(Condition left, Condition right) => Join(left, "AND", right);

        public static Condition operator |(Condition left, Condition right) => Join(left, "OR", right);

        public static Condition operator !(Condition inner) =>
            new Condition(alias => inner.joiner == null ? $"NOT ({inner.Sql(alias)})" : $"NOT {inner.Sql(alias)}");

        /// <summary>A chain of one operator is written flat, since a node limits how deeply brackets nest.</summary>
        private static Condition Join(Condition left, string joiner, Condition right) =>
            new Condition(alias => $"({left.PartOf(joiner, alias)} {joiner} {right.PartOf(joiner, alias)})", joiner);

        private string PartOf(string outerJoiner, string alias)
        {
            var sql = Sql(alias);
            return joiner == outerJoiner ? sql.Substring(1, sql.Length - 2) : sql;
        }
    }

    public sealed class Column<T>
    {
        internal readonly string Name;

        public Column(string name) { Name = name; }

        /// <summary>With null, it is <see cref="IsNull"/>.</summary>
        public Condition Eq(T value) => value == null ? IsNull() : Is($"= {Literal(value)}");

        /// <summary>With null, it keeps the rows that have a value.</summary>
        public Condition Ne(T value) => value == null ? Is("IS NOT NULL") : Is($"<> {Literal(value)}");

        /// <summary>Whether it is the same variant as this value, whatever the payload of either. No query can compare payloads.</summary>
        public Condition HasVariantOf(T value) => value is IHasPayload ? Is($"= {Literal(value.ToString())}") : Eq(value);

        public Condition Lt(T value) => Is($"< {Literal(value)}");
        public Condition Le(T value) => Is($"<= {Literal(value)}");
        public Condition Gt(T value) => Is($"> {Literal(value)}");
        public Condition Ge(T value) => Is($">= {Literal(value)}");
        public Condition IsNull() => Is("IS NULL");

        /// <summary>Whether it equals one of these. With none, it holds for no row.</summary>
        public Condition In(params T[] values)
        {
            if (values == null) throw new ArgumentNullException(Name, "the list of values is null");
            // SQL has no empty list. The node sees that no row can match this, and reads none.
            if (values.Length == 0) return IsNull() & Is("IS NOT NULL");
            var present = values.Where(it => it != null).Select(it => Literal(it)).ToList();
            if (present.Count == 0) return IsNull();
            var listed = Is($"IN ({string.Join(", ", present)})");
            return present.Count < values.Length ? IsNull() | listed : listed;
        }

        /// <summary>For a column of identities: whether it is that of whoever is asking.</summary>
        public Condition IsCaller() => Is("= :caller");

        private Condition Is(string test) => new Condition(alias => $"{alias}.\"{Name}\" {test}");

        private string Literal(object value)
        {
            if (value == null) throw new ArgumentNullException(Name, "no value is above or below null");
            if (value is IHasPayload)
            {
                var problem = $"`{Name}` cannot be compared with a variant's payload: use `HasVariantOf`";
                throw new RepriseException(ErrorCode.BadArguments, problem);
            }
            if (value is Timestamp) return Literal(((Timestamp)value).Microseconds);
            if (value is Duration) return Literal(((Duration)value).Microseconds);
            if (value is byte[]) return $"X'{BitConverter.ToString((byte[])value).Replace("-", "")}'";
            if (value is float || value is double) return Literal(Convert.ToDouble(value));
            if (value.GetType().IsPrimitive) return Convert.ToString(value, CultureInfo.InvariantCulture);
            // Text, an identity, or the name of a variant.
            if (value is Enum) value = VariantAttribute.NameOf((Enum)value);
            return $"'{value.ToString().Replace("'", "''")}'";
        }

        private static string Literal(double value)
        {
            if (double.IsNaN(value)) return "'NaN'";
            if (double.IsInfinity(value)) return value > 0 ? "'inf'" : "'-inf'";
            return value.ToString("G17", CultureInfo.InvariantCulture);
        }
    }

    /// <summary>For bindings: marks a variant that has a payload.</summary>
    public interface IHasPayload { }

    /// <summary>The world's name for a variant that C# has to spell in another way.</summary>
    [AttributeUsage(AttributeTargets.Field)]
    public sealed class VariantAttribute : Attribute
    {
        private readonly string name;

        /// <summary>Bindings give this.</summary>
        public VariantAttribute(string name)
        {
            this.name = name;
        }

        internal static string NameOf(Enum value)
        {
            var marks = value.GetType().GetField(value.ToString())?.GetCustomAttributes(typeof(VariantAttribute), false);
            return marks?.Length == 1 ? ((VariantAttribute)marks[0]).name : value.ToString();
        }
    }
}
