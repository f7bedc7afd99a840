// Watches pieces whose worth rises by one at a time, with rows replaced and then reused. For each way, it prints the
// bytes that its thread allocates for a change. It throws if a row, a callback or an index is not as promised.

using System;
using System.Linq;
using System.Threading;
using Bindings;

internal static class Garbage
{
    private const int Changes = 20000;

    private static void Main(string[] nodes)
    {
        foreach (var reusesRows in new[] { false, true })
        {
            using (var world = new World(new Reprise.Options("gamut", nodes) { ReuseRows = reusesRows }))
            {
                Console.WriteLine(Measure(world, reusesRows));
            }
        }
    }

    private static long Measure(World world, bool reusesRows)
    {
        var pieces = world.Tables.Piece;
        var loaded = world.Subscribe(pieces);
        PumpUntil(world, () => loaded.IsCompleted);
        var first = pieces.ByTag(1);
        var firstWorth = first.Worth;
        var changes = 0;
        pieces.Updated += (row, before) =>
        {
            changes++;
            Require(row != before && row.Worth > before.Worth && row.Tag == before.Tag, "the earlier row is what it was");
            Require(ReferenceEquals(row.Name, before.Name), "a column that has not changed is not unpacked again");
            Require(pieces.ByTag(row.Tag) == row && pieces.Get(row.Name, row.Slot) == row, "the indexes have the row");
        };
        pieces.ByZone(0);
        PumpUntil(world, () => changes >= Changes);

        changes = 0;
        var bytes = GC.GetAllocatedBytesForCurrentThread();
        PumpUntil(world, () => changes >= Changes);
        bytes = GC.GetAllocatedBytesForCurrentThread() - bytes;

        Require(reusesRows ? first == pieces.ByTag(1) : first.Worth == firstWorth, "a row changes only if rows are reused");
        Require(pieces.Rows.All(it => it.Zone == it.Worth && pieces.ByZone(it.Zone).Single() == it), "an index follows a row");
        Require(pieces.ByZone((uint)firstWorth).All(it => it.Tag != 1), "an index forgets where a row was");
        return bytes / changes;
    }

    private static void PumpUntil(World world, Func<bool> isDone)
    {
        for (; !isDone(); Thread.Sleep(10)) world.Pump();
    }

    private static void Require(bool holds, string promise)
    {
        if (!holds) throw new Exception("it is not so that " + promise);
    }
}
