// As much of a world's schema as a client uses.

using System.Collections.Generic;
using System.Linq;

namespace Reprise
{
    internal sealed class TableSchema
    {
        public string Name;
        public IReadOnlyList<Field> Columns;
        /// <summary>The places of the primary key's columns. Events have none.</summary>
        public IReadOnlyList<int> Key;

        public static TableSchema Read(Reader reader)
        {
            const int Timers = 2, Rule = 2;

            var table = new TableSchema { Name = reader.String() };
            if (reader.Int() == Timers)
            {
                reader.Uint();
                reader.Uint();
                reader.Nullable(it => it.Uint());
            }
            if (reader.Int() == Rule) reader.String();
            table.Columns = Field.ReadAll(reader);
            table.Key = reader.List(ReadIndex).FirstOrDefault();
            reader.Nullable(it => it.Uint());
            return table;
        }

        private static IReadOnlyList<int> ReadIndex(Reader reader)
        {
            reader.String();
            var columns = reader.List(it => it.Int());
            reader.Bool();
            return columns;
        }
    }

    internal sealed class Schema
    {
        public IReadOnlyList<TableSchema> Tables = new TableSchema[0];
        /// <summary>What each reducer takes and returns, in the words that bindings use.</summary>
        public readonly Dictionary<string, string> Signatures = new Dictionary<string, string>();
        /// <summary>The row that each migration function takes, under its table's name.</summary>
        public readonly List<Field> OldRows = new List<Field>();
        /// <summary>As it was sent, to tell whether another is the same.</summary>
        public Slice Encoded;

        public static Schema Read(Reader reader)
        {
            const int Migration = 7;

            var start = reader.Offset;
            var schema = new Schema { Tables = reader.List(TableSchema.Read) };
            for (var count = reader.Count(); count > 0; count--)
            {
                var name = reader.String();
                var trigger = reader.Int();
                var parameters = DataType.StructOf(Field.ReadAll(reader));
                if (trigger == Migration) schema.OldRows.AddRange(parameters.Parts);
                schema.Signatures[name] = $"{parameters} -> {DataType.Read(reader)}";
                reader.Nullable(it => it.Uint());
            }
            schema.Encoded = reader.Since(start).Copy();
            return schema;
        }

        /// <summary>Whether this lacks one of an earlier schema's reducers, or has it with another signature.</summary>
        public bool ChangesAReducerOf(Schema earlier) => earlier.Signatures.Any(it => Misfit(it.Key, it.Value) != null);

        /// <summary>Why a call that was packed for this signature must not be sent, or null.</summary>
        public RepriseException Misfit(string reducer, string signature)
        {
            Signatures.TryGetValue(reducer, out var found);
            return found == signature ? null : RepriseException.Outdated(reducer, signature, found);
        }
    }
}
