package plan

import "example.com/catena/internal/membership/state"

// noteFeed records the head's settings for the change feed, so that they outlast the shard's disks.
// After a forced recovery it waits for the head to have made up for any that were lost.
func (j *recoverer) noteFeed(s *shard) {
	config := &s.record.Config
	if !config.Open {
		return
	}
	head := s.claim(s.members[0], config.Members[0].Peer)
	if !head.TellsFeed || head.Feed.Widen(config.FeedToRedo()) != head.Feed {
		return
	}
	if head.Feed != config.Feed || config.FeedIn != config.LostIn {
		j.edit(s, func(r *state.ShardRecord) { r.Config.Feed, r.Config.FeedIn = head.Feed, r.Config.LostIn })
	}
}
