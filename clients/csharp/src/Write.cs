using Catena.Net;

namespace Catena;

/// <summary>A commit or a resolve, but for the time of its call's beginning, which an offer can move.</summary>
internal sealed record Write(RequestId Id, bool IsResolve, Writer Body)
{
    public static Write Commit(string home, RequestId id, IEnumerable<Op> ops, IEnumerable<Op> guards, bool update)
    {
        var body = Begin(home, id);
        foreach (var op in ops) body.Message(4, op.Encode(home));
        foreach (var guard in guards) body.Message(5, guard.Encode(home));
        return new(id, false, body.Flag(6, update));
    }

    public static Write Resolve(string home, RequestId id, bool peek = false) => new(id, true, Begin(home, id).Flag(4, peek));

    /// <summary>Returns the schema's Call. A resolve without a beginning is a plain one, which cancels for good.</summary>
    public Writer Call(long? beganAt)
    {
        var body = Body;
        if (beganAt is not null && !Id.IsExpiring)
        {
            body = new Writer().Append(Body).Number(IsResolve ? 5 : 7, Id.KeepMs).Number(IsResolve ? 6 : 8, beganAt);
        }
        return new Writer().Message(IsResolve ? 3 : 1, body);
    }

    private static Writer Begin(string home, RequestId id) =>
        new Writer().Text(1, Input.Name("partition", home)).Text(Input.Given("request ID", id).IsExpiring ? 3 : 2, id.Text);
}
