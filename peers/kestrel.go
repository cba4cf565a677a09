package main

import (
	"cmp"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A call is a kind of request in Kestrel's traffic.
type call struct {
	name string
	// perTrade is how many there are for each trade.
	perTrade float64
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
	{"trade", 1, 10 * time.Millisecond, 512, time.Millisecond, (*lane).trade},
	{"get", 2, 10 * time.Millisecond, 1024, 2 * time.Millisecond, (*lane).get},
	{"save", 1.0 / 30, 50 * time.Millisecond, 32, 2 * time.Millisecond, (*lane).save},
	{"login", 1.0 / 180, 50 * time.Millisecond, 4, 0, (*lane).login},
}

// A lane owns some of a shard's realms. It has one connection for each kind of
// call, so that no trade waits in line behind a save or a login.
type lane struct {
	model       *model
	connections [kindsOfCall]pgKestrel
	realms      []int32
	// weights are the running sums of the realms' Zipf weights.
	weights []float64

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

func (l *lane) pickRealm() int32 {
	i, _ := slices.BinarySearch(l.weights, rand.Float64()*l.weight())
	return l.realms[i]
}

// trade runs the batch on the model first, so that a read that overtakes the answer can be checked.
func (l *lane) trade(c pgKestrel, n int) {
	m := l.model
	l.trades = slices.Grow(l.trades[:0], n)[:n]
	fill(l.trades, func() (int32, int32) { return m.pickParties(l.pickRealm()) })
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
		keys[i] = l.model.pickOnline(l.pickRealm())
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

func (l *lane) save(c pgKestrel, n int) {
	keys := make([]int32, n)
	for i := range keys {
		keys[i] = l.model.pickOnline(l.pickRealm())
	}
	l.overwrite(c, keys)
}

func (l *lane) overwrite(c pgKestrel, keys []int32) {
	saves := make([][]byte, len(keys))
	for i, k := range keys {
		p := &l.model.players[k]
		p.overwrites++
		saves[i] = l.model.save(k, uint64(p.overwrites))
		p.save.send(uint64(p.overwrites))
	}
	c.putSaves(keys, saves)
	for _, k := range keys {
		l.model.players[k].save.acknowledge()
	}
}

// login brings players online once they have been read.
func (l *lane) login(c pgKestrel, n int) {
	m, keys, entering := l.model, make([]int32, n), map[int32]int{}
	for i := range keys {
		realm := l.pickRealm()
		keys[i] = m.key(realm, m.logins[realm].Load(), onlinePlayers+entering[realm])
		entering[realm]++
	}
	c.readPlayers(m, keys)
	for realm, count := range entering {
		m.logins[realm].Add(int64(count))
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
}

// openKestrel gives each realm to the lane that has the least traffic so far.
func openKestrel(port, shards, lanesPerShard int, pids []string) *kestrel {
	k := &kestrel{model: newModel(), pids: pids}
	for shard := range shards {
		p := openPostgres(port+10*shard, true)
		k.shards = append(k.shards, p.connectKestrel())
		must(k.shards[shard].Exec(ctx, pgKestrelSchema))
		for range lanesPerShard {
			l := &lane{model: k.model}
			for i := range l.connections {
				l.connections[i] = p.connectKestrel()
			}
			k.lanes = append(k.lanes, l)
		}
	}
	for realm := range int32(realms) {
		l := slices.MinFunc(k.lanes, func(a, b *lane) int { return cmp.Compare(a.weight(), b.weight()) })
		l.realms, l.weights = append(l.realms, realm), append(l.weights, l.weight()+math.Pow(float64(realm+1), -realmSkew))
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
				l.overwrite(l.connections[0], batch)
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
