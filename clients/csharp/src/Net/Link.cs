using System.Buffers.Binary;
using System.Net;
using System.Text;
using System.Threading.Channels;

namespace Catena.Net;

/// <summary>One stream to one node, in the Connect protocol: each message follows a byte of flags and its length.</summary>
internal sealed class Link
{
    private const int MaxCallsInMessage = 1000;
    // A message takes no further call past this size, so the node works on one while the next is made.
    private const int MessageTarget = 32 << 10;
    // Silence is counted in ticks and not by the clock, so a process that was paused does not blame the node.
    private const int TickMs = 250;
    // A node counts as dead once its answer is overdue by so much.
    private const int GraceMs = 2000;

    private readonly Contact contact;
    private readonly CancellationTokenSource over;
    private readonly Channel<Attempt> queue = Channel.CreateUnbounded<Attempt>();
    private readonly Body body = new();

    private readonly object gate = new();
    // By their index in the stream. None is below the oldest.
    private readonly Dictionary<long, Attempt> unanswered = [];
    private long sent, oldest;
    private int silenceMs;
    private volatile string? ending;
    private volatile bool retired;

    private Link(Contact contact, CancellationToken closing) => (this.contact, over) = (contact, CancellationTokenSource.CreateLinkedTokenSource(closing));

    public Target Target => contact.Target;

    public TimeSpan OpenedAt { get; } = Clock.Now;

    /// <summary>It takes no more attempts, and ends once it has answered those that it has.</summary>
    public bool Retired => retired;

    /// <summary>Why it has ended, if so.</summary>
    public string? Ending => ending;

    /// <summary>Returns once the stream is open, so that no call is in doubt for want of a connection.</summary>
    public static async Task<Link> OpenAsync(Contact contact, CancellationToken closing)
    {
        var link = new Link(contact, closing);
        var reading = link.ReadAsync();
        if (await Task.WhenAny(link.body.Opened, reading) == reading) throw new UnreachableException(link.ending!);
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
            var head = new byte[5];
            while (await queue.Reader.WaitToReadAsync())
            {
                if (TakeMessage() is not { IsEmpty: false } message) continue;
                BinaryPrimitives.WriteInt32BigEndian(head.AsSpan(1), message.Length);
                await stream.WriteAsync(head);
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
                if (ending is null && attempt.Take() is { } call)
                {
                    unanswered[sent++] = attempt;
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
            using var request = new HttpRequestMessage(HttpMethod.Post, "/catena.v1.Catena/Stream")
            {
                Content = body,
                Version = HttpVersion.Version20,
                VersionPolicy = HttpVersionPolicy.RequestVersionExact,
                // The node may cut any page short, since Read checks them. Unlike the field of that name, every release takes this.
                Headers = { { "Catena-Paged", "true" } },
            };
            using var response = await contact.Http.SendAsync(request, HttpCompletionOption.ResponseHeadersRead, over.Token);
            var stream = await response.EnsureSuccessStatusCode().Content.ReadAsStreamAsync(over.Token);
            for (var head = new byte[5]; ;)
            {
                await stream.ReadExactlyAsync(head, over.Token);
                var length = BinaryPrimitives.ReadUInt32BigEndian(head.AsSpan(1));
                var message = new byte[length <= Dialer.MaxMessage ? length : throw new InvalidDataException("the node's message is too large")];
                await stream.ReadExactlyAsync(message, over.Token);
                if (head[0] != 0) throw new EndOfStreamException($"the node has ended the stream: {Encoding.UTF8.GetString(message)}");
                Deliver(new Fields(message));
            }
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
            silenceMs = 0;
            foreach (var answer in answers.Messages(1))
            {
                var index = answer.Number(1) ?? throw new InvalidDataException("an answer has no index");
                if (unanswered.Remove(index, out var attempt)) attempt.TrySetResult(answer);
            }
        }
    }

    /// <summary>A node that has lost power sends neither an answer nor a reset.</summary>
    private async Task WatchAsync()
    {
        while (ending is null)
        {
            await Task.Delay(TickMs);
            if (WhyToEnd() is { } why) End(why);
        }
    }

    private string? WhyToEnd()
    {
        lock (gate)
        {
            while (oldest < sent && !unanswered.ContainsKey(oldest)) oldest++;
            if (oldest == sent) return retired ? "the client has left the node" : null;
            return (silenceMs += TickMs) > unanswered[oldest].TimeoutMs + GraceMs ? "the node has gone silent" : null;
        }
    }

    private void End(string why)
    {
        lock (gate)
        {
            if (ending is not null) return;
            ending = $"{Target.Address}: {why}";
            Retire();
            foreach (var attempt in unanswered.Values) attempt.TrySetResult(null);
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

        public Body() => Headers.ContentType = new("application/connect+proto");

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
