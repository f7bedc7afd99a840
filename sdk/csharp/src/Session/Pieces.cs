// A node cuts a large frame up, since some sockets show no part of a message until they have it all.

using System.IO;

namespace Reprise
{
    internal sealed class Pieces
    {
        /// <summary>How a piece begins. No message has either number.</summary>
        private const byte Earlier = 126, Last = 127;

        private MemoryStream frame;

        /// <summary>Whether more of its frame is to come.</summary>
        public static bool IsEarlier(byte[] bytes) => bytes.Length > 0 && bytes[0] == Earlier;

        /// <summary>The socket's next whole frame, or null if there is none yet.</summary>
        public byte[] NextFrame(ISocket socket)
        {
            for (byte[] bytes; (bytes = socket.Receive()) != null;)
            {
                if (bytes.Length == 0 || (bytes[0] != Earlier && bytes[0] != Last)) return bytes;
                frame = frame ?? new MemoryStream();
                frame.Write(bytes, 1, bytes.Length - 1);
                if (bytes[0] == Earlier) continue;

                var whole = frame.ToArray();
                frame = null;
                return whole;
            }
            return null;
        }
    }
}
