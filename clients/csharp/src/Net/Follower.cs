using System.Text.Json;
using System.Text.Json.Nodes;

namespace Catena.Net;

/// <summary>
/// Fetches the change feed, and goes on from the last cursor at another node after any failure that may pass.
/// While it is caught up, each page is asked for when the caller wants it, so an empty one is as fresh as a read.
/// </summary>
internal sealed class Follower(Nodes nodes, FeedStart start, Writer filter, TimeSpan patience, CancellationToken closing) : IDisposable
{
    private const int QuietWaitMs = 1000;
    // A node may work on a page for so long, as on a long way with nothing wanted on it. Pings show that it is alive.
    private static readonly TimeSpan LongestPage = TimeSpan.FromSeconds(13);

    private Contact? contact;
    private Target? last;
    private int? waitMs;
    // A page has caught up only with its own request, so beside quick writers none would. A stream keeps its goal.
    private bool behind;
    private Stream? stream;
    private TimeSpan streamingSince, callersTime, leftAt = Clock.Now;
    // It is set from a page that was cut short until all shards are known to answer. A stream ends if one does not.
    private TimeSpan? lackingSince;

    /// <summary>This clock stands still while the caller has a page in hand.</summary>
    private TimeSpan Now => Clock.Now - callersTime;

    public async Task<Batch> NextAsync(TimeSpan deadline, CancellationToken cancellation)
    {
        using var stop = CancellationTokenSource.CreateLinkedTokenSource(cancellation, closing);
        callersTime += Clock.Now - leftAt;
        var lateAt = deadline - callersTime - (Now - lackingSince ?? TimeSpan.Zero);
        for (var failures = 0; ; failures++)
        {
            try
            {
                stop.Token.ThrowIfCancellationRequested();
                return await FetchAsync(Clock.Min(patience * (1 << Math.Min(failures, 10)), Dispatcher.MaxPatience), stop.Token);
            }
            catch (Exception error) when (error is not CatenaException or RetryableException)
            {
                if (stop.IsCancellationRequested) throw cancellation.IsCancellationRequested ? Dispatcher.Cancelled() : Dispatcher.Closed();
                nodes.CheckCluster();
                var late = Now > lateAt;
                if (error is UnreachableException { Stranger: { } stranger } none && (none.Hopeless || late)) throw new WrongClusterException(stranger);
                if (late) throw new RetryableException($"the time ran out: {error.GetBaseException().Message}", Reason.Deadline);
            }
            Dispose();
            await Clock.PauseAfter(failures, stop.Token).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        }
    }

    public void Dispose()
    {
        EndStream();
        contact?.Http.Dispose();
        contact = null;
    }

    /// <summary>Under its short name, a call fails in JSON, whatever the request's form.</summary>
    private static CatenaException FailureOf(byte[] body)
    {
        var failure = JsonNode.Parse(body) ?? throw new JsonException("the answer is not that of a node");
        T Named<T>(string field) where T : struct => Enum.TryParse(((string?)failure[field])?.Replace("_", ""), ignoreCase: true, out T value) ? value : default;
        var (outcome, message) = (Named<Outcome>("outcome"), (string?)failure["message"] ?? "");
        // The address has passed to another cluster since the greeting, and another node may do.
        var moved = (string?)failure["code"] == "failed_precondition";
        return CatenaException.Of(outcome is Outcome.Invalid or Outcome.TooOld && !moved ? outcome : Outcome.Retryable, message, Named<Reason>("reason"));
    }

    private async Task<Batch> FetchAsync(TimeSpan allowed, CancellationToken stop)
    {
        contact ??= await nodes.ConnectAsync(last, pingTimeout: allowed, stop);
        nodes.Refresh(last = contact.Target);
        nodes.CheckCluster();
        using var limit = CancellationTokenSource.CreateLinkedTokenSource(stop);
        limit.CancelAfter(LongestPage + allowed);
        var request = new Writer().Append(start.Field).Append(filter).Number(13, waitMs).Written;
        var page = behind ? await ReadAsync(contact.Http, request, limit.Token) : await AskAsync(contact.Http, request, limit.Token);
        nodes.CheckCluster();
        var batch = new Batch([.. page.Messages(4).Select(txn => new Transaction(txn))], page.Text(5) ?? throw new InvalidDataException("a page has no cursor"), page.Flag(6));
        start = FeedStart.Cursor(batch.Cursor);
        var streamed = behind;
        (behind, leftAt) = (!batch.CaughtUp, Clock.Now);
        if (batch.CaughtUp || streamed && Now - streamingSince > LongestPage) lackingSince = null;
        else if (page.Text(3) is { Length: > 0 }) lackingSince ??= Now;
        if (behind) return batch;
        EndStream();
        // A stream's goal is older than the caller's question.
        batch = batch with { CaughtUp = !streamed || waitMs is null };
        waitMs = QuietWaitMs;
        return batch;
    }

    private static async Task<Fields> AskAsync(HttpClient http, ReadOnlyMemory<byte> request, CancellationToken stop)
    {
        using var content = new ReadOnlyMemoryContent(request) { Headers = { ContentType = new("application/proto") } };
        using var response = await http.PostAsync("/v1/changes", content, stop);
        var body = await response.Content.ReadAsByteArrayAsync(stop);
        return response.IsSuccessStatusCode ? new(body) : throw FailureOf(body);
    }

    /// <summary>If the stream has failed for good, the next request for a page tells why.</summary>
    private async Task<Fields> ReadAsync(HttpClient http, ReadOnlyMemory<byte> request, CancellationToken stop)
    {
        if (stream is null) streamingSince = Now;
        stream ??= await Frames.OpenAsync(http, "Follow", new ByteArrayContent([.. Frames.HeadOf(request), .. request.Span]), stop);
        return await Frames.ReadAsync(stream, stop);
    }

    private void EndStream()
    {
        stream?.Dispose();
        (stream, behind) = (null, false);
    }
}
