// Turns a node's compressed frames into plain ones. crates/types/src/protocol/compression has the format.

using System;

namespace Reprise
{
    /// <summary>Must be given each frame of one socket, in order.</summary>
    internal sealed class Decompressor
    {
        private const int Slots = 249, SlotBytes = 48;
        private const byte Remask = 249, Fill = 250, Copy = 251, Literal = 252, Delta = 253, Messages = 254, Update = 255;

        private sealed class Slot
        {
            public readonly byte[] Bytes = new byte[SlotBytes];
            public int Length;
            /// <summary>Its lowest bit stands for the last byte.</summary>
            public ulong Mask;
        }

        private static readonly byte[] Zeros = new byte[SlotBytes];

        private readonly Slot[] slots = new Slot[Slots];
        private int nextSlot;
        private long position;
        private readonly Reader reader = new Reader();
        private readonly Writer plain = new Writer(), delta = new Writer();

        /// <summary>A plain frame is returned as it is. Any other lasts until the next is expanded.</summary>
        public Slice Expand(Slice frame)
        {
            if (frame.Length == 0 || frame.Array[frame.Start] < Messages) return frame;
            reader.Over(frame);
            plain.Clear();
            delta.Clear();
            var isInDelta = false;

            while (!reader.IsAtEnd)
            {
                var item = reader.U8();
                if (item < Delta)
                {
                    if (!isInDelta) throw Malformed("has a slot outside a delta");
                    delta.Raw(item == Literal ? reader.Sized() : Change(item));
                }
                else
                {
                    if (isInDelta) plain.Sized(delta.Written);
                    delta.Clear();
                    isInDelta = item != Messages;
                    if (item == Messages) plain.Raw(reader.Sized());
                    if (item == Update) plain.U8((byte)NodeMessage.Update).Uint(Step(reader.Uint()));
                }
                if (plain.Length + delta.Length > Limits.MaxDecompressedBytes) throw Malformed("comes to too much");
            }
            if (isInDelta) plain.Sized(delta.Written);
            return plain.Written;
        }

        private long Step(ulong step)
        {
            if (step > (ulong)(long.MaxValue - position)) throw Malformed("has too high a position");
            return position += (long)step;
        }

        private Slice Change(byte item)
        {
            var slot = Find(item);
            var place = slot.Length;
            if (item >= Remask) slot.Mask = reader.Uint();
            if (slot.Mask >> place != 0) throw Malformed("has a mask that reaches beyond its slot");
            for (var mask = slot.Mask; mask != 0; mask >>= 1)
            {
                place--;
                if ((mask & 1) == 1) slot.Bytes[place] = reader.U8();
            }
            return new Slice(slot.Bytes, 0, slot.Length);
        }

        private Slot Find(byte item)
        {
            var operand = item < Remask ? item : reader.U8();
            if (item == Fill)
            {
                if (operand > SlotBytes) throw Malformed("has a slot that is too long");
                return Keep(Zeros, operand);
            }
            if (operand >= Slots || slots[operand] == null) throw Malformed("names an empty slot");
            return item == Copy ? Keep(slots[operand].Bytes, slots[operand].Length) : slots[operand];
        }

        private Slot Keep(byte[] bytes, int length)
        {
            var slot = slots[nextSlot] = slots[nextSlot] ?? new Slot();
            Buffer.BlockCopy(bytes, 0, slot.Bytes, 0, length);
            slot.Length = length;
            slot.Mask = 0;
            nextSlot = (nextSlot + 1) % Slots;
            return slot;
        }

        private static RepriseException Malformed(string problem) => RepriseException.Malformed("a compressed frame " + problem);
    }
}
