// Makes a match with the C# client, and prints what came of it.

using System;
using Reprise;

internal static class Program
{
    private static void Main(string[] arguments)
    {
        try
        {
            var template = new Options(arguments[2], arguments[0]) { Token = arguments[1] };
            var made = Matches.Create(template, arguments[3]).GetAwaiter().GetResult();
            Console.WriteLine($"{made.World} on {made.Nodes.Count} nodes");
        }
        catch (RepriseException error)
        {
            Console.WriteLine($"{error.Code}: {error.Message}");
        }
    }
}
