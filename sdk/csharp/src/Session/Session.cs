// A client's session, carried from one link to the next: opening a link, being welcomed, reading
// its messages and leaving it.

using System;
using System.Collections.Generic;
using System.Diagnostics;

namespace Reprise
{
    internal sealed class Session
    {
        private enum Phase { Opening, Greeted, Welcomed }

        private sealed class Link
        {
            public Node Node;
            public ISocket Socket;
            public Phase Phase;
            public long BytesReceived;
            public readonly Pieces Pieces = new Pieces();

            public string DescribeFailure() => Phase == Phase.Opening
                ? $"no WebSocket could be opened to {Node.Url}; it may be down, or behind a proxy that drops the Upgrade header"
                : $"the connection to {Node.Url} failed";
        }

        public readonly Calls Calls = new Calls();
        public readonly Queries Queries = new Queries();
        public readonly View View;
        public Action<string> Connected;
        public Action<RepriseException> Disconnected;
        public Action<RepriseException> Closed;

        private readonly Stopwatch clock = new Stopwatch();
        private readonly Options options;
        private readonly Callbacks callbacks;
        private readonly Nodes nodes;
        private readonly Watch watch;
        private readonly Renewal renewal;
        private Link link;
        /// <summary>How many links there have been. Each one's number is its attachment to the session.</summary>
        private int links;
        private double pumpedAt;
        /// <summary>For how long the game has not pumped, as while it loads a scene.</summary>
        private double stalled;
        /// <summary>Claims a new session, until the client knows that session's number.</summary>
        private long nonce = NewNonce();
        private long? number;
        /// <summary>When a node first denied the world or the token, if none has welcomed the client since.</summary>
        private double? shutOutSince;
        /// <summary>When it was first ready to believe them.</summary>
        private double? lastRoundBegan;
        /// <summary>The newest that a node has sent. The cache's follows once the view is restored.</summary>
        private Schema schema;
        /// <summary>Why the client has stopped for good, if it has.</summary>
        private RepriseException ended;
        /// <summary>Why the last link was left.</summary>
        private string lastFailure = "no node answered";

        public Session(Options options, Cache cache, Callbacks callbacks)
        {
            this.options = options;
            this.callbacks = callbacks;
            nodes = new Nodes(options.Nodes);
            watch = new Watch(options);
            renewal = new Renewal(options.RefreshToken);
            View = new View(cache);
            Token = string.IsNullOrEmpty(options.Token) ? null : options.Token;
        }

        public Identity? Identity { get; private set; }
        public string Token { get; private set; }
        public Schema Schema => schema;
        public string Node => link?.Phase == Phase.Welcomed ? link.Node.Url : null;

        /// <summary>Milliseconds since the first pump.</summary>
        public double Now => clock.Elapsed.TotalMilliseconds;

        /// <summary>Whether something is owed that may be large, or that an earlier link did not see through.</summary>
        private bool IsCatchingUp => !View.IsLive || View.IsWaiting || Queries.AreWaiting || Calls.AreInDoubt;

        public void Pump()
        {
            clock.Start();
            if (Now - pumpedAt > Limits.Stall) stalled += Now - pumpedAt - Limits.Stall;
            pumpedAt = Now;
            if (link != null) Hear(link);
            if (ended != null)
            {
                GiveUpAll();
                return;
            }
            Calls.Expire(Now, View);
            SendRequests();
            Calls.Release(View);
            TendLink();
        }

        /// <summary>The view goes first, so that it is restored by the time that repeated calls are answered.</summary>
        public void SendRequests()
        {
            if (link?.Phase != Phase.Welcomed) return;
            View.Send(link.Socket, Now);
            Calls.Send(link.Socket, schema, Now);
            Queries.Send(link.Socket);
        }

        /// <summary>Ends the session. Calls that were sent and are not yet settled become unknown.</summary>
        public void Close(RepriseException reason)
        {
            if (ended != null) return;
            if (link?.Phase == Phase.Welcomed) link.Socket.Send(Encode.Goodbye);
            ended = reason ?? new RepriseException(ErrorCode.SessionExpired, "the client was closed");
            DropLink();
            GiveUpAll();
            Closed(reason);
        }

        private void GiveUpAll()
        {
            Calls.GiveUp(call => true, ended);
            Calls.Release(View);
            // A verdict must not come beside rows that do not show it, so those go first.
            if (Calls.AreHeld) View.Abandon(ended);
            Calls.Release(View);
            View.GiveUpAll(ended);
            Queries.GiveUpAll(ended);
        }

        private void Hear(Link heard)
        {
            // Read first: whatever came before the socket closed is then among its frames.
            var state = heard.Socket.State;
            if (heard.BytesReceived != heard.Socket.BytesReceived) watch.HeardPart(Now);
            heard.BytesReceived = heard.Socket.BytesReceived;

            for (var frames = 0; frames < Limits.MaxQueuedFrames && link == heard; frames++)
            {
                var frame = heard.Pieces.NextFrame(heard.Socket);
                if (frame == null) break;
                watch.Heard(Now);
                Read(heard, new Reader(frame));
            }
            if (link != heard) return;
            if (state == SocketState.Closed) Leave(Unavailable(heard.DescribeFailure()));
            else if (state == SocketState.Open && heard.Phase == Phase.Opening) Greet();
        }

        /// <summary>The ping finds out how far away the node is.</summary>
        private void Greet()
        {
            watch.Heard(Now);
            watch.Time(Now);
            link.Phase = Phase.Greeted;
            link.Socket.Send(Encode.Hello(Token, nonce, number, links));
            link.Socket.Send(Encode.Ping);
        }

        private void Read(Link heard, Reader frame)
        {
            while (!frame.IsAtEnd && link == heard)
            {
                // Trying another node would hide a fault here, and the cache may already be wrong.
                try { Handle(frame); }
                catch (RepriseException error) { Close(error); }
                catch (Exception error) { Close(RepriseException.Malformed(error.ToString())); }
                Calls.Release(View);
                callbacks.Run();
            }
        }

        private void Handle(Reader reader)
        {
            switch ((NodeMessage)reader.Int())
            {
                case NodeMessage.Welcome: Welcomed(Welcome.Read(reader)); break;
                case NodeMessage.Update: View.Update(reader.Long(), reader.Sized()); break;
                case NodeMessage.Reply: Calls.Answered(reader.Long(), Answer.Read(reader), Now); break;
                case NodeMessage.Subscribed: Subscribed(reader.Long(), Result.Read(reader, Swap.Read)); break;
                case NodeMessage.Rows: Queries.Answered(reader.Long(), Result.Read(reader, PackedRows.Read)); break;
                case NodeMessage.Pong: watch.Ponged(IsCatchingUp, Now); break;
                case NodeMessage.Closing: TurnedAway(Result.ReadError(reader)); break;
                case NodeMessage.Nodes: ToldOfNodes(reader.List(it => it.String())); break;
                case NodeMessage.Upgraded: Upgraded(Upgrade.Read(reader)); break;
                case NodeMessage.Sampled: View.Sampled(reader.Int(), reader.Long(), reader.Sized()); break;
                case NodeMessage.Spoilt: View.Spoilt.Named = reader.Int(); break;
                case NodeMessage.TakesHashes: View.MayVouch = true; break;
                case NodeMessage.Kept: View.Kept = Kept.Read(reader); break;
                case NodeMessage.Speaks: Speaks.Read(reader); View.MayVouch = true; break;
                case NodeMessage.Probed: Probed.Read(reader); watch.Ponged(IsCatchingUp, Now); break;
                case NodeMessage.CutOff: if (reader.Bool()) Leave(Unavailable("the node is cut off from the world")); break;
                case NodeMessage.Standing: Standing.Read(reader); break;
                default: throw RepriseException.Malformed("a message is of an unknown kind");
            }
        }

        private void Welcomed(Welcome welcome)
        {
            if (link.Phase != Phase.Greeted) throw RepriseException.Malformed("a welcome came out of turn");
            View.Welcomed(welcome.Schema, welcome.Position, Now);
            link.Phase = Phase.Welcomed;
            nodes.Welcomed(link.Node, welcome.Nodes);
            if (number == null) Calls.SessionBegan();
            number = welcome.Session;
            schema = welcome.Schema;
            Identity = welcome.Identity;
            shutOutSince = lastRoundBegan = null;
            renewal.Welcomed();
            Token = welcome.Token ?? Token;
            if (options.Discover) nodes.Learn(welcome.Nodes);
            Connected(link.Node.Url);
        }

        /// <summary>
        /// A view that cannot be restored must not keep the game waiting without a word, nor keep rows that
        /// are overdue to be replaced.
        /// </summary>
        private void Subscribed(long request, Result<Swap> result)
        {
            View.Subscribed(request, result, Now);
            // A query that is refused for good says nothing of the node's room.
            if (!View.IsLive && result.Error?.IsTransient == false) return;
            var mustGo = (Calls.AreHeld || View.NeedsReload) && !View.IsSetAside;
            // A node gets as long as all before it had, since a row may spoil a view on every one.
            var stay = Math.Max(View.RefusedHereSince - View.RefusedSince ?? 0, Limits.RefusedBeforeMoving);
            if (result.Error != null && View.IsLive && View.NeedsReload) Leave(result.Error);
            else if (mustGo && Now >= View.RefusedSince + Limits.RefusedBeforeLosing) View.SetAside(result.Error);
            else if (nodes.Count > 1 && Now >= View.RefusedHereSince + stay) Leave(result.Error);
        }

        private void Upgraded(Upgrade upgrade)
        {
            if (upgrade.Schema.ChangesAReducerOf(schema)) link.Socket.Send(Encode.Adopted(upgrade.Position));
            schema = upgrade.Schema;
            View.Upgraded(upgrade, link.Socket, Now);
        }

        private void ToldOfNodes(IReadOnlyList<string> urls)
        {
            if (options.Discover) nodes.Learn(urls);
            var node = nodes.InvitedBy(urls);
            if (link.Phase != Phase.Welcomed || node == null || node == link.Node) return;
            if (!node.AcceptInvitation(Now)) return;
            DropLink();
            nodes.BeginSearch(Now, node);
            Disconnected(Unavailable($"moving to {node.Url}, which has more room"));
        }

        private void TurnedAway(RepriseException error)
        {
            var node = link.Node;
            Leave(error);
            if (error.Code == ErrorCode.SessionExpired)
            {
                nonce = NewNonce();
                number = null;
                View.SessionExpired();
                Calls.SessionExpired(error);
            }
            else if (error.Code == ErrorCode.UnknownWorld)
            {
                // One node may not have heard of a world that the others serve.
                Believe(error, isSure: false);
            }
            else if (error.Code == ErrorCode.Unauthenticated)
            {
                // One node's calendar may be wrong, and so take every pass for expired.
                if (!renewal.Begin(Now)) Believe(error, nodes.Denied(node));
            }
            else if (!error.IsTransient)
            {
                Close(error);
            }
        }

        /// <summary>
        /// Ends the client once every node has been tried. One that has been welcomed first waits for a
        /// long time, unless the nodes' word is sure.
        /// </summary>
        private void Believe(RepriseException error, bool isSure)
        {
            shutOutSince = shutOutSince ?? Now;
            var hasWaited = Identity == null || Now - shutOutSince >= Limits.WorldAwaited;
            if (!isSure && !hasWaited) return;
            // The last round of the nodes may be long, if some are silent. Earlier ones say nothing of now.
            lastRoundBegan = lastRoundBegan ?? Now;
            if (nodes.HaveAllFailed(1, lastRoundBegan.Value)) Close(error);
        }

        private void TendLink()
        {
            if (link != null) MindSilence();
            Token = renewal.Poll(Now) ?? Token;
            if (link != null || renewal.IsAwaited || Now < nodes.Next.RestsUntil) return;

            // Stalls do not count, so that a game that stops pumping to load a level loses nothing.
            if (Identity != null || Now - stalled < Limits.ConnectTimeout) Open(nodes.Next);
            else Close(Unavailable($"`{options.World}` is not served at {string.Join(", ", options.Nodes)}: {lastFailure}"));
        }

        private void MindSilence()
        {
            var isWaiting = Calls.AreWaiting || View.IsWaiting || Queries.AreWaiting;
            var alarm = watch.Poll(link.Phase == Phase.Welcomed && isWaiting, Now);
            if (alarm == Alarm.Ping && link.Phase != Phase.Opening)
            {
                watch.Time(Now);
                link.Socket.Send(Encode.Ping);
            }
            else if (alarm == Alarm.Leave)
            {
                Leave(Unavailable($"{link.Node.Url} went silent"), wasSilent: true);
                if (nodes.HaveAllFailed(watch.Stretch, Now)) watch.BeMorePatient();
            }
        }

        private void Open(Node node)
        {
            links++;
            link = new Link { Node = node, Socket = options.OpenSocket(node.SocketUrl(options.World)) };
            watch.Restart(nodes.MayBeCrowded(node, Now), Now);
        }

        private void Leave(RepriseException reason, bool wasSilent = false)
        {
            var left = link;
            lastFailure = reason.Message;
            DropLink();
            nodes.Failed(left.Node, wasSilent, reason.RetryAfterMs ?? 0, Now);
            if (left.Phase != Phase.Welcomed) return;
            nodes.BeginSearch(Now);
            Disconnected(reason);
        }

        private void DropLink()
        {
            link?.Socket.Close();
            link = null;
            View.LinkLost();
            View.MayVouch = false;
            Calls.LinkLost();
            Queries.LinkLost();
        }

        private static long NewNonce() => BitConverter.ToInt64(Guid.NewGuid().ToByteArray(), 8) & long.MaxValue;

        private static RepriseException Unavailable(string message) =>
            new RepriseException(ErrorCode.Unavailable, message);
    }
}
