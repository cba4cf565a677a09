package wire

import "time"

// A call's patience also says whether a caller waits for it: then its milliseconds are even.
// That sets only the pace of a node's rounds, so nothing is wrong if a client or a node knows nothing of it.

// Patience returns that of a call with so much time left, which it exceeds by less than 2 ms.
func Patience(left time.Duration, awaited bool) time.Duration {
	ms := max(left.Milliseconds(), 1)
	if awaited != (ms%2 == 0) {
		ms++
	}
	return time.Duration(ms) * time.Millisecond
}

// IsAwaited reads what Patience has said.
func IsAwaited(patience time.Duration) bool { return patience.Milliseconds()%2 == 0 }
