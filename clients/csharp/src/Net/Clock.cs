using System.Diagnostics;

namespace Catena.Net;

/// <summary>Time that no setting of the machine's clock can move.</summary>
internal static class Clock
{
    public static TimeSpan Now => Stopwatch.GetElapsedTime(0);

    public static TimeSpan Min(TimeSpan a, TimeSpan b) => a < b ? a : b;

    public static TimeSpan Max(TimeSpan a, TimeSpan b) => a > b ? a : b;

    public static Task PauseAfter(int failures, CancellationToken stop) =>
        Task.Delay(Random.Shared.Next(Math.Min(10 << Math.Min(failures, 10), 500)), stop);
}
