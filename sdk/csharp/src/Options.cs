// What a client is told before it starts.

using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Reprise
{
    /// <summary>Where a world is served, and who is asking.</summary>
    public sealed class Options
    {
        /// <param name="world">The world's name.</param>
        /// <param name="nodes">The URLs of one or more nodes.</param>
        public Options(string world, params string[] nodes)
        {
            if (nodes.Length == 0) throw new ArgumentException("a client needs the URL of a node");
            World = world;
            Nodes = nodes;
        }

        public string World { get; private set; }
        public IReadOnlyList<string> Nodes { get; private set; }

        /// <summary>A player's token, or an administrator's. If it is null or empty, the client is a new guest.</summary>
        public string Token { get; set; }

        /// <summary>Gives a fresh token when the one in use is refused. If it throws or takes ten seconds, it is called again.</summary>
        public Func<Task<string>> RefreshToken { get; set; }

        /// <summary>Whether to use the other nodes that these name, too.</summary>
        public bool Discover { get; set; } = true;

        /// <summary>Whether to ask a node to compress its updates.</summary>
        public bool Compress { get; set; } = true;

        /// <summary>
        /// Whether a row stays one object while it is in the view, and is changed in place, so that a change makes no
        /// garbage. The earlier row that <c>Updated</c> is given then lasts only until the callback returns.
        /// Turn it on for tables that change every tick. It is off because a game may keep rows, and count on their
        /// never changing: see journal/decisions/csharp-garbage.md.
        /// </summary>
        public bool ReuseRows { get; set; }

        /// <summary>
        /// Whether to ask for the world's time with each update, which <see cref="WorldClock.UpdatedAt"/> gives. Turn it on
        /// to interpolate. It is off because it takes 2 to 4 bytes of each update: see journal/decisions/world-clock.md.
        /// </summary>
        public bool Timestamps { get; set; }

        /// <summary>While an answer is owed, the silence, besides a round trip and a half, after which the client pings.</summary>
        public double PingAfterMs { get; set; } = 80;

        /// <summary>The further silence, likewise, after which it asks another node, and leaves if that has lost this one too.</summary>
        public double LeaveAfterMs { get; set; } = 120;

        /// <summary>Takes the place of the first while nothing is owed.</summary>
        public double IdleMs { get; set; } = 700;

        /// <summary>Opens a WebSocket. Replace it where .NET's is missing, as in a web build.</summary>
        public Func<Uri, ISocket> OpenSocket { get; set; } = url => new BackgroundSocket(url);

        /// <summary>The same options for another world.</summary>
        internal Options For(string world, string[] nodes)
        {
            var copy = (Options)MemberwiseClone();
            copy.World = world;
            copy.Nodes = nodes;
            return copy;
        }
    }
}
