using Catena.Net;

namespace Catena;

/// <summary>The paths of PEM files. They are read again for each new connection, so a renewed certificate needs no restart.</summary>
public sealed record Tls(string CaFile, string CertFile, string KeyFile);

public sealed record ClientOptions
{
    /// <summary>Talk only to the cluster with this ID, which `catena status` shows. Set it in production.</summary>
    public string? ClusterId { get; init; }

    /// <summary>Turns mutual TLS on.</summary>
    public Tls? Tls { get; init; }

    /// <summary>How long a call keeps trying. Its cancellation token can end it sooner.</summary>
    public TimeSpan Timeout { get; init; } = TimeSpan.FromSeconds(10);

    /// <summary>How long one node tries a call before another gets it.</summary>
    public TimeSpan Patience { get; init; } = TimeSpan.FromSeconds(2);

    /// <summary>Tests stand between the client and each machine with this.</summary>
    internal Func<Target, HttpMessageHandler, HttpMessageHandler> Intercept { get; init; } = (_, handler) => handler;
}
