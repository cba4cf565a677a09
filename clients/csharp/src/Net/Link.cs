using System.Net;
using System.Threading.Channels;

namespace Catena.Net;

/// <summary>One stream to one node.</summary>
internal sealed class Link
{
    private const int MaxCallsInMessage = 1000;
    // A message takes no further call past this size, so the node works on one while the next is made.
    private const int MessageTarget = 32 << 10;
    // Silence is counted in ticks and not by the clock, so a process that was paused does not blame the node.
    private const int TickMs = 250;
    // A node counts as dead once its answer is overdue by so much.
    private const int GraceMs = 2000;
    // A link takes no more calls once no answer has come for so long past a call's time, whatever bytes have.
    // A proxy acknowledges each call for a node that is dead, and falls silent only when the calls stop.
    private const int StallMs = 1000;

    private readonly Contact contact;
    private readonly CancellationTokenSource over;
    private readonly Channel<Attempt> queue = Channel.CreateUnbounded<Attempt>();
    private readonly Body body = new();

    private readonly object gate = new();
    // By their index in the stream.
    private readonly Dictionary<long, (Attempt Attempt, long SentAtMs)> unanswered = [];
    private long sent, nowMs, heardAtMs, answeredAtMs;
    private volatile string? trouble;
    private volatile bool ended;
    private volatile bool retired;

    private Link(Contact contact, CancellationToken closing) => (this.contact, over) = (contact, CancellationTokenSource.CreateLinkedTokenSource(closing));

    public Target Target => contact.Target;

    public TimeSpan OpenedAt { get; } = Clock.Now;

    /// <summary>It takes no more attempts, and ends once it has answered those that it has.</summary>
    public bool Retired => retired;

    /// <summary>Why it has left attempts without an answer, if so.</summary>
    public string? Trouble => trouble;

    /// <summary>Returns once the stream is open, so that no call is in doubt for want of a connection.</summary>
    public static async Task<Link> OpenAsync(Contact contact, CancellationToken closing)
    {
        var link = new Link(contact, closing);
        var reading = link.ReadAsync();
        if (await Task.WhenAny(link.body.Opened, reading) == reading) throw new UnreachableException(link.trouble!);
        _ = link.WriteAsync();
        _ = link.WatchAsync();
        return link;
    }

    public void Send(Attempt attempt)
    {
        if (!queue.Writer.TryWrite(attempt)) attempt.TrySetResult(null);
    }

    public void Retire()
    {
        retired = true;
        queue.Writer.TryComplete();
    }

    private async Task WriteAsync()
    {
        try
        {
            var stream = await body.Opened;
            while (await queue.Reader.WaitToReadAsync())
            {
                if (TakeMessage() is not { IsEmpty: false } message) continue;
                await stream.WriteAsync(Frames.HeadOf(message));
                await stream.WriteAsync(message);
                await stream.FlushAsync();
            }
        }
        catch (Exception)
        {
            // The reader takes the answers that have arrived, and then learns why the stream has ended.
            Retire();
            DropQueue();
        }
    }

    /// <summary>All attempts that have gathered during the last write share a message.</summary>
    private ReadOnlyMemory<byte> TakeMessage()
    {
        var message = new Writer();
        lock (gate)
        {
            for (var first = sent; sent - first < MaxCallsInMessage && message.Written.Length < MessageTarget && queue.Reader.TryRead(out var attempt);)
            {
                if (!ended && attempt.Take() is { } call)
                {
                    unanswered[sent++] = (attempt, nowMs);
                    message.Message(1, call);
                }
                else
                {
                    attempt.TrySetResult(null);
                }
            }
        }
        return message.Written;
    }

    private async Task ReadAsync()
    {
        try
        {
            using var stream = await Frames.OpenAsync(contact.Http, "Stream", body, over.Token);
            while (true) Deliver(await Frames.ReadAsync(stream, over.Token));
        }
        catch (Exception error)
        {
            End(error.GetBaseException().Message);
        }
    }

    private void Deliver(Fields answers)
    {
        lock (gate)
        {
            contact.Pulse.Beat();
            answeredAtMs = nowMs;
            foreach (var answer in answers.Messages(1))
            {
                var index = answer.Number(1) ?? throw new InvalidDataException("an answer has no index");
                if (unanswered.Remove(index, out var one)) one.Attempt.TrySetResult(answer);
            }
        }
    }

    /// <summary>A node that has lost power sends neither an answer nor a reset.</summary>
    private async Task WatchAsync()
    {
        while (!ended)
        {
            await Task.Delay(TickMs);
            if (Tick()) End("the client has left the node");
        }
    }

    /// <summary>Gives up the attempts that are overdue, and returns whether the link has done its work.</summary>
    private bool Tick()
    {
        lock (gate)
        {
            if (contact.Pulse.Look()) heardAtMs = nowMs;
            nowMs += TickMs;
            if (nowMs - answeredAtMs > StallMs && unanswered.Values.Any(one => nowMs - Math.Max(one.SentAtMs, answeredAtMs) > one.Attempt.TimeoutMs + StallMs)) Retire();
            if (nowMs - heardAtMs > GraceMs)
            {
                // The others keep their time, since the node may only be slow.
                foreach (var (index, (attempt, sentAtMs)) in unanswered)
                {
                    if (nowMs - Math.Max(sentAtMs, heardAtMs) <= attempt.TimeoutMs + GraceMs) continue;
                    trouble = $"{Target.Address}: the node has gone silent";
                    Retire();
                    unanswered.Remove(index);
                    attempt.TrySetResult(null);
                }
                // They would wait behind a write that does not end.
                if (retired) DropQueue();
            }
            return retired && unanswered.Count == 0;
        }
    }

    private void End(string why)
    {
        lock (gate)
        {
            if (ended) return;
            ended = true;
            trouble ??= $"{Target.Address}: {why}";
            Retire();
            foreach (var (attempt, _) in unanswered.Values) attempt.TrySetResult(null);
            unanswered.Clear();
        }
        DropQueue();
        over.Cancel();
        body.Dispose();
        contact.Http.Dispose();
        over.Dispose();
    }

    private void DropQueue()
    {
        while (queue.Reader.TryRead(out var attempt)) attempt.TrySetResult(null);
    }

    /// <summary>A request's body that stays open. It gives only its first stream away, so the framework can repeat no call.</summary>
    private sealed class Body : HttpContent
    {
        private readonly TaskCompletionSource<Stream> opened = new(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly TaskCompletionSource closed = new(TaskCreationOptions.RunContinuationsAsynchronously);

        public Task<Stream> Opened => opened.Task;

        protected override Task SerializeToStreamAsync(Stream stream, TransportContext? context) => SerializeToStreamAsync(stream, context, default);

        protected override Task SerializeToStreamAsync(Stream stream, TransportContext? context, CancellationToken stop) =>
            opened.TrySetResult(stream) ? closed.Task.WaitAsync(stop) : throw new IOException("the node has turned the stream away");

        protected override bool TryComputeLength(out long length)
        {
            length = 0;
            return false;
        }

        protected override void Dispose(bool disposing)
        {
            closed.TrySetResult();
            base.Dispose(disposing);
        }
    }
}
