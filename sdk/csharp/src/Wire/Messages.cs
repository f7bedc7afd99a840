// What a client and a node say to each other. docs/reference/protocol.md gives the layouts.
//
// The next frame overwrites this one, so bytes that outlast the handling of their message are copied.

using System;
using System.Collections.Generic;

namespace Reprise
{
    /// <summary>How recent a query's answer must be.</summary>
    public enum Freshness
    {
        /// <summary>It sees every write that was acknowledged, to anyone, before it was sent.</summary>
        Latest,
        /// <summary>It sees whatever the node's own copy has.</summary>
        Local,
    }

    internal static class Encode
    {
        private const int Version = 1;

        public static readonly byte[] Ping = { 5 };
        public static readonly byte[] Goodbye = { 6 };
        public static readonly byte[] Noted = { 7 };
        public static readonly byte[] Compress = { 11 };
        public static readonly byte[] Timestamps = { 12 };

        public static byte[] Probe(long number) => new Writer().Uint(10).Uint(number).ToArray();

        public static byte[] Adopted(long position) => new Writer().Uint(8).Uint(position).ToArray();

        public static byte[] Hello(string token, long nonce, long? session, int attachment) =>
            new Writer().Uint(0).Uint(Version).Option(token, (writer, text) => writer.String(text))
                .Bool(session.HasValue).Uint(session ?? nonce).Uint(attachment).ToArray();

        public static byte[] Call(long sequence, long acknowledged, string reducer, byte[] arguments) =>
            new Writer().Uint(1).Uint(sequence).Uint(acknowledged).String(reducer).Bytes(arguments).ToArray();

        public static byte[] Withdraw(long sequence) => new Writer().Uint(2).Uint(sequence).ToArray();

        public static byte[] Subscribe(Subscribe change) => Change(3, change).ToArray();

        public static byte[] Resubscribe(Subscribe change, uint seed, IReadOnlyCollection<long> hashes) =>
            Change(9, change).Uint(seed).List(hashes, (writer, hash) => writer.Uint(hash)).ToArray();

        private static Writer Change(int kind, Subscribe change) =>
            new Writer().Uint(kind).Uint(change.Request)
                .List(change.Add, (writer, query) => writer.Uint(query.Key).String(query.Value))
                .List(change.Remove, (writer, query) => writer.Uint(query))
                .Nullable(change.ResumeFrom, (writer, position) => writer.Uint(position));

        public static byte[] Query(long request, string sql, Freshness freshness) =>
            new Writer().Uint(4).Uint(request).String(sql).Uint((long)freshness).ToArray();
    }

    /// <summary>A change of view, under the numbers that the client gives its queries.</summary>
    internal sealed class Subscribe
    {
        public long Request;
        public readonly List<KeyValuePair<int, string>> Add = new List<KeyValuePair<int, string>>();
        public readonly List<int> Remove = new List<int>();
        public long? ResumeFrom;
    }

    internal enum NodeMessage
    {
        Welcome, Update, Reply, Subscribed, Rows, Pong, Closing, Nodes, Upgraded, Spoilt, TakesHashes, Kept,
        Speaks, Probed, CutOff, Standing, Sampled, Time
    }

    /// <summary>What a node can do for a connection.</summary>
    internal sealed class Speaks
    {
        public int Minor;
        /// <summary>Whether it offers the compression that this client can read.</summary>
        public bool MayCompress;
        public ulong Node;

        public static Speaks Read(Reader reader) =>
            new Speaks { Minor = reader.Int(), MayCompress = reader.Int() == 1, Node = reader.Uint() };
    }

    /// <summary>What a client that already has a connection needs, to decide whether to move to this one.</summary>
    internal sealed class Standing
    {
        public bool IsRefusing;
        /// <summary>The nodes that this one has lost touch with.</summary>
        public IReadOnlyList<ulong> Unreachable = new ulong[0];

        public static Standing Read(Reader reader) =>
            new Standing { IsRefusing = reader.Bool(), Unreachable = reader.List(it => it.Uint()) };
    }

    internal sealed class Probed
    {
        public long Number;
        /// <summary>The world's clock, in microseconds since 1970, or 0 before the welcome.</summary>
        public long Time;

        public static Probed Read(Reader reader) => new Probed { Number = reader.Long(), Time = reader.Long() };
    }

    /// <summary>What a swap that is not resumed spares the client.</summary>
    internal sealed class Kept
    {
        /// <summary>The added queries that carry on from the rows that it holds.</summary>
        public IReadOnlyList<int> Queries = new int[0];
        public bool HasEveryEvent;

        public static Kept Read(Reader reader) =>
            new Kept { Queries = reader.List(it => it.Int()), HasEveryEvent = reader.Bool() };
    }

    internal sealed class Welcome
    {
        public Identity Identity;
        public string Token;
        public long Session;
        public long Position;
        public Schema Schema;
        public IReadOnlyList<string> Nodes;

        public static Welcome Read(Reader reader) => new Welcome
        {
            Identity = reader.WideUint(),
            Token = reader.Option(it => it.String()),
            Session = reader.Long(),
            Position = reader.Long(),
            Schema = Schema.Read(reader),
            Nodes = reader.List(it => it.String()),
        };
    }

    internal enum AnswerKind { Ran, NeverRuns, Refused }

    internal sealed class Answer
    {
        public AnswerKind Kind;
        public long Position;
        public byte[] Value;
        public RepriseException Error;

        public static Answer Read(Reader reader)
        {
            var kind = (AnswerKind)reader.Variant(3);
            if (kind != AnswerKind.Ran) return new Answer { Kind = kind, Error = Result.ReadError(reader) };

            var position = reader.Long();
            if (!reader.Bool()) return new Answer { Position = position, Value = reader.Bytes() };
            // The failure's kind is also in its message.
            reader.Uint();
            var failure = new RepriseException(ErrorCode.ReducerFailed, reader.String());
            return new Answer { Position = position, Error = failure };
        }
    }

    internal sealed class Swap
    {
        public long Position;
        /// <summary>The table that each added query reads.</summary>
        public IReadOnlyList<int> Tables;
        public bool IsResumed;
        public Slice Delta;

        public static Swap Read(Reader reader) => new Swap
        {
            Position = reader.Long(),
            Tables = reader.List(it => it.Int()),
            IsResumed = reader.Bool(),
            Delta = reader.Sized(),
        };
    }

    internal sealed class PackedRows
    {
        public long Position;
        public IReadOnlyList<Field> Columns;
        public IReadOnlyList<Slice> Rows;

        public static PackedRows Read(Reader reader) => new PackedRows
        {
            Position = reader.Long(),
            Columns = Field.ReadAll(reader),
            Rows = reader.List(it => it.Sized().Copy()),
        };
    }

    /// <summary>Picks a held row's new column from its old ones, or gives a packed value.</summary>
    internal delegate Slice ColumnSource(Slice[] old);

    internal sealed class Upgrade
    {
        public long Position;
        public Schema Schema;
        /// <summary>If the view carries on, each table's columns. An unchanged table has none.</summary>
        public IReadOnlyList<IReadOnlyList<ColumnSource>> Kept;

        public static Upgrade Read(Reader reader) => new Upgrade
        {
            Position = reader.Long(),
            Schema = Schema.Read(reader),
            Kept = reader.Option(it => it.List(table => table.List(ReadSource))),
        };

        private static ColumnSource ReadSource(Reader reader)
        {
            if (reader.Bool())
            {
                var value = reader.Sized();
                return old => value;
            }
            var place = reader.Int();
            return old => old[place];
        }
    }

    /// <summary>A value, or the error that came in its place.</summary>
    internal struct Result<T>
    {
        public T Value;
        public RepriseException Error;
    }

    internal static class Result
    {
        public static Result<T> Read<T>(Reader reader, Func<Reader, T> read) =>
            reader.Bool() ? new Result<T> { Error = ReadError(reader) } : new Result<T> { Value = read(reader) };

        public static RepriseException ReadError(Reader reader) =>
            new RepriseException((ErrorCode)reader.Int(), reader.String(), reader.Nullable(it => it.Long()));
    }
}
