// Pays once in the bank, and prints the balance that its cache then shows.

using System;
using System.Threading;
using System.Threading.Tasks;

internal static class Game
{
    private static async Task Play(Bindings.World world)
    {
        await world.Subscribe(world.Tables.Account);
        await world.Reducers.Transfer(0, 1, 30);
        Console.WriteLine("balance " + world.Tables.Account.Get(1).Balance);
    }

    private static void Main(string[] nodes)
    {
        using (var world = new Bindings.World(new Reprise.Options("bank", nodes)))
        {
            var game = Play(world);
            for (; !game.IsCompleted; Thread.Sleep(5)) world.Pump();
            game.Wait();
        }
    }
}
