// Prints when a game is asked for a token, if its first two answers do not come. It is compiled with the client's source,
// and needs no node.

using System;
using System.Collections.Generic;
using System.Threading.Tasks;
using Reprise;

internal static class Tokens
{
    private static void Main()
    {
        var answers = new List<TaskCompletionSource<string>>();
        var now = 0;
        var renewal = new Renewal(() =>
        {
            Console.WriteLine($"asked at {now}");
            answers.Add(new TaskCompletionSource<string>());
            return answers[answers.Count - 1].Task;
        });
        for (renewal.Begin(now); now < 40000; now += 100) renewal.Poll(now);

        answers[0].SetResult("late");
        Console.WriteLine(renewal.Poll(now));
    }
}
