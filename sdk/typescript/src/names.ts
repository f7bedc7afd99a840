// The tables and columns that a query may use, by its words alone. It errs towards finding too many.

export interface Names {
  isNamed(name: string): boolean;
  /** Whether a column may be in the query's result. */
  isSelected(column: string): boolean;
  /** The table whose whole rows it gives at a rate, if it has the form of a typed query with `every`. */
  sampledTable: string | undefined;
}

const SAMPLED = /^\s*select\s+(?:distinct\s+)?(?:(\w+)\.)?\*\s+from\s+"?(\w+)"?\s+(\w*)/i;
const RATE = /\severy\s+\d+\s+m?s[\s;]*$/i;

export function namesIn(sql: string): Names {
  // The quotes of a comment need not pair up, and it may hold any word.
  const mayHaveComment = /--|\/\*/.test(sql);
  const code = (mayHaveComment ? sql : sql.replace(/'[^']*'/g, " ")).toLowerCase();
  const [list = ""] = mayHaveComment ? [code] : code.split(/[^\w".]from\b/);
  const [named, selected] = [wordsOf(code), wordsOf(list)];
  const selectsAll = /(?:select|distinct|[.,])\s*\*/.test(list);
  const [, qualifier, table, alias] = (RATE.test(sql) && SAMPLED.exec(sql)) || [];
  const isWhole = qualifier === undefined ? !named.has("join") : qualifier === alias;
  return {
    sampledTable: isWhole ? table : undefined,
    isNamed: (name) => named.has(name.toLowerCase()),
    isSelected: (column) => selectsAll || selected.has(column.toLowerCase()),
  };
}

/** Without the names of functions. */
function wordsOf(code: string): Set<string> {
  return new Set(code.match(/\w+\b(?!\()/g));
}
