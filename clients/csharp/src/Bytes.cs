using System.Text;

namespace Catena;

/// <summary>A key or a value, which never changes. A string is stored as UTF-8, and an array is copied.</summary>
public readonly struct Bytes : IEquatable<Bytes>, IComparable<Bytes>
{
    internal static readonly UTF8Encoding StrictUtf8 = new(encoderShouldEmitUTF8Identifier: false, throwOnInvalidBytes: true);

    private readonly byte[]? data;

    public Bytes(ReadOnlySpan<byte> data) => this.data = data.ToArray();

    public ReadOnlySpan<byte> Span => data;

    public bool IsEmpty => Span.IsEmpty;

    public static implicit operator Bytes(byte[] data) => new(Input.Given("key or value", data));

    public static implicit operator Bytes(string text) => new(Input.Utf8("key or value", text));

    public static bool operator ==(Bytes left, Bytes right) => left.Equals(right);

    public static bool operator !=(Bytes left, Bytes right) => !left.Equals(right);

    public bool StartsWith(Bytes prefix) => Span.StartsWith(prefix.Span);

    public bool Equals(Bytes other) => Span.SequenceEqual(other.Span);

    public override bool Equals(object? obj) => obj is Bytes other && Equals(other);

    /// <summary>This is the order of the cluster's keys.</summary>
    public int CompareTo(Bytes other) => Span.SequenceCompareTo(other.Span);

    public override int GetHashCode()
    {
        var hash = new HashCode();
        hash.AddBytes(Span);
        return hash.ToHashCode();
    }

    /// <summary>What is not UTF-8 shows as replacement characters.</summary>
    public override string ToString() => Encoding.UTF8.GetString(Span);
}
