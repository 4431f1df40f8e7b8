using System;
using System.Collections.Generic;
using Meterchain;

/// <summary>For each line of input, opens a client with the outbox in its argument, and prints the outcome.</summary>
internal static class OpenClients
{
    private static readonly List<Client> Clients = new List<Client>();

    private static void Main(string[] arguments)
    {
        while (Console.ReadLine() != null)
        {
            try
            {
                Clients.Add(new Client(new[] { "http://127.0.0.1:1" }, new ClientOptions { OutboxDirectory = arguments[0] }));
                Console.WriteLine("opened");
            }
            catch (MeterchainException error)
            {
                Console.WriteLine(error.Code);
            }
        }
    }
}
