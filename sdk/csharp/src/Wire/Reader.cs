// Reading the pieces that both messages and packed values are made of.

using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace Reprise
{
    /// <summary>Takes packed values, one after another. Generated bindings use it.</summary>
    public sealed class Reader
    {
        /// <summary>.NET Standard 2.0 has no other way to take a float's bits without an array.</summary>
        [StructLayout(LayoutKind.Explicit)]
        internal struct FloatBits
        {
            [FieldOffset(0)] public uint Bits;
            [FieldOffset(0)] public float Value;
        }

        private byte[] bytes;
        private int end;
        /// <summary>For each column of a row that has changed, its size if it is as it was, and otherwise -1.</summary>
        private int[] unchangedSizes;
        private int column;

        internal Reader() { }

        internal Reader(byte[] bytes) : this(new Slice(bytes)) { }

        internal Reader(Slice slice) { Over(slice); }

        /// <summary>Starts again, so that one reader does for every row.</summary>
        internal Reader Over(Slice slice, int[] unchanged = null)
        {
            bytes = slice.Array;
            Offset = slice.Start;
            end = slice.Start + slice.Length;
            unchangedSizes = unchanged;
            column = 0;
            return this;
        }

        /// <summary>Called before each column of a row. Passes over it if it is as it was before the row changed.</summary>
        public bool SkipIfUnchanged()
        {
            var size = unchangedSizes[column++];
            if (size >= 0) Take((ulong)size);
            return size >= 0;
        }

        internal int Offset { get; private set; }
        internal bool IsAtEnd => Offset == end;

        public bool Bool() => U8() != 0;
        public byte U8() => (byte)BigEndian(1);
        public ushort U16() => (ushort)BigEndian(2);
        public uint U32() => (uint)BigEndian(4);
        public ulong U64() => BigEndian(8);
        public sbyte I8() => unchecked((sbyte)(U8() ^ 0x80));
        public short I16() => unchecked((short)(U16() ^ 0x8000));
        public int I32() => unchecked((int)U32()) ^ int.MinValue;
        public long I64() => unchecked((long)U64()) ^ long.MinValue;
        public float F32() => new FloatBits { Bits = U32() }.Value;
        public double F64() => BitConverter.Int64BitsToDouble(unchecked((long)U64()));
        public byte[] Bytes() => Sized().ToArray();
        public Identity Identity() => new Identity(U64(), U64());
        public Timestamp Timestamp() => new Timestamp(I64());
        public Duration Duration() => new Duration(U64());
        public Unit Unit() => default(Unit);

        public string String()
        {
            var text = Sized();
            return Encoding.UTF8.GetString(bytes, text.Start, text.Length);
        }

        public T Option<T>(Func<Reader, T> read) where T : class => Bool() ? read(this) : null;

        public T? Nullable<T>(Func<Reader, T> read) where T : struct => Bool() ? read(this) : (T?)null;

        public IReadOnlyList<T> List<T>(Func<Reader, T> read)
        {
            var items = new T[Count()];
            for (var place = 0; place < items.Length; place++) items[place] = read(this);
            return items;
        }

        /// <summary>The number of a variant, of an enum that has this many.</summary>
        public byte Variant(int variants)
        {
            var number = U8();
            if (number >= variants) throw RepriseException.Malformed("an enum has no such variant");
            return number;
        }

        internal ulong Uint() => WideUint().Low;

        internal Identity WideUint()
        {
            ulong high = 0, low = 0;
            for (var shift = 0; shift < 128; shift += 7)
            {
                var next = U8();
                var bits = (ulong)(next & 127);
                if (shift < 64) low |= bits << shift;
                if (shift >= 63) high |= shift == 63 ? bits >> 1 : bits << (shift - 64);
                if (next < 128) return new Identity(high, low);
            }
            throw RepriseException.Malformed("a number is too long");
        }

        internal long Long() => checked((long)Uint());
        internal int Int() => checked((int)Uint());

        /// <summary>A number of things to come, each of which takes a byte or more.</summary>
        internal int Count() => Available(Uint());

        internal Slice Sized() => Take(Uint());

        internal Slice Take(ulong count)
        {
            var start = Offset;
            Offset += Available(count);
            return Since(start);
        }

        internal Slice Since(int start) => new Slice(bytes, start, Offset - start);

        private int Available(ulong count)
        {
            if (count > (ulong)(end - Offset)) throw RepriseException.Malformed("a message is cut short");
            return (int)count;
        }

        private ulong BigEndian(ulong count)
        {
            ulong value = 0;
            for (var place = Take(count).Start; place < Offset; place++) value = value << 8 | bytes[place];
            return value;
        }
    }
}
