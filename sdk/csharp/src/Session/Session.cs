// A client's session, carried from one link to the next: saying hello, being welcomed, reading
// its messages and leaving it.

using System;
using System.Collections.Generic;

namespace Reprise
{
    internal sealed class Session
    {
        public readonly Calls Calls = new Calls();
        public readonly Queries Queries = new Queries();
        public readonly View View;
        public Action<string> Connected;
        public Action<RepriseException> Disconnected;
        /// <summary>Takes how soon the client will ask again, and says whether the game is listening.</summary>
        public Func<RepriseException, double, bool> Waiting;
        public Action<RepriseException> Closed;

        private readonly Surroundings surroundings;
        private readonly Options options;
        private readonly Callbacks callbacks;
        private readonly Nodes nodes;
        private readonly Watch watch;
        private readonly Renewal renewal;
        private readonly Search search;
        /// <summary>The one on which the client last said hello, unless it has left that.</summary>
        private Link link;
        /// <summary>How many links have had a hello. Each one's number among those is its attachment to the session.</summary>
        private int hellos;
        private double pumpedAt;
        /// <summary>When to stop looking for the first welcome.</summary>
        private double giveUpAt = Limits.ConnectTimeout;
        /// <summary>Claims a new session, until the client knows that session's number.</summary>
        private long nonce = NewNonce();
        private long? number;
        /// <summary>When a node first denied the world or the token, if none has welcomed the client since.</summary>
        private double? shutOutSince;
        /// <summary>When it was first ready to believe them.</summary>
        private double? lastRoundBegan;
        /// <summary>The newest that a node has sent. The cache's follows once the view is restored.</summary>
        private Schema schema;
        /// <summary>Whether the last node to accept a view spoke minor version 3.</summary>
        private bool hasNewerView;
        /// <summary>Why the client has stopped for good, if it has.</summary>
        private RepriseException ended;
        /// <summary>Why the last link was left.</summary>
        private string lastFailure = "no node answered";

        public Session(Options options, Cache cache, Callbacks callbacks, Surroundings surroundings)
        {
            this.surroundings = surroundings;
            this.options = options;
            this.callbacks = callbacks;
            nodes = new Nodes(options.Nodes, surroundings.Lot);
            watch = new Watch(options);
            Clock = new WorldClock(() => Now, () => watch.RoundTrip);
            search = new Search(nodes, watch, Open);
            renewal = new Renewal(options.RefreshToken);
            View = new View(cache, surroundings.RefreshSpread);
            Token = string.IsNullOrEmpty(options.Token) ? null : options.Token;
        }

        public Identity? Identity { get; private set; }
        public string Token { get; private set; }
        public Schema Schema => schema;
        public string Node => link?.Phase == Phase.Welcomed ? link.Node.Url : null;

        public WorldClock Clock { get; }

        /// <summary>Milliseconds since the first pump.</summary>
        public double Now => surroundings.Now;

        public void Pump()
        {
            surroundings.StartClock();
            // Stalls do not count, so that a game that stops pumping to load a level loses nothing.
            giveUpAt += Math.Max(Now - pumpedAt - Limits.Stall, 0);
            pumpedAt = Now;
            if (link != null) Hear(link);
            if (search.Attempts.Count > 0) Array.ForEach(search.Attempts.ToArray(), HearAttempt);
            if (ended != null)
            {
                GiveUpAll();
                return;
            }
            Calls.Expire(Now, View);
            SendRequests();
            Calls.Release(View);
            if (link != null) MindSilence();
            TendAttempts();
            AskEarly();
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
            search.Stop();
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
                Slice plain;
                try { plain = heard.Decompressor.Expand(frame.Value); }
                catch (RepriseException error) { Close(error); return; }
                Read(heard, new Reader(plain));
            }
            if (link == heard && state == SocketState.Closed) Leave(Unavailable(heard.DescribeFailure()), Failure.Broken);
        }

        private void HearAttempt(Link attempt)
        {
            if (!search.Attempts.Contains(attempt)) return;
            var state = attempt.Socket.State;
            if (state == SocketState.Open && attempt.Phase == Phase.Opening)
            {
                attempt.Phase = Phase.Open;
                attempt.OpenedAt = Now;
                nodes.Reached(attempt.Node);
                if (link == null)
                {
                    MoveTo(attempt);
                    Hear(attempt);
                    return;
                }
            }

            RepriseException refusal;
            var failure = attempt.ReadStanding(out refusal);
            if (failure == Failure.None && state != SocketState.Closed) return;
            lastFailure = attempt.DescribeFailure();
            search.GiveUp(attempt, refusal == null ? Failure.Broken : failure, refusal, Now);
            if (refusal != null) Refused(refusal);
        }

        /// <summary>Tells the game if a refusal at the door means a wait outside.</summary>
        private void Refused(RepriseException reason)
        {
            lastFailure = reason.Message;
            if (reason.Code != ErrorCode.Overloaded || link != null) return;
            var sockets = search.SocketsBeside(null);
            var next = nodes.Next(sockets);
            var retryIn = next == null ? 0 : Math.Max(nodes.Due(next, sockets) - Now, 0);
            if (Waiting(reason, retryIn)) giveUpAt = Now + retryIn + Limits.ConnectTimeout;
        }

        /// <summary>Gives up the link for this socket, and says hello on it.</summary>
        private void MoveTo(Link attempt)
        {
            var isInvited = search.IsInvited(attempt);
            if (link != null && !search.HasReasonToMove(link, attempt)) watch.BeMorePatient(Now);
            search.Take(attempt, Now);
            var failure = search.HeldSince(link).HasValue ? Failure.Refused : Failure.Silent;
            if (link != null && isInvited) Leave(Unavailable($"moving to {attempt.Node.Url}, which has more room"), Failure.None);
            else if (link?.CutOffAt != null) Leave(Unavailable($"{link.Node.Url} is cut off from the world"), failure);
            else if (link != null) Leave(Unavailable($"{link.Node.Url} went silent"), Failure.Silent);

            link = attempt;
            link.Phase = Phase.Greeted;
            link.BytesReceived = link.Socket.BytesReceived;
            Clock.LinkBegan();
            watch.Restart(link.OpenedAt - link.DialledAt, Now);
            link.Socket.Send(Encode.Hello(Token, nonce, number, ++hellos));
            UseMinor3();
        }

        /// <summary>Once the hello is out and the node has sent <c>Speaks</c>, in either order.</summary>
        private void UseMinor3()
        {
            if (link.Speaks != null) View.MayVouch = true;
            if (link.Speaks?.MayCompress == true && options.Compress) link.Socket.Send(Encode.Compress);
            if (link.Speaks != null && options.Timestamps) link.Socket.Send(Encode.Timestamps);
        }

        /// <summary>The view is asked for behind the hello, which saves a round trip.</summary>
        private void AskEarly()
        {
            if (link?.Phase != Phase.Greeted || link.Speaks == null) return;
            View.SendEarly(link.Socket, schema, Limits.MaxEarlyBytes - (Token?.Length ?? 0), Now);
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
                case NodeMessage.Pong: break;
                case NodeMessage.Closing: TurnedAway(Result.ReadError(reader)); break;
                case NodeMessage.Nodes: ToldOfNodes(reader.List(it => it.String())); break;
                case NodeMessage.Upgraded: Upgraded(Upgrade.Read(reader)); break;
                case NodeMessage.Sampled: View.Sampled(reader.Int(), reader.Long(), reader.Sized()); break;
                case NodeMessage.Spoilt: View.Spoilt.Named = reader.Int(); break;
                case NodeMessage.TakesHashes: View.MayVouch = true; break;
                case NodeMessage.Kept: View.Kept = Kept.Read(reader); break;
                case NodeMessage.Speaks: link.Speaks = Speaks.Read(reader); UseMinor3(); break;
                case NodeMessage.Probed: ProbeAnswered(Probed.Read(reader)); break;
                case NodeMessage.Time: Clock.Stepped(reader.Long()); break;
                case NodeMessage.CutOff: link.CutOffAt = reader.Bool() ? link.CutOffAt ?? Now : (double?)null; break;
                case NodeMessage.Standing: Standing.Read(reader); break;
                default: throw RepriseException.Malformed("a message is of an unknown kind");
            }
        }

        private void ProbeAnswered(Probed answer)
        {
            watch.Probed(answer.Number, Now);
            Clock.Probed(answer.Time);
        }

        private void Welcomed(Welcome welcome)
        {
            if (link.Phase != Phase.Greeted) throw RepriseException.Malformed("a welcome came out of turn");
            schema = welcome.Schema;
            if (View.HasResumedInVain(schema))
            {
                DropLink();
                return;
            }
            View.Welcomed(welcome.Schema, welcome.Position, Now);
            link.Phase = Phase.Welcomed;
            if (link.Speaks == null) Clock.ForgetUpdateTime();
            nodes.Welcomed(link.Node, welcome.Nodes);
            if (number == null) Calls.SessionBegan();
            if (number == null) Clock.SessionBegan();
            number = welcome.Session;
            Identity = welcome.Identity;
            shutOutSince = lastRoundBegan = null;
            renewal.Welcomed();
            Token = welcome.Token ?? Token;
            if (options.Discover) nodes.Learn(welcome.Nodes);
            search.CloseAll();
            Connected(link.Node.Url);
        }

        /// <summary>
        /// A view that cannot be restored must not keep the game waiting without a word, nor keep rows that
        /// are overdue to be replaced.
        /// </summary>
        private void Subscribed(long request, Result<Swap> result)
        {
            var hasTime = !View.IsLive && !(Now >= View.RefusedSince + Limits.RefusedBeforeLosing);
            if (result.Error == null) hasNewerView = link.Speaks != null;
            // An older node may not know a query that a newer one has accepted, so its refusal is not the last word at first.
            else if (hasNewerView && link.Speaks == null && hasTime && result.Error.Code == ErrorCode.BadQuery)
                result.Error = new RepriseException(ErrorCode.Unavailable, $"this node may be too old for the view: {result.Error.Message}", Limits.OlderNodePause);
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
            if (link.Phase == Phase.Welcomed && node != null && node.Url != link.Node.Url) search.Invite(node, Now);
        }

        private void TurnedAway(RepriseException error)
        {
            var node = link.Node;
            var wasInside = link.Phase == Phase.Welcomed;
            Leave(error);
            if (!wasInside) Refused(error);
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
            if (nodes.HaveAllFailed(lastRoundBegan.Value)) Close(error);
        }

        private void TendAttempts()
        {
            Token = renewal.Poll(Now) ?? Token;
            if (renewal.IsAwaited)
            {
                search.Stop();
            }
            else if (Identity == null && link == null && Now >= giveUpAt)
            {
                Close(Unavailable($"`{options.World}` is not served at {string.Join(", ", options.Nodes)}: {lastFailure}"));
            }
            else
            {
                var attempt = search.Tend(link, Now);
                if (attempt != null) MoveTo(attempt);
            }
        }

        private void MindSilence()
        {
            var awaitsMuch = View.IsWaiting || Queries.AreWaiting;
            var isOwed = link.Phase != Phase.Welcomed || awaitsMuch || Calls.AreWaiting;
            watch.SetOwed(isOwed, awaitsMuch || !View.IsLive || Calls.AreInDoubt, Now);
            watch.IsCutOff = link.CutOffAt.HasValue;
            var alarm = watch.Poll(Now);
            if (alarm == Alarm.Ping)
            {
                link.Socket.Send(watch.Ping(link.Speaks != null, Now));
            }
            else if (alarm == Alarm.Leave)
            {
                watch.BeMorePatient(Now);
                Leave(Unavailable($"{link.Node.Url} went silent"), Failure.Silent);
                nodes.EndDoubt(Now);
            }
        }

        private Link Open(Node node) => new Link
        {
            Node = node,
            DialledAt = Now,
            Socket = options.OpenSocket(node.SocketUrl(options.World)),
        };

        private void Leave(RepriseException reason, Failure failure = Failure.Refused)
        {
            var left = link;
            lastFailure = reason.Message;
            DropLink();
            nodes.BeginSearch(Now);
            if (failure != Failure.None) nodes.Failed(left.Node, failure, reason, Now);
            if (left.Phase == Phase.Welcomed) Disconnected(reason);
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
