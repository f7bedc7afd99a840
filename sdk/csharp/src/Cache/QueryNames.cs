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
        }

        public bool IsNamed(string name) => named.Contains(name);

        /// <summary>Whether a column may be in the query's result.</summary>
        public bool IsSelected(string column) => selectsAll || selected.Contains(column);

        /// <summary>Without the names of functions.</summary>
        private static ISet<string> WordsOf(string code) =>
            new HashSet<string>(Regex.Split(Regex.Replace(code, @"\b\w+\(", " "), @"\W+"), StringComparer.OrdinalIgnoreCase);
    }
}
