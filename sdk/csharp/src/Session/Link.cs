// One attempt to connect, and the connection that comes of it.

using System;

namespace Reprise
{
    internal enum Phase { Opening, Open, Greeted, Welcomed }

    internal sealed class Link
    {
        public Node Node;
        public ISocket Socket;
        public Phase Phase;
        public long BytesReceived;
        public readonly Pieces Pieces = new Pieces();
        public readonly Decompressor Decompressor = new Decompressor();
        public double DialledAt;
        /// <summary>Its node was silent already. Such a socket holds up no try at another node.</summary>
        public bool IsRepeat;
        public double OpenedAt = double.PositiveInfinity;
        /// <summary>Null unless its node speaks minor version 3.</summary>
        public Speaks Speaks;
        /// <summary>What that node has said before the hello.</summary>
        public Standing Standing = new Standing();
        public double? CutOffAt;

        /// <summary>A node closes a socket that has no hello sooner than this, unless it has lost its power.</summary>
        public double Expiry => (Phase == Phase.Opening ? DialledAt : OpenedAt) + Limits.AttemptTimeout;

        /// <summary>Reads what has come before the hello. Returns why the link is of no use, if it is not.</summary>
        public Failure ReadStanding(out RepriseException refusal)
        {
            refusal = null;
            try
            {
                for (var frame = Pieces.NextFrame(Socket); frame != null; frame = Pieces.NextFrame(Socket))
                {
                    for (var reader = new Reader(frame.Value); !reader.IsAtEnd;)
                    {
                        switch ((NodeMessage)reader.Int())
                        {
                            case NodeMessage.Speaks: Speaks = Speaks.Read(reader); break;
                            case NodeMessage.Standing: Standing = Standing.Read(reader); break;
                            case NodeMessage.CutOff: Standing.IsRefusing = reader.Bool(); break;
                            case NodeMessage.Closing: refusal = Result.ReadError(reader); return Failure.Refused;
                            default: return Failure.Broken;
                        }
                    }
                }
                return Failure.None;
            }
            catch (Exception error) when (error is RepriseException || error is OverflowException)
            {
                return Failure.Broken;
            }
        }

        public string DescribeFailure() => Phase == Phase.Opening
            ? $"no WebSocket could be opened to {Node.Url}; it may be down, or behind a proxy that drops the Upgrade header"
            : $"the connection to {Node.Url} failed";
    }
}
