package main

import (
	"cmp"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A call is a kind of request in Kestrel's traffic.
type call struct {
	name string
	// perTrade is how many there are for each trade.
	perTrade float64
	// skewed says that realms are chosen by their weights, and not evenly.
	skewed bool
	// limit is the p99 that the score needs.
	limit time.Duration
	// A connection sends up to batch at a time, and lets them gather for linger, which spares the server.
	batch  int
	linger time.Duration
	// run makes n calls, and returns when all are answered and checked.
	run func(l *lane, c pgKestrel, n int)
}

const kindsOfCall = 4

// The trades come first.
var calls = [kindsOfCall]call{
	{"trade", 1, true, 10 * time.Millisecond, 512, time.Millisecond, (*lane).trade},
	{"get", 2, true, 10 * time.Millisecond, 1024, 2 * time.Millisecond, (*lane).get},
	{"save", 1.0 / 30, false, 50 * time.Millisecond, 32, 2 * time.Millisecond, (*lane).save},
	{"login", 1.0 / 180, false, 50 * time.Millisecond, 4, 0, (*lane).login},
}

// A lane owns some of a shard's realms. It has one connection for each kind of
// call, so that no trade waits in line behind a save or a login.
type lane struct {
	model          *model
	connections    [kindsOfCall]pgKestrel
	waveConnection pgKestrel
	realms         []int32
	// weights are the running sums of the realms' Zipf weights.
	weights   []float64
	autosaves atomic.Int64

	// These belong to the goroutine that trades.
	trades, expected []trade
	acknowledged     int64
}

func (l *lane) weight() float64 {
	if len(l.weights) == 0 {
		return 0
	}
	return l.weights[len(l.weights)-1]
}

// share returns the lane's part of all calls of a kind.
func (l *lane) share(skewed bool) float64 {
	if skewed {
		return l.weight()
	}
	return float64(len(l.realms)) / float64(realms)
}

// realmWeights add up to 1.
func realmWeights() []float64 {
	var sum float64
	weights := make([]float64, realms)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -realmSkew)
		sum += weights[i]
	}
	for i := range weights {
		weights[i] /= sum
	}
	return weights
}

func (l *lane) pickRealm() int32 {
	i, _ := slices.BinarySearch(l.weights, rand.Float64()*l.weight())
	return l.realms[i]
}

// trade runs the batch on the model first, so that a read that overtakes the answer can be checked.
func (l *lane) trade(c pgKestrel, n int) {
	m := l.model
	l.trades = slices.Grow(l.trades[:0], n)[:n]
	fill(l.trades, func() (int32, int32) { return m.presence[l.pickRealm()].pickParties() })
	l.expected = append(l.expected[:0], l.trades...)
	keys := keysOf(l.trades)
	state := make(map[int32]record, len(keys))
	for _, k := range keys {
		state[k] = m.players[k].record
	}
	apply(l.expected, state, nil)
	for _, k := range keys {
		m.sendRecord(k)
	}
	check(pgSet(c.Conn, l.trades))
	for _, k := range keys {
		m.players[k].acknowledgeRecord()
	}
	if !slices.Equal(l.trades, l.expected) {
		log.Fatal("a trade had another outcome than in the model")
	}
	l.acknowledged += int64(n)
}

func (l *lane) get(c pgKestrel, n int) {
	keys, floors := make([]int32, n), make([]int, n)
	for i := range keys {
		keys[i], _ = l.model.presence[l.pickRealm()].pickParties()
		floors[i] = l.model.players[keys[i]].gold.floor()
	}
	found := c.gold(keys)
	for i, k := range keys {
		gold, exists := found[k]
		if !exists || !l.model.players[k].gold.allows(floors[i], gold) {
			log.Fatalf("a get of player %d found %d gold, which is stale or foreign", k, gold)
		}
	}
}

func (l *lane) save(c pgKestrel, n int) { l.autosave(c, n, 0) }

// autosave overwrites the saves of the n players whose turn it is. It passes those whose last save is still in flight.
func (l *lane) autosave(c pgKestrel, n int, flags uint64) {
	m, keys := l.model, make([]int32, 0, n)
	for len(keys) < n {
		realm := l.realms[l.autosaves.Add(1)%int64(len(l.realms))]
		k := m.presence[realm].nextAutosave()
		if busy := m.players[k].saving.Swap(true); !busy {
			keys = append(keys, k)
		}
	}
	l.overwrite(c, keys, flags)
	for _, k := range keys {
		m.players[k].saving.Store(false)
	}
}

// overwrite adds flags to each stamp.
func (l *lane) overwrite(c pgKestrel, keys []int32, flags uint64) {
	saves := make([][]byte, len(keys))
	for i, k := range keys {
		p := &l.model.players[k]
		p.overwrites++
		stamp := uint64(p.overwrites) | flags
		saves[i] = l.model.save(k, stamp)
		p.save.send(stamp)
		p.extraBytes.Store(int64(len(saves[i]) - saveSize))
	}
	c.putSaves(keys, saves)
	for _, k := range keys {
		l.model.players[k].save.acknowledge()
	}
}

// login brings players online once they have been read.
func (l *lane) login(c pgKestrel, n int) {
	m, keys := l.model, make([]int32, n)
	for i := range keys {
		keys[i] = m.presence[l.realms[rand.IntN(len(l.realms))]].startLogin()
	}
	c.readPlayers(m, keys)
	for _, k := range keys {
		m.presence[k/kestrelPlayers].finishLogin()
	}
}

func (l *lane) keys() (keys []int32) {
	for _, realm := range l.realms {
		for i := range int32(kestrelPlayers) {
			keys = append(keys, realm*kestrelPlayers+i)
		}
	}
	return keys
}

// kestrel is a cluster of PostgreSQL shards with Kestrel's data.
type kestrel struct {
	model *model
	// shards has a connection to each, for all that is not traffic.
	shards []pgKestrel
	lanes  []*lane
	pids   []string
	// syncs is the output of scripts/sync-probe.py, or empty.
	syncs string
}

// openKestrel gives each realm to the lane that has the least traffic so far.
func openKestrel(port, shards, lanesPerShard int, pids []string, syncs string) *kestrel {
	k := &kestrel{model: newModel(), pids: pids, syncs: syncs}
	for shard := range shards {
		p := openPostgres(port+10*shard, true)
		k.shards = append(k.shards, p.connectKestrel())
		must(k.shards[shard].Exec(ctx, pgKestrelSchema))
		for range lanesPerShard {
			l := &lane{model: k.model, waveConnection: p.connectKestrel()}
			for i := range l.connections {
				l.connections[i] = p.connectKestrel()
			}
			k.lanes = append(k.lanes, l)
		}
	}
	weights := realmWeights()
	traffic := func(l *lane) float64 { return l.share(true) + l.share(false) }
	for realm := range int32(realms) {
		l := slices.MinFunc(k.lanes, func(a, b *lane) int { return cmp.Compare(traffic(a), traffic(b)) })
		l.realms, l.weights = append(l.realms, realm), append(l.weights, l.weight()+weights[realm])
	}
	return k
}

func each[T any](all []T, do func(T)) {
	var wg sync.WaitGroup
	for _, one := range all {
		wg.Go(func() { do(one) })
	}
	wg.Wait()
}

// load also overwrites every save this many times, in random order.
func (k *kestrel) load(age int) {
	each(k.lanes, func(l *lane) {
		for _, realm := range l.realms {
			l.connections[0].loadRealm(k.model, realm)
		}
	})
	each(k.shards, pgKestrel.vacuum)
	for range age {
		k.overwriteAll()
	}
	each(k.shards, pgKestrel.checkpoint)
}

// overwriteAll vacuums as it goes. At its speed, dead saves would bloat the tables far more than traffic does.
func (k *kestrel) overwriteAll() {
	const parts = 10
	order := rand.Perm(kestrelPlayers)
	for part := range slices.Chunk(order, kestrelPlayers/parts) {
		each(k.lanes, func(l *lane) {
			keys := slices.DeleteFunc(l.keys(), func(key int32) bool { return !slices.Contains(part, int(key%kestrelPlayers)) })
			rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			for batch := range slices.Chunk(keys, 16) {
				l.overwrite(l.connections[0], batch, 0)
			}
		})
		each(k.shards, pgKestrel.vacuum)
	}
}

// audit compares every byte with the model, and counts the IDs. The model conserves gold and items.
func (k *kestrel) audit() {
	var want, got int64
	each(k.lanes, func(l *lane) {
		for batch := range slices.Chunk(l.keys(), 16) {
			l.connections[0].readPlayers(k.model, batch)
		}
		if len(l.trades) > 0 {
			checkRetry(func(batch []trade) { check(pgSet(l.connections[0].Conn, batch)) }, l.trades[0])
		}
	})
	for _, l := range k.lanes {
		want += l.acknowledged
	}
	for _, shard := range k.shards {
		got += shard.countIDs()
	}
	if got != want {
		log.Fatalf("audit failed: %d IDs are stored for %d acknowledged trades", got, want)
	}
}
