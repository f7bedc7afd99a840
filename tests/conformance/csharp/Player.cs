// The C# client's player for the conformance suite. See ../README.md.
//
// It runs as a game does: one thread, which pumps and then sleeps for a frame.

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Bindings;
using Reprise;

internal static class Player
{
    private static readonly Sample Invention = new Sample(
        1, true, 200, 60000, 18000000000000000001, -100, -30000, -2000000000,
        -9000000000000000001, 0.1f, -1.5e300, "\uFEFFit's 🏮", new byte[] { 0, 255, 7 },
        new Identity(0x8000000000000001, 2), new Timestamp(-5), TimeSpan.FromSeconds(1.5), 0, null,
        Mood.Wild, new Figure.Path(new[] { new Point(1.5f, -2) }),
        new SamplePair(9, Mood.Calm),
        new[]
        {
            new Figure[0],
            new Figure[] { null, new Figure.Nothing(), new Figure.Circle(3) },
        });

    private const string Counting = "SELECT COUNT(*) AS pieces FROM piece";
    private const string Totals = "SELECT COUNT(*) AS pieces, SUM(worth) AS worth FROM piece WHERE zone = 1";
    private const string Worths = "SELECT worth, slot, name FROM piece WHERE zone = 1";
    private static readonly Thread GameThread = Thread.CurrentThread;
    private static World world;
    private static bool isConfined, isTimed, isResting;
    private static string spare;
    private static int stall;

    private static void Main()
    {
        var lines = new BlockingCollection<string>();
        Task.Run(() =>
        {
            for (string line; (line = Console.ReadLine()) != null;) lines.Add(line);
            lines.CompleteAdding();
        });

        var answer = Task.CompletedTask;
        while (!lines.IsCompleted)
        {
            string line;
            if (answer.IsCompleted && lines.TryTake(out line))
            {
                answer.Wait();
                isResting = false;
                answer = Answer(line.Split(' '));
            }
            try { if (!isResting) world?.Pump(); }
            catch (AggregateException all) { all.Handle(error => error.Message == "a sulk"); }
            Thread.Sleep(4);
        }
    }

    private static void Say(string line)
    {
        if (Thread.CurrentThread != GameThread) Environment.FailFast($"`{line}` is not on the game's thread");
        Console.WriteLine(line);
    }

    private static async Task Answer(string[] words)
    {
        try { Say(string.Join(" ", new[] { "ok" }.Concat(await Obey(words[0], words.Skip(1).ToArray())))); }
        catch (CallException error) { Say($"error {Describe(error.Outcome, error)}"); }
        catch (RepriseException error) { Say($"error {Code(error)}"); }
    }

    private static async Task<IEnumerable<string>> Obey(string command, string[] words)
    {
        Func<int, uint> number = place => uint.Parse(words[place]);
        switch (command)
        {
            case "trust": Process.Start("cert-sync", $"--quiet --user {words[0]}").WaitForExit(); break;
            case "confine": isConfined = true; break;
            case "timed": isTimed = true; break;
            case "clock":
                var times = new[] { world.Clock.UpdatedAt, world.Clock.RenderTime(100), world.Clock.Now, world.Clock.RoundTripMs };
                return times.Select(it => it.HasValue ? ((long)it.Value).ToString() : "-");
            case "glide":
                var trail = new Interpolator<int>(100);
                foreach (var it in new[] { new[] { 100, 0 }, new[] { 150, 10 }, new[] { 1000, 20 } }) trail.Push(it[0], it[1]);
                return words.Select(time => trail.TryAt(int.Parse(time), out var start, out var end, out var fraction) ? Math.Round(start + (end - start) * fraction).ToString() : "-");
            case "spare": spare = words[0]; break;
            case "stall": stall = int.Parse(words[0]); break;
            case "rest": isResting = true; break;
            case "connect": return await Connect(words[0], words[1], words[2], words[3] == "patient");
            case "view": await world.SetView(words.Select(Query).ToArray()); break;
            case "subscribe": await world.Subscribe(words.Select(Query).ToArray()); break;
            case "unsubscribe": await world.Unsubscribe(words.Select(Query).ToArray()); break;
            case "pieces": return world.Tables.Piece.Rows.OrderBy(piece => piece.Tag).Select(Show);
            case "labels": return world.Tables.Label.Rows.OrderBy(label => label.Tag).Select(label => label.Text);
            case "look": return Look(number(0), number(1));
            case "place": await world.Reducers.Place(number(0), number(1), long.Parse(words[2])); break;
            case "stumble": await world.Reducers.Stumble(string.Join(" ", words)); break;
            case "bump": Bump(number(0), words.ElementAtOrDefault(1)); break;
            case "fetch": for (var query = 0; query < number(0); query++) Fetch(); break;
            case "invent": await world.Reducers.Store(1, Invention); break;
            case "copy": await Copy(number(0), number(1)); break;
            case "match": return await Match(world.Tables.Sample.Get(number(0)));
            case "haggle":
                var refusal = (await world.Reducers.Haggle(number(0)).Verdict).Error;
                if (refusal.AsBidError() is BidError.Outbid outbid) return new[] { outbid.Value.By.ToString(), outbid.Value.Rival };
                return new[] { refusal.AsBidError()?.ToString() ?? refusal.AsShopError()?.ToString() ?? "none" };
            case "garble": return await Garble();
            case "edges": return await Edges();
            case "misuse": return await Misuse();
            case "rows":
                var rows = world.Result(Query(words[0]).ToString()).Rows.OrderBy(row => row["tag"]);
                return rows.Select(row => $"{row["tag"]}/{row["zone"]}/{row["worth"]}");
            case "columns":
                var names = world.Result(Query(words[0]).ToString()).Rows.SelectMany(row => row.Keys);
                return names.Distinct().OrderBy(name => name);
            case "seed": break;
            case "sulk":
                world.Tables.Piece.Inserted += row => { throw new NotSupportedException("a sulk"); };
                world.Tables.Piece.Inserted += row => Say($"heard {Show(row)}");
                break;
            case "richest": return await Richest();
            case "occupied":
                var labels = world.Tables.Label.Join(world.Tables.Piece, it => it.Tag, it => it.Zone).OrderBy(it => it.Tag);
                if (words.Length > 0) labels = labels.Limit((int)number(0));
                return (await world.Query(labels)).Select(it => it.Text);
            case "zones":
                var sampled = world.Result(Query(words[0]).ToString());
                var zones = sampled.Rows.Select(row => $"{row["zone"]}/{row["pieces"]}");
                return sampled.SampledAt == null ? zones : new[] { "sampled" }.Concat(zones);
            case "results": return Results();
            case "count": return (await world.Sql(Counting)).Select(row => row["pieces"].ToString());
            default:
                Bump(words.Length > 0 ? number(0) : 0, null);
                world.Dispose();
                break;
        }
        return new string[0];
    }

    private static async void Fetch()
    {
        try { Say($"fetched {(await world.Query(world.Tables.Sample)).Count()}"); }
        catch (RepriseException error) { Say($"fetched {Code(error)}"); }
    }

    private static async Task<string[]> Connect(string urls, string name, string token, bool isPatient)
    {
        var options = new Options(name, urls.Split(',')) { Token = token == "-" ? null : token == "empty" ? "" : token, Discover = !isConfined, Timestamps = isTimed };
        if (isPatient) options.PingAfterMs = options.LeaveAfterMs = options.IdleMs = 600000;
        if (spare != null) options.RefreshToken = () => Task.FromResult(spare);
        world = new World(options);
        var welcome = new TaskCompletionSource<string>();
        world.Connected += node => { if (!welcome.TrySetResult(node)) Say($"connected {node}"); };
        world.Closed += reason =>
        {
            if (welcome.Task.IsCompleted) Say($"closed {Code(reason)}");
            else Say($"unserved {reason.Message}");
            if (!welcome.Task.IsCompleted) welcome.SetException(reason);
        };
        if (stall > 0)
        {
            world.Pump();
            Thread.Sleep(stall);
        }
        await welcome.Task;

        world.Tables.Piece.Inserted += row => Say($"insert {Show(row)}");
        world.Tables.Piece.Updated += (row, before) => Say($"update {Show(before)} {Show(row)}");
        world.Tables.Piece.Deleted += row => Say($"delete {Show(row)}");
        world.Events.Tick.Happened += tick => Say($"tick {tick.Count}");
        world.Updated += missedEvents => Say(missedEvents ? "reloaded" : "moved");
        world.Disconnected += reason => Say("disconnected");
        world.QueryLost += (sql, reason) => Say($"spoilt {Code(reason)}");
        world.ViewLost += reason => Say($"lost {Code(reason)}");
        return new[] { world.Identity.ToString(), world.Token };
    }

    private static Query Query(string word)
    {
        var tables = world.Tables;
        if (word.StartsWith("SELECT+")) return word.Replace('+', ' ');
        var parts = word.Split(':');
        var number = uint.Parse(parts.ElementAtOrDefault(1) ?? "0");
        var zone = tables.Piece.Where(it => it.Zone.Eq(number));
        var extreme = tables.Piece.Where(it => it.Worth.Gt(number) | it.Worth.Lt(-1000));
        switch (parts[0])
        {
            case "zone": return zone;
            case "rich": return extreme.Where(it => !it.Zone.In(8, 9));
            case "labels": return tables.Label.Join(zone, label => label.Tag, piece => piece.Tag);
            case "champions":
                var top = tables.Piece.OrderBy(it => it.Worth, descending: true).Limit((int)number);
                return tables.Label.Join(top, label => label.Tag, piece => piece.Tag);
            case "tally": return tables.Tally.Where(it => it.Owner.IsCaller());
            case "ticks": return world.Events.Tick;
            case "samples": return tables.Sample;
            case "top": return tables.Piece.OrderBy(it => it.Worth, descending: true).Limit((int)number);
            case "labelled":
                return tables.Piece.Join(tables.Label, piece => piece.Tag, label => label.Tag).Every(TimeSpan.FromMilliseconds(50));
            case "totals": return Totals;
            case "worths": return Worths;
            default: return "SELECT * FROM secret";
        }
    }

    private static IEnumerable<string> Look(uint tag, uint zone)
    {
        var pieces = world.Tables.Piece;
        var found = new[] { pieces.Get($"é\0{tag}", tag % 2 == 1 ? (short?)-7 : null), pieces.ByTag(tag) };
        return found.Concat(pieces.ByZone(zone).OrderBy(piece => piece.Tag)).Select(Show);
    }

    private static IEnumerable<string> Results()
    {
        var totals = world.Result(Totals).Rows.Select(row => $"{row["pieces"]}/{row["worth"] ?? "-"}");
        var worths = world.Result(Worths).Rows.Select(row => (long)row["worth"]).OrderBy(worth => worth);
        return totals.Concat(worths.Select(worth => worth.ToString()));
    }

    private static void Bump(uint count, string timeoutMs)
    {
        if (timeoutMs != null) world.CallTimeout = TimeSpan.FromMilliseconds(int.Parse(timeoutMs));
        for (var call = 0; call < count; call++)
        {
            world.Reducers.Bump().Then(verdict =>
            {
                var tally = world.Tables.Tally.Get(world.Identity.Value)?.Count ?? 0;
                var committed = $"committed {verdict.Value} {tally}";
                Say("settled " + (verdict.Error == null ? committed : Describe(verdict.Outcome, verdict.Error)));
            });
        }
        world.CallTimeout = null;
    }

    private static async Task<string[]> Garble()
    {
        var verdict = await world.Reducers.Stumble("half \ud83c").Verdict;
        var asked = "asked";
        try { await world.Query(world.Tables.Sample.Where(it => it.Type.Eq("\udfee"))); }
        catch (RepriseException error) { asked = Code(error); }
        return new[] { Describe(verdict.Outcome, verdict.Error), asked };
    }

    private static async Task<IEnumerable<string>> Edges()
    {
        var sample = world.Tables.Sample;
        var evens = Enumerable.Range(0, 100).Select(half => (uint)half * 2);
        var queries = new[]
        {
            sample.Where(it => it.Maybe.In()),
            sample.Where(it => !it.Maybe.In()),
            sample.Where(it => it.Maybe.Eq(null)),
            sample.Where(it => it.Maybe.Ne(null)),
            sample.Where(it => it.Maybe.In(null, 0)),
            sample.Where(it => evens.Select(it.Id.Eq).Aggregate((all, one) => all | one)),
            sample.Where(it => !((it.Id.Eq(1) | it.Id.Eq(2)) & it.Class.Eq(false))),
            sample.Where(it => it.Type.In("\\", "' OR ''='", Invention.Type)),
        };
        await world.Subscribe(queries);
        var found = new List<string>();
        foreach (var query in queries)
        {
            var rows = await world.Query(query.OrderBy(it => it.Id));
            found.Add(rows.Count == 0 ? "-" : string.Join("+", rows.Select(it => it.Id)));
        }
        return found;
    }

    private static async Task<string[]> Misuse()
    {
        var alike = await world.Sql($"SELECT id FROM sample WHERE time = {Invention.Time} AND span = {Invention.Span}");
        var noText = await world.Reducers.Stumble(null).Verdict;
        var noSample = await world.Reducers.Store(9, null).Verdict;
        var casts = new[] { await world.Reducers.Cast_1_2(3), await world.Reducers.Cast_12(null) };
        return new[] { $"{alike.Count} {casts[0]} {casts[1]};", $"{noText.Error.Message};", noSample.Error.Message };
    }

    private static async Task Copy(uint from, uint to)
    {
        var sample = await world.Reducers.Store(to, world.Tables.Sample.Get(from));
        await world.Reducers.Store(to + 1, sample);
    }

    private static async Task<IEnumerable<string>> Match(Sample row)
    {
        var alike = world.Tables.Sample
            .Where(it => it.Class.Eq(row.Class) & it.Long.Ge(row.Long) & it.Large.Le(row.Large))
            .Where(it => it.Float.Eq(row.Float) & it.Double.Eq(row.Double) & it.Type.Eq(row.Type))
            .Where(it => it.Blob.Eq(row.Blob) & it.Sample_.Eq(row.Sample_) & it.Time.Eq(row.Time))
            .Where(it => it.Span.Eq(row.Span) & it.Maybe.Ne(1) & it.Note.IsNull())
            .Where(it => it.Mood.Eq(row.Mood) & it.Figure.HasVariantOf(row.Figure));
        return (await world.Query(alike.OrderBy(it => it.Id))).Select(sample => sample.Id.ToString());
    }

    private static async Task<IEnumerable<string>> Richest() =>
        (await world.Query(world.Tables.Piece.OrderBy(it => it.Worth, descending: true).Limit(2))).Select(Show);

    private static string Show(Piece piece) => piece == null ? "-" : $"{piece.Tag}/{piece.Zone}/{piece.Worth}";

    private static string Describe(Outcome outcome, RepriseException error) =>
        $"{SnakeCase(outcome)} {(outcome == Outcome.Failed ? error.Message : Code(error))}";

    private static string Code(RepriseException error) => error == null ? "asked" : SnakeCase(error.Code);

    private static string SnakeCase(Enum name) =>
        Regex.Replace(name.ToString(), "(?<=.)[A-Z]", "_$0").ToLowerInvariant();
}
