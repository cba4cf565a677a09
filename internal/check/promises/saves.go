package promises

import (
	"fmt"
	"time"
)

// Saves are values on either side of 4 KiB, from where they are stored apart and collected.
// Each lives for some seconds, so most are flushed before they die, and collections never end.
const (
	savePartitions = 8 * shards
	saveCount      = 32
	savePrefix     = "s/"
	// From this size in all, a write's values go to files beside the log.
	drafted = 32 << 10
)

func (w *worker) saveKey() string { return fmt.Sprint(savePrefix, w.random.IntN(saveCount)) }

func (w *worker) saveValue() string {
	size := 4096 + w.random.IntN(60<<10)
	if w.chance(25) {
		size = pick(w, []int{100, 4095, 4096, 4097, drafted - 1, drafted, drafted + 1})
	}
	return fmt.Sprintf("v%d*%d", w.tags.Add(1), size)
}

// saveCommit draws a write that replaces, deletes or moves some of p's saves.
func (w *worker) saveCommit(p *partition) *call {
	var ops []op
	for range 1 + w.random.IntN(4) {
		switch n, key := w.random.IntN(100), w.saveKey(); {
		case n < 78:
			ops = append(ops, op{Kind: "put", Key: key, Value: w.saveValue()})
		case n < 86:
			ops = append(ops, op{Kind: "delete", Key: key})
		case n < 90:
			ops = append(ops, op{Kind: "delete_prefix", Key: key})
		default:
			ops = append(ops, op{Kind: "delete", Key: key}, op{Kind: "move_to", Key: w.saveKey(), To: key})
		}
	}
	return w.commitOf(p, ops...)
}

func (w *worker) stepSaves() {
	p := pick(w, w.saves)
	read := &call{Kind: readCall, Partition: p.name}
	switch n := w.random.IntN(100); {
	case n < 55:
		w.followUp(w.do(w.route(), w.saveCommit(p), w.timeout()))
		return
	case n < 65:
		w.scanWhole(p, p.everything(), time.Second)
		return
	case n < 80:
		read.Looks = []look{{Start: w.saveKey(), End: receiptPrefix, Limit: 1 + w.random.IntN(8)}}
	default:
		read.Looks = []look{{Key: w.saveKey()}, {Key: w.saveKey()}}
	}
	w.do(w.route(), read, w.timeout())
}

// bytesPut returns the size of the values that c's first body puts, but for the smallest.
func (c *call) bytesPut() (sum int) {
	for _, b := range c.Bodies[:min(1, len(c.Bodies))] {
		for _, o := range b.Ops {
			if size, _ := sizeOf(o.Value); o.Kind == "put" {
				sum += size
			}
		}
	}
	return sum
}
