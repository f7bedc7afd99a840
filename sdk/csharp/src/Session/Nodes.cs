// Which node to try next, and when.
//
// There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and
// each attempt adds to it. But the first few that have not been tried yet are tried at once.
//
// A client that knows which nodes serve its world keeps to those. It asks one other, a stranger, only when
// most of them have been out of reach for a while, since the world may have moved.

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
        public double Turn = double.NegativeInfinity;
        /// <summary>Settles a tie, so that clients spread out.</summary>
        public double Lot;
        /// <summary>It has asked to be left alone until then.</summary>
        public double RestsUntil = double.NegativeInfinity;
        public double FailedAt = double.NegativeInfinity;
        /// <summary>Whether it has failed in this search.</summary>
        public bool IsTried;
        /// <summary>Whether it last did so without a word.</summary>
        public bool IsUnreached;
        /// <summary>Since it last welcomed the client.</summary>
        public int Failures;
        public bool HasWelcomed;
        /// <summary>It has welcomed the client without being among the nodes that serve the world.</summary>
        public bool IsProxy;
        /// <summary>Its invitations that were taken up since then.</summary>
        private int invitations;
        private double declinedUntil;

        public void Welcomed() => declinedUntil = invitations = Failures = 0;

        /// <summary>Whether to move here. If this client cannot reach it, each attempt would cost a socket.</summary>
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

    /// <summary>A node that was silent has cost a wait already. A broken socket closed without a word, or did not open.</summary>
    internal enum Failure { None, Silent, Broken, Refused }

    internal sealed class Nodes
    {
        /// <summary>
        /// Which of the untried nodes need not wait for the back-off: none once a newcomer has been told to wait, and
        /// all once a node has denied the world or the token, since all must be asked before it is believed.
        /// </summary>
        private enum Exempt { FirstFew, None, All }

        /// <summary>Given by the user, and so never forgotten.</summary>
        private readonly IReadOnlyList<string> given;
        private readonly Func<double> random;
        private readonly List<Node> known = new List<Node>();
        /// <summary>Those that were last said to serve the world.</summary>
        private IReadOnlyList<string> serving;
        /// <summary>The first to turn the token down since the client was last welcomed.</summary>
        private Node denier;
        /// <summary>The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely.</summary>
        private Node frontDoor;
        private bool hasBeenWelcomed;
        /// <summary>Since when the client has needed a node, if it does.</summary>
        private double? searchBegan;
        private double backoffUntil;
        private Exempt exempt;
        private int failures;
        /// <summary>When a stranger was last tried, or a node answered while most of the world's were in reach.</summary>
        private double informedAt;
        private bool asksStranger;
        /// <summary>The strangers since then whose sockets have broken.</summary>
        private int passedOver;

        public Nodes(IReadOnlyList<string> urls, Func<double> random)
        {
            var wrong = urls.FirstOrDefault(url => !Node.IsUrl(url));
            if (wrong != null) throw new ArgumentException($"`{wrong}` is not a URL like http://127.0.0.1:7001");
            given = urls;
            this.random = random;
            Learn(new string[0]);
        }

        public int Count => known.Count;

        /// <summary>
        /// The node to try next, or null. It is one that the client has a socket to only if there is no other.
        /// A node that is refusing on an open socket will say when that ends, so another would only cost it a handshake.
        /// That is not so of a proxy, whose next socket may go to another node.
        /// </summary>
        public Node Next(Func<string, bool> isInUse, Func<string, bool> isRefusing)
        {
            Func<Node, bool> isAwaited = node => serving.Contains(node.Url) && isRefusing(node.Url);
            var best = known.Where(node => !IsHidden(node))
                .OrderBy(node => exempt != Exempt.All && IsStranger(node) != asksStranger)
                .ThenBy(isAwaited)
                .ThenBy(node => isInUse(node.Url))
                .ThenBy(node => node.Turn)
                .ThenBy(node => node.Lot)
                .First();
            return isAwaited(best) ? null : best;
        }

        /// <summary>The time before which a node should be left alone.</summary>
        public double RestsUntil(Node node)
        {
            var isExempt = exempt == Exempt.All || exempt == Exempt.FirstFew && failures < Limits.PromptTries;
            return isExempt && !node.IsTried ? node.RestsUntil : Math.Max(node.RestsUntil, backoffUntil);
        }

        public void Welcomed(Node node, IReadOnlyList<string> urls)
        {
            frontDoor = given.All(url => url == node.Url) && !urls.Contains(node.Url) ? node : null;
            hasBeenWelcomed = node.HasWelcomed = true;
            node.IsProxy = !urls.Contains(node.Url);
            denier = null;
            EndSearch();
            node.Welcomed();
        }

        /// <summary>A node has turned the token down. Says whether another has too, or there is no other.</summary>
        public bool Denied(Node node) => (denier = denier ?? node) != node || Count == 1;

        /// <summary>Replaces the nodes that were learned before.</summary>
        public void Learn(IReadOnlyList<string> urls)
        {
            var all = given.Union(urls.Where(Node.IsUrl)).ToList();
            known.RemoveAll(node => !all.Contains(node.Url));
            foreach (var url in all.Where(url => Find(url) == null)) known.Add(new Node { Url = url, Lot = random() });
            serving = urls;
        }

        /// <summary>The node that a list invites the client to: its first, if that is named again.</summary>
        public Node InvitedBy(IReadOnlyList<string> urls) =>
            urls.Skip(1).Contains(urls.FirstOrDefault()) ? known.Find(node => node.Url == urls[0] && !IsHidden(node)) : null;

        /// <summary>Unless one is going on. Old failures are forgotten, or all the clients that share a past would choose alike.</summary>
        public void BeginSearch(double now)
        {
            if (searchBegan.HasValue) return;
            searchBegan = informedAt = now;
            failures = passedOver = 0;
            asksStranger = false;
            backoffUntil = double.NegativeInfinity;
            exempt = Exempt.FirstFew;
            foreach (var node in known)
            {
                node.IsTried = node.IsUnreached = false;
                node.Lot = random();
                if (now >= node.Turn + Limits.FailureRemembered) node.Turn = double.NegativeInfinity;
            }
        }

        public void EndSearch() => searchBegan = null;

        /// <summary>For how long the client had been searching by then.</summary>
        public double SearchedFor(double at) => Math.Max(at - (searchBegan ?? at), 0);

        private bool IsPresent(double at) => hasBeenWelcomed && SearchedFor(at) < Limits.Presence;

        /// <summary>How long a socket that is still opening holds up a try at a node, which may serve at any moment if it answers.</summary>
        public double HeadStart(double dialledAt, Node next)
        {
            var isUrgent = IsPresent(dialledAt) && next.IsTried && !next.IsUnreached;
            return Math.Min(SearchedFor(dialledAt), isUrgent ? Limits.MaxBackoffWhilePresent : Limits.MaxBackoff);
        }

        /// <summary>A world's only known node may be silent, which is no failure for a long time. So a stranger's turn is settled now.</summary>
        public void Dialled(double now)
        {
            var nextTry = now + Math.Min(SearchedFor(now), Limits.MaxBackoff);
            asksStranger |= serving.Count == 1 && nextTry >= informedAt + Limits.StrangerWait;
        }

        public void Failed(Node node, Failure failure, RepriseException refusal, double now)
        {
            var isPresent = IsPresent(now);
            var longest = isPresent ? Limits.MaxBackoffWhilePresent : Limits.MaxBackoff;
            var most = Math.Min(Math.Max(SearchedFor(now) / Limits.BackoffDivisor, Limits.LeastBackoff), longest);
            var backoff = Math.Floor(Math.Floor(most) * (1 + random()) / 2);

            var code = failure == Failure.Refused ? refusal.Code : (ErrorCode?)null;
            double asked = failure == Failure.Refused ? refusal.RetryAfterMs ?? 0 : 0;
            if (code == ErrorCode.Overloaded && isPresent) asked = Math.Min(asked, longest);
            var isDenial = code == ErrorCode.UnknownWorld || code == ErrorCode.Unauthenticated;
            // What the others said before this denial is no reason to wait with asking them about it.
            if (isDenial && exempt != Exempt.All) known.ForEach(it => it.IsTried = false);
            node.Failures++;
            node.FailedAt = now;
            node.IsTried = true;
            node.IsUnreached = failure != Failure.Refused;
            node.RestsUntil = now + asked;
            node.Turn = node.RestsUntil + (failure == Failure.Refused ? 0 : Limits.Shunned);

            var isStranger = IsStranger(node);
            var isInformed = isStranger || failure == Failure.Refused && AreMostInReach;
            // Only a node that serves the world can know that a session has ended.
            if (isStranger && code == ErrorCode.SessionExpired) serving = serving.Concat(new[] { node.Url }).ToList();
            failures++;
            // A stranger that is not there has said nothing of the world, and has cost no wait.
            var isAbsent = isStranger && asksStranger && failure == Failure.Broken;
            if (isAbsent && passedOver + 1 < Math.Min(known.Count(IsStranger), Limits.PromptTries))
            {
                passedOver++;
                return;
            }
            if (isInformed)
            {
                informedAt = now;
                asksStranger = false;
                passedOver = 0;
            }
            asksStranger |= now >= informedAt + Limits.StrangerWait;
            if (failure == Failure.Silent) return;
            if (code == ErrorCode.Overloaded && !isPresent) exempt = Exempt.None;
            else exempt = isDenial ? Exempt.All : Exempt.FirstFew;
            backoffUntil = now + (exempt == Exempt.None ? asked : 0) + backoff;
        }

        /// <summary>Whether every node has failed since then, or shortly before.</summary>
        public bool HaveAllFailed(double since) => known.All(node => since < node.FailedAt + Limits.FailureRemembered);

        /// <summary>A minority of the world's nodes, or its only one, may not have heard that it has moved, and so refuse for ever.</summary>
        private bool AreMostInReach
        {
            get
            {
                var count = known.Count(node => serving.Contains(node.Url));
                return count > 1 && 2 * known.Count(node => node.IsUnreached && serving.Contains(node.Url)) < count;
            }
        }

        private bool IsStranger(Node node) => serving.Count > 0 && !serving.Contains(node.Url) && !node.IsProxy;

        /// <summary>Behind a load balancer the nodes' own URLs are usually out of reach, and each would cost a time-out.</summary>
        private bool IsHidden(Node node) =>
            frontDoor?.Failures < Limits.FrontDoorTries && !serving.Contains(frontDoor.Url)
            && !node.HasWelcomed && !given.Contains(node.Url);

        private Node Find(string url) => known.Find(node => node.Url == url);
    }
}
