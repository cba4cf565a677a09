package cluster

// Calls is how many a replica has lately taken in a second.
type Calls struct {
	Writes int64 `json:"w,omitempty"`
	Reads  int64 `json:"r,omitempty"`
}
