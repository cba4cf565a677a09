package cluster

// Presence is what a knock at a run's address has shown.
type Presence int

const (
	// OutOfReach shows nothing: the machine may be off, or cut off.
	OutOfReach Presence = iota
	// Ended is a run at whose address nothing listens, or another run does.
	Ended
	// Hanging takes connections and says nothing, as a paused process does.
	Hanging
	// Answering is the run itself.
	Answering
)
