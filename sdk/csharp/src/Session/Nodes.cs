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
        public double RestsUntil = double.NegativeInfinity;
        public double FailedAt = double.NegativeInfinity;
        public double WentSilentAt = double.NegativeInfinity;
        /// <summary>Since it last welcomed the client.</summary>
        public int Failures;
        public bool HasWelcomed;
        /// <summary>Its invitations that were taken up since then.</summary>
        private int invitations;
        private double declinedUntil;

        public void Welcomed() => declinedUntil = invitations = Failures = 0;

        /// <summary>Whether to move here. If this client cannot reach it, each attempt would cost a time-out.</summary>
        public bool AcceptInvitation(double now)
        {
            if (now < Math.Max(declinedUntil, RestsUntil)) return false;
            declinedUntil = now + Math.Min(Limits.FirstDecline * Math.Pow(2, invitations++), Limits.MaxDecline);
            return true;
        }

        public static bool IsUrl(string url) =>
            Regex.IsMatch(url, "^(http|ws)s?://") && Uri.IsWellFormedUriString(url, UriKind.Absolute);

        public Uri SocketUrl(string world)
        {
            var root = Regex.Replace(Url, "^http", "ws").TrimEnd('/');
            return new Uri($"{root}/v1/worlds/{Uri.EscapeDataString(world)}/connect?pieces=true&minor=3");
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
        /// <summary>The first to turn the token down since the client was last welcomed.</summary>
        private Node denier;
        /// <summary>The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely.</summary>
        private Node frontDoor;

        public Nodes(IReadOnlyList<string> urls)
        {
            var wrong = urls.FirstOrDefault(url => !Node.IsUrl(url));
            if (wrong != null) throw new ArgumentException($"`{wrong}` is not a URL like http://127.0.0.1:7001");
            given = urls;
            Learn(new string[0]);
        }

        public Node Next => known.Where(node => !IsHidden(node)).OrderBy(node => node.Turn).First();
        public int Count => known.Count;

        public void Welcomed(Node node, IReadOnlyList<string> urls)
        {
            frontDoor = given.All(url => url == node.Url) && !urls.Contains(node.Url) ? node : null;
            node.HasWelcomed = true;
            denier = null;
            node.Welcomed();
        }

        /// <summary>A node has turned the token down. Says whether another has too, or there is no other.</summary>
        public bool Denied(Node node) => (denier = denier ?? node) != node || Count == 1;

        /// <summary>Replaces the nodes that were learned before. Chance spreads clients over them.</summary>
        public void Learn(IReadOnlyList<string> urls)
        {
            var all = given.Union(urls.Where(Node.IsUrl));
            known = all.Select(url => Find(url) ?? new Node { Url = url, Turn = -random.NextDouble() }).ToList();
            serving = urls;
        }

        /// <summary>The node that a list invites the client to: its first, if that is named again.</summary>
        public Node InvitedBy(IReadOnlyList<string> urls) =>
            urls.Skip(1).Contains(urls.FirstOrDefault()) ? known.Find(node => node.Url == urls[0] && !IsHidden(node)) : null;

        /// <summary>
        /// Begins a search for another node. Old failures are forgotten, or all the clients that share a
        /// past would choose alike. Nodes that do not serve the world come after those that do.
        /// </summary>
        public void BeginSearch(double now, Node preferred = null)
        {
            foreach (var node in known)
            {
                if (node == preferred) node.Turn = -1;
                else if (serving.Count > 0 && !serving.Contains(node.Url)) node.Turn = Math.Max(node.Turn, now);
                else if (now >= node.RestsUntil + Limits.FailureRemembered) node.Turn = -random.NextDouble();
            }
        }

        /// <summary>Rests a node for longer at each failure, and for at least as long as it asked.</summary>
        public void Failed(Node node, bool wasSilent, double asked, double now)
        {
            var backoff = Math.Min(Limits.FirstBackoff * Math.Pow(2, node.Failures++), Limits.MaxBackoff);
            node.FailedAt = now;
            node.WentSilentAt = wasSilent ? now : double.NegativeInfinity;
            node.RestsUntil = now + asked + backoff * (1 + random.NextDouble()) / 2;
            node.Turn = node.RestsUntil + (wasSilent ? Limits.SilentNodeShunned : 0);
        }

        /// <summary>
        /// Nodes seldom die together. So if another has just been silent, one that is known to be within reach is more
        /// likely slow than dead, and giving up on it too would only add to the load.
        /// </summary>
        public bool MayBeCrowded(Node node, double now) =>
            (node.HasWelcomed || given.Contains(node.Url))
            && known.Any(it => it != node && now - it.WentSilentAt < Limits.SilenceRemembered);

        /// <summary>Whether every node has failed of late, when time-outs are stretched this much.</summary>
        public bool HaveAllFailed(int stretch, double now) =>
            known.All(node => now - node.FailedAt < Limits.FailureRemembered * stretch);

        /// <summary>Behind a load balancer the nodes' own URLs are usually out of reach, and each would cost a time-out.</summary>
        private bool IsHidden(Node node) =>
            frontDoor?.Failures < Limits.FrontDoorTries && !serving.Contains(frontDoor.Url)
            && !node.HasWelcomed && !given.Contains(node.Url);

        private Node Find(string url) => known.Find(node => node.Url == url);
    }
}
