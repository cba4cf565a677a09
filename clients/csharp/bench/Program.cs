// Measures the trades a second of one process, and audits them. The arguments are ADDRESSES [CALLERS [SECONDS]].
using System.Diagnostics;
using Catena;

const int Realms = 16, Players = 1000, Purse = 1_000_000_000;
var (callers, seconds) = (int.Parse(args.ElementAtOrDefault(1) ?? "1024"), int.Parse(args.ElementAtOrDefault(2) ?? "10"));
var realms = Enumerable.Range(0, Realms).Select(_ => $"bench-{Guid.NewGuid()}").ToArray();
var purses = Enumerable.Range(0, Players).Select(player => (Bytes)$"gold/{player:d4}").ToArray();
var gained = new long[Realms, Players];
using var client = new Client(args[0], new() { Timeout = TimeSpan.FromMinutes(1) });
foreach (var realm in realms) await client.CommitAsync(purses.Aggregate(new Txn(realm), (txn, purse) => txn.SetCounter(purse, Purse)));

var (watch, cpu) = (Stopwatch.StartNew(), Process.GetCurrentProcess().TotalProcessorTime);
var trades = (await Task.WhenAll(Enumerable.Range(0, callers).Select(_ => TradeAsync()))).Sum();
cpu = Process.GetCurrentProcess().TotalProcessorTime - cpu;
Console.WriteLine($"{trades / watch.Elapsed.TotalSeconds:f0} trades/s, {cpu.TotalMicroseconds / trades:f0} µs of CPU each");
for (var realm = 0; realm < Realms; realm++)
{
    var stored = (await client.ScanAsync(realms[realm], new("gold/"))).Select(purse => purse.Counter);
    if (!stored.SequenceEqual(Enumerable.Range(0, Players).Select(player => Purse + gained[realm, player]))) throw new($"the audit of {realms[realm]} has failed");
}
Console.WriteLine("every balance is right");

async Task<int> TradeAsync()
{
    var done = 0;
    for (; watch.Elapsed.TotalSeconds < seconds; done++)
    {
        var (realm, buyer, seller) = (Random.Shared.Next(Realms), Player(), Player());
        await client.CommitAsync(new Txn(realms[realm]).Spend(purses[buyer], 5).Add(purses[seller], 5).Put("last", purses[buyer]));
        Interlocked.Add(ref gained[realm, buyer], -5);
        Interlocked.Add(ref gained[realm, seller], 5);
    }
    return done;
}

// A few players are far busier than the rest.
static int Player() => (int)(Players * Math.Pow(Random.Shared.NextDouble(), 3));
