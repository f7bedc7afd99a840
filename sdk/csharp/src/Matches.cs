// Making a match from a template, which is one HTTP request to any node.
//
// A machine that is gone looks like a busy one, and a second request would only add to a busy cluster's work. So it
// is a cheap probe that is sent to one node after another, and the first to answer that is asked.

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
            public readonly Stopwatch Clock = Stopwatch.StartNew();

            private readonly Options template;
            private readonly string path;
            private readonly CancellationTokenSource stop = new CancellationTokenSource();
            /// <summary>Those that are out.</summary>
            private readonly List<Probe> probes = new List<Probe>();
            /// <summary>The nodes that have none.</summary>
            private readonly List<string> idle;

            public Search(Options template, string key)
            {
                var wrong = template.Nodes.FirstOrDefault(url => !Node.IsUrl(url));
                if (wrong != null)
                    throw new RepriseException(ErrorCode.Malformed, $"`{wrong}` is not a node's URL, such as http://127.0.0.1:7001");
                this.template = template;
                path = $"v1/worlds/{Uri.EscapeDataString(template.World)}/matches/{Uri.EscapeDataString(key)}";
                idle = template.Nodes.OrderBy(_ => Guid.NewGuid()).ToList();
            }

            /// <summary>Asks each node that answers a probe. It waits for silent ones only if there are no others.</summary>
            public async Task<Options> AskEach()
            {
                RepriseException last = null;
                var untried = new Queue<string>(idle);
                idle.Clear();
                for (var unanswered = 0; untried.Count + probes.Count > 0;)
                {
                    if (untried.Count > 0)
                    {
                        // A lone node needs no probe, since there is no other to ask.
                        probes.Add(template.Nodes.Count > 1 ? Probe.Of(untried.Dequeue()) : new Probe { Node = untried.Dequeue() });
                        unanswered++;
                    }
                    var wait = unanswered < Limits.MaxUnanswered ? Limits.FirstOpeningWait : Math.Min(Clock.ElapsedMilliseconds, RequestTimeoutMs);
                    var late = Task.Delay(untried.Count + idle.Count > 0 ? (int)wait : Timeout.Infinite, stop.Token);
                    var probe = await Task.WhenAny(probes.Select(it => it.Ended).Concat(new[] { late }));
                    if (probe == late && untried.Count == 0) break;
                    if (probe == late) continue;

                    var place = probes.FindIndex(it => it.Ended == probe);
                    var node = probes[place].Node;
                    probes.RemoveAt(place);
                    idle.Add(node);
                    unanswered = 0;
                    try
                    {
                        await probe;
                        return Read(await Send(node, "PUT", path, template.Token, stop.Token), node, template);
                    }
                    catch (RepriseException error) when (error.IsTransient)
                    {
                        last = error;
                    }
                }
                throw last;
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
                    if (--users > 0 || Ended.IsCompleted) return;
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
