package bench

import (
	"math"
	"math/rand/v2"
	"time"
)

// aliasTable draws an index with given weights, from one random number and
// one look-up (Walker's alias method).
type aliasTable []aliasCell

// A cell gives its own index with the chance keep/2^32, and otherwise other.
type aliasCell struct{ keep, other uint32 }

func newAliasTable(weights []float64) aliasTable {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	table, mass := make(aliasTable, len(weights)), make([]float64, len(weights))
	var light, heavy []uint32
	file := func(i uint32) {
		if mass[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i, w := range weights {
		mass[i], table[i].other = w*float64(len(weights))/sum, uint32(i)
		file(uint32(i))
	}
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		table[l] = aliasCell{uint32(mass[l] * math.MaxUint32), h}
		mass[h] -= 1 - mass[l]
		file(h)
	}
	return table
}

func (t aliasTable) draw(random uint64) int {
	i := (random >> 32) * uint64(len(t)) >> 32
	if uint32(random) < t[i].keep {
		return int(i)
	}
	return int(t[i].other)
}

func zipf(n int, exponent float64) aliasTable {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
	}
	return newAliasTable(weights)
}

// picker draws who does what. All workers share it.
type picker struct {
	*Workload
	realms, players aliasTable
	// online is nil if everybody is. Otherwise players draws a rank among those who are.
	online *online
}

func newPicker(w *Workload) *picker {
	p, active := &picker{Workload: w, realms: zipf(w.Realms, w.RealmSkew)}, w.Players
	if w.Kestrel != nil {
		active = w.Kestrel.online(w.Players)
		p.online = newOnline(w.Realms, w.Players, active, w.Kestrel.loginChoice(w.Players))
	}
	p.players = zipf(active, w.PlayerSkew)
	return p
}

// realm picks the realm for a call that is due at the given time.
func (p *picker) realm(random *rand.Rand, due time.Duration) int {
	if p.HotSpot > 0 && random.Float64() < p.HotSpot {
		return int(due/p.HotSpotEvery) % p.Realms
	}
	return p.realms.draw(random.Uint64())
}

func (p *picker) player(random *rand.Rand) int { return p.players.draw(random.Uint64()) }

// parties picks two players. The hot player buys as often as it sells, so that
// it runs out of neither gold nor items.
func (p *picker) parties(random *rand.Rand) (buyer, seller int) {
	if !p.HotKey {
		buyer = p.player(random)
	}
	for seller = buyer; seller == buyer; {
		seller = p.player(random)
	}
	if p.HotKey && random.IntN(2) == 0 {
		return seller, buyer
	}
	return buyer, seller
}
