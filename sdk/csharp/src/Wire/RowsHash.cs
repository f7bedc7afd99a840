// The hash by which a client shows that it already has a live query's rows. docs/reference/protocol.md defines it.

using System.Collections.Generic;

namespace Reprise
{
    internal static class RowsHash
    {
        private static readonly Slice Ending = new Slice(new byte[] { 1, 1, 1 });

        /// <summary>Each row is its columns' packed values. They may come in any order.</summary>
        public static long Of(uint seed, IEnumerable<Slice[]> rows)
        {
            uint highSum = 0, lowSum = 0;
            foreach (var row in rows)
            {
                uint high = seed, low = ~seed;
                foreach (var column in row) Mix(column, ref high, ref low);
                Mix(Ending, ref high, ref low);
                highSum = unchecked(highSum + high);
                lowSum = unchecked(lowSum + low);
            }
            return (long)highSum << 32 | lowSum;
        }

        private static void Mix(Slice bytes, ref uint high, ref uint low)
        {
            for (var place = bytes.Start; place < bytes.Start + bytes.Length; place++)
            {
                high = Rotate(unchecked((high ^ bytes.Array[place]) * 0x9e3779b1), 15);
                low = Rotate(unchecked((low ^ high) * 0x85ebca77), 13);
                high = unchecked(high + low);
            }
        }

        private static uint Rotate(uint word, int bits) => word << bits | word >> (32 - bits);
    }
}
