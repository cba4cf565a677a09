using Catena.Net;
using static Catena.Tests.Check;
using static Catena.Tests.Fake;

namespace Catena.Tests;

/// <summary>What the client sends and reports for each series of answers.</summary>
internal sealed class Outcomes
{
    private static readonly Writer Lost = Failure(Outcome.Unknown, Reason.Deadline), Busy = Failure(Outcome.Retryable, Reason.Overloaded),
        Frozen = Failure(Outcome.Retryable, Reason.Frozen), Conflict = Failure(Outcome.Conflict);

    public async Task EachAttemptHasTheSameIdAndBeginning()
    {
        var node = new Fake(Busy, Lost, Break, Frozen, Applied);
        using var client = node.Client();
        var txn = Trade();
        await Throws<UnknownException>(client.CommitAsync(txn));
        await Task.Delay(10);
        Equal((await client.CommitAsync(txn)).Version, 7UL);
        Same(node.Commits.Select(commit => (commit.Text(2), commit.Number(8)!.Value)), Enumerable.Repeat(((string?)"order", node.Commits[0].Number(8)!.Value), 5));
    }

    public async Task OnlyARecordedOutcomeEndsADoubt()
    {
        (Writer, Outcome, Outcome)[] endings =
        [
            (Frozen, Outcome.Retryable, Outcome.Unknown),
            (Conflict, Outcome.Conflict, Outcome.Unknown),
            (Failure(Outcome.Invalid, Reason.BadRequest), Outcome.Invalid, Outcome.Unknown),
            (Failure(Outcome.Invalid, Reason.IdReused), Outcome.Invalid, Outcome.Invalid),
            (Failure(Outcome.Refused, Reason.Missing), Outcome.Refused, Outcome.Refused),
            (Failure(Outcome.TooOld), Outcome.TooOld, Outcome.TooOld),
            (Failure((Outcome)99, Reason.Frozen), Outcome.Unknown, Outcome.Unknown),
            (new Writer(), Outcome.Unknown, Outcome.Unknown),
            (new Writer().Data(4, [0xff]), Outcome.Unknown, Outcome.Unknown),
        ];
        foreach (var (last, sure, doubtful) in endings)
        {
            foreach (var (first, want) in new[] { (Busy, sure), (Lost, doubtful), (Break, doubtful) })
            {
                using var client = new Fake(first, last).Client();
                // The doubt stays with the transaction.
                foreach (var txn in Enumerable.Repeat(Trade(), 2))
                {
                    var error = await Throws<CatenaException>(client.CommitAsync(txn));
                    Equal((error.Outcome, error.Id), (want, txn.Id));
                }
            }
        }
    }

    public async Task ACallTakesOneOfferAndNoneInDoubt()
    {
        var (first, second) = (Failure(Outcome.TooOld, offer: 1000), Failure(Outcome.TooOld, offer: 2000));
        var (node, txn) = (new Fake(first, second, Applied), Trade());
        using (var client = node.Client())
        {
            await Throws<TooOldException>(client.CommitAsync(txn));
            await client.CommitAsync(txn);
            Same(node.Commits[1..].Select(commit => commit.Number(8)), [1000, 1000]);
        }
        foreach (var earlier in new[] { Lost, Break, Applied })
        {
            using var client = new Fake(earlier, first, Applied).Client();
            txn = Trade();
            if (earlier == Applied) await client.CommitAsync(txn);
            await Throws<TooOldException>(client.CommitAsync(txn));
        }
    }

    public async Task ACommitHasTheIdOfTheMomentAtWhichItWasMadeAndAnotherKeepMakesNoOther()
    {
        var (node, txn) = (new Fake(Applied, Applied, Lost, Frozen), Trade());
        using var client = node.Client();
        await Task.WhenAll(client.CommitAsync(txn.WithId("a")), client.CommitAsync(txn.WithId("b")));
        Same(node.Commits.Select(commit => commit.Text(2)).Order(), ["a", "b"]);
        foreach (var hours in new[] { 1, 2 }) await Throws<UnknownException>(client.CommitAsync(txn.WithId(RequestId.Named("c", TimeSpan.FromHours(hours)))));
    }

    public async Task AnInvalidUpdateLeavesItsIdFree()
    {
        var node = new Fake(Conflict);
        using var client = node.Client();
        await Throws<InvalidException>(client.UpdateAsync("p", "order", run => Task.FromResult(run.Spend("gold", -5))));
        Equal(node.Calls.TrueForAll(one => one.Call.Message(1)?.Messages(4).Any() == false), true);
    }

    public async Task APageThatANodeHasCutShortIsInvalid()
    {
        var page = new Writer().Message(1, new Writer().Text(1, "a")).Text(2, "b").Message(4, new Writer());
        var node = new Fake(new Writer().Message(3, new Writer().Message(7, page)));
        using var client = node.Client();
        foreach (var limit in new[] { 0, 2 }) await Throws<InvalidException>(client.ReadAsync(new Query("p").Scan(new() { Limit = limit })), "cut short");
        await client.ReadAsync(new Query("p").Scan(new() { Limit = 1 }));
        await client.ReadAsync(new Query("p").Scan(new()).Paged());
        // A node of 0.7.0 refuses the field.
        Equal(node.Calls.Exists(one => one.Call.Message(2)!.Flag(8)), false);
    }

    public async Task AFeedThatOpensAfterALaterCallHasStoppedWaitingIsRetryable()
    {
        var (openings, page) = (new Openings(), new TaskCompletionSource<Batch>());
        var opening = openings.OpenAsync(() => page.Task);
        await openings.WaitAsync(Clock.Now, default, default);
        page.SetResult(new([], "cursor", true));
        await Throws<RetryableException>(opening);
    }

    public async Task ACallToAnotherPartitionLeavesAFeedToOpen()
    {
        var (openings, page) = (new Openings(), new TaskCompletionSource<Batch>());
        var opening = openings.OpenAsync(() => page.Task, "p1");
        await openings.WaitAsync(Clock.Now, new Writer().Text(1, "p12").Written, default);
        page.SetResult(new([], "cursor", true));
        await opening;
    }

    public async Task AFastClockSaysNothingOfASharedId()
    {
        using var client = new Fake(Failure(Outcome.Invalid, Reason.ClockAhead)).Client();
        await Throws<UnknownException>(client.UpdateAsync("p", "order", AddOne));
    }

    public async Task BytesWithoutAnswersRetireALink()
    {
        using var client = new Fake(Silence).Client();
        using var closing = new CancellationTokenSource();
        var contact = await client.Nodes.ConnectAsync(null, null, default);
        var link = await Link.OpenAsync(contact, closing.Token);
        link.Send(new(new(new(), TimeSpan.MaxValue), TimeSpan.FromMilliseconds(100)));
        await Until(() =>
        {
            contact.Pulse.Beat();
            return link.Retired;
        });
        closing.Cancel();
    }

    public async Task ACancelledWriteIsUnknownOnceItIsSent()
    {
        var (node, txn) = (new Fake(Silence, Silence, Silence, Frozen), Trade());
        using var client = node.Client();
        using var source = new CancellationTokenSource();
        Task write = client.CommitAsync(txn, source.Token), read = client.GetAsync("p", "k", source.Token), update = client.UpdateAsync("p", AddOne, source.Token);
        await Until(() => node.Calls.Count == 3);
        source.Cancel();
        await Throws<UnknownException>(write);
        await Throws<UnknownException>(update);
        await Throws<OperationCanceledException>(read);
        await Throws<UnknownException>(client.CommitAsync(txn, source.Token));
        await Throws<UnknownException>(client.UpdateAsync("p", "shared", AddOne, source.Token));
        await Throws<OperationCanceledException>(client.CommitAsync(Trade(), source.Token));
        await Throws<OperationCanceledException>(client.UpdateAsync("p", AddOne, source.Token));
        await Throws<UnknownException>(client.CommitAsync(txn));
        Equal(node.Calls.Count, 4);
    }

    public async Task DisposingLeavesOnlyASentWriteUnknown()
    {
        var node = new Fake(Silence);
        var client = node.Client();
        Task write = client.CommitAsync(Trade()), read = client.GetAsync("p", "k");
        await Until(() => node.Calls.Count == 2);
        client.Dispose();
        await Throws<UnknownException>(write);
        await Throws<RetryableException>(read);
        await Throws<RetryableException>(client.CommitAsync(Trade()));
        await Throws<UnknownException>(client.ResolveAsync("p", "order"));
    }

    public async Task TheDeadlineEndsACall()
    {
        using var client = new Fake(Silence).Client(options: Patient with { Timeout = TimeSpan.FromMilliseconds(100) });
        // On a slow machine the time can run out before the call is sent.
        Task call;
        while (await Ending(call = client.CommitAsync(Trade())) is RetryableException) { }
        await Throws<UnknownException>(call, "the time ran out");
    }

    public async Task ASilentNodeIsLeft()
    {
        using var client = new Fake(Silence, Applied).Client(options: Patient with { Patience = TimeSpan.FromMilliseconds(100) });
        Equal((await client.CommitAsync(Trade())).Version, 7UL);
    }

    public async Task APatientCallKeepsNoOtherAtASilentNode()
    {
        using var client = new Fake(Silence).Client();
        using var closing = new CancellationTokenSource();
        var link = await Link.OpenAsync(await client.Nodes.ConnectAsync(null, null, default), closing.Token);
        var request = new Request(new(), TimeSpan.MaxValue);
        Attempt patient = new(request, Patient.Patience), hasty = new(request, TimeSpan.FromMilliseconds(100));
        link.Send(patient);
        link.Send(hasty);
        Equal((await hasty.Task, patient.Task.IsCompleted, link.Retired), (null, false, true));
        closing.Cancel();
    }

    public async Task ANodeThatSendsBytesIsNotSilent()
    {
        using var client = new Fake(Silence).Client();
        using var closing = new CancellationTokenSource();
        var contact = await client.Nodes.ConnectAsync(null, null, default);
        var large = new Attempt(new(new(), TimeSpan.MaxValue), TimeSpan.FromMilliseconds(100));
        (await Link.OpenAsync(contact, closing.Token)).Send(large);
        for (var beats = 0; beats < 60; beats++)
        {
            contact.Pulse.Beat();
            await Task.Delay(50);
        }
        Equal(large.Task.IsCompleted, false);
        closing.Cancel();
    }

    public async Task AnUpdateThatGivesUpTakesTheOfferToItsResolve()
    {
        var node = new Fake(Failure(Outcome.Unknown, Reason.ClockAhead, offer: 1000), Applied);
        using var client = node.Client();
        await client.UpdateAsync("p", "order", _ => throw new FormatException());
        Equal(node.Calls[^1].Call.Message(3)!.Number(6), 1000);
    }

    public async Task AFeedIsRetryableWhileItsPagesLackAShard()
    {
        var node = new Fake { Page = new Writer().Text(3, "the page lacks shard 1").Message(4, new Writer()).Text(5, "c") };
        using var client = node.Client(options: Patient with { Timeout = TimeSpan.FromMilliseconds(500) });
        await Throws<RetryableException>(client.ChangesAsync(FeedStart.Oldest).ToList());
    }

    public async Task AClientOutlivesTheNodeThatItWasGiven()
    {
        var node = new Fake(Applied);
        using var client = node.Client();
        await client.CommitAsync(Trade());
        await Until(() => client.Nodes.KnowsPeers);
        node.Dead = Ours;
        await client.CommitAsync(Trade());
        Equal(node.Calls[^1].Address, Peer);
    }

    public async Task AnUpdateInDoubtResolvesBeforeItGivesUp()
    {
        foreach (var (last, want) in new[] { (Applied, null), (Failure(Outcome.Refused, Reason.Cancelled), typeof(FormatException)), (Frozen, typeof(UnknownException)) })
        {
            var (node, runs) = (new Fake(Lost, Conflict, last), 0);
            using var client = node.Client();
            Equal((await Ending(client.UpdateAsync("p", run => runs++ == 0 ? AddOne(run) : throw new FormatException())))?.GetType(), want);
            Equal(node.Calls[2].Call.Message(3)!.Text(3), node.Commits[0].Text(3));
        }
    }

    public async Task AnotherClusterGetsNoCall()
    {
        var (node, pinned) = (new Fake(Applied), Patient with { ClusterId = "ours" });
        using Client astray = node.Client(Theirs, pinned), both = node.Client($"{Theirs},{Ours}", pinned), unpinned = node.Client($"{Theirs},{Ours}");
        await Throws<WrongClusterException>(astray.CommitAsync(Trade()), "belongs to theirs");
        await Throws<WrongClusterException>(astray.ChangesAsync(FeedStart.Now).ToList(), "belongs to theirs");
        await Throws<WrongClusterException>(unpinned.CommitAsync(Trade()), "correct the addresses");
        await both.CommitAsync(Trade());
        Same(node.Calls.Select(call => call.Address == Theirs), [false]);
    }

    public async Task BadInputIsNamedAndNothingIsSent()
    {
        var (node, txn) = (new Fake(Applied), new Txn("p"));
        using var client = node.Client();
        (string, Func<object>)[] mistakes =
        [
            ("partition is empty", () => new Txn("")),
            ("partition is null", () => client.ResolveAsync(null!, "order")),
            ("key or value is null", () => txn.Put("k", (string)null!)),
            ("lone surrogate", () => txn.Put("\ud800", "v")),
            ("spend is negative", () => txn.Spend("k", -1)),
            ("ttl must be above 0", () => txn.PutFor("k", "v", TimeSpan.Zero)),
            ("request ID is null", () => txn.WithId(null!)),
            ("request ID is empty", () => txn.WithId("")),
            ("over the limit of 128", () => txn.WithId(new string('é', 65))),
            ("version 7", () => RequestId.Expiring("8c0f6b1e-3f5a-4c1d-9b7e-2a6d4e8f0c13")),
            ("say which", () => txn.WithId(txn.Id.ToString())),
            ("say which", () => client.ResolveAsync("p", txn.Id.Text.ToUpperInvariant())),
            ("condition is null", () => txn.Require(Condition.Exists("k"), null!)),
            ("limit is negative", () => new Scan { Limit = -1 }),
            ("not HOST:PORT", () => node.Client("http://db1:7400")),
            ("cluster ID is empty", () => node.Client(Ours, new() { ClusterId = "" })),
            ("cannot use", () => node.Client(Ours, new() { Tls = new("", "", "") })),
            ("timeout must be", () => node.Client(Ours, new() { Timeout = Timeout.InfiniteTimeSpan })),
            ("over the limit of 8 MiB", () => client.CommitAsync(new Txn("p").Put("k", new byte[10 << 20]))),
            ("no share 4 of 4", () => client.ChangesAsync(FeedStart.Now, new() { Share = (4, 4) }).ToList()),
        ];
        foreach (var (message, mistake) in mistakes) await Throws<InvalidException>(Task.Run(() => mistake() as Task ?? Task.CompletedTask), message);
        await client.CommitAsync(txn);
        Same(node.Calls.Select(one => one.Call.Message(1)!.Messages(4).Count()), [0]);
    }

    private static Txn Trade() => new Txn("p").WithId("order").Spend("gold", 1);

    private static Task AddOne(Run run) => Task.FromResult(run.Add("n", 1));
}
