// How a type may have grown since bindings were written, and translating values between the two forms.
//
// Each method is called on the type that the bindings know, and is given the world's.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Text.RegularExpressions;

namespace Reprise
{
    internal sealed partial class DataType
    {
        private bool IsInteger => kind >= Kind.U8 && kind <= Kind.I64;
        private bool IsSigned => kind >= Kind.I8 && kind <= Kind.I64;
        private bool IsPlain => fields.All(it => it.Type.IsUnit);
        private int Size => (int)Sizes[(int)kind];
        /// <summary>What packing adds to an integer, which flips its sign bit.</summary>
        private ulong Bias => IsSigned ? 1UL << (8 * Size - 1) : 0;

        /// <summary>The reverse of <see cref="ToString"/>.</summary>
        public static DataType Parse(string description) =>
            Parse(new Queue<string>(Regex.Matches(description, @"\w+|[{}():]").Cast<Match>().Select(it => it.Value)));

        private static DataType Parse(Queue<string> tokens)
        {
            var first = tokens.Dequeue();
            if (first != "{" && first != "(")
            {
                var named = (Kind)Enum.Parse(typeof(Kind), first, ignoreCase: true);
                return new DataType { kind = named, inner = named >= Kind.Option ? Parse(tokens) : null };
            }
            var parts = new List<Field>();
            for (var next = tokens.Dequeue(); next != "}" && next != ")"; next = tokens.Dequeue())
            {
                if (next == ":") parts[parts.Count - 1].Type = Parse(tokens);
                else parts.Add(new Field { Name = next, Type = StructOf(new Field[0]) });
            }
            return new DataType { kind = first == "{" ? Kind.Struct : Kind.Enum, fields = parts };
        }

        /// <summary>Whether the game can read values of the world's type, or else send its own as those.</summary>
        public bool Fits(DataType live, bool isSent)
        {
            if (kind != live.kind) return IsNarrowerThan(live);
            if (inner != null) return inner.Fits(live.inner, isSent);
            if (fields == null) return true;

            var kept = live.fields.Where(it => kind == Kind.Enum || Part(it) != null).Take(fields.Count).ToList();
            if (!kept.Select(it => it.Name).SequenceEqual(fields.Select(it => it.Name))) return false;
            if (!kept.All(it => Part(it).Fits(it.Type, isSent))) return false;
            if (kind == Kind.Enum) return isSent || IsPlain == live.IsPlain;
            return !isSent || live.fields.All(it => Part(it) != null || it.Type.kind == Kind.Option);
        }

        /// <summary>Whether the world's type has a wider number anywhere.</summary>
        public bool IsWidenedIn(DataType live)
        {
            if (kind != live.kind) return IsNarrowerThan(live);
            if (inner != null) return inner.IsWidenedIn(live.inner);
            return live.Parts.Any(it => Part(it)?.IsWidenedIn(it.Type) == true);
        }

        /// <summary>Takes a value of this type, and writes it as one of the world's.</summary>
        public void Widen(DataType live, Reader value, Writer writer)
        {
            if (inner != null)
            {
                for (var left = CopyCount(value, writer); left > 0; left--) inner.Widen(live.inner, value, writer);
            }
            else if (kind == Kind.Struct)
            {
                foreach (var field in live.fields)
                {
                    if (Part(field) == null) writer.Bool(false);
                    else Part(field).Widen(field.Type, value, writer);
                }
            }
            else if (kind == Kind.Enum)
            {
                var number = value.U8();
                writer.U8(number);
                if (number < fields.Count) fields[number].Type.Widen(live.fields[number].Type, value, writer);
                else if (live.fields.ElementAtOrDefault(number)?.Type.IsUnit != true) writer.Unrecognized();
            }
            else if (kind == live.kind) writer.Raw(Take(value));
            else if (kind == Kind.F32) writer.F64(value.F32());
            else live.WriteBits(unchecked(ReadBits(value) - Bias + live.Bias), writer);
        }

        /// <summary>Takes a value of the world's type, and writes what this one has of it.</summary>
        public void Project(DataType live, Reader value, Writer writer)
        {
            if (inner != null)
            {
                for (var left = CopyCount(value, writer); left > 0; left--) inner.Project(live.inner, value, writer);
            }
            else if (kind == Kind.Struct)
            {
                foreach (var field in live.fields) ProjectPart(field, value, writer);
            }
            else if (kind == Kind.Enum)
            {
                var number = value.Variant(live.fields.Count);
                ProjectPart(live.fields[number], value, writer.U8(number));
            }
            else if (kind == live.kind) writer.Raw(Take(value));
            else if (kind == Kind.F32) writer.F32(NarrowFloat(value.F64()));
            else NarrowInteger(live, value, writer);
        }

        public Slice Project(DataType live, Slice value)
        {
            var writer = new Writer();
            Project(live, new Reader(value), writer);
            return new Slice(writer.ToArray());
        }

        private void ProjectPart(Field live, Reader value, Writer writer)
        {
            var known = Part(live);
            if (known == null) live.Type.Take(value);
            else known.Project(live.Type, value, writer);
        }

        private DataType Part(Field live) => fields.FirstOrDefault(it => it.Name == live.Name)?.Type;

        private bool IsNarrowerThan(DataType live) => IsInteger && live.IsInteger
            ? Size < live.Size && (live.IsSigned || !IsSigned)
            : kind == Kind.F32 && live.kind == Kind.F64;

        private void NarrowInteger(DataType live, Reader value, Writer writer)
        {
            var bits = unchecked(live.ReadBits(value) - live.Bias + Bias);
            if (bits >> (8 * Size) != 0) throw Overflow();
            WriteBits(bits, writer);
        }

        private float NarrowFloat(double wide) =>
            float.IsInfinity((float)wide) && !double.IsInfinity(wide) ? throw Overflow() : (float)wide;

        private RepriseException Overflow()
        {
            var message = $"a number no longer fits the {this} that it was when this client was built";
            return new RepriseException(ErrorCode.OutdatedClient, $"{message}: run `reprise generate` again");
        }

        private ulong ReadBits(Reader value)
        {
            ulong bits = 0;
            for (var place = 0; place < Size; place++) bits = bits << 8 | value.U8();
            return bits;
        }

        private void WriteBits(ulong bits, Writer writer)
        {
            for (var place = Size - 1; place >= 0; place--) writer.U8((byte)(bits >> (8 * place) & 255));
        }

        private int CopyCount(Reader value, Writer writer)
        {
            var count = kind == Kind.Option ? value.U8() : value.Count();
            writer.Uint(count);
            return count;
        }
    }

    /// <summary>Translates a call of a reducer whose types have grown since the bindings were written.</summary>
    internal static class Adapter
    {
        /// <summary>Leaves the call as it is if it cannot be made to fit this signature.</summary>
        /// <returns>Whether the world is to translate it instead.</returns>
        public static bool Adapt(Invocation call, string signature)
        {
            DataType[] known = Sides(call.Signature), live = Sides(signature);
            if (!known[0].Fits(live[0], isSent: true) || !known[1].Fits(live[1], isSent: false)) return false;
            // A call in doubt may have run already, so any attempt must give its result in the same form.
            if (call.Stage != Stage.Unsent && known[1].ToString() != live[1].ToString()) return true;
            var arguments = new Writer();
            known[0].Widen(live[0], new Reader(call.Arguments), arguments);
            if (arguments.Problem != null) return false;

            call.Signature = signature;
            call.Arguments = arguments.ToArray();
            var earlier = call.TranslateResult;
            call.TranslateResult = packed => earlier(known[1].Project(live[1], new Slice(packed)).ToArray());
            return false;
        }

        /// <summary>The name by which a call asks for its own form of a reducer. It ends in the signature's FNV-1a.</summary>
        public static string SignedName(Invocation call)
        {
            var hash = call.Signature.Aggregate(0xcbf29ce484222325, (sum, it) => unchecked((sum ^ it) * 0x100000001b3));
            return $"{call.Reducer}@{hash:x16}";
        }

        private static DataType[] Sides(string signature) =>
            signature.Split(new[] { " -> " }, StringSplitOptions.None).Select(DataType.Parse).ToArray();
    }
}
