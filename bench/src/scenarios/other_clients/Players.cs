// Players on the C# client, who do as `far_players/player.rs` does. They are pumped every two milliseconds.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Reprise;

internal sealed class Players : Client
{
    private static readonly Random Random = new Random();
    private static Task stopped;

    private Players(Options options) : base(options) { }

    private static double Now => (DateTime.UtcNow - new DateTime(1970, 1, 1)).TotalMilliseconds;

    private static void Main(string[] arguments)
    {
        stopped = Task.Factory.StartNew(Console.In.ReadToEnd, TaskCreationOptions.LongRunning);
        // If the benchmark has been interrupted, no call will ever settle.
        stopped.ContinueWith(_ => Task.Delay(TimeSpan.FromMinutes(1))).Unwrap().ContinueWith(_ => Environment.Exit(1));
        var numbers = arguments.Skip(3).Select(int.Parse).ToArray();
        var scenery = arguments[2].Split(new[] { ';' }, StringSplitOptions.RemoveEmptyEntries);
        Func<int, string[]> view = account => Enumerable.Range(0, numbers[4])
            .Select(place => $"SELECT * FROM account WHERE id = {account ^ place}").Concat(scenery).ToArray();
        var players = Enumerable.Range(numbers[0], numbers[1] - numbers[0])
            .Select(account => Play(new Options(arguments[1], arguments[0].Split(',')), view(account), (uint)account, (uint)numbers[2], numbers[3])).ToList();
        for (; players.Count > 0; Thread.Sleep(2)) players.RemoveAll(it => !it.MoveNext());
    }

    private static IEnumerator<bool> Play(Options options, string[] queries, uint account, uint purses, int arrivalMs)
    {
        Action<string, double> note = (kind, since) => Console.WriteLine(FormattableString.Invariant($"[\"{kind}\",{account},{since},{Now - since}]"));
        for (var due = Now + Random.Next(arrivalMs); Now < due;) yield return true;
        var client = new Players(options);
        var waiting = "Entered";
        var began = Now;
        client.Disconnected += reason =>
        {
            if (waiting != null) return;
            waiting = reason.Message.StartsWith("moving to") ? "Invited" : "Left";
            began = Now;
        };
        client.Updated += missedEvents =>
        {
            if (waiting != null) note(waiting, began);
            waiting = null;
        };
        for (var view = client.Subscribe(queries.Select(sql => (Query)sql).ToArray()); !view.IsCompleted; client.Pump()) yield return true;

        long paid = 0;
        var unsettled = 0;
        Func<bool> isShown = () => (long)client.Result(queries[0]).Rows.Single()["balance"] > paid++;
        while (!stopped.IsCompleted)
        {
            for (var due = Now - 500 * Math.Log(1 - Random.NextDouble()); Now < due; client.Pump()) yield return true;
            var called = Now;
            var values = new Writer().U32(purses + account).U32(account).I64(1);
            unsettled++;
            client.Call("transfer", "{from: u32, to: u32, amount: i64} -> {}", values, reader => 0).Then(verdict =>
            {
                unsettled--;
                note(verdict.Outcome == Outcome.Refused ? "Refused" : verdict.Outcome == Outcome.Committed && isShown() ? "Committed" : "Wrong", called);
            });
        }
        for (; unsettled > 0; client.Pump()) yield return true;
        client.Dispose();
    }
}
