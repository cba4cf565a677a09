using System.Buffers;
using System.Text;

namespace Catena.Net;

// The framework has no protobuf. Callers name fields by their numbers in proto/catena/v1/catena.proto, which never change.

/// <summary>Writes a message. A field whose value is null, or a flag that is false, is left out.</summary>
internal sealed class Writer
{
    private readonly ArrayBufferWriter<byte> buffer = new(64);

    public ReadOnlyMemory<byte> Written => buffer.WrittenMemory;

    public Writer Number(int field, long? value) => value is null ? this : Varint((ulong)field << 3).Varint((ulong)value);

    public Writer Signed(int field, long? value) => Number(field, (value << 1) ^ (value >> 63));

    public Writer Flag(int field, bool value) => Number(field, value ? 1 : null);

    public Writer Text(int field, string? text) => text is null ? this : Data(field, Encoding.UTF8.GetBytes(text));

    public Writer Message(int field, Writer message) => Data(field, message.Written.Span);

    public Writer Data(int field, ReadOnlySpan<byte> data)
    {
        Varint((ulong)field << 3 | 2).Varint((ulong)data.Length).buffer.Write(data);
        return this;
    }

    public Writer Append(Writer fields)
    {
        buffer.Write(fields.Written.Span);
        return this;
    }

    private Writer Varint(ulong value)
    {
        var room = buffer.GetSpan(10);
        var used = 0;
        for (; value >= 0x80; value >>= 7) room[used++] = (byte)(value | 0x80);
        room[used] = (byte)value;
        buffer.Advance(used + 1);
        return this;
    }
}

/// <summary>A message that was read. A field that it lacks is null, and damage throws <see cref="InvalidDataException"/>.</summary>
internal sealed class Fields
{
    private readonly List<(int Field, long Number, ReadOnlyMemory<byte> Data)> all = [];

    public Fields(ReadOnlyMemory<byte> rest)
    {
        while (!rest.IsEmpty)
        {
            var tag = Varint(ref rest);
            var (number, length) = (tag & 7) switch
            {
                0 => (Varint(ref rest), 0L),
                1 => (0L, 8L),
                2 => (0L, Varint(ref rest)),
                5 => (0L, 4L),
                _ => throw Damaged(),
            };
            if (length < 0 || length > rest.Length) throw Damaged();
            all.Add(((int)(tag >> 3), number, rest[..(int)length]));
            rest = rest[(int)length..];
        }
    }

    public long? Number(int field) => Find(field)?.Number;

    public long? Signed(int field) => Number(field) is { } number ? Unfold(number) : null;

    public bool Flag(int field) => Number(field) is not (null or 0);

    public Bytes? Data(int field) => Find(field) is { } found ? new Bytes(found.Data.Span) : default(Bytes?);

    /// <summary>The schema has each key and value in one of two fields.</summary>
    public Bytes? Either(int text, int raw) => Data(raw) ?? Data(text);

    public string? Text(int field) => Data(field)?.ToString();

    public Fields? Message(int field) => Find(field) is { } found ? new(found.Data) : null;

    public IEnumerable<Fields> Messages(int field) => all.Where(one => one.Field == field).Select(one => new Fields(one.Data));

    public IEnumerable<string> Texts(int field) => all.Where(one => one.Field == field).Select(one => Encoding.UTF8.GetString(one.Data.Span));

    /// <summary>Reads a packed list, which is how a node writes each list of numbers.</summary>
    public List<long> SignedList(int field)
    {
        List<long> list = [];
        for (var rest = Find(field)?.Data ?? default; !rest.IsEmpty;) list.Add(Unfold(Varint(ref rest)));
        return list;
    }

    private static long Unfold(long number) => (number >>> 1) ^ -(number & 1);

    private static InvalidDataException Damaged() => new("the node's reply is damaged");

    private static long Varint(ref ReadOnlyMemory<byte> rest)
    {
        var bytes = rest.Span;
        var value = 0L;
        for (var i = 0; i < Math.Min(bytes.Length, 10); i++)
        {
            value |= (bytes[i] & 0x7fL) << (7 * i);
            if (bytes[i] >= 0x80) continue;
            rest = rest[(i + 1)..];
            return value;
        }
        throw Damaged();
    }

    private (int Field, long Number, ReadOnlyMemory<byte> Data)? Find(int field)
    {
        for (var i = all.Count - 1; i >= 0; i--)
        {
            if (all[i].Field == field) return all[i];
        }
        return null;
    }
}
