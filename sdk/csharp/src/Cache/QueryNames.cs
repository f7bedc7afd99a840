// The tables and columns that a query may use, by its words alone. It errs towards finding too many.

using System;
using System.Collections.Generic;
using System.Text.RegularExpressions;

namespace Reprise
{
    internal sealed class QueryNames
    {
        private readonly ISet<string> named;
        private readonly ISet<string> selected;
        private readonly bool selectsAll;

        public QueryNames(string sql)
        {
            // The quotes of a comment need not pair up, and it may hold any word.
            var mayHaveComment = sql.Contains("--") || sql.Contains("/*");
            var code = (mayHaveComment ? sql : Regex.Replace(sql, "'[^']*'", " ")).ToLowerInvariant();
            var list = mayHaveComment ? code : Regex.Split(code, @"[^\w"".]from\b")[0];
            named = WordsOf(code);
            selected = WordsOf(list);
            selectsAll = Regex.IsMatch(list, @"(select|distinct|[.,])\s*\*");

            if (!Regex.IsMatch(code, @"\severy\s+\d+\s+m?s[\s;]*$")) return;
            var parts = Regex.Match(sql, @"(?i)^\s*select\s+(?:distinct\s+)?(?:(\w+)\.)?\*\s+from\s+""?(\w+)""?\s+(\w*)",
                RegexOptions.CultureInvariant).Groups;
            var isWhole = parts[1].Success ? parts[1].Value == parts[3].Value : !IsNamed("join");
            if (isWhole) SampledTable = parts[2].Value;
        }

        /// <summary>The table whose whole rows it gives at a rate, if it has the form of a typed query with <c>Every</c>.</summary>
        public string SampledTable { get; }

        public bool IsNamed(string name) => named.Contains(name);

        /// <summary>Whether a column may be in the query's result.</summary>
        public bool IsSelected(string column) => selectsAll || selected.Contains(column);

        /// <summary>Without the names of functions.</summary>
        private static ISet<string> WordsOf(string code) =>
            new HashSet<string>(Regex.Split(Regex.Replace(code, @"\b\w+\(", " "), @"\W+"), StringComparer.OrdinalIgnoreCase);
    }
}
