package seeds

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// answer is an endpoint's latest. It is pending until it has replied or failed.
type answer struct {
	transport.Endpoint
	replied bool
	cluster cluster.ID
	failure error
}

func (a answer) pending() bool { return !a.replied && a.failure == nil }
func (a answer) named() bool   { return a.cluster != "" }
func (a answer) isIPv6() bool  { return strings.HasPrefix(a.IP, "[") }

// tally has answers in the caller's order.
type tally []answer

func (t tally) where(wanted func(answer) bool) tally {
	return slices.DeleteFunc(slices.Clone(t), func(a answer) bool { return !wanted(a) })
}

func (t tally) of(id cluster.ID) tally {
	return t.where(func(a answer) bool { return a.replied && a.cluster == id })
}

// bySeed leaves out a version of IP in which a name is silent while it answers in the other. Few servers listen on both.
func (t tally) bySeed() (seeds []tally) {
	for len(t) > 0 {
		end := 1
		for end < len(t) && t[end].Address == t[0].Address {
			end++
		}
		answers := map[bool]bool{}
		for _, a := range t[:end].where(answer.named) {
			answers[a.isIPv6()] = true
		}
		seeds, t = append(seeds, t[:end].where(func(a answer) bool { return len(answers) == 0 || answers[a.isIPv6()] })), t[end:]
	}
	return seeds
}

// silent returns those that have named no cluster.
func (t tally) silent() tally { return slices.DeleteFunc(slices.Concat(t.bySeed()...), answer.named) }

// mostAre reports whether most seeds are such. Half of a name's endpoints will do, since a host may have a second network.
func (t tally) mostAre(such func(answer) bool) bool {
	lead := 0
	for _, seed := range t.bySeed() {
		if 2*len(seed.where(such)) >= len(seed) {
			lead++
		} else {
			lead--
		}
	}
	return lead > 0
}

func (t tally) String() string {
	var places []string
	for _, a := range t {
		places = append(places, a.String())
	}
	return strings.Join(places, ", ")
}

// verdict judges answers of which none names want.
func (t tally) verdict(want cluster.ID) (cluster.ID, error) {
	var clusters []cluster.ID
	for _, a := range t {
		if a.cluster != "" && !slices.Contains(clusters, a.cluster) {
			clusters = append(clusters, a.cluster)
		}
	}
	serves := func(id cluster.ID) bool { return !id.IsRetired() }
	retired := slices.Contains(clusters, want.Retired()) || want == "" && !slices.ContainsFunc(clusters, serves)
	switch {
	case len(clusters) == 1 && want == "" && !retired:
		return clusters[0], nil
	case len(clusters) > 0:
		return "", &Mismatch{Want: want, Retired: retired, complete: len(t.silent()) == 0, answers: t.describe(clusters)}
	case len(t.of("")) > 0 && want == "":
		return "", nil
	}
	failure := errors.New("no address was given")
	for _, a := range t {
		if a.replied {
			return "", fmt.Errorf("%s: %w", a.Endpoint, errBlank)
		} else if a.failure != nil {
			failure = fmt.Errorf("%s: %w", a.Endpoint, a.failure)
		}
	}
	return "", failure
}

func (t tally) describe(clusters []cluster.ID) string {
	var parts []string
	for _, id := range clusters {
		parts = append(parts, fmt.Sprintf("cluster %.64q is at %s", id, t.of(id)))
	}
	if others := t.silent(); len(others) > 0 {
		parts = append(parts, "none was named by "+others.String())
	}
	return strings.Join(parts, "; ")
}
