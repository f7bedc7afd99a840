// Which node to try next, and when.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Text.RegularExpressions;

namespace Reprise
{
    internal sealed class Node
    {
        public string Url;
        /// <summary>Of all the nodes, the one whose turn comes first is tried.</summary>
        public double Turn;
        /// <summary>It is not tried before this.</summary>
        public double RestsUntil;
        public double FailedAt = double.NegativeInfinity;
        /// <summary>Since it last welcomed the client.</summary>
        public int Failures;

        public static bool IsUrl(string url) =>
            Regex.IsMatch(url, "^(http|ws)s?://") && Uri.IsWellFormedUriString(url, UriKind.Absolute);

        public Uri SocketUrl(string world)
        {
            var root = Regex.Replace(Url, "^http", "ws").TrimEnd('/');
            return new Uri($"{root}/v1/worlds/{Uri.EscapeDataString(world)}/connect");
        }
    }

    internal sealed class Nodes
    {
        /// <summary>Given by the user, and so never forgotten.</summary>
        private readonly IReadOnlyList<string> given;
        private readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        private List<Node> known = new List<Node>();
        /// <summary>Those that were last said to serve the world.</summary>
        private IReadOnlyList<string> serving;
        /// <summary>The node to leave a healthy one for, if any, and when.</summary>
        private string moveTo;
        private double moveAt;

        public Nodes(IReadOnlyList<string> urls)
        {
            var wrong = urls.FirstOrDefault(url => !Node.IsUrl(url));
            if (wrong != null) throw new ArgumentException($"`{wrong}` is not a URL like http://127.0.0.1:7001");
            given = urls;
            Learn(new string[0]);
        }

        public Node Next => known.OrderBy(node => node.Turn).First();

        /// <summary>Replaces the nodes that were learned before. Chance spreads clients over them.</summary>
        public void Learn(IReadOnlyList<string> urls)
        {
            var all = given.Union(urls.Where(Node.IsUrl));
            known = all.Select(url => Find(url) ?? new Node { Url = url, Turn = -random.NextDouble() }).ToList();
            serving = urls;
            if (!urls.Contains(moveTo)) moveTo = null;
        }

        /// <summary>
        /// Draws one of the nodes that now serve the world, and plans a move if that one is new. As
        /// every client does so, a new node gets its even share and no one else moves.
        /// </summary>
        public void ConsiderMoving(IReadOnlyList<string> urls, double now)
        {
            var url = urls.ElementAtOrDefault(random.Next(urls.Count));
            if (url == null || serving.Contains(url)) return;
            moveTo = url;
            moveAt = now + random.NextDouble() * Limits.MovesSpreadOver;
        }

        /// <summary>If a move is due, makes its node the next to be tried, and returns it.</summary>
        public Node TakeMove(double now)
        {
            if (moveTo == null || now < moveAt) return null;
            var node = Find(moveTo);
            moveTo = null;
            if (node != null) node.Turn = -1;
            return node;
        }

        /// <summary>Rests a node for longer at each failure, and for at least as long as it asked.</summary>
        public void Failed(Node node, bool wasSilent, double asked, double now)
        {
            var backoff = Math.Min(Limits.FirstBackoff * Math.Pow(2, node.Failures++), Limits.MaxBackoff);
            node.FailedAt = now;
            node.RestsUntil = now + asked + backoff * (1 + random.NextDouble()) / 2;
            node.Turn = node.RestsUntil + (wasSilent ? Limits.SilentNodeShunned : 0);
        }

        /// <summary>Whether every node has failed of late, when time-outs are stretched this much.</summary>
        public bool HaveAllFailed(int stretch, double now) =>
            known.All(node => now - node.FailedAt < Limits.FailureRemembered * stretch);

        private Node Find(string url) => known.Find(node => node.Url == url);
    }
}
