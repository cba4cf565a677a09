using System.Buffers.Binary;
using System.Net;
using System.Text;

namespace Catena.Net;

/// <summary>The streams of the Connect protocol, in which each message follows a byte of flags and its length.</summary>
internal static class Frames
{
    private const int HeadSize = 5;

    /// <summary>Makes a call of the schema's service, and returns the stream of its replies.</summary>
    public static async Task<Stream> OpenAsync(HttpClient http, string method, HttpContent body, CancellationToken stop)
    {
        body.Headers.ContentType = new("application/connect+proto");
        var request = new HttpRequestMessage(HttpMethod.Post, $"/catena.v1.Catena/{method}")
        {
            Content = body,
            Version = HttpVersion.Version20,
            VersionPolicy = HttpVersionPolicy.RequestVersionExact,
            // The node may cut any page short, since Read checks them. Unlike the field of that name, every release takes this.
            Headers = { { "Catena-Paged", "true" } },
        };
        var response = await http.SendAsync(request, HttpCompletionOption.ResponseHeadersRead, stop);
        return await response.EnsureSuccessStatusCode().Content.ReadAsStreamAsync(stop);
    }

    public static byte[] HeadOf(ReadOnlyMemory<byte> message)
    {
        var head = new byte[HeadSize];
        BinaryPrimitives.WriteInt32BigEndian(head.AsSpan(1), message.Length);
        return head;
    }

    /// <summary>The stream's end is an exception.</summary>
    public static async ValueTask<Fields> ReadAsync(Stream stream, CancellationToken stop)
    {
        var head = new byte[HeadSize];
        await stream.ReadExactlyAsync(head, stop);
        var length = BinaryPrimitives.ReadUInt32BigEndian(head.AsSpan(1));
        var message = new byte[length <= Dialer.MaxMessage ? length : throw new InvalidDataException("the node's message is too large")];
        await stream.ReadExactlyAsync(message, stop);
        return head[0] == 0 ? new(message) : throw new EndOfStreamException($"the node has ended the stream: {Encoding.UTF8.GetString(message)}");
    }
}
