// Turns a node's compressed frames into plain ones. crates/types/src/protocol/compression has the format.

namespace Reprise
{
    /// <summary>Must be given each frame of one socket, in order.</summary>
    internal sealed class Decompressor
    {
        private const int Slots = 249, SlotBytes = 48;
        private const byte Remask = 249, Fill = 250, Copy = 251, Literal = 252, Delta = 253, Messages = 254, Update = 255;

        private sealed class Slot
        {
            public byte[] Bytes;
            /// <summary>Its lowest bit stands for the last byte.</summary>
            public ulong Mask;
        }

        private readonly Slot[] slots = new Slot[Slots];
        private int nextSlot;
        private long position;

        /// <summary>A plain frame is returned as it is.</summary>
        public byte[] Expand(byte[] frame)
        {
            if (frame.Length == 0 || frame[0] < Messages) return frame;
            var reader = new Reader(frame);
            Writer plain = new Writer(), delta = null;

            while (!reader.IsAtEnd)
            {
                var item = reader.U8();
                if (item < Delta)
                {
                    if (delta == null) throw Malformed("has a slot outside a delta");
                    delta.Raw(item == Literal ? reader.Sized() : Change(item, reader));
                }
                else
                {
                    if (delta != null) plain.Bytes(delta.ToArray());
                    delta = item == Messages ? null : new Writer();
                    if (item == Messages) plain.Raw(reader.Sized());
                    if (item == Update) plain.U8((byte)NodeMessage.Update).Uint(Step(reader.Uint()));
                }
                if (plain.Length + (delta?.Length ?? 0) > Limits.MaxDecompressedBytes) throw Malformed("comes to too much");
            }
            return (delta == null ? plain : plain.Bytes(delta.ToArray())).ToArray();
        }

        private long Step(ulong step)
        {
            if (step > (ulong)(long.MaxValue - position)) throw Malformed("has too high a position");
            return position += (long)step;
        }

        private Slice Change(byte item, Reader reader)
        {
            var slot = Find(item, reader);
            var place = slot.Bytes.Length;
            if (item >= Remask) slot.Mask = reader.Uint();
            if (slot.Mask >> place != 0) throw Malformed("has a mask that reaches beyond its slot");
            for (var mask = slot.Mask; mask != 0; mask >>= 1)
            {
                place--;
                if ((mask & 1) == 1) slot.Bytes[place] = reader.U8();
            }
            return new Slice(slot.Bytes);
        }

        private Slot Find(byte item, Reader reader)
        {
            var operand = item < Remask ? item : reader.U8();
            if (item == Fill)
            {
                if (operand > SlotBytes) throw Malformed("has a slot that is too long");
                return Keep(new byte[operand]);
            }
            if (operand >= Slots || slots[operand] == null) throw Malformed("names an empty slot");
            return item == Copy ? Keep((byte[])slots[operand].Bytes.Clone()) : slots[operand];
        }

        private Slot Keep(byte[] bytes)
        {
            var slot = slots[nextSlot] = new Slot { Bytes = bytes };
            nextSlot = (nextSlot + 1) % Slots;
            return slot;
        }

        private static RepriseException Malformed(string problem) => RepriseException.Malformed("a compressed frame " + problem);
    }
}
