// Prints what becomes of queries that would be misread. It is compiled with the bindings of `gamut`, and needs no node.

using System;
using System.Linq;
using Bindings;
using Reprise;

internal static class Refusals
{
    private static void Main()
    {
        var figure = new SampleColumns().Figure;
        Show(() => figure.Eq(new Figure.Circle(5)).Sql("a"));
        Show(() => figure.Le(new Figure.Circle(5)).Sql("a"));
        Show(() => figure.In(new Figure.Nothing(), new Figure.Circle(5)).Sql("a"));
        Show(() => figure.Eq(new Figure.Nothing()).Sql("a"));
        Show(() => figure.HasVariantOf(new Figure.Circle(5)).Sql("a"));

        Show(() => Watch(65535, "SELECT id, GOLD FROM item"));
        Show(() => Watch(0, "SELECT a.* FROM got a JOIN item b ON a.id = b.id WHERE b.\"gold\" > 100"));
        Show(() => Watch(65535, "SELECT id, /* it's */ gold FROM item"));
        Show(() => Watch(65535, "SELECT id FROM item WHERE name = 'it''s gold'"));
        Show(() => Watch(65535, "SELECT gold FROM got"));
        Show(() => Watch(65535, "SELECT GOLD(*) AS n FROM item"));
    }

    /// <summary>Adds a query to the cache of a game that was built before a function converted two columns.</summary>
    private static string Watch(int table, string sql)
    {
        var cache = new Cache();
        var shape = new Shape("item").Column("id", "u8").Column("ore", "u8").Column("gold", "u8");
        cache.Bind("item", new Bound { Shape = shape });
        cache.Schema.Tables = new[] { Table("got", "{id: u8}"), Table("item", "{id: u8, ore: u16, gold: u16}") }.ToList();
        cache.Schema.OldRows.Add(new Field { Name = "item", Type = DataType.Parse("{id: u8, ore: u8, gold: u8}") });
        cache.Add(0, table, sql);
        return "watched";
    }

    private static TableSchema Table(string name, string row) =>
        new TableSchema { Name = name, Columns = DataType.Parse(row).Parts };

    private sealed class Bound : Mirror
    {
        public override Slice? Touch(Slice key, Source source, bool isHeld) => null;
        public override void Show(Slice key) { }
        public override void Happen(Slice row) { }
    }

    private static void Show(Func<string> attempt)
    {
        try { Console.WriteLine(attempt()); }
        catch (RepriseException error) { Console.WriteLine($"{error.Code} {error.Message.Split('`')[1]}"); }
    }
}
