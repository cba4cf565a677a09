package plan

import "example.com/catena/internal/base/cluster"

// Found gives a state the settings that its cluster was founded with, unless a rebuild has given it the nodes'.
// A snapshot of protocol 2 or earlier may have the AwaitRestore of whichever member wrote it.
func (s *State) Found(settings cluster.Settings) {
	if s.binding.Generation == 0 {
		s.binding.Settings = settings
	}
}
