package bench

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.com/catena"
)

// smallKestrel returns a Bench of two realms that calls nothing.
func smallKestrel(t *testing.T) *Bench {
	workload := DefaultKestrel()
	workload.Realms = 2
	return unanswered(t, Config{Workload: workload}, time.Second)
}

// stored is one player's keys, by the ends of their names.
type stored map[string]catena.Value

func bytesAt(version catena.Version, value []byte) catena.Value {
	return catena.Value{Kind: catena.Bytes, Version: version, Bytes: slices.Clone(value)}
}

// loadedAndPlayed gives player 7 of realm 1 a load at version 1, a purchase at 5
// and a save at 6. It returns the player as loaded, and as they should be now.
func loadedAndPlayed(t *testing.T, b *Bench) (old, now stored) {
	old, now = stored{}, stored{}
	var r receipt
	for field, name := range b.world.names {
		switch {
		case field < counters:
			old[name] = catena.Value{Kind: catena.Counter, Version: 1, Counter: startValue(field)}
		case field == receiptField:
			old[name] = bytesAt(1, r.fill(1))
		case field == saveField:
			old[name] = bytesAt(1, b.content.appendSave(nil, 1, 7, 11))
		default:
			old[name] = bytesAt(1, b.content.inventoryValue(1, 7, field))
		}
		now[name] = old[name]
	}
	b.witness.loaded(1, 7, 1, r.fill(1), 11)
	purchase, save := &trade{realm: 1, buyer: 7, seller: 8, item: firstItem, price: 9, receiptSeed: 2}, b.witness.nextStamp(1, 7)
	b.ledger.enter(purchase)
	if b.witness.traded(purchase, 5, []int64{startGold - 9, startGold + 9, startStock - 1, startStock + 1}) != nil || b.witness.saved(1, 7, save, 6, nil) != nil {
		t.Fatal("the witness rejects a sound write")
	}
	now["gold"] = catena.Value{Kind: catena.Counter, Version: 5, Counter: startGold - 9}
	now["item0"] = catena.Value{Kind: catena.Counter, Version: 5, Counter: startStock + 1}
	now["receipt"], now["save"] = bytesAt(5, r.fill(2)), bytesAt(6, b.content.appendSave(nil, 1, 7, save))
	return old, now
}

func (p stored) items() (items []catena.Item) {
	for name, v := range p {
		items = append(items, catena.Item{Key: "p7/" + name, Value: v})
	}
	slices.SortFunc(items, func(a, b catena.Item) int { return strings.Compare(a.Key, b.Key) })
	return items
}

func TestLoginsAndTheAuditCatchWrongValues(t *testing.T) {
	b := smallKestrel(t)
	relabel := func(name string) func(old, now stored) {
		return func(old, now stored) {
			v := old[name]
			v.Version = now[name].Version
			now[name] = v
		}
	}
	for name, spoil := range map[string]func(old, now stored){
		"sound":                      func(_, _ stored) {},
		"stale gold":                 func(old, now stored) { now["gold"] = old["gold"] },
		"a stale item":               func(old, now stored) { now["item0"] = old["item0"] },
		"a stale receipt":            func(old, now stored) { now["receipt"] = old["receipt"] },
		"a stale save":               func(old, now stored) { now["save"] = old["save"] },
		"old gold at a new version":  relabel("gold"),
		"old save at a new version":  relabel("save"),
		"a torn save":                func(old, now stored) { copy(now["save"].Bytes[40_000:], old["save"].Bytes[40_000:]) },
		"a short save":               func(_, now stored) { now["save"] = bytesAt(6, now["save"].Bytes[:51_999]) },
		"another player's save":      func(_, now stored) { now["save"] = bytesAt(7, b.content.appendSave(nil, 1, 8, 11)) },
		"another realm's inventory":  func(_, now stored) { now["inv/000"] = bytesAt(1, b.content.inventoryValue(0, 7, firstInventoryField)) },
		"another key's inventory":    func(_, now stored) { now["inv/042"] = now["inv/043"] },
		"one wrong bit in inventory": func(_, now stored) { now["inv/099"].Bytes[199] ^= 1 },
		"a foreign key":              func(_, now stored) { now["inv/100"] = now["inv/099"]; delete(now, "inv/099") },
	} {
		b.witness, b.ledger = newWitness(b.world, b.content), newLedger(2, 100)
		old, now := loadedAndPlayed(t, b)
		spoil(old, now)
		login := &slot{worker: &worker{caller: caller{Bench: b}}, kind: kindLogin, trade: trade{realm: 1, buyer: 7}, floors: b.witness.floors(1, 7)}
		err := login.checkSnapshot(&catena.Snapshot{Pages: []catena.Page{{Items: now.items()}}})
		count := stocktaking{world: b.world, ledger: b.ledger, witness: b.witness, realm: 1}
		for _, item := range now.items() {
			count.add(&item)
		}
		if sound := name == "sound"; (err == nil) != sound || (count.wrong == 0) != sound {
			t.Errorf("%s: the login says %v, and the audit %v", name, err, count.firstWrong)
		}
	}
}

func TestAReadIsCheckedAgainstWritesInFlight(t *testing.T) {
	b := smallKestrel(t)
	_, now := loadedAndPlayed(t, b)
	get := func(least floors, version catena.Version, gold int64) error {
		s := newSlot(&worker{caller: caller{Bench: b}, phase: new(phase)})
		s.kind, s.trade, s.floors = kindRead, trade{realm: 1, buyer: 7}, least
		s.onGold(catena.Snapshot{Values: []catena.Value{{Kind: catena.Counter, Version: version, Counter: gold}}}, nil)
		s.ending = s.worker.ended[0].ending
		return s.concludeKestrel(catena.Applied)
	}
	before := b.witness.floors(1, 7)
	if err := get(before, 9, 500); err != nil {
		t.Errorf("a get may see a trade before its answer comes, but: %v", err)
	}
	if err := get(before, 5, now["gold"].Counter); err != nil {
		t.Errorf("a get that was sent earlier may see less, but: %v", err)
	}
	if get(b.witness.floors(1, 7), 5, now["gold"].Counter) == nil {
		t.Error("a get saw less than one that had ended before it, and passed")
	}
	if b.witness.traded(&trade{realm: 1, buyer: 7, seller: 8, item: firstItem}, 9, []int64{501, 1, 1, 1}) == nil {
		t.Error("a trade's answer belied an earlier get, and passed")
	}
}

func TestTheAuditAcceptsANewerSaveOnlyAfterAnUnknownOutcome(t *testing.T) {
	b := smallKestrel(t)
	loadedAndPlayed(t, b)
	newer := bytesAt(8, b.content.appendSave(nil, 1, 7, 99))
	for _, outcome := range []catena.Outcome{catena.Retryable, catena.Unknown} {
		if err := b.witness.saved(1, 7, 99, 0, &catena.Error{Outcome: outcome}); err != nil {
			t.Fatal(err)
		}
		if err := b.witness.audit(1, 7, saveField, &newer); (err == nil) != (outcome == catena.Unknown) {
			t.Errorf("after a save that was %v, the audit says %v", outcome, err)
		}
	}
}

func TestOnlyOnlinePlayersPlayAndOnlyOfflineOnesLogIn(t *testing.T) {
	b := smallKestrel(t)
	w := b.newWorkers(&phase{kinds: newAliasTable(b.config.shares()), started: time.Now()})[0]
	queue := make([]int, 10)
	for rank := range queue {
		queue[rank] = b.picker.online.player(0, rank)
	}
	var drawn [kinds]float64
	for s := newSlot(w); drawn[kindTrade] < 1_000_000; {
		s.draw(0)
		if drawn[s.kind]++; s.trade.realm != 0 {
			continue
		}
		online := slices.Contains(queue, s.trade.buyer) && (s.kind != kindTrade || slices.Contains(queue, s.trade.seller))
		if online == (s.kind == kindLogin) {
			t.Fatalf("a %s of %+v was drawn while %v were online", kindNames[s.kind], s.trade, queue)
		}
		if s.kind == kindLogin {
			b.picker.online.finishLogin(0, s.login)
			queue = append(queue[1:], s.trade.buyer)
		}
	}
	for k, perTrade := range map[kind]float64{kindRead: 2, kindSave: 1.0 / 30, kindLogin: 1.0 / 180} {
		if ratio := drawn[k] / drawn[kindTrade] / perTrade; ratio < 0.9 || ratio > 1.1 {
			t.Errorf("%v calls of the kind %s were drawn for %v trades", drawn[k], kindNames[k], drawn[kindTrade])
		}
	}
}

func TestLastingSavesLieFarApartAndAVisitHasSeveral(t *testing.T) {
	workload := DefaultKestrel()
	workload.Realms, workload.Kestrel.LastingSaves, workload.Kestrel.GetsPerTrade = 20, true, 0
	b := unanswered(t, Config{Workload: workload}, time.Second)
	w := b.newWorkers(&phase{kinds: newAliasTable(b.config.shares()), started: time.Now()})[0]
	w.source.Seed(1, 1)
	const online = 20 * 50
	var saves, soon, visits, fullVisits int
	lastSave, inVisit := map[trade]int{}, map[trade]int{}
	for s := newSlot(w); saves < 60*online; {
		s.draw(0)
		switch s.kind {
		case kindLogin:
			b.picker.online.finishLogin(s.trade.realm, s.login)
			if count, returns := inVisit[s.trade]; returns {
				if visits++; count >= 4 {
					fullVisits++
				}
			}
			inVisit[s.trade] = 0
		case kindSave:
			if last, again := lastSave[s.trade]; again && saves-last < online*9/10 {
				soon++
			}
			if _, counted := inVisit[s.trade]; counted {
				inVisit[s.trade]++
			}
			lastSave[s.trade] = saves
			saves++
		}
	}
	if soon > saves/100 || visits < online || fullVisits < visits*95/100 {
		t.Errorf("%d of %d saves came early, and %d of %d visits had four or more", soon, saves, fullVisits, visits)
	}
}

func TestASaveOfAWaveHasItsOwnSizeAndIsCheckedWhole(t *testing.T) {
	c := smallKestrel(t).content
	least, most := largestSave, 0
	for i := range uint32(500) {
		written := 3<<32 | stamp(i*2654435761) | mixedSize
		save := c.appendSave(nil, 1, 7, written)
		least, most = min(least, len(save)), max(most, len(save))
		found, whole := c.stampOf(save, 1, 7)
		_, cut := c.stampOf(save[:len(save)-1], 1, 7)
		save[len(save)-1]++
		if _, changed := c.stampOf(save, 1, 7); found != written || found.overwrites() != 3 || !whole || cut || changed {
			t.Fatalf("the save %x was found as %x; whole %t, cut %t, changed %t", written, found, whole, cut, changed)
		}
	}
	if least < smallestSave || least > 2*smallestSave || most < largestSave/2 || most > largestSave {
		t.Errorf("the sizes are from %d to %d", least, most)
	}
}

func TestWorkIsWhatTheNodesDidBetweenTheSamples(t *testing.T) {
	const text = `# TYPE catena_disk_used_bytes gauge
catena_disk_used_bytes{by="log"} 1
# TYPE catena_disk_work_bytes_total counter
catena_disk_work_bytes_total{work="log"} %d
# TYPE catena_log_sync_duration_seconds histogram
catena_log_sync_duration_seconds_bucket{le="0.001"} %d
catena_log_sync_duration_seconds_bucket{le="0.003"} %d
catena_log_sync_duration_seconds_bucket{le="+Inf"} %[3]d
`
	samples := make([]storageSample, 2)
	for i, values := range [][]any{{1000, 500, 500}, {9000, 550, 600}} {
		if err := parseStorage(strings.NewReader(fmt.Sprintf(text, values...)), &samples[i]); err != nil {
			t.Fatal(err)
		}
		samples[i].taken = time.Unix(2*int64(i), 0)
	}
	w := workBetween(samples).summary(10)
	if w.BytesPerTrade["log"] != 400 || w.LogRoundsPerS != 50 || w.LogSync != (Times{1, 2.96, 2.996}) {
		t.Errorf("the work is %+v", w)
	}
	if slices.Reverse(samples); workBetween(samples) != nil {
		t.Error("totals that began again were used")
	}
}

func TestSavesDoNotCompress(t *testing.T) {
	c := smallKestrel(t).content
	var saves []byte
	for player := range 100 {
		saves = c.appendSave(saves, 0, player, 0)
	}
	var packed bytes.Buffer
	encoder, err := zstd.NewWriter(&packed)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := encoder.Write(saves); err != nil || encoder.Close() != nil || packed.Len() < len(saves)*9/10 {
		t.Errorf("%d bytes were packed into %d (%v)", len(saves), packed.Len(), err)
	}
}

func TestTheScoreNeedsEveryKindLevelStorageAndInMemoryEveryWindow(t *testing.T) {
	slowWindow := func(k kind, wait time.Duration) func(*Measurement) {
		return func(m *Measurement) {
			slow := new(tally)
			slow.window(1).record(wait)
			for range 200 {
				slow.window(0).record(time.Millisecond)
			}
			m.include(kindNames[k], slow)
		}
	}
	slowRun := func(k kind, wait time.Duration, answered bool) func(*Measurement) {
		return func(m *Measurement) {
			slow := new(tally)
			for range 20 {
				slow.window(1).count(wait, answered)
			}
			m.include(kindNames[k], slow)
		}
	}
	for _, c := range []struct {
		spoil func(*Measurement)
		want  string
	}{
		{func(*Measurement) {}, ""},
		{slowWindow(kindTrade, 11*time.Millisecond), "trade: the p99 is above 10ms in some 10s"},
		{slowWindow(kindRead, 11*time.Millisecond), "read: the p99 is above 10ms in some 10s"},
		{slowRun(kindTrade, 11*time.Millisecond, true), "trade: the p99 is above 10ms"},
		{slowRun(kindRead, 11*time.Millisecond, true), "read: the p99 is above 10ms"},
		{slowRun(kindSave, 51*time.Millisecond, true), "save: the p99 is above 50ms"},
		{slowRun(kindWave, time.Minute, true), ""},
		{slowRun(kindWave, 0, false), "wave: its saves may wait, but more than 1% failed"},
		{slowWindow(kindSave, 49*time.Millisecond), ""},
		{slowWindow(kindSave, 51*time.Millisecond), "save: the p99 is above 50ms in some 10s"},
		{slowWindow(kindLogin, 51*time.Millisecond), "login: the p99 is above 50ms in some 10s"},
		{func(m *Measurement) { m.Storage.Samples[3].DatabaseBytes += 150e6 }, ""},
		{func(m *Measurement) { m.Storage.Samples[3].DatabaseBytes += 250e6 }, "the databases grew by 125 MB, and their compaction debt by 0 MB"},
		{func(m *Measurement) { m.Storage.Samples[2].DebtBytes += 250e6 }, "the databases grew by 0 MB, and their compaction debt by 125 MB"},
		{func(m *Measurement) { m.Storage.Samples = nil }, "the nodes' metrics could not be read"},
	} {
		m := measured("a-", Phase{Rate: 100, Duration: 20 * time.Second}, calls{1000, 0, time.Millisecond, catena.Applied})
		m.Storage = &storageRecord{LiveBytes: 1e9, MostGrowth: 0.1, Samples: slices.Repeat([]storageSample{{DatabaseBytes: 1e9}}, 4)}
		c.spoil(m)
		workload := DefaultKestrel()
		for _, inMemory := range []bool{true, false} {
			want := c.want
			if !inMemory && strings.HasSuffix(want, "in some 10s") {
				want = ""
			}
			workload.Kestrel.InMemory = inMemory
			if got := workload.goal(usualLimit).miss(m, true); got != want {
				t.Errorf("with InMemory %t: got %q, want %q", inMemory, got, want)
			}
		}
	}
}

func TestTheShareOfSavesNeverFlushedIsGivenOnlyIfTheNodesCountThem(t *testing.T) {
	const sizes = "catena_disk_used_bytes{by=\"database\"} 300\ncatena_disk_used_bytes{by=\"log\"} 100\n"
	disk := func(scrapes ...string) *Disk {
		r := storageRecord{LiveBytes: 200, Samples: make([]storageSample, len(scrapes))}
		for i, text := range scrapes {
			if err := parseStorage(strings.NewReader("# TYPE catena_disk_used_bytes gauge\n"+sizes+text), &r.Samples[i]); err != nil {
				t.Fatal(err)
			}
		}
		return r.summary().Disk
	}
	counts := func(applied, flushed string) string {
		return "# TYPE catena_large_values_applied_total counter\ncatena_large_values_applied_total " + applied +
			"\n# TYPE catena_large_values_flushed_total counter\ncatena_large_values_flushed_total " + flushed + "\n"
	}
	if d := disk("", ""); d.OverwrittenBeforeFlush != nil || d.UsePerLiveByte != 2 {
		t.Errorf("without the counters: %+v", d)
	}
	if share := disk(counts("100", "90"), counts("300", "140")).OverwrittenBeforeFlush; share == nil || *share != 0.75 {
		t.Errorf("the share is %v, want 0.75", share)
	}
}
