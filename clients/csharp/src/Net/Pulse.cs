using System.Net.Sockets;

namespace Catena.Net;

/// <summary>Notes that bytes have come from a node. It sends some all through a large answer, and acknowledges each part of a large call.</summary>
internal sealed class Pulse
{
    private int beats;

    public void Beat() => Volatile.Write(ref beats, 1);

    /// <summary>Returns whether any have come since the last look.</summary>
    public bool Look() => Interlocked.Exchange(ref beats, 0) != 0;

    public Stream StreamOf(Socket socket) => new Watched(socket, this);

    private sealed class Watched(Socket socket, Pulse pulse) : NetworkStream(socket, ownsSocket: true)
    {
        public override async ValueTask<int> ReadAsync(Memory<byte> buffer, CancellationToken stop = default)
        {
            var count = await base.ReadAsync(buffer, stop).ConfigureAwait(false);
            if (count > 0) pulse.Beat();
            return count;
        }
    }
}
