package main

import (
	"slices"
	"testing"
	"time"
)

func TestReadingAPlayerCatchesWrongValues(t *testing.T) {
	realms = 1
	m := newModel()
	p := &m.players[7]
	oldRecord := slices.Clone(p.record)
	p.record.addGold(5)
	m.sendRecord(7)
	p.acknowledgeRecord()
	p.save.send(1)
	p.save.acknowledge()
	p.save.send(2)
	p.save.send(3 | mixedSize)
	for _, c := range []struct {
		name  string
		slot  int16
		value []byte
		sound bool
	}{
		{"the acknowledged save", saveSlot, m.save(7, 1), true},
		{"the save in flight", saveSlot, m.save(7, 2), true},
		{"a wave's save", saveSlot, m.save(7, 3|mixedSize), true},
		{"a wave's save, cut short", saveSlot, m.save(7, 3|mixedSize)[:1000], false},
		{"a stale save", saveSlot, m.save(7, 0), false},
		{"a foreign save", saveSlot, m.save(8, 1), false},
		{"a torn save", saveSlot, append(m.save(7, 2)[:4000], m.save(7, 1)[4000:]...), false},
		{"the record", recordSlot, p.record, true},
		{"a stale record", recordSlot, oldRecord, false},
		{"an inventory row", 3, m.inventoryValue(7, 3), true},
		{"another slot's row", 3, m.inventoryValue(7, 4), false},
	} {
		r := m.startReading(7)
		if err := r.add(c.slot, c.value); (err == nil) != c.sound || r.finish() == nil {
			t.Errorf("%s: got %v, and %v for a player of one row", c.name, err, r.finish())
		}
	}
}

func TestOnlinePlayersSaveInTurnSixTimesAVisit(t *testing.T) {
	var p presence
	p.start(0)
	lastSave, inVisit := map[int32]int{}, map[int32]int{}
	for save := range 6000 {
		k := p.nextAutosave()
		if last, again := lastSave[k]; again && inVisit[k] > 0 && save-last < onlinePlayers*9/10 {
			t.Fatalf("player %d saved at %d and again at %d", k, last, save)
		}
		lastSave[k], inVisit[k] = save, inVisit[k]+1
		if save%6 != 0 {
			continue
		}
		if entering := p.startLogin(); slices.Contains(p.queue[:onlinePlayers], entering) {
			t.Fatalf("player %d logs in while online", entering)
		}
		leaving := p.queue[0]
		if save > 600 && (inVisit[leaving] < 5 || inVisit[leaving] > 7) {
			t.Fatalf("player %d leaves after %d saves", leaving, inVisit[leaving])
		}
		delete(inVisit, leaving)
		p.finishLogin()
	}
}

func TestOnlyInMemoryMustEveryWindowHold(t *testing.T) {
	for _, c := range []struct {
		slow            int
		inMemory, holds bool
	}{{5, false, true}, {5, true, false}, {20, false, false}} {
		s := &step{phase: phase{length: 2 * window, inMemory: c.inMemory}}
		s.waits[0] = make([]histogram, 2)
		s.record(0, 0, 0, 1000, time.Millisecond, false, false)
		s.record(0, window, 0, c.slow, window+time.Second, false, false)
		if miss := s.judge(); (miss == "") != c.holds {
			t.Errorf("%+v: the miss is %q", c, miss)
		}
	}
}

func TestTheScoreIsARateThatHeldForAFullStep(t *testing.T) {
	for _, c := range []struct{ trialLimit, fullLimit float64 }{{130_000, 130_000}, {130_000, 41_000}, {900, 900}} {
		best := score(phase{length: 2 * time.Minute, full: true}, func(p phase) *step {
			s := &step{phase: p}
			if p.rate > c.trialLimit || p.full && p.rate > c.fullLimit {
				s.miss = "too slow"
			}
			return s
		})
		if !best.full || best.miss != "" || best.rate < c.fullLimit/confirmedEnough {
			t.Errorf("with the limits %+v the score is %+v, which missed %q", c, best.phase, best.miss)
		}
	}
}
