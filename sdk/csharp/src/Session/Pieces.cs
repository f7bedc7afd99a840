// A node cuts a large frame up, since some sockets show no part of a message until they have it all.

namespace Reprise
{
    internal sealed class Pieces
    {
        /// <summary>How a piece begins. No message has either number.</summary>
        private const byte Earlier = 126, Last = 127;

        private readonly Writer frame = new Writer();
        private bool isWhole;

        /// <summary>Whether more of its frame is to come.</summary>
        public static bool IsEarlier(byte[] bytes) => bytes.Length > 0 && bytes[0] == Earlier;

        /// <summary>The socket's next whole frame, or null if there is none yet. It lasts until this is next called.</summary>
        public Slice? NextFrame(ISocket socket)
        {
            if (isWhole) frame.Clear();
            isWhole = false;
            for (byte[] bytes; (bytes = socket.Receive()) != null;)
            {
                if (bytes.Length == 0 || (bytes[0] != Earlier && bytes[0] != Last)) return new Slice(bytes);
                frame.Raw(new Slice(bytes, 1, bytes.Length - 1));
                isWhole = bytes[0] == Last;
                if (isWhole) return frame.Written;
            }
            return null;
        }
    }
}
