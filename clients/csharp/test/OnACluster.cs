using static Catena.Tests.Check;

namespace Catena.Tests;

/// <summary>What the table of calls leaves out: updates, long scans and the feed.</summary>
internal sealed class OnACluster(string address)
{
    private readonly Client client = new(address, Patient);

    public async Task ARangeThatNoReplyHolds()
    {
        var (p, keys) = (NewPartition(), Enumerable.Range(0, 1200).Select(i => (Bytes)$"k{i:d4}").ToArray());
        foreach (var some in keys.Chunk(200)) await client.CommitAsync(some.Aggregate(new Txn(p), (txn, key) => txn.Put(key, new byte[8000])));
        await Throws<InvalidException>(client.ReadAsync(new Query(p).Scan(new())));
        foreach (var (scan, want) in new[] { (new Scan("k"), keys), (new Scan { Limit = 1150, Reverse = true }, [.. keys[50..].OrderDescending()]) })
        {
            Same((await client.ScanAsync(p, scan)).Select(item => item.Key), want);
            Same((await client.BrowseAsync(p, scan).ToList()).Select(item => item.Key), want);
            Equal(await client.CountAsync(p, scan), want.Length);
        }
    }

    public async Task AdjoiningPagesCountAsOneRange()
    {
        var p = NewPartition();
        await client.CommitAsync(new Txn(p).Put("a", "").Put("b", "").Put("c", ""));
        await client.UpdateAsync(p, async run =>
        {
            foreach (var (start, end) in new[] { ("b", "c"), ("", "b"), ("c", "") }) await run.ScanAsync(new() { Start = start, End = end });
            for (var i = 0; i < 999; i++) run.Put($"{i}", "");
        });
    }

    public async Task AFeedCatchesUpBesideQuickerWriters()
    {
        var (p, written) = (NewPartition(), 0);
        async Task WriteTwoPages()
        {
            Equal(written < 30, true);
            for (var i = 0; i < 2; i++) await client.CommitAsync(new Txn(p).Put($"{written++}", new byte[3 << 19]));
        }
        await WriteTwoPages();
        await foreach (var batch in client.ChangesAsync(FeedStart.Oldest, new() { Partition = p }))
        {
            if (batch.CaughtUp) break;
            if (batch.Transactions.Count > 0) await WriteTwoPages();
        }
    }

    public async Task AnUpdateRunsAgainWheneverWhatItHasReadChanges()
    {
        var (p, guest) = (NewPartition(), NewPartition());
        var rivals = new Queue<Txn>([new Txn(p).Put("seat/1", ""), new Txn(guest).Add("price", 7)]);
        await client.UpdateAsync(p, async run =>
        {
            var (seats, price) = (run.ScanAsync(new("seat/")), run.In(guest).GetAsync("price"));
            run.In(guest).SetCounter("bill", (await seats).Count * (await price).Counter);
            if (rivals.TryDequeue(out var rival)) await client.CommitAsync(rival);
        });
        var snapshot = await client.ReadAsync(new Query(p).Count(new()).In(guest).Get("bill"));
        Equal((snapshot.Pages[0].Count, snapshot.Items[0].Counter), (1, 7));
    }

    public async Task AnUpdateWithAnIdCanBeRepeated()
    {
        var p = NewPartition();
        static async Task Buy(Run run) => run.Spend("gold", (await run.GetAsync("gold")).Counter > 0 ? 1 : throw new FormatException());
        // A cancellation that the node has sent twice is a replay.
        Equal(await Ending(client.UpdateAsync(p, "early", Buy)) is FormatException or RefusedException, true);
        await Throws<FormatException>(client.UpdateAsync(p, Buy));
        await client.CommitAsync(new Txn(p).Add("gold", 1));
        await Throws<RefusedException>(client.UpdateAsync(p, "early", Buy));
        foreach (var id in Enumerable.Repeat(RequestId.Named("order", TimeSpan.FromHours(1)), 2)) Same((await client.UpdateAsync(p, id, Buy)).Counters, [0]);
        await client.UpdateAsync(p, "nothing", _ => Task.CompletedTask);
        Same((await client.UpdateAsync(p, "nothing", run => Task.FromResult(run.Add("gold", 1)))).Counters, []);
    }

    public async Task ARunReadsWhatTheClusterMakesOfItsChanges()
    {
        Bytes[] keys = ["a", "a1", "a2", "b", "b1", "b2", "c"];
        var (p, compared) = (NewPartition(), 0);
        for (var seed = 0; seed < 80; seed++)
        {
            var scan = new Scan { Start = keys[seed % 3], Limit = seed % 4, Reverse = seed % 5 < 2 };
            Item[] seen = [];
            var update = client.UpdateAsync(p, async run =>
            {
                var dice = new Random(seed);
                for (var left = dice.Next(1, 6); left > 0; left--)
                {
                    var (key, other) = (keys[dice.Next(keys.Length)], keys[dice.Next(keys.Length)]);
                    _ = dice.Next(10) switch
                    {
                        0 => run.Put(key, other),
                        < 4 and var n => run.SetCounter(key, n),
                        4 => run.Add(key, 5).Spend(key, 2).Credit(key, 1),
                        5 => run.Delete(key),
                        6 => run.DeletePrefix(key),
                        7 => run.Delete(other).Move(key, other),
                        _ => (object)await run.ScanAsync(new() { Start = key, End = other }),
                    };
                }
                seen = [.. await run.ScanAsync(scan), .. await run.GetManyAsync(keys)];
            });
            if (await Ending(update) is RefusedException) continue;
            await update;
            var stored = await client.ReadAsync(keys.Aggregate(new Query(p).Scan(scan), (query, key) => query.Get(key)));
            Same(seen.Select(item => (item.Key, item.Content)), stored.Pages[0].Items.Concat(stored.Items).Select(item => (item.Key, item.Content)), $"run {seed}");
            compared++;
        }
        Equal(compared > 40, true);
    }

    public async Task TheFeed()
    {
        var (p, odd, copied) = (NewPartition(), (Bytes)new byte[] { 0xff }, new SortedDictionary<Bytes, object?>());
        await client.CommitAsync(new Txn(p).Add("gold", 5).Put(odd, "sword"));
        using var source = new CancellationTokenSource();
        await using var feed = client.ChangesAsync(FeedStart.Snapshot, new() { Partition = p }, source.Token).GetAsyncEnumerator();
        do
        {
            await feed.MoveNextAsync();
            foreach (var change in feed.Current.Transactions.SelectMany(txn => txn.Changes)) copied[change.Key] = change.Content;
        }
        while (!feed.Current.CaughtUp);
        Same(copied.Values, [5, "sword"]);
        var (cursor, trade) = (feed.Current.Cursor, new Txn(p).Spend("gold", 2).Move(odd, "sword"));
        var version = (await client.CommitAsync(trade)).Version;
        // After it has caught up, a feed gives no empty batch while anything is new.
        await feed.MoveNextAsync();
        var last = feed.Current.Transactions.Single();
        foreach (var txn in new[] { last, await Find(FeedStart.Cursor(cursor), new()), await Find(FeedStart.Since(last.Time), new() { Partition = p, Prefix = "sw" }) })
        {
            Equal((txn.Partition, txn.Id, txn.Version), (p, trade.Id, version));
            Same(txn.Changes.OrderBy(c => c.Key).Select(c => $"{c.Key} {c.Content} {c.Added} {c.MovedFrom == odd}"), ["gold 3 -2 False", "sword sword  True", $"{odd}   False"]);
        }
        source.Cancel();
        await Throws<OperationCanceledException>(feed.MoveNextAsync().AsTask());
        await Throws<InvalidException>(client.ChangesAsync(FeedStart.Cursor("nonsense")).ToList(), "cursor");
    }

    public async Task AFeedFromNowHasWhatCommitsBeforeItsFirstStep()
    {
        var p = NewPartition();
        await using var feed = client.ChangesAsync(FeedStart.Now, new() { Partition = p }).GetAsyncEnumerator();
        var version = (await client.CommitAsync(new Txn(p).Add("gold", 1))).Version;
        await feed.MoveNextAsync();
        Same(feed.Current.Transactions.Select(txn => txn.Version), [version]);
    }

    private async Task<Transaction> Find(FeedStart start, Feed feed)
    {
        await using var batches = client.ChangesAsync(start, feed).GetAsyncEnumerator();
        while (await batches.MoveNextAsync() && batches.Current.Transactions.Count == 0) { }
        return batches.Current.Transactions[0];
    }
}
