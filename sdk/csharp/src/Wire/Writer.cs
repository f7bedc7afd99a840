// Writing the pieces that both messages and packed values are made of.

using System;
using System.Collections.Generic;
using System.Text;

namespace Reprise
{
    /// <summary>Appends packed values. Generated bindings use it.</summary>
    public sealed class Writer
    {
        private byte[] bytes = new byte[32];
        private int length;
        private string argument;

        public Writer Bool(bool value) => BigEndian(value ? 1UL : 0UL, 1);
        public Writer U8(byte value) => BigEndian(value, 1);
        public Writer U16(ushort value) => BigEndian(value, 2);
        public Writer U32(uint value) => BigEndian(value, 4);
        public Writer U64(ulong value) => BigEndian(value, 8);
        public Writer I8(sbyte value) => U8(unchecked((byte)(value ^ sbyte.MinValue)));
        public Writer I16(short value) => U16(unchecked((ushort)(value ^ short.MinValue)));
        public Writer I32(int value) => U32(unchecked((uint)(value ^ int.MinValue)));
        public Writer I64(long value) => U64(unchecked((ulong)(value ^ long.MinValue)));
        public Writer F32(float value) => U32(new Reader.FloatBits { Value = value }.Bits);
        public Writer F64(double value) => U64(unchecked((ulong)BitConverter.DoubleToInt64Bits(value)));
        public Writer Bytes(byte[] value) => value == null ? Null() : Sized(new Slice(value));
        public Writer Identity(Identity value) => U64(value.High).U64(value.Low);
        public Writer Timestamp(Timestamp value) => I64(value.Microseconds);
        public Writer Duration(Duration value) => U64(value.Microseconds);
        public Writer Unit(Unit value) => this;

        public Writer String(string value)
        {
            if (value == null) return Null();
            if (IsBroken(value)) return Refuse("has half of a surrogate pair");
            var size = Encoding.UTF8.GetByteCount(value);
            Uint(size).MakeRoom(size);
            length += Encoding.UTF8.GetBytes(value, 0, value.Length, bytes, length);
            return this;
        }

        public Writer Option<T>(T value, Func<Writer, T, Writer> write) where T : class =>
            value == null ? Bool(false) : write(Bool(true), value);

        public Writer Nullable<T>(T? value, Func<Writer, T, Writer> write) where T : struct =>
            value.HasValue ? write(Bool(true), value.Value) : Bool(false);

        public Writer List<T>(IReadOnlyCollection<T> items, Func<Writer, T, Writer> write)
        {
            if (items == null) return Null();
            Uint(items.Count);
            foreach (var item in items) write(this, item);
            return this;
        }

        /// <summary>Says which argument the next values belong to, so that a refusal can name it.</summary>
        public Writer Argument(string name)
        {
            argument = name;
            return this;
        }

        /// <summary>Notes a null where the type is not optional.</summary>
        public Writer Null() => Refuse("has a null where a value is needed");

        /// <summary>Stands for a variant that the bindings do not know, and so cannot send.</summary>
        public Writer Unrecognized() => Refuse("has an unrecognized variant");

        /// <summary>Why the first value that could not be written was refused, or null if none was.</summary>
        internal string Problem { get; private set; }

        private Writer Refuse(string problem)
        {
            Problem = Problem ?? (argument == null ? $"an argument {problem}" : $"`{argument}` {problem}");
            return this;
        }

        /// <summary>Whether it has half of a surrogate pair, which UTF-8 cannot hold.</summary>
        internal static bool IsBroken(string text)
        {
            for (var place = 0; place < text.Length; place++)
            {
                if (char.IsSurrogatePair(text, place)) place++;
                else if (char.IsSurrogate(text[place])) return true;
            }
            return false;
        }

        internal Writer Uint(long value)
        {
            var rest = unchecked((ulong)value);
            for (; rest >= 128; rest >>= 7) U8((byte)(rest & 127 | 128));
            return U8((byte)rest);
        }

        internal Writer Sized(Slice slice) => Uint(slice.Length).Raw(slice);

        internal Writer Raw(Slice slice)
        {
            MakeRoom(slice.Length);
            slice.CopyTo(bytes, length);
            length += slice.Length;
            return this;
        }

        internal int Length => length;

        /// <summary>What has been written, until more is.</summary>
        internal Slice Written => new Slice(bytes, 0, length);

        internal byte[] ToArray() => Written.ToArray();

        /// <summary>Starts again, so that one writer does for every row.</summary>
        internal Writer Clear()
        {
            if (bytes.Length > Limits.MaxKeptBufferBytes) bytes = new byte[32];
            length = 0;
            Problem = argument = null;
            return this;
        }

        private void MakeRoom(int count)
        {
            if (bytes.Length - length < count) Array.Resize(ref bytes, Math.Max(checked(length + count), unchecked(2 * bytes.Length)));
        }

        private Writer BigEndian(ulong value, int count)
        {
            MakeRoom(count);
            while (count-- > 0) bytes[length++] = (byte)(value >> (count * 8) & 255);
            return this;
        }
    }
}
