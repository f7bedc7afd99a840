// Runs the client on a fake clock and fake sockets, as its input says. See the README above.

using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;
using Reprise;

internal sealed class Replay : Surroundings
{
    private readonly StringBuilder lines = new StringBuilder();
    private readonly List<FakeSocket> sockets = new List<FakeSocket>();
    private readonly Callbacks callbacks = new Callbacks();
    private Queue<double> lots;
    private Session session;
    private long now;
    private int calls;

    public override double Now => now;
    /// <summary>As the core's seed has it.</summary>
    public override double RefreshSpread => 0.001;
    public override double Lot() => lots.Dequeue();

    private sealed class FakeSocket : ISocket
    {
        public Action<string> Note;
        public readonly Queue<byte[]> Frames = new Queue<byte[]>();
        public SocketState State { get; set; }
        public long BytesReceived { get; set; }

        public void Send(byte[] message) => Note("send " + BitConverter.ToString(message).Replace("-", ""));
        public byte[] Receive() => Frames.Count > 0 ? Frames.Dequeue() : null;
        public void Close() => Note("close");
    }

    private static void Main()
    {
        var replay = new Replay();
        for (string line; (line = Console.ReadLine()) != null;)
        {
            var words = line.Split(new[] { ' ' }, 2);
            replay.Obey(words[0], words.Last());
        }
    }

    private void Note(string line) => lines.Append($"{now} {line}\n");

    private void Obey(string command, string rest)
    {
        switch (command)
        {
            case "lots": lots = new Queue<double>(rest.Split(',').Select(it => double.Parse(it, CultureInfo.InvariantCulture))); return;
            case "pause": now = long.Parse(rest); return;
            case "wait": WaitUntil(long.Parse(rest)); return;
            case "report": Console.WriteLine($"{lines}done"); lines.Clear(); return;
            case "start": Start(rest.Split(',')); break;
            case "call": Call(long.Parse(rest), ++calls); break;
            case "view": session.View.Change(new ViewChange { Add = rest.Split(',').ToList(), Keeps = sql => false, Finish = error => Report("changed", error) }); break;
            case "query": session.Queries.Add(new Question { Sql = rest, Answer = result => Report("rows", result.Error) }); break;
            case "close": session.Close(null); break;
            case "wake": break;
            default: Deliver(command, rest.Split(' ')); break;
        }
        session.Pump();
    }

    private void WaitUntil(long end)
    {
        while (now < end)
        {
            now++;
            session.Pump();
        }
    }

    private void Report(string subject, RepriseException error) => Note($"{subject} {(error == null ? "ok" : "error")}");

    private void Start(string[] nodes)
    {
        session = new Session(new Options("harbour", nodes) { OpenSocket = Open }, new Cache(), callbacks, this)
        {
            Connected = url => Note($"link connected {url}"),
            Disconnected = reason => Note("link disconnected"),
            Waiting = (reason, retryInMs) =>
            {
                Note($"link waiting {Math.Floor(retryInMs / 1000)}");
                return true;
            },
            Closed = reason => Report("closed", reason),
        };
        session.View.Updated = missedEvents => Note($"view at {session.View.Position} {(missedEvents ? 1 : 0)}");
        session.View.Lost = reason => Note("lost view");
        session.View.Spoilt.Lost = (sql, reason) => Note($"lost {sql}");
    }

    private ISocket Open(Uri url)
    {
        var number = sockets.Count + 1;
        sockets.Add(new FakeSocket { Note = what => Note($"{number} {what}") });
        Note($"{number} open http://{url.Host}");
        return sockets.Last();
    }

    private void Call(long deadline, int number) => session.Calls.Add(new Invocation
    {
        Reducer = "sail",
        Signature = "{} -> {}",
        Arguments = new byte[0],
        Deadline = deadline < 0 ? double.PositiveInfinity : deadline,
        Settle = verdict => Note($"settled {number} {verdict.Outcome.ToString().ToLowerInvariant()}"),
    });

    private void Deliver(string command, string[] words)
    {
        var socket = sockets.ElementAtOrDefault(int.Parse(words[0]) - 1);
        if (socket == null) return;
        if (command == "opened") socket.State = SocketState.Open;
        else if (command == "closed") socket.State = SocketState.Closed;
        else socket.BytesReceived++;
        if (command != "frame") return;
        var hex = words[1];
        socket.Frames.Enqueue(Enumerable.Range(0, hex.Length / 2).Select(it => Convert.ToByte(hex.Substring(2 * it, 2), 16)).ToArray());
    }
}
