// internal/check/contract/csharp_test.go starts the clusters, and runs this with the name of a part and its arguments.
using Catena.Tests;

await (args switch
{
    ["outcomes"] => Check.All(new Outcomes()),
    ["calls", var address] => Check.All(new OnACluster(address)),
    ["tls", var address, var folder] => Check.All(new WithTls(address, folder)),
    ["faults", var address] => Check.All(new Faults(address)),
    ["reach", var address, var seconds, var ca, var cert, var key] => WithTls.ReachAsync(address, int.Parse(seconds), new(ca, cert, key)),
    ["relay", var address] => Relay.ServeAsync(address),
    _ => throw new ArgumentException($"there is no part {string.Join(" ", args)}"),
});
