using System.Text.Json;
using System.Text.Json.Nodes;
using System.Text.Unicode;
using Catena.Net;

namespace Catena.Tests;

/// <summary>Makes the calls of the contract tests. Each is a line with its name and its request in JSON, and gets a line with the reply.</summary>
internal static class Relay
{
    public static async Task ServeAsync(string address)
    {
        using var client = new Client(address, Check.Patient);
        using var input = new StreamReader(Console.OpenStandardInput(), Bytes.StrictUtf8);
        while (input.ReadLine()?.Split(' ', 2) is [var call, var document])
        {
            JsonObject reply;
            try
            {
                var request = JsonNode.Parse(document)!;
                reply = await (call == "read" ? ReadAsync(client, request) : WriteAsync(client, call, request));
                reply["outcome"] = "APPLIED";
            }
            catch (CatenaException e)
            {
                reply = new() { ["outcome"] = Shout(e.Outcome), ["reason"] = Shout(e.Reason), ["op"] = e.Op, ["replay"] = e.Replay ? true : null, ["message"] = e.Message };
            }
            Console.WriteLine(reply.ToJsonString());
        }
    }

    private static async Task<JsonObject> WriteAsync(Client client, string call, JsonNode request)
    {
        var (partition, id) = ($"{request["partition"]}", request["expiring_id"] is { } uuid ? RequestId.Expiring($"{uuid}") : RequestId.Named($"{request["id"]}"));
        var txn = new Txn(partition).WithId(id).Guard([.. Each(request, "guards").Select(ConditionOf)]);
        foreach (var op in Each(request, "ops")) Append(txn.In((string?)op["partition"] ?? partition), op);
        var result = await (call == "commit" ? client.CommitAsync(txn) : Flag(request, "peek") ? client.PeekAsync(partition, id) : client.ResolveAsync(partition, id));
        return new()
        {
            ["version"] = $"{result.Version}",
            ["counters"] = List(result.Counters.Select(counter => (JsonNode)$"{counter}")),
            ["items"] = List(result.Values.Select(value => ItemOf(value))),
            ["replay"] = result.Replay ? true : null,
        };
    }

    private static async Task<JsonObject> ReadAsync(Client client, JsonNode request)
    {
        var query = new Query($"{request["partition"]}").Guard([.. Each(request, "guards").Select(ConditionOf)]);
        foreach (var key in Each(request, "get")) query.Get($"{key}");
        foreach (var key in Each(request, "get_bytes")) query.Get(Convert.FromBase64String($"{key}"));
        foreach (var place in Each(request, "get_in")) query.In($"{place["partition"]}").Get(Either(place, "key"));
        foreach (var asked in Each(request, "scan"))
        {
            var there = asked["partition"] is { } partition ? query.In($"{partition}") : query;
            var scan = new Scan(Either(asked, "prefix")) { Start = Either(asked, "start"), End = Either(asked, "end"), Limit = (int?)asked["limit"] ?? 0, Reverse = Flag(asked, "reverse") };
            _ = Flag(asked, "count") ? there.Count(scan) : there.Scan(scan);
        }
        var snapshot = await client.ReadAsync(Flag(request, "paged") ? query.Paged() : query);
        return new()
        {
            ["version"] = $"{snapshot.Version}",
            ["items"] = List(snapshot.Items.Select(item => ItemOf(item, Flag(request, "binary")))),
            ["pages"] = List(snapshot.Pages.Zip(Each(request, "scan"), PageOf)),
        };
    }

    private static void Append(Txn txn, JsonNode op)
    {
        var (key, verb) = (Either(op, "key"), VerbOf(op));
        _ = verb switch
        {
            "put" when Number(op, "ttl_ms") is { } ttl => txn.PutFor(key, Either(op, verb), Duration(ttl)),
            "put" => txn.Put(key, Either(op, verb)),
            "set_counter" => txn.SetCounter(key, Number(op, verb)!.Value),
            "add" => txn.Add(key, Number(op, verb)!.Value, Number(op, "floor") ?? long.MinValue, Number(op, "ceiling") ?? long.MaxValue),
            "spend" => txn.Spend(key, Number(op, verb)!.Value),
            "credit" => txn.Credit(key, Number(op, verb)!.Value),
            "renew_ms" => txn.Renew(key, Duration(Number(op, verb)!.Value)),
            "expire_at_ms" => txn.ExpireAt(key, DateTimeOffset.FromUnixTimeMilliseconds(Number(op, verb)!.Value)),
            "persist" => txn.Persist(key),
            "delete" => txn.Delete(key),
            "delete_prefix" => txn.DeletePrefix(Either(op, verb)),
            "clear_partition" => txn.ClearPartition(),
            "get" => txn.Get(key),
            "move_to" => op["to_partition"] is { } partition ? txn.MoveTo(key, $"{partition}", Either(op, verb)) : txn.Move(key, Either(op, verb)),
            _ => txn.Require(ConditionOf(op)),
        };
    }

    private static Condition ConditionOf(JsonNode op)
    {
        var (key, verb) = (Either(op, "key"), VerbOf(op));
        var condition = verb switch
        {
            "exists" => Flag(op, verb) ? Condition.Exists(key) : Condition.Absent(key),
            "version_is" => Condition.VersionIs(key, (ulong)Number(op, verb)!),
            "value_is" => Condition.ValueIs(key, Either(op, verb)),
            "at_least" => Condition.AtLeast(key, Number(op, verb)!.Value),
            "at_most" => Condition.AtMost(key, Number(op, verb)!.Value),
            _ => Condition.RangeIs(Either(op[verb]!, "start"), Either(op[verb]!, "end"), Convert.FromBase64String($"{op[verb]!["digest"]}")),
        };
        return op["partition"] is { } partition ? condition.In($"{partition}") : condition;
    }

    private static JsonNode ItemOf(Value value, bool binary = false) => new JsonObject
    {
        ["version"] = $"{value.Version}",
        ["missing"] = value.Exists ? null : true,
        ["counter"] = (value.Content as long?)?.ToString(),
        ["expires_at_ms"] = value.ExpiresAt?.ToUnixTimeMilliseconds().ToString(),
    }.Show("key", (value as Item)?.Key, binary).Show("value", value.Content as Bytes?, binary);

    private static JsonNode PageOf(Page page, JsonNode scan)
    {
        var range = new Fields(page.Guard.Op.Data.Span.ToArray());
        return new JsonObject
        {
            ["items"] = List(page.Items.Select(item => ItemOf(item))),
            ["count"] = Flag(scan, "count") ? $"{page.Count}" : null,
            ["guard"] = new JsonObject { ["range_is"] = new JsonObject().Show("start", range.Either(1, 2)).Show("end", range.Either(3, 4)) },
        }.Show("next", page.Next);
    }

    private static JsonObject Show(this JsonObject fields, string name, Bytes? data, bool binary = false)
    {
        if (data is not { } bytes) return fields;
        if (binary || !Utf8.IsValid(bytes.Span)) fields[$"{name}_bytes"] = Convert.ToBase64String(bytes.Span);
        else fields[name] = $"{bytes}";
        return fields;
    }

    private static string VerbOf(JsonNode op) =>
        op.AsObject().Select(field => field.Key.Replace("_bytes", "")).Except(["key", "partition", "to_partition", "floor", "ceiling", "ttl_ms"]).Single();

    private static Bytes Either(JsonNode fields, string name) => fields[$"{name}_bytes"] is { } raw ? Convert.FromBase64String($"{raw}") : (Bytes)$"{fields[name]}";

    private static long? Number(JsonNode fields, string name) => fields[name] is { } number ? long.Parse($"{number}") : null;

    private static bool Flag(JsonNode fields, string name) => (bool?)fields[name] ?? false;

    private static TimeSpan Duration(long ms) => new(long.CreateSaturating((Int128)ms * TimeSpan.TicksPerMillisecond));

    private static IEnumerable<JsonNode> Each(JsonNode fields, string name) => fields[name]?.AsArray().OfType<JsonNode>() ?? [];

    private static JsonArray? List(IEnumerable<JsonNode> all) => new JsonArray([.. all]) is { Count: > 0 } list ? list : null;

    private static string Shout(Enum name) => JsonNamingPolicy.SnakeCaseUpper.ConvertName($"{name}");
}
