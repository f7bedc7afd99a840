// Making a match from a template, which is one HTTP request to any node.

using System;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Net;
using System.Text.RegularExpressions;
using System.Threading.Tasks;

namespace Reprise
{
    public static class Matches
    {
        /// <summary>Longer than a node takes to answer that it does not know.</summary>
        private const int RequestTimeoutMs = 7000;
        /// <summary>While no node can answer, all are asked again after each of these.</summary>
        private static readonly int[] PausesMs = { 100, 200, 400, 800, 1600, 3200 };
        private const string JsonString = @"""((?:[^""\\]|\\.)*)""";

        /// <summary>
        /// Makes a match from the template that the options name, unless it has one with this key. The options need a
        /// token. It gives the same options for the match, once that can be entered.
        /// </summary>
        public static Task<Options> Create(Options template, string key) => Exit.WaitsFor(Task.Run(async () =>
        {
            var random = new Random(Guid.NewGuid().GetHashCode());
            foreach (var pause in PausesMs)
            {
                var clock = Stopwatch.StartNew();
                try
                {
                    return AskEach(template, key);
                }
                catch (RepriseException error)
                {
                    var mayPass = error.Code == ErrorCode.Unavailable || error.Code == ErrorCode.Unknown;
                    if (!mayPass || clock.ElapsedMilliseconds >= RequestTimeoutMs) throw;
                }
                await Task.Delay(random.Next(pause / 2, pause));
            }
            return AskEach(template, key);
        }));

        private static Options AskEach(Options template, string key)
        {
            var last = new RepriseException(ErrorCode.Malformed, "give the URL of at least one node");
            foreach (var node in template.Nodes.OrderBy(_ => Guid.NewGuid()))
            {
                try
                {
                    return Read(Ask(node, template, key), node, template);
                }
                catch (RepriseException error) when (error.IsTransient)
                {
                    last = error;
                }
                catch (Exception error) when (error is WebException || error is IOException)
                {
                    last = new RepriseException(ErrorCode.Unavailable, $"{node} made no match: {error.Message}");
                }
            }
            throw last;
        }

        private static string Ask(string node, Options template, string key)
        {
            if (!Node.IsUrl(node))
                throw new RepriseException(ErrorCode.Malformed, $"`{node}` is not a node's URL, such as http://127.0.0.1:7001");
            var root = Regex.Replace(node, "^ws", "http").TrimEnd('/');
            var request = WebRequest.CreateHttp(
                $"{root}/v1/worlds/{Uri.EscapeDataString(template.World)}/matches/{Uri.EscapeDataString(key)}");
            request.Method = "PUT";
            request.ContentLength = 0;
            request.Timeout = request.ReadWriteTimeout = RequestTimeoutMs;
            request.AllowAutoRedirect = false;
            request.Proxy = null;
            if (!string.IsNullOrEmpty(template.Token)) request.Headers["Authorization"] = $"Bearer {template.Token}";
            using (var response = Send(request))
            using (var reader = new StreamReader(response.GetResponseStream()))
                return reader.ReadToEnd();
        }

        private static WebResponse Send(WebRequest request)
        {
            try
            {
                return request.GetResponse();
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
            return new Options(name, Entrances(template, node, Field(answer, "urls")))
            {
                Token = template.Token,
                Discover = template.Discover,
                Compress = template.Compress,
                PingAfterMs = template.PingAfterMs,
                LeaveAfterMs = template.LeaveAfterMs,
                IdleMs = template.IdleMs,
                OpenSocket = template.OpenSocket,
            };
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
