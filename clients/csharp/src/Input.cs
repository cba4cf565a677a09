using System.Text;

namespace Catena;

/// <summary>Checks of the caller's values.</summary>
internal static class Input
{
    public static InvalidException Invalid(string message) => new($"invalid: {message}", Reason.BadRequest);

    public static T Given<T>(string what, T? value) where T : class => value ?? throw Invalid($"the {what} is null");

    public static byte[] Utf8(string what, string text)
    {
        try
        {
            return Bytes.StrictUtf8.GetBytes(Given(what, text));
        }
        catch (EncoderFallbackException)
        {
            throw Invalid($"the {what} has a lone surrogate, which UTF-8 cannot hold");
        }
    }

    public static string Name(string what, string name) => Utf8(what, name).Length > 0 ? name : throw Invalid($"the {what} is empty");

    public static long NotNegative(string what, long number) => number >= 0 ? number : throw Invalid($"the {what} is negative");

    public static long Milliseconds(string what, TimeSpan duration) =>
        duration > TimeSpan.Zero ? (long)Math.Ceiling(duration.TotalMilliseconds) : throw Invalid($"the {what} must be above 0");

    public static TimeSpan Within(string what, TimeSpan duration, TimeSpan least, TimeSpan most) =>
        least <= duration && duration <= most ? duration : throw Invalid($"the {what} must be from {least} to {most}");
}
