// The type of a column, an argument or a result, as a node describes it.

using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    /// <summary>A column, a parameter, a part of a struct or a variant of an enum.</summary>
    internal sealed class Field
    {
        public string Name;
        public DataType Type;

        public static IReadOnlyList<Field> ReadAll(Reader reader) =>
            reader.List(it => new Field { Name = it.String(), Type = DataType.Read(it) });

        public override string ToString() => Type.IsUnit ? Name : $"{Name}: {Type}";
    }

    internal sealed partial class DataType
    {
        /// <summary>The scalars and then the others, each in the order of their numbers.</summary>
        private enum Kind
        {
            Bool, U8, U16, U32, U64, I8, I16, I32, I64, F32, F64,
            String, Bytes, Identity, Timestamp, Duration,
            Option, List, Struct, Enum,
        }

        /// <summary>By kind, for scalars. Those of 0 start with their length.</summary>
        private static readonly ulong[] Sizes = { 1, 1, 2, 4, 8, 1, 2, 4, 8, 4, 8, 0, 0, 16, 8, 8 };

        private Kind kind;
        private DataType inner;
        private IReadOnlyList<Field> fields;

        /// <summary>Its fields or variants, if it has any.</summary>
        public IReadOnlyList<Field> Parts => fields ?? new Field[0];

        public bool IsUnit => kind == Kind.Struct && fields.Count == 0;

        public static DataType StructOf(IReadOnlyList<Field> fields) =>
            new DataType { kind = Kind.Struct, fields = fields };

        /// <summary>Each node is followed by those of its parts, so their count is not needed.</summary>
        public static DataType Read(Reader reader)
        {
            reader.Uint();
            return ReadNode(reader, 0);
        }

        private static DataType ReadNode(Reader reader, int depth)
        {
            if (depth > Limits.MaxTypeDepth) throw RepriseException.Malformed("a type nests too deeply");
            var node = reader.Variant(5);
            if (node == 0) return new DataType { kind = (Kind)reader.Variant(Sizes.Length) };

            var type = new DataType { kind = Kind.Duration + node };
            if (type.kind == Kind.Option || type.kind == Kind.List)
            {
                type.inner = ReadNode(reader, depth + 1);
                return type;
            }
            type.fields = reader.List(it => new Field { Name = it.String() });
            foreach (var field in type.fields) field.Type = ReadNode(reader, depth + 1);
            return type;
        }

        /// <summary>Takes one packed value, and returns its bytes.</summary>
        public Slice Take(Reader reader)
        {
            var start = reader.Offset;
            if (inner != null)
            {
                for (var left = kind == Kind.List ? reader.Count() : reader.Bool() ? 1 : 0; left > 0; left--) inner.Take(reader);
            }
            else if (kind == Kind.Struct)
            {
                for (var place = 0; place < fields.Count; place++) fields[place].Type.Take(reader);
            }
            else if (kind == Kind.Enum) fields[reader.Variant(fields.Count)].Type.Take(reader);
            else if (Sizes[(int)kind] == 0) reader.Sized();
            else reader.Take(Sizes[(int)kind]);
            return reader.Since(start);
        }

        /// <summary>Whether all its values take the same number of bytes.</summary>
        public bool HasFixedSize =>
            kind == Kind.Struct ? fields.All(it => it.Type.HasFixedSize)
            : kind == Kind.Enum ? fields.All(it => it.Type.IsUnit)
            : inner == null && Sizes[(int)kind] > 0;

        /// <summary>Writes one packed value as a key has it: text and bytes are escaped and ended.</summary>
        public void WriteKey(Reader reader, Writer key)
        {
            if (kind == Kind.Option)
            {
                var isPresent = reader.Bool();
                key.Bool(isPresent);
                if (isPresent) inner.WriteKey(reader, key);
            }
            else if (kind == Kind.String || kind == Kind.Bytes)
            {
                foreach (var next in reader.Bytes())
                {
                    key.U8(next);
                    if (next == 0) key.U8(255);
                }
                key.U16(0);
            }
            else
            {
                key.Raw(Take(reader));
            }
        }

        /// <summary>A value for which there is no generated class. See <see cref="Rows"/>.</summary>
        public object Unpack(Reader reader)
        {
            switch (kind)
            {
                case Kind.Bool: return reader.Bool();
                case Kind.U8: return reader.U8();
                case Kind.U16: return reader.U16();
                case Kind.U32: return reader.U32();
                case Kind.U64: return reader.U64();
                case Kind.I8: return reader.I8();
                case Kind.I16: return reader.I16();
                case Kind.I32: return reader.I32();
                case Kind.I64: return reader.I64();
                case Kind.F32: return reader.F32();
                case Kind.F64: return reader.F64();
                case Kind.String: return reader.String();
                case Kind.Bytes: return reader.Bytes();
                case Kind.Identity: return reader.Identity();
                case Kind.Timestamp: return reader.Timestamp();
                case Kind.Duration: return reader.Duration();
                case Kind.Option: return reader.Option(inner.Unpack);
                case Kind.List: return reader.List(inner.Unpack);
                case Kind.Struct: return fields.ToDictionary(it => it.Name, it => it.Type.Unpack(reader));
                default:
                    var variant = fields[reader.Variant(fields.Count)];
                    if (variant.Type.IsUnit) return variant.Name;
                    return new KeyValuePair<string, object>(variant.Name, variant.Type.Unpack(reader));
            }
        }

        /// <summary>The text by which bindings name a type, such as <c>{x: u32, y: u32}</c>.</summary>
        public override string ToString()
        {
            if (kind == Kind.Struct) return "{" + string.Join(", ", fields) + "}";
            if (kind == Kind.Enum) return "(" + string.Join(" | ", fields) + ")";
            var name = kind.ToString().ToLowerInvariant();
            return inner == null ? name : $"{name}<{inner}>";
        }
    }
}
