// Closes a socket that is still at work and returns, and prints the state in which the process's exit leaves it.

using System;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using Reprise;

internal static class Leaving
{
    private static void Main()
    {
        var node = new TcpListener(IPAddress.Loopback, 0);
        node.Start();
        var url = new Uri($"ws://{node.LocalEndpoint}");

        // The first has the code compiled, so that the second ends well within the client's wait.
        var first = new BackgroundSocket(url);
        node.AcceptSocket().Close();
        while (first.State != SocketState.Closed) Thread.Sleep(5);

        var second = new BackgroundSocket(url);
        var accepted = node.AcceptSocket();
        AppDomain.CurrentDomain.ProcessExit += (sender, arguments) => accepted.Close();
        second.Close();
        AppDomain.CurrentDomain.ProcessExit += (sender, arguments) => Console.WriteLine(second.State);
    }
}
