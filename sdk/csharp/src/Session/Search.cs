// Opening sockets, and choosing the one to say hello on.
//
// A hello takes the session from whichever link has it, and opening a socket takes nothing. So a client
// whose link is in doubt keeps it, and opens another to a node that says how things stand. It moves only
// if that is better, and a link that recovers meanwhile has cost no view and no call.
//
// The other sockets are kept until the client is welcomed, so that a quick refusal cuts no slow node short.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>Its methods take the link that has the session, or null.</summary>
    internal sealed class Search
    {
        /// <summary>The links on which the client has not said hello, oldest first.</summary>
        public readonly List<Link> Attempts = new List<Link>();

        private readonly Nodes nodes;
        private readonly Watch watch;
        private readonly Func<Node, Link> open;
        /// <summary>The node whose invitation the client is taking up.</summary>
        private Node invitedTo;
        /// <summary>Whether it has no link, or one that is in doubt or cut off.</summary>
        private bool needsLink;

        public Search(Nodes nodes, Watch watch, Func<Node, Link> open)
        {
            this.nodes = nodes;
            this.watch = watch;
            this.open = open;
        }

        public void Invite(Node node, double now)
        {
            if (Attempts.Count == 0 && node.AcceptInvitation(now)) invitedTo = node;
        }

        public bool IsInvited(Link attempt) => attempt.Node.Url == invitedTo?.Url;

        /// <summary>Returns the attempt to move to, if it is time to.</summary>
        public Link Tend(Link link, double now)
        {
            var wasNeeded = needsLink;
            // A link whose hello is only being held has no view that would be worth waiting for.
            var cutOffWait = link?.Phase == Phase.Welcomed ? watch.CutOffWait : 0;
            needsLink = link == null || watch.IsInDoubt || link.CutOffAt + cutOffWait <= now;
            if (!needsLink && !wasNeeded && invitedTo == null && Attempts.Count == 0) return null;

            foreach (var attempt in Attempts.ToArray())
            {
                if (now >= attempt.Expiry || IsInvited(attempt) && attempt.Standing.IsRefusing) GiveUp(attempt, Failure.Silent, null, now);
            }
            if (needsLink) nodes.BeginSearch(now);
            else if (wasNeeded) CallOff(link, now);
            return ChooseOrDial(link, now);
        }

        private Link ChooseOrDial(Link link, double now)
        {
            var ready = Attempts.Where(it => ReadyAt(link, it) <= now).OrderBy(it => it.Standing.IsRefusing).FirstOrDefault();
            if (ready != null) return ready;
            for (var node = NextDial(link, now); node != null; node = NextDial(link, now))
            {
                // It is the second oldest attempt that makes way, so that the oldest has time to finish however far away its node is.
                if (Attempts.Count == Limits.MaxAttempts) GiveUp(Attempts.Where(it => !it.Standing.IsRefusing).ElementAt(1), Failure.Silent, null, now);
                var attempt = open(node);
                attempt.IsRepeat = nodes.Dialled(node, now);
                Attempts.Add(attempt);
            }
            return null;
        }

        /// <summary>From when a socket is better than the link that the client has.</summary>
        private double ReadyAt(Link link, Link attempt)
        {
            if (!needsLink && invitedTo == null) return double.PositiveInfinity;
            if (link == null) return attempt.OpenedAt;
            if (attempt.Standing.IsRefusing) return double.PositiveInfinity;
            // Nobody can be asked about a node that has not said which it is.
            if (link.Speaks == null) return attempt.OpenedAt;
            // It may be an older node, or only busy. So a node that answers is not left for it.
            if (attempt.Speaks == null) return watch.IsInDoubt ? attempt.OpenedAt + watch.AnswerWait : double.PositiveInfinity;
            if (HasReasonToMove(link, attempt)) return attempt.OpenedAt;
            return watch.IsInDoubt ? attempt.OpenedAt + watch.RecoveryWait(attempt.OpenedAt - attempt.DialledAt) : double.PositiveInfinity;
        }

        /// <summary>Whether there is more to go by than silence.</summary>
        public bool HasReasonToMove(Link link, Link attempt) =>
            link.CutOffAt.HasValue || IsInvited(attempt)
            || link.Speaks != null && attempt.Standing.Unreachable.Contains(link.Speaks.Node);

        /// <summary>Where to open a socket, if it is time to.</summary>
        private Node NextDial(Link link, double now)
        {
            if (Attempts.Count == 0 && invitedTo != null) return invitedTo;
            var hasEnough = Attempts.Count(it => it.Standing.IsRefusing) >= Limits.MaxRefusing
                || Attempts.Any(it => it.Speaks != null && !it.Standing.IsRefusing);
            if (!needsLink || hasEnough) return null;
            var sockets = SocketsBeside(link);
            var node = nodes.Next(sockets);
            return node != null && nodes.Due(node, sockets) <= now ? node : null;
        }

        public Sockets SocketsBeside(Link link) =>
            new Sockets { Link = link, HeldSince = HeldSince(link), Attempts = Attempts, HeadStart = watch.OpeningWait };

        /// <summary>Since when the link's node has been cut off, if it still answers and so will say when that ends.</summary>
        public double? HeldSince(Link link) => watch.IsInDoubt ? null : link?.CutOffAt;

        public void GiveUp(Link attempt, Failure failure, RepriseException refusal, double now)
        {
            Attempts.Remove(attempt);
            attempt.Socket.Close();
            if (IsInvited(attempt)) invitedTo = null;
            nodes.Failed(attempt.Node, failure, refusal, now);
        }

        /// <summary>Hands an attempt over. Those that were dialled earlier and have yet to open are the slower for it.</summary>
        public void Take(Link attempt, double now)
        {
            foreach (var earlier in Attempts.TakeWhile(it => it != attempt))
                if (earlier.Phase == Phase.Opening) nodes.Failed(earlier.Node, Failure.Silent, null, now);
            nodes.Reached(attempt.Node);
            Attempts.Remove(attempt);
            invitedTo = null;
            needsLink = false;
        }

        /// <summary>Ends the search, until it is tended again.</summary>
        public void Stop()
        {
            needsLink = false;
            CloseAll();
        }

        public void CloseAll()
        {
            invitedTo = null;
            foreach (var attempt in Attempts) attempt.Socket.Close();
            Attempts.Clear();
        }

        /// <summary>The link has recovered. A search for a welcome goes on until there is one.</summary>
        private void CallOff(Link link, double now)
        {
            CloseAll();
            watch.BeMorePatient(now);
            if (link.Phase == Phase.Welcomed) nodes.EndSearch();
        }
    }
}
