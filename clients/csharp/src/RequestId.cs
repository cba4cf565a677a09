using System.Text.RegularExpressions;

namespace Catena;

/// <summary>It makes a write take effect once, however often and from wherever it is sent. A string is a name that is kept for good.</summary>
public sealed partial record RequestId
{
    private const int MaxName = 128;

    internal RequestId(string text, bool isExpiring, long? keepMs = null) => (Text, IsExpiring, KeepMs) = (text, isExpiring, keepMs);

    /// <summary>The name or the UUID.</summary>
    public string Text { get; }

    public bool IsExpiring { get; }

    internal long? KeepMs { get; }

    /// <summary>A UUID of version 7 is invalid here. It may be the text of either kind, and the wrong one would be another ID.</summary>
    public static implicit operator RequestId(string name) => Uuid7().IsMatch(Input.Given("request ID", name))
        ? throw Input.Invalid($"the text {name} may be a stored request ID, so say which: RequestId.Expiring(text) or RequestId.Named(text)")
        : Named(name);

    /// <summary>An ID of your choice. The cluster remembers it for good, or for <paramref name="keep"/> after its outcome.</summary>
    public static RequestId Named(string name, TimeSpan? keep = null) => Input.Utf8("request ID", Input.Name("request ID", name)).Length <= MaxName
        ? new(name, false, keep is { } time ? Input.Milliseconds("keep", time) : null)
        : throw Input.Invalid($"the request ID is over the limit of {MaxName} bytes");

    /// <summary>Draws a UUID of version 7, which the cluster remembers for its --id-window.</summary>
    public static RequestId NewExpiring()
    {
        string now = $"{DateTimeOffset.UtcNow.ToUnixTimeMilliseconds():x12}", drawn = $"{Guid.NewGuid():D}";
        return new($"{now[..8]}-{now[8..]}-7{drawn[15..]}", true);
    }

    public static RequestId Expiring(string uuid) => Uuid7().IsMatch(Input.Given("expiring ID", uuid))
        ? new(uuid.ToLowerInvariant(), true)
        : throw Input.Invalid("an expiring ID must be a UUID of version 7; any other text can be a named ID");

    public override string ToString() => Text;

    [GeneratedRegex(@"\A[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\z", RegexOptions.IgnoreCase)]
    private static partial Regex Uuid7();
}
