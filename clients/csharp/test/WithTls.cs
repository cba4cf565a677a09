using static Catena.Tests.Check;

namespace Catena.Tests;

/// <summary>The folder has the cluster's certificates, and another CA's in foreign.crt.</summary>
internal sealed class WithTls(string address, string folder)
{
    /// <summary>Makes one read for the contract tests, and prints how it ended.</summary>
    public static async Task ReachAsync(string address, int seconds, Tls files)
    {
        using var client = new Client(address, new() { Tls = files, Timeout = TimeSpan.FromSeconds(seconds) });
        Console.WriteLine(await Ending(client.GetAsync("p", "k")) switch
        {
            null => "APPLIED",
            CatenaException error => $"{error.Outcome.ToString().ToUpperInvariant()} {error.Message}",
            var other => throw other,
        });
    }

    public void TheFinalDotOfANameIsOnlyForTheResolver()
    {
        using var http = new Net.Dialer(new() { Tls = Files("reader") }).Open(new("db.test.:7400", System.Net.IPEndPoint.Parse(address)));
        Equal(http.BaseAddress!.Host, "db.test");
    }

    public async Task AReaderMayOnlyRead()
    {
        using Client writer = new(address, Patient with { Tls = Files("writer") }), reader = new(address, Patient with { Tls = Files("reader") });
        await writer.CommitAsync(new Txn("p").Add("gold", 1));
        await Throws<InvalidException>(reader.CommitAsync(new Txn("p").Add("gold", 1)), "needs a certificate");
        await Throws<UnknownException>(reader.ResolveAsync("p", "order"), "needs a certificate");
        Equal((await reader.GetAsync("p", "gold")).Counter, 1);
    }

    public async Task AServerThatIsNotTrustedGetsNoCall()
    {
        foreach (var (tls, why) in new[] { (null, "HTTPS server"), (Files("writer") with { CaFile = $"{folder}/foreign.crt" }, "not trusted") })
        {
            using var client = new Client(address, new() { Tls = tls, Timeout = TimeSpan.FromMilliseconds(100) });
            // On a slow machine the time runs out before the client knows why.
            while (!(await Throws<RetryableException>(client.CommitAsync(new Txn("p").Add("gold", 1)))).Message.Contains(why)) { }
        }
    }

    private Tls Files(string role) => new($"{folder}/ca.crt", $"{folder}/{role}.crt", $"{folder}/{role}.key");
}
