// Does what each line of its input says, and prints all that its clients are told. See ../puppets.py.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Bindings;

static class Puppet
{
    static readonly Dictionary<string, World> Worlds = new Dictionary<string, World>();

    static void Say(params object[] told) => Console.WriteLine(string.Join("\t", told.Select(it => it ?? "")));

    static string Pairs(IEnumerable<IReadOnlyDictionary<string, object>> rows, string column) =>
        string.Join(",", rows.Select(row => row["id"] + ":" + row[column]));

    static void Open(string id, string[] words, string[] results)
    {
        var options = new Reprise.Options(words[2], words[3].Split(',')) { Discover = words[4] == "1" };
#if !OLD
        options.Timestamps = true;
        options.ReuseRows = Worlds.Count % 2 == 1;
#endif
        var world = Worlds[id] = new World(options);
        Reprise.LiveResult named = world.Result(results[0]), sampled = world.Result(results[1]);
        Func<string> extras = () => "0\t0";
#if !OLD
        extras = () => (sampled.SampledAt ?? 0) + "\t" + (long)(world.Clock.UpdatedAt * 1000 ?? 0);
        world.Waiting += (reason, wait) => Say(id, "waiting", (long)wait.TotalMilliseconds);
#endif
        world.Events.Moved.Happened += it => Say(id, "event", it.N);
        world.Updated += missed => Say(id, "update", world.Position, missed ? 1 : 0,
            string.Join(",", world.Tables.Purse.Rows.Select(it => $"{it.Id}:{it.Zone}:{it.Gold}")),
            Pairs(named.Rows, "gold"), Pairs(sampled.Rows, "n"), extras());
        world.Connected += url => Say(id, "connected", url, world.Identity);
        world.Disconnected += error => Say(id, "disconnected", error.Code, error.Message);
        world.ViewLost += error => Say(id, "lost", error.Code, error.Message);
        world.QueryLost += (sql, error) => Say(id, "lost", error.Code, error.Message);
        world.Closed += error => Say(id, "closed", error?.Code, error?.Message);
    }

    static async Task Obey(string[] words, string[] results)
    {
        string id = words[0], verb = words[1], number = words[2];
        if (verb == "open") Open(id, words, results);
        var world = Worlds[id];
        if (verb == "close") world.Dispose();
        if (verb == "call")
        {
            var given = words.Skip(3).Select(uint.Parse).ToArray();
            world.CallTimeout = given[5] == 0 ? (TimeSpan?)null : TimeSpan.FromMilliseconds(given[5]);
            world.Reducers.Act(given[0], given[1], given[2], given[3], given[4]).Then(it =>
                Say(id, "verdict", number, it.Outcome.ToString().ToLower(), it.Position, it.Value, it.Error?.Code, it.Error?.Message.Split('\n')[0]));
        }
        try
        {
            if (verb == "view")
            {
                await world.SetView(words.Skip(3).Select(sql => (Reprise.Query)sql).ToArray());
                Say(id, "viewed", number);
            }
            if (verb == "query")
            {
                var found = await world.Sql(words[3]);
                Say(id, "rows", number, found.Position, Pairs(found, "gold"));
            }
        }
        catch (Reprise.RepriseException error) { Say(id, "refused", number, error.Code, error.Message); }
    }

    static void Main(string[] results)
    {
        var lines = new BlockingCollection<string>();
        new Thread(() =>
        {
            for (string line; (line = Console.ReadLine()) != null;) lines.Add(line);
            Environment.Exit(0);
        }).Start();
        for (string line; ;)
        {
            for (var wait = 8; lines.TryTake(out line, wait); wait = 0) Obey(line.Split('\t'), results);
            foreach (var world in Worlds.Values) world.Pump();
        }
    }
}
