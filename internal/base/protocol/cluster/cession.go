package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// Promotion names one attempt to put a standby in a cluster's place. A standby that is promoted again after a take-back has another.
type Promotion string

// NewPromotion returns one that no cluster has heard of.
func NewPromotion(heir ID) Promotion { return Promotion(string(heir) + "/" + rand.Text()[:12]) }

// Heir returns the standby.
func (p Promotion) Heir() ID {
	heir, _, _ := strings.Cut(string(p), "/")
	return ID(heir)
}

// Cession says that a cluster has given its place to a promotion, and whether an operator has taken it back from that one.
type Cession struct {
	To        Promotion `json:"to"`
	TakenBack bool      `json:"taken_back,omitzero"`
}

// Cessions are all that one part of a cluster knows of, sorted by promotion. A list is never changed.
//
// They are facts about the whole cluster, and none is ever withdrawn. So whoever has two lists joins them, in any
// order, and nobody needs to know which is the later. They grow by one for each promotion that reaches the cluster.
type Cessions []Cession

func (c Cessions) String() string { return fmt.Sprint([]Cession(c)) }

func (c Cessions) find(p Promotion) (int, bool) {
	return slices.BinarySearchFunc(c, p, func(c Cession, p Promotion) int { return cmp.Compare(c.To, p) })
}

// Has reports whether one adds nothing to c.
func (c Cessions) Has(one Cession) bool {
	i, found := c.find(one.To)
	return found && (c[i].TakenBack || !one.TakenBack)
}

// Covers reports whether other adds nothing to c.
func (c Cessions) Covers(other Cessions) bool {
	return !slices.ContainsFunc(other, func(one Cession) bool { return !c.Has(one) })
}

// Join returns all that either list says.
func (c Cessions) Join(other Cessions) Cessions {
	if c.Covers(other) {
		return c
	}
	all := slices.Clone(c)
	for _, one := range other {
		if i, found := all.find(one.To); !found {
			all = slices.Insert(all, i, one)
		} else if one.TakenBack {
			all[i] = one
		}
	}
	return all
}

// Standing returns the promotions that have not been taken back.
func (c Cessions) Standing() (promotions []Promotion) {
	for _, one := range c {
		if !one.TakenBack {
			promotions = append(promotions, one.To)
		}
	}
	return promotions
}

// Ceded reports whether any promotion stands, so that the cluster must serve no call.
func (c Cessions) Ceded() bool {
	return slices.ContainsFunc(c, func(one Cession) bool { return !one.TakenBack })
}

// TakenBack returns what an operator says who gives up all these promotions.
func (c Cessions) TakenBack() Cessions {
	all := slices.Clone(c)
	for i := range all {
		all[i].TakenBack = true
	}
	return all
}
