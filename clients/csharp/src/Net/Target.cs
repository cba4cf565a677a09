using System.Net;
using System.Net.Sockets;
using System.Text.RegularExpressions;

namespace Catena.Net;

/// <summary>One of the machines behind an address. A name can have many, and a stale record can lead to another cluster.</summary>
internal sealed partial record Target(string Address, IPEndPoint Place)
{
    public static (string Host, int Port) Split(string address) =>
        HostAndPort().Match(address) is { Success: true, Groups: var parts } && int.Parse(parts["port"].Value) is > 0 and < 65536 and var port
            ? (parts["host"].Value, port)
            : throw Input.Invalid($"the address \"{address}\" is not HOST:PORT");

    public static async Task<Target[]> BehindAsync(string address, CancellationToken stop)
    {
        try
        {
            var (host, port) = Split(address);
            var found = await Dns.GetHostAddressesAsync(host, stop).WaitAsync(Dialer.Timeout, stop);
            return [.. found.Distinct().Select(ip => new Target(address, new(ip, port)))];
        }
        catch (Exception error) when (error is SocketException or TimeoutException or ArgumentException or InvalidException)
        {
            throw new UnreachableException($"{address} was not found: {error.Message}");
        }
    }

    [GeneratedRegex(@"\A(\[(?<host>[0-9a-fA-F:.]+)\]|(?<host>[0-9a-zA-Z_.-]+)):(?<port>[0-9]{1,5})\z")]
    private static partial Regex HostAndPort();
}

/// <summary>A machine is of no use to the client, or all are that were tried.</summary>
internal sealed class UnreachableException(string message) : Exception(message)
{
    /// <summary>Set if some machine belongs to another cluster.</summary>
    public string? Stranger { get; private init; }

    /// <summary>All belong to other clusters.</summary>
    public bool Hopeless { get; private init; }

    public static UnreachableException OfStranger(string why) => new(why) { Stranger = why, Hopeless = true };

    public static UnreachableException OfAll(IReadOnlyCollection<UnreachableException> all) => new(string.Join("; ", all.Take(3).Select(one => one.Message)))
    {
        Stranger = all.Select(one => one.Stranger).FirstOrDefault(why => why is not null),
        Hopeless = all.Count > 0 && all.All(one => one.Hopeless),
    };

    public static UnreachableException Of(Target target, Exception cause) =>
        new($"{target.Place}: {(cause is OperationCanceledException or TimeoutException ? "there is no answer" : cause.GetBaseException().Message)}");
}
