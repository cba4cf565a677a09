using System.Net;
using System.Net.Sockets;
using System.Text.Json.Nodes;

namespace Catena.Net;

/// <summary>Makes connections to one machine. Its methods throw <see cref="UnreachableException"/> if that is of no use.</summary>
internal sealed class Dialer(ClientOptions options)
{
    public const int MaxMessage = 64 << 20;
    public static readonly TimeSpan Timeout = TimeSpan.FromSeconds(5);

    private volatile Credentials? credentials = options.Tls is null ? null : new(options.Tls);

    public async Task<string> ClusterOfAsync(Target target, CancellationToken stop) => await AskAsync(target, "/v1/cluster", reply => (string?)reply["cluster"], stop) switch
    {
        null or "" => throw new UnreachableException($"{target.Place} has not joined a cluster yet"),
        var id when id.StartsWith("retired:", StringComparison.Ordinal) => throw UnreachableException.OfStranger($"that of {target.Place} is retired for good"),
        var id => id,
    };

    /// <summary>Returns the addresses of all the cluster's nodes, dead ones included.</summary>
    public Task<string[]> NodesOfAsync(Target target, CancellationToken stop) =>
        AskAsync(target, "/v1/map", map => map["nodes"]?.AsArray().Select(node => (string?)node?["address"]).OfType<string>().ToArray() ?? [], stop);

    /// <summary>Returns a client of this machine alone. With a ping timeout, its requests fail once the machine is silent for so long.</summary>
    public HttpClient Open(Target target, TimeSpan? pingTimeout = null, Pulse? pulse = null)
    {
        var handler = new SocketsHttpHandler
        {
            ConnectCallback = (_, stop) => ConnectAsync(target.Place, pulse ?? new(), stop),
            ConnectTimeout = Timeout,
            // Only this client may repeat a call, since it must know of every attempt.
            UseProxy = false,
            AllowAutoRedirect = false,
            ActivityHeadersPropagator = null,
            SslOptions = Renewed()?.Options() ?? new(),
        };
        if (pingTimeout is { } limit)
        {
            (handler.KeepAlivePingDelay, handler.KeepAlivePingTimeout) = (TimeSpan.FromSeconds(2), Clock.Max(limit, TimeSpan.FromSeconds(1)));
        }
        return new(options.Intercept(target, handler))
        {
            // The final dot of a full name is only for the resolver.
            BaseAddress = new($"{(credentials is null ? "http" : "https")}://{target.Address.Replace(".:", ":")}"),
            DefaultRequestVersion = HttpVersion.Version20,
            DefaultVersionPolicy = HttpVersionPolicy.RequestVersionExact,
            Timeout = System.Threading.Timeout.InfiniteTimeSpan,
            MaxResponseContentBufferSize = MaxMessage,
        };
    }

    private static async ValueTask<Stream> ConnectAsync(IPEndPoint place, Pulse pulse, CancellationToken stop)
    {
        var socket = new Socket(place.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
        try
        {
            await socket.ConnectAsync(place, stop);
            return pulse.StreamOf(socket);
        }
        catch
        {
            socket.Dispose();
            throw;
        }
    }

    private Credentials? Renewed()
    {
        try
        {
            return options.Tls is null ? null : credentials = new(options.Tls);
        }
        catch (InvalidException)
        {
            // While the files are being replaced, the last good ones serve.
            return credentials;
        }
    }

    private async Task<T> AskAsync<T>(Target target, string path, Func<JsonNode, T> pick, CancellationToken stop)
    {
        try
        {
            using var http = Open(target);
            // In this version a node can say that it wants TLS.
            (http.Timeout, http.DefaultRequestVersion) = (Timeout, HttpVersion.Version11);
            using var reply = await http.GetAsync(path, stop);
            var text = await reply.Content.ReadAsStringAsync(stop);
            if (!reply.IsSuccessStatusCode) throw new InvalidDataException($"{(int)reply.StatusCode} {text[..Math.Min(text.Length, 500)].Trim()}");
            return pick(JsonNode.Parse(text) ?? throw new InvalidDataException("the answer is not that of a node"));
        }
        catch (Exception error) when (!stop.IsCancellationRequested)
        {
            throw UnreachableException.Of(target, error);
        }
    }
}
