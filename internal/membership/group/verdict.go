package group

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

// waitError says why a member may not start Raft yet. Any other error is final.
type waitError struct{ reason string }

func (e *waitError) Error() string { return e.reason }

func waitf(format string, args ...any) error { return &waitError{fmt.Sprintf(format, args...)} }

// verdict is what a member concludes from the others' answers.
type verdict struct {
	// found says that every folder is empty, and this member is to found the cluster.
	found   bool
	charter Charter
	roster  Roster
	// term is the highest that anyone has, and floor the highest position.
	term  uint64
	floor position
	// led says that the member may follow the leader of term, instead of unseating it.
	led bool
}

// inquiry is one round of questions to the other members.
type inquiry struct {
	self    *Answer
	answers map[string]*Answer
	// excused lists the members that an operator has declared gone for good.
	excused map[string]bool
}

// known returns this member's own answer, and then the others' from the same cluster.
func (q *inquiry) known() []*Answer {
	known := []*Answer{q.self}
	charter := q.charter()
	for _, address := range slices.Sorted(maps.Keys(q.answers)) {
		if a := q.answers[address]; a != nil && (a.Charter == nil || a.Charter.Cluster == charter.Cluster) {
			known = append(known, a)
		}
	}
	return known
}

// charter returns this member's own, or else the first that another has.
func (q *inquiry) charter() *Charter {
	charter := q.self.Charter
	for _, address := range slices.Sorted(maps.Keys(q.answers)) {
		if a := q.answers[address]; charter == nil && a != nil {
			charter = a.Charter
		}
	}
	return charter
}

// roster returns the newest committed roster, and the addresses that must
// answer: its members, and those of any later roster that may have committed.
func (q *inquiry) roster() (Roster, []string) {
	var newest Roster
	for _, a := range q.known() {
		if a.Committed.Version > newest.Version {
			newest = a.Committed
		}
	}
	needed := newest.Addresses()
	for _, a := range q.known() {
		if a.Logged.Version > newest.Version {
			needed = append(needed, a.Logged.Addresses()...)
		}
	}
	slices.Sort(needed)
	return newest, slices.Compact(needed)
}

// judge applies the rule for a start. It is pure.
func (q *inquiry) judge() (verdict, error) {
	if err := q.checkOldMembers(); err != nil {
		return verdict{}, err
	}
	charter := q.charter()
	if charter == nil {
		return q.judgeFounding()
	}
	known := q.known()
	if err := q.checkStrangers(charter.Cluster); err != nil {
		return verdict{}, err
	}
	if err := charter.admits(q.self.Settings); err != nil {
		return verdict{}, err
	}
	if err := q.checkSeat(); err != nil {
		return verdict{}, err
	}
	roster, _ := q.roster()
	if roster.id(q.self.Address) == 0 {
		return verdict{}, waitf("%s is not one of the members (%s); it joins when an operator replaces one of them with it", q.self.Address, list(roster.Addresses()))
	}
	v := verdict{charter: *charter, roster: roster}
	fresh := false
	for _, a := range known {
		v.term = max(v.term, a.Term)
		if v.floor.before(a.Last) && !a.unseated(a.Address, roster) {
			v.floor = a.Last
		}
		fresh = fresh || a.Fresh
	}
	absent, majority := q.absent()
	v.led = len(absent) == 0 && slices.ContainsFunc(known, func(a *Answer) bool { return a.Leading && a.Term == v.term })
	const why = "waiting to hear from %s, since this member's own disk may be out of date"
	switch {
	case fresh || len(absent) == 0:
	case !majority:
		return verdict{}, waitf(why+"; start the missing members, of which too many are down for the rest to go on", list(absent))
	case slices.ContainsFunc(absent, func(address string) bool { return !q.excused[address] }):
		return verdict{}, waitf(why+". %s", list(absent), offer(absent))
	}
	return v, nil
}

// othersSuffice reports whether a majority of settled members can do without this one.
func (q *inquiry) othersSuffice(roster Roster) bool {
	settled := 0
	for _, a := range q.known() {
		if a.Settled && a.Waiting == "" && roster.id(a.Address) != 0 {
			settled++
		}
	}
	return 2*settled > len(roster.Seats)
}

// checkSeat fails if this member has been replaced.
func (q *inquiry) checkSeat() error {
	if roster, _ := q.roster(); roster.id(q.self.Address) == 0 && q.self.Committed.id(q.self.Address) != 0 {
		return fmt.Errorf("%s was replaced and is no longer a member; the members are %s", q.self.Address, list(roster.Addresses()))
	}
	return nil
}

// absent returns the addresses that must answer and have not, and whether most members have.
func (q *inquiry) absent() (addresses []string, majority bool) {
	roster, addresses := q.roster()
	present := 0
	for _, a := range q.known() {
		if roster.id(a.Address) != 0 {
			present++
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == a.Address })
	}
	return addresses, 2*present > len(roster.Seats)
}

// offer tells the operator how to end the wait for the absent members.
func offer(absent []string) string {
	return "Start the missing members, or go on without them, which forgets nothing unless a running member's folder is empty or an older copy: " +
		admin.RecoverCommand(absent)
}

// checkStrangers fails if it is this member that is in the wrong place.
func (q *inquiry) checkStrangers(id cluster.ID) error {
	var strangers []string
	var theirs cluster.ID
	for _, address := range q.self.Peers {
		if a := q.answers[address]; a != nil && a.Charter != nil && a.Charter.Cluster != id {
			strangers, theirs = append(strangers, address), a.Charter.Cluster
		}
	}
	if q.self.Charter != nil && 2*len(strangers) > len(q.self.Peers) {
		return fmt.Errorf("the folder belongs to cluster %q, but %s belong to cluster %q", id, list(strangers), theirs)
	}
	return nil
}

// judgeFounding lets the first of the peers found a cluster, once all are empty and agree.
func (q *inquiry) judgeFounding() (verdict, error) {
	self := q.self
	missing := slices.DeleteFunc(slices.Clone(self.Peers), func(address string) bool {
		return address == self.Address || q.answers[address] != nil
	})
	if len(missing) > 0 {
		return verdict{}, waitf("the folder is empty; waiting to hear from %s whether the cluster exists already", list(missing))
	}
	if self.Address != self.Peers[0] {
		return verdict{}, waitf("waiting for %s to found the cluster", self.Peers[0])
	}
	charter := Charter{Settings: self.Settings, Level: self.Knows, Founders: self.Peers}
	for _, address := range self.Peers[1:] {
		a := q.answers[address]
		charter.Level = min(charter.Level, a.Knows)
		if !slices.Equal(a.Peers, self.Peers) {
			return verdict{}, fmt.Errorf("--peers is %s here, but %s at %s", list(self.Peers), list(a.Peers), address)
		}
		if err := charter.admits(a.Settings); err != nil {
			return verdict{}, fmt.Errorf("the member at %s disagrees with this one: %w", address, err)
		}
		if a.Settings.AwaitRestore != self.Settings.AwaitRestore {
			return verdict{}, fmt.Errorf("the member at %s disagrees with this one: give --await-restore to all members or to none", address)
		}
	}
	return verdict{found: true, charter: charter, roster: charter.roster(), term: 1}, nil
}

func list(addresses []string) string { return strings.Join(addresses, ", ") }
