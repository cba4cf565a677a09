package retry

import "time"

// ShardsAtOnce bounds the small calls in progress.
const ShardsAtOnce = 32

// CallTimeout is how long a head may take over one entry before another is looked for.
const CallTimeout = 10 * time.Second

// RoundPatience is how long a command waits for all nodes at its start and its end. It can do without some.
const RoundPatience = 2 * time.Second
