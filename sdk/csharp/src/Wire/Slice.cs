// Bytes that are compared by their contents, and so can be a dictionary's key.

using System;

namespace Reprise
{
    internal struct Slice : IEquatable<Slice>
    {
        private const int ShortBytes = 32;

        public readonly byte[] Array;
        public readonly int Start;
        public readonly int Length;

        public Slice(byte[] array) : this(array, 0, array.Length) { }

        public Slice(byte[] array, int start, int length)
        {
            Array = array;
            Start = start;
            Length = length;
        }

        /// <summary>A copy, which does not keep the whole frame alive.</summary>
        public byte[] ToArray()
        {
            var copy = new byte[Length];
            Buffer.BlockCopy(Array, Start, copy, 0, Length);
            return copy;
        }

        public Slice Copy() => new Slice(ToArray());

        /// <summary>The same bytes, in the place of <paramref name="own"/> if that is as long. Nothing else may refer to it.</summary>
        public Slice CopyOver(Slice own)
        {
            if (own.Length != Length || own.Array == null) return Copy();
            CopyTo(own.Array, own.Start);
            return own;
        }

        /// <summary>Most are one column. For those, Mono's own copying takes far longer to start than a loop does to end.</summary>
        public void CopyTo(byte[] target, int start)
        {
            if (Length > ShortBytes) Buffer.BlockCopy(Array, Start, target, start, Length);
            else for (var place = 0; place < Length; place++) target[start + place] = Array[Start + place];
        }

        public bool Equals(Slice other)
        {
            if (Length != other.Length) return false;
            for (var place = 0; place < Length; place++)
            {
                if (Array[Start + place] != other.Array[other.Start + place]) return false;
            }
            return true;
        }

        public override bool Equals(object other) => other is Slice && Equals((Slice)other);

        public override int GetHashCode()
        {
            var hash = 0;
            for (var place = Start; place < Start + Length; place++)
            {
                hash = unchecked(hash * 257 + Array[place]);
            }
            return hash;
        }
    }
}
