package wire

import "time"

// SlackShard stands in the place of a shard in a frame that says how long the node may keep an
// answer, so that the client's other answers share its packet. The body is that time in milliseconds.
// It holds until the connection's next such frame, and is zero at first.
const SlackShard = MapShard - 1

const (
	// MostSlack is the most that a node heeds.
	MostSlack = 50 * time.Millisecond
	// EnoughCalls are worth a packet, and so are their answers. Neither side waits for more.
	EnoughCalls = 8
)
