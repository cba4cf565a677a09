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
	for _, c := range []struct {
		name  string
		slot  int16
		value []byte
		sound bool
	}{
		{"the acknowledged save", saveSlot, m.save(7, 1), true},
		{"the save in flight", saveSlot, m.save(7, 2), true},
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
