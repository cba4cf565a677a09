using System.Reflection;
using System.Runtime.CompilerServices;

namespace Catena.Tests;

/// <summary>The framework has no runner for tests.</summary>
internal static class Check
{
    /// <summary>A slow machine causes neither a timeout nor a second attempt.</summary>
    public static readonly ClientOptions Patient = new() { Timeout = TimeSpan.FromMinutes(5), Patience = TimeSpan.FromSeconds(100) };

    /// <summary>Runs each public method.</summary>
    public static async Task All(object tests)
    {
        foreach (var test in tests.GetType().GetMethods(BindingFlags.Public | BindingFlags.Instance | BindingFlags.DeclaredOnly))
        {
            Console.Error.WriteLine(test.Name);
            await ((Task?)test.Invoke(tests, null) ?? Task.CompletedTask).WaitAsync(2 * Patient.Timeout);
        }
    }

    public static string NewPartition() => $"{Guid.NewGuid()}";

    public static void Equal<T>(T got, T want, [CallerArgumentExpression(nameof(got))] string what = "")
    {
        if (!Equals(got, want)) throw new($"{what} is {got}, not {want}");
    }

    public static void Same<T>(IEnumerable<T> got, IEnumerable<T> want, [CallerArgumentExpression(nameof(got))] string what = "") =>
        Equal(string.Join(" | ", got), string.Join(" | ", want), what);

    public static async Task<Exception?> Ending(Task call)
    {
        try
        {
            await call;
            return null;
        }
        catch (Exception error)
        {
            return error;
        }
    }

    public static async Task<T> Throws<T>(Task call, string saying = "") where T : Exception => await Ending(call) switch
    {
        T error when error.Message.Contains(saying) => error,
        var other => throw new($"the call did not end with {typeof(T).Name} \"{saying}\"", other),
    };

    public static async Task Until(Func<bool> holds)
    {
        while (!holds()) await Task.Delay(5);
    }

    public static async Task<List<T>> ToList<T>(this IAsyncEnumerable<T> all)
    {
        List<T> list = [];
        await foreach (var one in all) list.Add(one);
        return list;
    }
}
