// Opening a WebSocket.
//
// Mono's ClientWebSocket leaves Nagle's algorithm on and has no way to turn it off, so a call would wait for
// the acknowledgement of the one before. There the client opens the stream itself, and Mono frames the messages.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Net.WebSockets;
using System.Security.Cryptography;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Reprise
{
    internal static class Dialling
    {
        /// <summary>How long an address has to itself before the next is tried beside it, as in RFC 8305.</summary>
        private const int HeadStartMs = 250;
        private const int MaxAnswerBytes = 16 << 10;
        private const int BufferBytes = 16 << 10;
        private const string AcceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

        public static readonly bool IsMono = Type.GetType("Mono.Runtime") != null;

        public static async Task<WebSocket> Open(Uri url, CancellationToken stop)
        {
            if (!IsMono) return await OpenUsually(url, stop);
            var socket = await Connect(url, stop);
            try
            {
                using (stop.Register(socket.Dispose))
                {
                    Stream stream = new NetworkStream(socket, ownsSocket: true);
                    if (url.Scheme == "wss")
                    {
                        var secured = new SslStream(stream);
                        await secured.AuthenticateAsClientAsync(url.DnsSafeHost);
                        stream = secured;
                    }
                    await Upgrade(stream, url);
                    return WebSocket.CreateClientWebSocket(stream, null, BufferBytes, BufferBytes,
                        Timeout.InfiniteTimeSpan, false, WebSocket.CreateClientBuffer(BufferBytes, BufferBytes));
                }
            }
            catch
            {
                socket.Dispose();
                throw;
            }
        }

        private static async Task<WebSocket> OpenUsually(Uri url, CancellationToken stop)
        {
            var socket = new ClientWebSocket();
            try
            {
                await socket.ConnectAsync(url, stop);
                return socket;
            }
            catch
            {
                socket.Dispose();
                throw;
            }
        }

        /// <summary>To whichever of the host's addresses answers first.</summary>
        private static async Task<Socket> Connect(Uri url, CancellationToken stop)
        {
            var untried = new Queue<IPAddress>(await Dns.GetHostAddressesAsync(url.DnsSafeHost));
            var attempts = new List<Task<Socket>>();
            using (var rest = CancellationTokenSource.CreateLinkedTokenSource(stop))
            {
                while (untried.Count + attempts.Count > 0)
                {
                    if (untried.Count > 0) attempts.Add(TryAddress(untried.Dequeue(), url.Port, rest.Token));
                    var ended = Task.WhenAny(attempts);
                    if (untried.Count > 0 && await Task.WhenAny(ended, Task.Delay(HeadStartMs)) != ended) continue;
                    attempts.Remove(await ended);
                    if (ended.Result.Result == null) continue;

                    rest.Cancel();
                    foreach (var other in await Task.WhenAll(attempts)) other?.Dispose();
                    return ended.Result.Result;
                }
            }
            throw new IOException($"no address of {url.Host} answers");
        }

        /// <summary>Gives null if it fails.</summary>
        private static async Task<Socket> TryAddress(IPAddress address, int port, CancellationToken stop)
        {
            Socket socket = null;
            try
            {
                socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                var connected = Task.Factory.FromAsync(socket.BeginConnect, socket.EndConnect, address, port, null);
                var stopped = new TaskCompletionSource<bool>();
                using (stop.Register(() => stopped.TrySetResult(true))) await await Task.WhenAny(connected, stopped.Task);
                stop.ThrowIfCancellationRequested();
                return socket;
            }
            catch (Exception error) when (error is SocketException || error is OperationCanceledException)
            {
                socket?.Dispose();
                return null;
            }
        }

        /// <summary>It reads a byte at a time, since the node's first frame follows its answer at once.</summary>
        private static async Task Upgrade(Stream stream, Uri url)
        {
            var key = Convert.ToBase64String(Guid.NewGuid().ToByteArray());
            var request = Encoding.ASCII.GetBytes($"GET {url.PathAndQuery} HTTP/1.1\r\nHost: {url.Authority}\r\n"
                + $"Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n");
            await stream.WriteAsync(request, 0, request.Length);

            var answer = "";
            for (var next = new byte[1]; !answer.EndsWith("\r\n\r\n", StringComparison.Ordinal); answer += (char)next[0])
            {
                if (answer.Length == MaxAnswerBytes || await stream.ReadAsync(next, 0, 1) == 0) throw new IOException("the upgrade has no answer");
            }
            using (var hash = SHA1.Create())
            {
                var proof = Convert.ToBase64String(hash.ComputeHash(Encoding.ASCII.GetBytes(key + AcceptSuffix)));
                if (answer.Split(' ').ElementAtOrDefault(1) != "101" || !answer.Contains(proof)) throw new IOException("the upgrade was refused");
            }
        }
    }
}
