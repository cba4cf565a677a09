package cluster

import "time"

// FeedSettings say how much of its change feed a shard keeps. The zero value is no feed.
type FeedSettings struct {
	Keep time.Duration `json:"keep_ns,omitzero"`
	Size int64         `json:"size,omitzero"`
}

// Widen returns the settings that keep all that either does.
func (f FeedSettings) Widen(other FeedSettings) FeedSettings {
	return FeedSettings{Keep: max(f.Keep, other.Keep), Size: max(f.Size, other.Size)}
}

// FeedToRedo returns the least that the shard must keep, if a forced recovery may have lost its settings. Otherwise it is zero.
// They are only ever widened, since the service may have missed the last change, and narrower ones would drop records.
func (c *Config) FeedToRedo() FeedSettings {
	if c.FeedIn == c.LostIn {
		return FeedSettings{}
	}
	return c.Feed
}
