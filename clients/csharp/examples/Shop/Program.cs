using Catena;

using var client = new Client(args[0], new() { Timeout = TimeSpan.FromMinutes(1) });
await client.CommitAsync(new Txn("shop").WithId("opening").SetCounter("gold/alice", 150).Put("items/bob/sword", "steel"));

foreach (var order in new[] { "order-1", "order-1", "order-2" })
{
    var trade = new Txn("shop").WithId(order)
        .Spend("gold/alice", 100).Add("gold/bob", 100).Move("items/bob/sword", "items/alice/sword");
    try
    {
        Console.WriteLine($"{order} leaves Alice {(await client.CommitAsync(trade)).Counters[0]}");
    }
    catch (RefusedException refusal)
    {
        Console.WriteLine($"{order} is refused: {refusal.Reason}");
    }
}

// The audit: one snapshot has all the gold, and one sword.
var pages = (await client.ReadAsync(new Query("shop").Scan(new("gold/")).Scan(new("items/")))).Pages;
Console.WriteLine($"gold: {pages[0].Items.Sum(purse => purse.Counter)}, items: {string.Join(" ", pages[1].Items.Select(item => item.Key))}");
