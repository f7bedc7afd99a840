// Prints what becomes of a typed query's steps after its limit. It is compiled with the client's source, and needs no node.

using System;
using Reprise;

internal static class Steps
{
    private sealed class Columns
    {
        public readonly Column<uint> Points = new Column<uint>("points");
    }

    private static void Main()
    {
        var scores = new Query<uint, Columns>(new Shape("score"), null);
        var top = scores.Limit(2);
        Show(() => top.Limit(4));
        Show(() => top.Limit(1));
        Show(() => top.Where(it => it.Points.Eq(1)));
        Show(() => top.OrderBy(it => it.Points));
        Show(() => top.Join(scores, it => it.Points, it => it.Points));
        Show(() => top.Join(top, it => it.Points, it => it.Points));
    }

    private static void Show(Func<Query> step)
    {
        try { Console.WriteLine(step()); }
        catch (InvalidOperationException error) { Console.WriteLine(error.Message); }
    }
}
