using System.Buffers.Binary;
using System.Collections.Concurrent;
using System.Net;
using System.Threading.Channels;
using Catena.Net;

namespace Catena.Tests;

/// <summary>A stream that is made of two functions.</summary>
internal sealed class Relayed(Func<Memory<byte>, CancellationToken, ValueTask<int>> read, Action<byte[]> write) : Stream
{
    public override bool CanRead => true;
    public override bool CanWrite => true;
    public override bool CanSeek => false;
    public override long Length => throw new NotSupportedException();
    public override long Position { get => Length; set => Seek(value, SeekOrigin.Begin); }

    public override ValueTask<int> ReadAsync(Memory<byte> buffer, CancellationToken stop = default) => read(buffer, stop);
    public override void Write(byte[] buffer, int offset, int count) => write(buffer[offset..(offset + count)]);
    public override void Flush() { }
    public override int Read(byte[] buffer, int offset, int count) => throw new NotSupportedException();
    public override long Seek(long offset, SeekOrigin origin) => throw new NotSupportedException();
    public override void SetLength(long value) => throw new NotSupportedException();

    /// <summary>Reads what was written to it.</summary>
    public static Relayed Pipe()
    {
        var (parts, rest) = (Channel.CreateUnbounded<byte[]>(), Memory<byte>.Empty);
        return new(async (buffer, stop) =>
        {
            if (rest.IsEmpty) rest = await parts.Reader.ReadAsync(stop);
            var count = Math.Min(rest.Length, buffer.Length);
            rest[..count].CopyTo(buffer);
            rest = rest[count..];
            return count;
        }, part => parts.Writer.TryWrite(part));
    }
}

/// <summary>Serves a client's requests, and can pass them on.</summary>
internal sealed class Between(HttpMessageHandler next, Func<HttpRequestMessage, Func<Task<HttpResponseMessage>>, CancellationToken, Task<HttpResponseMessage>> serve)
    : DelegatingHandler(next)
{
    protected override Task<HttpResponseMessage> SendAsync(HttpRequestMessage request, CancellationToken stop) => serve(request, () => base.SendAsync(request, stop), stop);
}

/// <summary>Nodes in memory, which give these answers in order, and the last again and again. No request reaches the network.</summary>
internal sealed class Fake(params Writer[] answers)
{
    public const string Ours = "127.0.0.1:1", Peer = "127.0.0.1:2", Theirs = "127.0.0.1:3";

    public static readonly Writer Applied = new Writer().Message(2, new Writer().Number(6, 7));
    // In place of an answer, these end the stream, or leave the call without one.
    public static readonly Writer Break = new(), Silence = new();

    private readonly ConcurrentQueue<(string Address, Fields Call)> received = [];

    public List<(string Address, Fields Call)> Calls => [.. received];

    public List<Fields> Commits => [.. Calls.Select(one => one.Call.Message(1)).OfType<Fields>()];

    public string? Dead { get; set; }

    /// <summary>Every page of its feed. It has no stream of that.</summary>
    public Writer? Page { get; init; }

    public static Writer Failure(Outcome outcome, Reason reason = Reason.None, long? offer = null) =>
        new Writer().Message(4, new Writer().Number(1, (long)outcome).Number(2, (long)reason).Number(9, offer));

    public Client Client(string addresses = Ours, ClientOptions? options = null) => new(addresses, (options ?? Check.Patient) with
    {
        Intercept = (target, next) => new Between(next, (request, _, stop) => Task.FromResult(Serve(target.Address, request, stop))),
    });

    private HttpResponseMessage Serve(string address, HttpRequestMessage request, CancellationToken stop)
    {
        if (address == Dead) throw new HttpRequestException("the connection is refused");
        return new(HttpStatusCode.OK)
        {
            Content = request.RequestUri!.AbsolutePath switch
            {
                "/v1/cluster" => new StringContent($$"""{"cluster": "{{(address == Theirs ? "theirs" : "ours")}}"}"""),
                "/v1/map" when address == Theirs => new StringContent("{}"),
                "/v1/map" => new StringContent($$"""{"nodes": [{"address": "{{Ours}}"}, {"address": "{{Peer}}"}]}"""),
                "/v1/changes" => new ReadOnlyMemoryContent(Page!.Written),
                "/catena.v1.Catena/Follow" => new StringContent(""),
                _ => Stream(address, request, stop),
            },
        };
    }

    private StreamContent Stream(string address, HttpRequestMessage request, CancellationToken stop)
    {
        Check.Same(request.Headers.GetValues("Catena-Cluster"), ["ours"]);
        var (calls, replies) = (Relayed.Pipe(), Relayed.Pipe());
        _ = request.Content!.CopyToAsync(calls, stop);
        _ = AnswerAsync(address, calls, replies);
        return new(replies);
    }

    private async Task AnswerAsync(string address, Stream calls, Stream replies)
    {
        for (var (head, index) = (new byte[5], 0); ;)
        {
            await calls.ReadExactlyAsync(head);
            var message = new byte[BinaryPrimitives.ReadInt32BigEndian(head.AsSpan(1))];
            await calls.ReadExactlyAsync(message);
            foreach (var call in new Fields(message).Messages(1))
            {
                var answer = address == Dead ? Break : answers[Math.Min(received.Count, answers.Length - 1)];
                received.Enqueue((address, call));
                var reply = new Writer().Message(1, new Writer().Number(1, index++).Append(answer)).Written;
                if (answer != Silence) replies.Write([answer == Break ? (byte)2 : (byte)0, 0, 0, 0, (byte)reply.Length, .. reply.Span]);
            }
        }
    }
}
