// Opening sockets, and choosing the one to say hello on.
//
// A hello takes the session from whichever link has it, and opening a socket takes nothing. So a client
// whose link is in doubt keeps it, and opens another to a node that says how things stand. It moves only
// if that is better, and a link that recovers meanwhile has cost no view and no call.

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
                var isLate = attempt.Phase == Phase.Opening && now >= attempt.DialledAt + Limits.OpeningTimeout;
                if (isLate || IsInvited(attempt) && attempt.Standing.IsRefusing) GiveUp(attempt, Failure.Silent, null, now);
            }
            if (needsLink) nodes.BeginSearch(now);
            else if (wasNeeded) CallOff(link, now);
            return ChooseOrDial(link, now);
        }

        private Link ChooseOrDial(Link link, double now)
        {
            var ready = Attempts.Where(it => ReadyAt(link, it) <= now).OrderBy(it => it.Standing.IsRefusing).FirstOrDefault();
            var node = ready == null ? NextDial(link, now) : null;
            if (node == null) return ready;
            // It is the newest attempt that makes way, so that the oldest has time to finish however far away its node is.
            if (Attempts.Count == Limits.MaxAttempts) GiveUp(Attempts.Last(), Failure.Silent, null, now);
            nodes.Dialled(now);
            Attempts.Add(open(node));
            return null;
        }

        /// <summary>From when a socket is better than the link that the client has.</summary>
        private double ReadyAt(Link link, Link attempt)
        {
            if (link == null) return attempt.OpenedAt;
            if (attempt.Standing.IsRefusing) return double.PositiveInfinity;
            // Nobody can be asked about a node that has not said which it is.
            if (link.Speaks == null) return attempt.OpenedAt;
            if (attempt.Speaks == null) return attempt.OpenedAt + watch.AnswerWait;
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
            var newest = Attempts.LastOrDefault();
            if (newest == null && invitedTo != null) return invitedTo;
            if (!needsLink) return null;
            var node = NextNode(link);
            if (node == null) return null;
            if (newest != null)
            {
                var isFull = Attempts.Count == Limits.MaxAttempts && newest.Phase != Phase.Opening;
                if (isFull || Attempts.Any(it => it.Phase != Phase.Opening && !it.Standing.IsRefusing)) return null;
                if (now < newest.DialledAt + Math.Max(watch.OpeningWait, nodes.HeadStart(newest.DialledAt, node))) return null;
            }
            return nodes.RestsUntil(node) <= now ? node : null;
        }

        public Node NextNode(Link link) => nodes.Next(
            url => link?.Node.Url == url || Attempts.Any(it => it.Node.Url == url),
            url => link?.Node.Url == url && link.CutOffAt.HasValue && !watch.IsInDoubt
                || Attempts.Any(it => it.Node.Url == url && it.Standing.IsRefusing));

        public void GiveUp(Link attempt, Failure failure, RepriseException refusal, double now)
        {
            Attempts.Remove(attempt);
            attempt.Socket.Close();
            if (IsInvited(attempt)) invitedTo = null;
            nodes.Failed(attempt.Node, failure, refusal, now);
        }

        /// <summary>Hands an attempt over. One that was dialled earlier and has yet to open is the slower for it.</summary>
        public void Take(Link attempt, double now)
        {
            var oldest = Attempts[0];
            Attempts.Remove(attempt);
            if (oldest.Phase == Phase.Opening) GiveUp(oldest, Failure.Silent, null, now);
        }

        public void CloseAll()
        {
            invitedTo = null;
            needsLink = false;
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
