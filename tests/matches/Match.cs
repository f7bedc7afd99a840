// Makes a match with the C# client, and prints what came of it.

using System;
using System.Threading.Tasks;
using Reprise;

internal static class Program
{
    private static void Main(string[] arguments)
    {
        try
        {
            var template = new Options(arguments[2], arguments[0].Split(','))
            {
                Token = arguments[1],
                RefreshToken = () => Task.FromResult(arguments[1]),
                ReuseRows = true,
                Timestamps = true,
            };
            var made = Matches.Create(template, arguments[3]).GetAwaiter().GetResult();
            foreach (var option in typeof(Options).GetProperties())
            {
                if (option.CanWrite && option.SetMethod.IsPublic && !Equals(option.GetValue(made), option.GetValue(template)))
                    throw new Exception($"the match's options have another {option.Name}");
            }
            Console.WriteLine($"{made.World} on {made.Nodes.Count} nodes");
        }
        catch (RepriseException error)
        {
            Console.WriteLine($"{error.Code}: {error.Message}");
        }
    }
}
