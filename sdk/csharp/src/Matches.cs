// Making a match from a template, which is one HTTP request to any node.
//
// A machine that is gone looks like a busy one, and a second request would only add to a busy cluster's work. So it
// is a cheap probe that is sent to one node after another, and the first to answer that is asked.
// It is probed again while the request waits, and if it has fallen silent the search goes on beside that.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Net;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;

namespace Reprise
{
    public static class Matches
    {
        /// <summary>Longer than a node takes to answer that it does not know.</summary>
        private const int RequestTimeoutMs = 7000;
        /// <summary>While no node can answer, all are asked again after each of these...</summary>
        private static readonly int[] PausesMs = { 100, 200, 400, 800, 1600, 3200 };
        /// <summary>...unless it has taken this long.</summary>
        private const int RepeatedForMs = 10000;
        /// <summary>A node that has promptly made a match is asked first, and without a probe, for so long. Its connection is still open.</summary>
        private const int FavouredForMs = 4000;
        private const string JsonString = @"""((?:[^""\\]|\\.)*)""";

        /// <summary>
        /// Makes a match from the template that the options name, unless it has one with this key. The options need a
        /// token. It gives the same options for the match, once that can be entered.
        /// </summary>
        public static Task<Options> Create(Options template, string key) => Exit.WaitsFor(Task.Run(async () =>
        {
            var random = new Random(Guid.NewGuid().GetHashCode());
            using (var search = new Search(template, key))
            {
                foreach (var pause in PausesMs)
                {
                    try
                    {
                        return await search.AskEach();
                    }
                    catch (RepriseException error)
                    {
                        var mayPass = error.Code == ErrorCode.Unavailable || error.Code == ErrorCode.Unknown;
                        if (!mayPass || search.Clock.ElapsedMilliseconds >= RepeatedForMs) throw;
                    }
                    await Task.Delay(random.Next(pause / 2, pause));
                }
                return await search.AskEach();
            }
        }));

        private sealed class Search : IDisposable
        {
            /// <summary>The last node to have made a match promptly, and the time since.</summary>
            private static volatile Tuple<string, Stopwatch> favourite;

            public readonly Stopwatch Clock = Stopwatch.StartNew();

            private readonly Options template;
            private readonly string path;
            private readonly CancellationTokenSource stop = new CancellationTokenSource();
            /// <summary>Those that are out, and the requests to nodes that have fallen silent.</summary>
            private readonly List<Probe> probes = new List<Probe>();
            /// <summary>The nodes that have none.</summary>
            private readonly List<string> idle;
            /// <summary>Whether the search may yet go on beside a request. It does so once, since every node may only be slow.</summary>
            private bool mayMoveOn;

            public Search(Options template, string key)
            {
                var wrong = template.Nodes.FirstOrDefault(url => !Node.IsUrl(url));
                if (wrong != null)
                    throw new RepriseException(ErrorCode.Malformed, $"`{wrong}` is not a node's URL, such as http://127.0.0.1:7001");
                this.template = template;
                mayMoveOn = template.Nodes.Count > 1;
                path = $"v1/worlds/{Uri.EscapeDataString(template.World)}/matches/{Uri.EscapeDataString(key)}";
                idle = template.Nodes.OrderBy(_ => Guid.NewGuid()).ToList();
            }

            /// <summary>Asks each node that answers a probe. It waits for silent ones only if there are no others.</summary>
            public async Task<Options> AskEach()
            {
                RepriseException last = null;
                var latest = favourite;
                var favoured = latest?.Item2.ElapsedMilliseconds < FavouredForMs ? latest.Item1 : null;
                var untried = new Queue<string>(idle.OrderBy(it => it != favoured));
                idle.Clear();
                for (var unanswered = 0; untried.Count + probes.Count > 0;)
                {
                    if (untried.Count > 0)
                    {
                        // A lone node needs no probe, since there is no other to ask.
                        probes.Add(template.Nodes.Count > 1 && untried.Peek() != favoured ? Probe.Of(untried.Dequeue()) : new Probe { Node = untried.Dequeue() });
                        unanswered++;
                    }
                    var wait = unanswered < Limits.MaxUnanswered ? Limits.FirstOpeningWait : Math.Min(Clock.ElapsedMilliseconds, RequestTimeoutMs);
                    var late = Task.Delay(untried.Count + idle.Count > 0 ? (int)wait : Timeout.Infinite, stop.Token);
                    var probe = await Task.WhenAny(probes.Select(it => it.Ended).Concat(new[] { late }));
                    if (probe == late && untried.Count == 0) break;
                    if (probe == late) continue;

                    var place = probes.FindIndex(it => it.Ended == probe);
                    var node = probes[place].Node;
                    var request = probes[place].Request;
                    probes.RemoveAt(place);
                    try
                    {
                        await probe;
                        if (request != null) return await request;
                        request = Ask(node);
                        if (await Outlasts(node, request)) return await request;
                        probes.Add(new Probe { Node = node, Ended = request, Request = request });
                        mayMoveOn = false;
                    }
                    catch (RepriseException error) when (error.IsTransient)
                    {
                        last = error;
                        idle.Add(node);
                        unanswered = 0;
                    }
                }
                throw last;
            }

            private async Task<Options> Ask(string node)
            {
                var time = Stopwatch.StartNew();
                var isMade = false;
                try
                {
                    // Looking up a name may block.
                    var answer = await Exit.WaitsFor(Task.Run(() => Send(node, "PUT", path, template.Token, stop.Token)));
                    var match = Read(answer, node, template);
                    isMade = true;
                    return match;
                }
                finally
                {
                    if (isMade && time.ElapsedMilliseconds < Limits.FirstOpeningWait) favourite = Tuple.Create(node, Stopwatch.StartNew());
                    else if (favourite?.Item1 == node) favourite = null;
                }
            }

            /// <summary>Whether the node answers probes until the request has ended.</summary>
            private async Task<bool> Outlasts(string node, Task request)
            {
                var wait = mayMoveOn ? (int)Limits.FirstOpeningWait : Timeout.Infinite;
                while (await Task.WhenAny(request, Task.Delay(wait, stop.Token)) != request)
                {
                    if (favourite?.Item1 == node) favourite = null;
                    var probe = Probe.Of(node);
                    await Task.WhenAny(request, probe.Ended, Task.Delay(wait, stop.Token));
                    var hasAnswered = probe.Ended.Status == TaskStatus.RanToCompletion;
                    probe.Release();
                    if (!hasAnswered) return request.IsCompleted;
                }
                return true;
            }

            public void Dispose()
            {
                stop.Cancel();
                foreach (var probe in probes) probe.Release();
            }
        }

        /// <summary>Finds out whether a node is silent. It asks for its root, since that does not count against an address's arrivals.</summary>
        private sealed class Probe
        {
            /// <summary>All the matches that are being made share one probe of a node, so that a stall adds no work for each.</summary>
            private static readonly Dictionary<string, Probe> Shared = new Dictionary<string, Probe>();

            public string Node;
            public Task Ended = Task.FromResult(true);
            /// <summary>Set if this is no probe, but a request that is awaited like one.</summary>
            public Task<Options> Request;

            private readonly CancellationTokenSource stop = new CancellationTokenSource();
            private int users;

            /// <summary>It must be released, unless it has ended.</summary>
            public static Probe Of(string node)
            {
                lock (Shared)
                {
                    if (!Shared.TryGetValue(node, out var probe) || probe.Ended.IsCompleted)
                    {
                        var fresh = Shared[node] = probe = new Probe { Node = node };
                        // Looking up a name may block.
                        fresh.Ended = Exit.WaitsFor(Task.Run(() => Send(node, "GET", "", null, fresh.stop.Token)));
                    }
                    probe.users++;
                    return probe;
                }
            }

            /// <summary>One that no one waits for would hold up the process's exit.</summary>
            public void Release()
            {
                lock (Shared)
                {
                    if (--users > 0 || Ended.IsCompleted || Request != null) return;
                    Shared.Remove(Node);
                }
                stop.Cancel();
            }
        }

        private static async Task<string> Send(string node, string method, string route, string token, CancellationToken stop)
        {
            var request = WebRequest.CreateHttp($"{Regex.Replace(node, "^ws", "http").TrimEnd('/')}/{route}");
            request.Method = method;
            if (method == "PUT") request.ContentLength = 0;
            request.AllowAutoRedirect = false;
            request.Proxy = null;
            if (!string.IsNullOrEmpty(token)) request.Headers["Authorization"] = $"Bearer {token}";
            using (var limit = CancellationTokenSource.CreateLinkedTokenSource(stop))
            using (limit.Token.Register(request.Abort))
            {
                limit.CancelAfter(RequestTimeoutMs);
                try
                {
                    using (var response = await ResponseTo(request))
                    using (var reader = new StreamReader(response.GetResponseStream()))
                        return await reader.ReadToEndAsync();
                }
                catch (Exception error) when (error is WebException || error is IOException || limit.IsCancellationRequested)
                {
                    var problem = limit.IsCancellationRequested ? "it did not answer" : error.Message;
                    throw new RepriseException(ErrorCode.Unavailable, $"{node} made no match: {problem}");
                }
            }
        }

        private static async Task<WebResponse> ResponseTo(WebRequest request)
        {
            try
            {
                return await request.GetResponseAsync();
            }
            catch (WebException refusal) when (refusal.Response != null)
            {
                return refusal.Response;
            }
        }

        private static Options Read(string answer, string node, Options template)
        {
            var name = Field(answer, "name").FirstOrDefault();
            if (name == null)
            {
                var spelling = Field(answer, "code").FirstOrDefault()?.Replace("_", "");
                var code = Enum.TryParse(spelling, true, out ErrorCode known) ? known : ErrorCode.Unavailable;
                throw new RepriseException(code, Field(answer, "message").FirstOrDefault() ?? "the node made no match");
            }
            return template.For(name, Entrances(template, node, Field(answer, "urls")));
        }

        /// <summary>If no given URL is that of a node with the match, they may be proxies, and the nodes' own out of reach.</summary>
        private static string[] Entrances(Options given, string answered, string[] serving)
        {
            if (given.Discover && given.Nodes.Any(serving.Contains)) return serving;
            return given.Discover && given.Nodes.Count > 1 ? serving.Concat(new[] { answered }).ToArray() : given.Nodes.ToArray();
        }

        /// <summary>A field's string, or its list of them. .NET Standard has no reader of JSON that Unity keeps.</summary>
        private static string[] Field(string json, string name) =>
            Regex.Match(json, $@"""{name}"":(?:{JsonString}|\[(?:{JsonString},?)*\])").Groups.Cast<Group>().Skip(1)
                .SelectMany(it => it.Captures.Cast<Capture>()).Select(it => Regex.Unescape(it.Value)).ToArray();
    }
}
