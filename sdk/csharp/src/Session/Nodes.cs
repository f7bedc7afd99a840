// Which node to try next, and when.
//
// Each node is due at a time of its own, and the one that is due first is dialled. So a silent node, which is
// dialled again ever more seldom, keeps the client from no other.
//
// There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and
// each attempt adds to it. But the first few that have not been tried yet are tried at once.
//
// A client that knows which nodes serve its world keeps to those. It asks another, a stranger, only when
// most of them have been out of reach for a while, since the world may have moved.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Text.RegularExpressions;

namespace Reprise
{
    /// <summary>What has come of the last try at a node in this search. It is silent from a dial until its answer.</summary>
    internal enum Reach { Presumed, Silent, Broken }

    /// <summary>The sockets that the client has.</summary>
    internal sealed class Sockets
    {
        /// <summary>The one that has had the hello, or null.</summary>
        public Link Link;
        /// <summary>Since when its node has been holding the client, if that node still answers.</summary>
        public double? HeldSince;
        public List<Link> Attempts;
        /// <summary>How long a socket has to itself.</summary>
        public double HeadStart;

        public bool LeadTo(Node node) => Link?.Node.Url == node.Url || Attempts.Any(it => it.Node.Url == node.Url);

        public bool AreRefusedBy(Node node) =>
            HeldSince.HasValue && Link.Node.Url == node.Url || Attempts.Any(it => it.Node.Url == node.Url && it.Standing.IsRefusing);
    }

    internal sealed class Node
    {
        public string Url;
        /// <summary>Of the nodes that are due together, the one whose turn comes first is tried.</summary>
        public double Turn = double.NegativeInfinity;
        /// <summary>Settles a tie, so that clients spread out.</summary>
        public double Lot;
        /// <summary>It has asked to be left alone until then.</summary>
        public double RestsUntil = double.NegativeInfinity;
        public double FailedAt = double.NegativeInfinity;
        /// <summary>Whether it has failed in this search.</summary>
        public bool IsTried;
        public Reach Reach;
        /// <summary>Whether it was a stranger when it was last dialled.</summary>
        public bool WasStranger;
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
        /// <summary>Those that have earned a back-off.</summary>
        private int failures;
        /// <summary>How many nodes in a row have been dialled, and have not answered.</summary>
        private int unanswered;
        /// <summary>When strangers were last asked, or a node answered while most of the world's were in reach.</summary>
        private double informedAt;
        /// <summary>The strangers that have been dialled since then.</summary>
        private int strangersDialled;

        public Nodes(IReadOnlyList<string> urls, Func<double> random)
        {
            var wrong = urls.FirstOrDefault(url => !Node.IsUrl(url));
            if (wrong != null) throw new ArgumentException($"`{wrong}` is not a URL like http://127.0.0.1:7001");
            given = urls;
            this.random = random;
            Learn(new string[0]);
        }

        public int Count => known.Count;

        /// <summary>The node to try next, or null.</summary>
        public Node Next(Sockets sockets)
        {
            // A front door that is silent may be one node by another name, so it takes turns with the nodes' own URLs.
            var newest = sockets.Attempts.LastOrDefault();
            var isDoorSilent = newest?.Phase == Phase.Opening && newest.Node == frontDoor;
            var asksStrangers = exempt == Exempt.All || !AreMostInReach;
            // A node that is refusing on an open socket will say when that ends, so another would only cost it a
            // handshake. That is not so of a proxy, whose next socket may go to another node.
            return known.Where(node => (isDoorSilent || !IsHidden(node)) && (asksStrangers || !IsStranger(node)))
                .Where(node => !serving.Contains(node.Url) || !sockets.AreRefusedBy(node))
                .OrderBy(node => Due(node, sockets))
                .ThenBy(sockets.LeadTo)
                .ThenBy(node => node.Turn)
                .ThenBy(node => node.Lot)
                .FirstOrDefault();
        }

        /// <summary>The time before which a node should be left alone.</summary>
        public double Due(Node node, Sockets sockets)
        {
            var due = node.RestsUntil;
            var isExempt = exempt == Exempt.All || exempt == Exempt.FirstFew && failures < Limits.PromptTries;
            if (node.IsTried || !isExempt) due = Math.Max(due, backoffUntil);
            // A stranger can only be asked with a hello, for which the client would give up a place that is held for it.
            var holdEnds = sockets.HeldSince + Limits.MaxHold ?? double.NegativeInfinity;
            if (exempt != Exempt.All && IsStranger(node)) due = Math.Max(due, Math.Max(holdEnds, informedAt + Limits.StrangerWait));

            // A client that no node answers suspects itself, or a crowd, and slows down.
            var isSlow = node.Reach == Reach.Silent || sockets.LeadTo(node) || unanswered >= Limits.MaxUnanswered;
            // Strangers are asked only in case, so they hold up none of the world's own nodes.
            Func<Node, bool> isIgnored = other => !IsStranger(node) && known.Contains(other) && IsStranger(other);
            // The nodes' own URLs may lead nowhere, so they never hold up a front door.
            var ahead = sockets.Attempts.LastOrDefault(it => (isSlow || !it.IsRepeat && !isIgnored(it.Node)) && (node != frontDoor || it.Node == node));
            if (ahead == null) return due;
            var wait = isSlow
                ? Math.Max(Math.Min(SearchedFor(ahead.DialledAt), Limits.MaxBackoff), sockets.HeadStart)
                : Math.Min(sockets.HeadStart, Limits.MaxHeadStart);
            return Math.Max(due, ahead.DialledAt + wait);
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
            failures = unanswered = strangersDialled = 0;
            backoffUntil = double.NegativeInfinity;
            exempt = Exempt.FirstFew;
            foreach (var node in known)
            {
                node.IsTried = false;
                node.Reach = Reach.Presumed;
                node.Lot = random();
                if (now >= node.RestsUntil) node.RestsUntil = double.NegativeInfinity;
                if (now >= node.Turn + Limits.FailureRemembered) node.Turn = double.NegativeInfinity;
            }
        }

        /// <summary>
        /// A link has been given up after long doubt. One of the world's nodes that has answered meanwhile has had no
        /// hello, and may hold the client once it has. So strangers wait again.
        /// </summary>
        public void EndDoubt(double now)
        {
            if (known.Any(node => node.Reach == Reach.Presumed && serving.Contains(node.Url))) informedAt = now;
        }

        public void EndSearch() => searchBegan = null;

        /// <summary>For how long the client had been searching by then.</summary>
        public double SearchedFor(double at) => Math.Max(at - (searchBegan ?? at), 0);

        private bool IsPresent(double at) => hasBeenWelcomed && SearchedFor(at) < Limits.Presence;

        /// <summary>Returns whether that is a repeat, since the node is silent.</summary>
        public bool Dialled(Node node, double now)
        {
            var isRepeat = node.Reach == Reach.Silent;
            node.Reach = Reach.Silent;
            node.WasStranger = IsStranger(node);
            if (!isRepeat) unanswered++;
            if (!node.WasStranger) return isRepeat;
            // A stranger that is not there says nothing of the world, so a few may be tried in a row.
            var isLast = ++strangersDialled >= Math.Min(known.Count(IsStranger), Limits.PromptTries);
            if (isLast || isRepeat || unanswered >= Limits.MaxUnanswered) Informed(now);
            return isRepeat;
        }

        /// <summary>A socket to the node has opened.</summary>
        public void Reached(Node node)
        {
            node.Reach = Reach.Presumed;
            unanswered = 0;
        }

        private void Informed(double now)
        {
            informedAt = now;
            strangersDialled = 0;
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
            node.Reach = failure == Failure.Refused ? Reach.Presumed : failure == Failure.Silent ? Reach.Silent : Reach.Broken;
            node.RestsUntil = now + asked;
            node.Turn = node.RestsUntil + (failure == Failure.Refused ? 0 : Limits.Shunned);
            if (failure == Failure.Silent) return;

            var isStranger = known.Contains(node) && IsStranger(node);
            if (failure == Failure.Refused && (isStranger || AreMostInReach)) Informed(now);
            // Only a node that serves the world can know that a session has ended.
            if (isStranger && code == ErrorCode.SessionExpired) serving = serving.Concat(new[] { node.Url }).ToList();
            unanswered = 0;
            if (code == ErrorCode.Overloaded && !isPresent) exempt = Exempt.None;
            else exempt = isDenial ? Exempt.All : Exempt.FirstFew;
            // Strangers are asked seldom, and that one does not serve says nothing of the world's own nodes.
            if (node.WasStranger && isStranger && exempt == Exempt.FirstFew) return;
            failures++;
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
                return count > 1 && 2 * known.Count(node => node.Reach != Reach.Presumed && serving.Contains(node.Url)) < count;
            }
        }

        private bool IsStranger(Node node) => serving.Count > 0 && !serving.Contains(node.Url) && !node.IsProxy;

        /// <summary>Behind a load balancer the nodes' own URLs are usually out of reach, or not meant for players.</summary>
        private bool IsHidden(Node node) =>
            frontDoor?.Failures < Limits.FrontDoorTries && !serving.Contains(frontDoor.Url)
            && !node.HasWelcomed && !given.Contains(node.Url);

        private Node Find(string url) => known.Find(node => node.Url == url);
    }
}
