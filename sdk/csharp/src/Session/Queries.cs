// One-off queries. They change nothing, so a new link simply repeats those that are unanswered.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;

namespace Reprise
{
    internal sealed class Question
    {
        public string Sql;
        public Freshness Freshness;
        public Action<Result<PackedRows>> Answer;
    }

    internal sealed class Queries
    {
        private readonly SortedDictionary<long, Question> unanswered = new SortedDictionary<long, Question>();
        private long newest;
        /// <summary>The current link has been sent all of them up to here.</summary>
        private long sent;

        public bool AreWaiting => unanswered.Count > 0;

        /// <summary>A frame that is too large would cost the link, and then the next one.</summary>
        public static RepriseException Refusal(IEnumerable<string> queries, int waiting)
        {
            if (queries.Any(Writer.IsBroken))
            {
                return new RepriseException(ErrorCode.BadQuery, "a query has half of a surrogate pair");
            }
            if (queries.Any(sql => Encoding.UTF8.GetByteCount(sql) > Limits.MaxSqlBytes))
            {
                return new RepriseException(ErrorCode.TooLarge, $"a query may be {Limits.MaxSqlBytes} bytes at most");
            }
            if (waiting < Limits.MaxQueuedRequests) return null;
            return new RepriseException(ErrorCode.Overloaded, "this client has too many requests waiting");
        }

        public void Add(Question question)
        {
            var refusal = Refusal(new[] { question.Sql }, unanswered.Count);
            if (refusal == null) unanswered.Add(++newest, question);
            else question.Answer(new Result<PackedRows> { Error = refusal });
        }

        public void Send(ISocket socket)
        {
            if (sent == newest) return;
            foreach (var asked in unanswered.Take(Limits.MaxQueriesInFlight).Where(it => it.Key > sent))
            {
                sent = asked.Key;
                socket.Send(Encode.Query(sent, asked.Value.Sql, asked.Value.Freshness));
            }
        }

        public void Answered(long request, Result<PackedRows> result)
        {
            if (!unanswered.TryGetValue(request, out var question)) return;
            unanswered.Remove(request);
            question.Answer(result);
        }

        public void LinkLost() => sent = 0;

        public void GiveUpAll(RepriseException error)
        {
            var result = new Result<PackedRows> { Error = error };
            foreach (var request in unanswered.Keys.ToList()) Answered(request, result);
        }
    }
}
