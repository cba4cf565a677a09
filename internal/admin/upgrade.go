package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// Upgrade describes a cluster's way to a higher level.
type Upgrade struct {
	To release.Level `json:"to"`
	// Pinned says that there is no way back, and that the level will be put in force with no further call.
	Pinned   bool          `json:"pinned"`
	WaitsFor []UpgradeWait `json:"waits_for,omitempty"`
}

// UpgradeWait is a node, or a member of the membership service, that holds an upgrade up.
type UpgradeWait struct {
	Node   cluster.NodeName `json:"node,omitempty"`
	Member string           `json:"member,omitempty"`
	Reason WaitReason       `json:"reason"`
}

// WaitReason says why it does.
type WaitReason string

// The process does not know the level, has not said which it knows, or has yet to write the pin to its disk.
const (
	OlderProgram WaitReason = "older_program"
	Unheard      WaitReason = "unheard"
	Storing      WaitReason = "storing"
)

// AwaitMembers adds the members that keep the level from being pinned.
func (u *Upgrade) AwaitMembers(members []ServiceMember) {
	for _, m := range members {
		if m.State == ServiceDown {
			u.WaitsFor = append(u.WaitsFor, UpgradeWait{Member: m.Name, Reason: Unheard})
		} else if m.Knows < u.To {
			u.WaitsFor = append(u.WaitsFor, UpgradeWait{Member: m.Name, Reason: OlderProgram})
		}
	}
}

// Awaited names the processes that the upgrade waits for with that reason.
func (u *Upgrade) Awaited(reason WaitReason) (names []string) {
	for _, w := range u.WaitsFor {
		switch {
		case w.Reason != reason:
		case w.Member != "":
			names = append(names, "member "+w.Member)
		default:
			names = append(names, string(w.Node))
		}
	}
	slices.SortFunc(names, CompareNames)
	return names
}

func (u *Upgrade) String() string {
	var waits []string
	say := func(reason WaitReason, format string) {
		if names := u.Awaited(reason); len(names) > 0 {
			waits = append(waits, fmt.Sprintf(format, Some(names)))
		}
	}
	say(OlderProgram, "the new program on %s")
	say(Unheard, "an answer from %s")
	say(Storing, "%s to store the level")
	switch {
	case len(waits) > 0:
	case u.Pinned:
		waits = []string{"the membership service"}
	default:
		waits = []string{"`catena upgrade`"}
	}
	return fmt.Sprintf("the upgrade to level %d waits for %s", u.To, strings.Join(waits, "; and for "))
}

// HighestKnown returns the highest level that any running process is known to know.
func (s *Status) HighestKnown() (level release.Level) {
	for _, m := range s.Membership {
		level = max(level, m.Knows)
	}
	for _, n := range s.Nodes {
		level = max(level, n.Knows)
	}
	return level
}

// LevelSummary names the level in force, and says what an upgrade waits for.
func (s *Status) LevelSummary() string {
	if s.Upgrade == nil {
		return fmt.Sprint(s.Level)
	}
	return fmt.Sprintf("%d; %v", s.Level, s.Upgrade)
}

// Upgrade pins a level, which the service then puts in force. Status.Level shows when it has.
func (c *Client) Upgrade(ctx context.Context, level release.Level) error {
	return c.Call(ctx, UpgradePath, Request{Level: level})
}
