// Calls, from when they are made until they are settled.
//
// A call keeps its sequence number at every attempt, and that is what makes it run at most once.
// The care is all in what may be said afterwards: "refused" promises that no attempt will ever run,
// including one that is still on its way through a node that the client has left.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary><c>InDoubt</c>: an attempt on an earlier link may have run, or may yet.</summary>
    internal enum Stage { Unsent, Sent, InDoubt }

    internal sealed class Invocation
    {
        public string Reducer;
        /// <summary>What the reducer took and returned when the arguments were packed.</summary>
        public string Signature;
        public byte[] Arguments;
        /// <summary>Why the arguments could not be packed, or null.</summary>
        public string Problem;
        /// <summary>When to stop trying.</summary>
        public double Deadline;
        public Action<Verdict<byte[]>> Settle;
        /// <summary>Packs its result as the bindings expect it.</summary>
        public Func<byte[], byte[]> TranslateResult = packed => packed;

        public long Sequence;
        public Stage Stage;
        /// <summary>Why a call in doubt is being withdrawn.</summary>
        public RepriseException Refusal;
        /// <summary>Once it has run: what the game will hear, and where the view must be by then.</summary>
        public Verdict<byte[]> Verdict;
        public long Position;
    }

    internal sealed class Calls
    {
        private readonly SortedDictionary<long, Invocation> unsettled = new SortedDictionary<long, Invocation>();
        /// <summary>When to send the current link each withdrawal that is not on its way.</summary>
        private readonly SortedDictionary<long, double> withdrawals = new SortedDictionary<long, double>();
        /// <summary>Those that have run, until the game may hear of them.</summary>
        private readonly SortedDictionary<long, Invocation> held = new SortedDictionary<long, Invocation>();
        /// <summary>No call up to here is held.</summary>
        private long released;
        private long newest;
        /// <summary>Every call up to here is settled.</summary>
        private long acknowledged;
        /// <summary>The current link has been sent every unsettled call up to here.</summary>
        private long sent;
        /// <summary>No call's deadline is earlier.</summary>
        private double firstDeadline = double.PositiveInfinity;

        public bool AreWaiting => unsettled.Count > 0;
        public bool AreHeld => held.Count > 0;
        public bool AreInDoubt => AreWaiting && unsettled[acknowledged + 1].Stage == Stage.InDoubt;

        public void Add(Invocation call)
        {
            var refusal = Refusal(call);
            if (refusal != null)
            {
                call.Settle(new Verdict<byte[]>(Outcome.Refused, refusal));
                return;
            }
            call.Sequence = ++newest;
            unsettled.Add(newest, call);
            firstDeadline = Math.Min(firstDeadline, call.Deadline);
        }

        private RepriseException Refusal(Invocation call)
        {
            if (call.Problem != null) return new RepriseException(ErrorCode.BadArguments, call.Problem);
            if (call.Arguments.Length > Limits.MaxArgumentBytes)
            {
                var message = $"a call's arguments may be {Limits.MaxArgumentBytes} bytes at most";
                return new RepriseException(ErrorCode.TooLarge, message);
            }
            if (unsettled.Count + held.Count < Limits.MaxQueuedCalls) return null;
            return new RepriseException(ErrorCode.Overloaded, "this client has too many calls unsettled");
        }

        /// <summary>Sends what is due: withdrawals, and calls in order as far as the window allows.</summary>
        public void Send(ISocket socket, Schema schema, double now)
        {
            if (withdrawals.Count > 0) SendWithdrawals(socket, now);
            sent = Math.Max(sent, acknowledged);
            while (sent < Math.Min(newest, acknowledged + Limits.MaxUnsettledCalls))
            {
                if (unsettled.TryGetValue(++sent, out var call)) Attempt(socket, schema, call);
            }
        }

        private void SendWithdrawals(ISocket socket, double now)
        {
            foreach (var due in withdrawals.Where(it => it.Value <= now).ToList())
            {
                withdrawals.Remove(due.Key);
                socket.Send(Encode.Withdraw(due.Key));
            }
        }

        private void Attempt(ISocket socket, Schema schema, Invocation call)
        {
            schema.Signatures.TryGetValue(call.Reducer, out var live);
            var keepsForm = call.Refusal == null && live != null && live != call.Signature && Adapter.Adapt(call, live);
            if (!keepsForm) call.Refusal = call.Refusal ?? schema.Misfit(call.Reducer, call.Signature);
            if (call.Refusal == null)
            {
                if (call.Stage == Stage.Unsent) call.Stage = Stage.Sent;
                var name = keepsForm ? Adapter.SignedName(call) : call.Reducer;
                socket.Send(Encode.Call(call.Sequence, acknowledged, name, call.Arguments));
            }
            else if (call.Stage == Stage.Unsent) GiveUp(call, call.Refusal);
            else socket.Send(Encode.Withdraw(call.Sequence));
        }

        /// <summary>Takes the answer to an attempt. If the call ran, its verdict waits to be released.</summary>
        public void Answered(long sequence, Answer answer, double now)
        {
            if (!unsettled.TryGetValue(sequence, out var call)) return;
            var verdict = VerdictOn(call, answer);
            if (verdict == null)
            {
                withdrawals[sequence] = call.Refusal == null ? now : now + answer.Error.Pause;
                call.Refusal = call.Refusal ?? answer.Error;
                return;
            }
            Remove(sequence);
            call.Verdict = verdict;
            call.Position = verdict.Position;
            if (answer.Kind == AnswerKind.Ran) held.Add(sequence, call);
            else call.Settle(verdict);
        }

        /// <summary>
        /// Gives out verdicts in the order of the calls, which is that of their positions, and only once
        /// the view shows their effects. After a change of node, replies can come in neither order.
        /// </summary>
        public void Release(View view)
        {
            for (; released < acknowledged; released++)
            {
                if (!held.TryGetValue(released + 1, out var call)) continue;
                if (!view.Reach(call.Position)) return;
                held.Remove(call.Sequence);
                call.Settle(call.Verdict);
            }
        }

        /// <summary>The positions of held verdicts need mean nothing to a new session.</summary>
        public void SessionBegan()
        {
            foreach (var call in held.Values) call.Position = 0;
        }

        /// <summary>Gives up on the calls that were sent. The rest go to the next session.</summary>
        public void SessionExpired(RepriseException error)
        {
            GiveUp(call => call.Stage != Stage.Unsent, error);
        }

        private static Verdict<byte[]> VerdictOn(Invocation call, Answer answer)
        {
            var error = answer.Error;
            if (answer.Kind == AnswerKind.Ran)
            {
                var outcome = error == null ? Outcome.Committed : Outcome.Failed;
                return new Verdict<byte[]>(outcome, error, answer.Position, answer.Value);
            }
            if (answer.Kind == AnswerKind.Refused && call.Stage != Stage.InDoubt)
            {
                return new Verdict<byte[]>(Outcome.Refused, error);
            }
            // Without the session's receipts, the node cannot speak for earlier attempts.
            if (error.Code == ErrorCode.SessionExpired) return new Verdict<byte[]>(Outcome.Unknown, error);
            if (answer.Kind == AnswerKind.Refused) return null;
            var reason = error.Code == ErrorCode.Superseded ? LostRefusal() : error;
            return new Verdict<byte[]>(Outcome.Refused, call.Refusal ?? reason);
        }

        /// <summary>
        /// A call that was never withdrawn is superseded only if a node refused it, the refusal was lost, and
        /// later calls went on. Sending it again would run it after them, so that is left to the game.
        /// </summary>
        private static RepriseException LostRefusal() =>
            new RepriseException(ErrorCode.Unavailable, "a node refused the call just before the connection broke");

        public void LinkLost()
        {
            sent = 0;
            withdrawals.Clear();
            foreach (var call in unsettled.Values.Where(it => it.Stage == Stage.Sent)) call.Stage = Stage.InDoubt;
        }

        /// <summary>Gives up on the calls whose deadlines have passed.</summary>
        public void Expire(double now, View view)
        {
            if (now < firstDeadline) return;
            var error = new RepriseException(ErrorCode.Unavailable, "the call's deadline passed");
            GiveUp(call => call.Deadline <= now, error);
            Release(view);
            foreach (var call in held.Values.Where(it => it.Deadline <= now).ToList())
            {
                held.Remove(call.Sequence);
                call.Settle(new Verdict<byte[]>(Outcome.Unknown, error));
            }
            var deadlines = unsettled.Values.Concat(held.Values).Select(it => it.Deadline);
            firstDeadline = deadlines.DefaultIfEmpty(double.PositiveInfinity).Min();
        }

        public void GiveUp(Func<Invocation, bool> isDoomed, RepriseException error)
        {
            foreach (var call in unsettled.Values.Where(isDoomed).ToList()) GiveUp(call, error);
        }

        private void GiveUp(Invocation call, RepriseException error)
        {
            Remove(call.Sequence);
            call.Settle(new Verdict<byte[]>(call.Stage == Stage.Unsent ? Outcome.Refused : Outcome.Unknown, error));
        }

        private void Remove(long sequence)
        {
            unsettled.Remove(sequence);
            withdrawals.Remove(sequence);
            while (acknowledged < newest && !unsettled.ContainsKey(acknowledged + 1)) acknowledged++;
        }
    }
}
