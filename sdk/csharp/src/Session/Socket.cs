// One WebSocket to one node. This is the only part of the client that leaves the game's thread.

using System;
using System.Collections.Concurrent;
using System.IO;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Reprise
{
    public enum SocketState { Opening, Open, Closed }

    /// <summary>A WebSocket that is polled from the game's thread. No member may block or throw.</summary>
    public interface ISocket
    {
        /// <summary>Frames that came before it closed can still be received.</summary>
        SocketState State { get; }

        /// <summary>How many bytes have arrived, counting those of unfinished frames.</summary>
        long BytesReceived { get; }

        /// <summary>Sends a message in a binary frame, which it may share up to a size of 1 MiB.</summary>
        void Send(byte[] message);

        /// <summary>The next whole frame, or null if there is none yet.</summary>
        byte[] Receive();

        /// <summary>Closes it, after trying briefly to send what is waiting.</summary>
        void Close();
    }

    internal sealed class BackgroundSocket : ISocket
    {
        private readonly ConcurrentQueue<byte[]> incoming = new ConcurrentQueue<byte[]>();
        private readonly SemaphoreSlim room = new SemaphoreSlim(Limits.MaxQueuedFrames);
        /// <summary>A null ends it.</summary>
        private readonly ConcurrentQueue<byte[]> outgoing = new ConcurrentQueue<byte[]>();
        private readonly SemaphoreSlim sendable = new SemaphoreSlim(0);
        private readonly CancellationTokenSource stop = new CancellationTokenSource();
        private readonly Task running;
        private volatile SocketState state;
        private long bytesReceived;

        public BackgroundSocket(Uri url) { running = Task.Run(() => Run(url)); }

        public SocketState State => state;
        public long BytesReceived => Interlocked.Read(ref bytesReceived);

        public void Send(byte[] message)
        {
            outgoing.Enqueue(message);
            sendable.Release();
        }

        public byte[] Receive()
        {
            if (!incoming.TryDequeue(out var frame)) return null;
            if (!Pieces.IsEarlier(frame)) room.Release();
            return frame;
        }

        public void Close()
        {
            Send(null);
            stop.CancelAfter(Limits.Linger);
            Exit.WaitsFor(running);
        }

        private async Task Run(Uri url)
        {
            var opening = Dialling.Open(url, stop.Token);
            if (await Succeeds(opening))
            {
                using (var socket = opening.Result)
                {
                    state = SocketState.Open;
                    // A failed write does not end the reading: the node's last words may say why.
                    var writing = Succeeds(Write(socket));
                    await Succeeds(Read(socket));
                    state = SocketState.Closed;
                    await writing;
                }
            }
            state = SocketState.Closed;
        }

        /// <summary>However a socket fails, the remedy is another node.</summary>
        private static Task<bool> Succeeds(Task task) =>
            task.ContinueWith(done => done.Exception == null && !done.IsCanceled, TaskScheduler.Default);

        private async Task Read(WebSocket socket)
        {
            var buffer = new ArraySegment<byte>(new byte[16 << 10]);
            var frame = new MemoryStream();
            for (var frameBytes = 0; frameBytes < Limits.MaxReceivedFrameBytes;)
            {
                var part = await socket.ReceiveAsync(buffer, stop.Token);
                if (part.MessageType == WebSocketMessageType.Close) return;
                Interlocked.Add(ref bytesReceived, part.Count);
                frameBytes += part.Count;
                frame.Write(buffer.Array, 0, part.Count);
                if (!part.EndOfMessage) continue;

                var bytes = frame.ToArray();
                frame.SetLength(0);
                if (!Pieces.IsEarlier(bytes))
                {
                    frameBytes = 0;
                    await room.WaitAsync(stop.Token);
                }
                incoming.Enqueue(bytes);
            }
        }

        private async Task Write(WebSocket socket)
        {
            await sendable.WaitAsync(stop.Token);
            while (true)
            {
                var frame = NextFrame();
                if (frame.Count > 0) await socket.SendAsync(frame, WebSocketMessageType.Binary, true, stop.Token);
                if (IsLastWord()) break;
                // While the game does not pump, the reading stops, and the node's pings go unanswered.
                if (!await sendable.WaitAsync(Limits.KeepAliveAtRest, stop.Token)) outgoing.Enqueue(Encode.Ping);
            }
            await socket.CloseOutputAsync(WebSocketCloseStatus.NormalClosure, "", stop.Token);
        }

        private bool IsLastWord() => outgoing.TryPeek(out var next) && next == null;

        /// <summary>As many of the waiting messages as fit.</summary>
        private ArraySegment<byte> NextFrame()
        {
            var frame = new MemoryStream();
            byte[] message;
            while (outgoing.TryPeek(out message) && frame.Length + message?.Length <= Limits.MaxFrameBytes)
            {
                outgoing.TryDequeue(out message);
                frame.Write(message, 0, message.Length);
            }
            return new ArraySegment<byte>(frame.GetBuffer(), 0, (int)frame.Length);
        }
    }
}
