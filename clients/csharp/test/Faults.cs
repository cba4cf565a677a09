using System.Collections.Concurrent;
using static Catena.Tests.Check;

namespace Catena.Tests;

/// <summary>It prints the address of each node that is to be killed, and gets a line once that is done.</summary>
internal sealed class Faults(string address)
{
    private const int Players = 5, Purse = 1000;
    private static readonly string[] Realms = [.. Enumerable.Range(0, 6).Select(i => $"realm-{i}")];

    private readonly ConcurrentDictionary<(string, Bytes), long> gained = [];
    private readonly ConcurrentQueue<Result> applied = [];
    private volatile bool open = true;
    private volatile string used = "";
    // So many more reads of answers break their stream.
    private int toLose;

    public async Task EachTradeCountsAsReportedWhileNodesDieAndAnswersAreLost()
    {
        using var client = new Client(address, new() { Timeout = Patient.Timeout, Intercept = (target, next) => new Between(next, (request, pass, _) => Lose(target.Address, request, pass)) });
        foreach (var realm in Realms) await client.CommitAsync(Enumerable.Range(0, Players).Aggregate(new Txn(realm), (txn, i) => txn.SetCounter($"gold/{i}", Purse)));
        await Until(() => client.Nodes.KnowsPeers);
        var traders = Task.WhenAll(Enumerable.Range(0, 16).Select(seed => Trade(client, new(seed))).Append(Disturb()));
        var fed = await Follow(client, traders);
        await traders;

        var counted = 0L;
        foreach (var realm in Realms)
        {
            var stored = await client.ReadAsync(new Query(realm).Scan(new("gold/")).Get("trades"));
            Same(stored.Pages[0].Items.Select(item => item.Counter), Enumerable.Range(0, Players).Select(i => Purse + gained.GetValueOrDefault((realm, $"gold/{i}"))));
            counted += stored.Items[0].Counter;
        }
        Equal(counted, applied.Count);
        Same(fed.Order(), applied.Select(result => result.Id.Text).Order());
    }

    private static async Task<List<string>> Follow(Client client, Task traders)
    {
        var (fed, doneBefore) = (new List<string>(), false);
        await foreach (var batch in client.ChangesAsync(FeedStart.Oldest, new() { Prefix = "trades" }))
        {
            fed.AddRange(batch.Transactions.Select(txn => txn.Id!.Text));
            if (doneBefore && batch is { CaughtUp: true, Transactions: [] }) break;
            doneBefore = traders.IsCompleted;
        }
        return fed;
    }

    private static async Task<Result> Pay(Client client, Random dice, (string Realm, Bytes Key) buyer, (string Realm, Bytes Key) seller, long price)
    {
        T With<T>(T ops) where T : Operations<T> => ops.Spend(buyer.Key, price).Add("trades", 1).In(seller.Realm).Credit(seller.Key, price);
        var (txn, isUpdate) = (With(new Txn(buyer.Realm)), dice.Next(5) == 0);
        if (dice.Next(2) == 0) txn.WithId($"order-{dice.NextInt64()}");
        // Some calls are in such a hurry that they end in doubt.
        using var hurry = new CancellationTokenSource(dice.Next(2) == 0 ? dice.Next(10) : Timeout.Infinite);
        var call = !isUpdate ? client.CommitAsync(txn, hurry.Token) : client.UpdateAsync(buyer.Realm, async run =>
        {
            await run.GetAsync("prices");
            With(run);
        }, hurry.Token);
        while (await Ending(call) is UnknownException doubt) call = isUpdate || dice.Next(2) == 0 ? client.ResolveAsync(buyer.Realm, doubt.Id!) : client.CommitAsync(txn);
        return await call;
    }

    private async Task Trade(Client client, Random dice)
    {
        (string, Bytes) Someone() => (Realms[dice.Next(Realms.Length)], $"gold/{dice.Next(Players)}");
        while (open)
        {
            var (buyer, seller, price) = (Someone(), Someone(), dice.Next(1, 400));
            try
            {
                applied.Enqueue(await Pay(client, dice, buyer, seller, price));
                gained.AddOrUpdate(buyer, -price, (_, sum) => sum - price);
                gained.AddOrUpdate(seller, price, (_, sum) => sum + price);
            }
            catch (Exception error) when (error is RefusedException or RetryableException or OperationCanceledException)
            {
                // The audit holds the client to it that nothing has happened.
            }
            await Task.Delay(5);
        }
    }

    private async Task Disturb()
    {
        for (var kills = 0; kills < 2; kills++)
        {
            Interlocked.Exchange(ref toLose, 5);
            await Until(() => toLose <= 0);
            await LetSomeTrade();
            Console.WriteLine(used);
            await Task.Run(Console.ReadLine);
            await LetSomeTrade();
        }
        open = false;
    }

    private Task LetSomeTrade()
    {
        var goal = applied.Count + 100;
        return Until(() => applied.Count > goal);
    }

    private async Task<HttpResponseMessage> Lose(string node, HttpRequestMessage request, Func<Task<HttpResponseMessage>> pass)
    {
        var response = await pass();
        if (!request.RequestUri!.AbsolutePath.EndsWith("/Stream")) return response;
        var answers = await response.Content.ReadAsStreamAsync();
        used = node;
        response.Content = new StreamContent(new Relayed(async (buffer, stop) =>
        {
            var count = await answers.ReadAsync(buffer, stop);
            return Interlocked.Decrement(ref toLose) < 0 ? count : throw new IOException("the answer is lost");
        }, _ => { }));
        return response;
    }
}
