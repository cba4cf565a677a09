package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A partition that is taken back has no one timeline, so each has a record of its own. One writer makes one call after
// another. Each adds 1 to the count and to its own mark, so a state names its writes, and shows one that ran twice.
const (
	rewinds = "restored partitions"

	markPrefix = "mark/"
	// The freight is more than a commit holds, so a restore cannot write it in one.
	freightPrefix = "freight/"
	freightKeys   = 10
	freightSize   = 512 << 10
)

// A rewind is the record of one partition that is restored in the running cluster.
type rewind struct {
	partition, other string
	// at is around the time to which it goes back. command is from the first run's start to the last one's end.
	at, command span
	// writes has the last attempt of each, from the start of the first. retries has the same IDs after the restore.
	writes, retries []*call
	// late has one more attempt of each write, which comes between the restore and the retries.
	late   []*call
	reads  []*call
	undone []undoneLine
	// restored is the partition before the retries, and last after them. copied is what --as has made.
	restored, last, copied, otherLast, otherCopied state
}

type undoneLine struct {
	ID         string
	Partitions []string
}

// is tells the two calls of a shared name apart by their partitions.
func (line undoneLine) is(c *call) bool {
	return line.ID == c.sentID() && (c.Name == "" || c.Spans == (len(line.Partitions) > 0))
}

func (d *rewind) lists(c *call) bool {
	return slices.ContainsFunc(d.undone, func(line undoneLine) bool { return line.is(c) })
}

func markOf(c *call) string { return markPrefix + c.ID }

func freight(i int) item {
	return item{Key: fmt.Sprint(freightPrefix, i), Kind: bytesKind, Value: fmt.Sprintf("f%d*%d", i, freightSize)}
}

// keepRewinding judges one partition after another, until the faults end.
func (r *restorer) keepRewinding(faults context.Context) error {
	w := r.load.newWorker(-3)
	for i := 0; i == 0 || rest(faults, w.options.Rest); i++ {
		name := fmt.Sprint(w.prefix, "rewound-", i)
		record := &rewind{partition: name, other: name + "-other"}
		if err := r.record(w, record); err != nil {
			return fmt.Errorf("restore %s: %w", name, err)
		}
		w.logf("restored %s in %v, and undid %d of %d writes", name, time.Duration(record.command.to-record.command.from).Round(time.Millisecond), len(record.undone), len(record.writes))
		w.judged.count(rewinds)
		for _, v := range record.check() {
			w.judged.fail(v.Promise, v.Partition, "%s", v.Evidence)
		}
	}
	return nil
}

func (r *restorer) record(w *worker, d *rewind) error {
	for i := range freightKeys {
		it := freight(i)
		put := &call{Kind: commitCall, Partition: d.partition, ID: it.Key, Bodies: []*body{{Ops: []op{{Kind: "put", Key: it.Key, Value: it.Value}}}}}
		if err := w.settle(put); err != nil {
			return err
		}
	}
	write := func() error {
		c := d.nextWrite(w)
		time.Sleep(w.options.Pause)
		if err := d.shareName(w, c); err != nil {
			return err
		}
		d.writes = append(d.writes, c)
		return w.settle(c)
	}
	writeEachKind := func() (err error) {
		for i := 0; i < 2*kindsOfWrite && err == nil; i++ {
			err = write()
		}
		return err
	}
	read := func() error {
		c := &call{Kind: readCall, Partition: d.partition, Start: w.now(), Looks: []look{scanOf("", markPrefix), {Key: countKey}, scanOf("", freightPrefix)}}
		c.Looks[2].Counts = true
		if attempt(w.clients[len(d.reads)%len(w.clients)], c, time.Second).final() {
			c.End, d.reads = w.now(), append(d.reads, c)
		}
		time.Sleep(w.options.Pause)
		return nil
	}
	var at int64
	chooseTime := func() error {
		// Late in a trade, its home has decided and its guest has yet to apply.
		trade := d.writes[kindsOfWrite+guestWrite]
		at = trade.End - w.random.Int64N((trade.End-trade.Start)/2)
		d.at = r.around(at)
		return nil
	}
	restore := func() error {
		d.command.from = w.now()
		// A run may be killed when it has done all. Its output is then lost, so the later ones list it again.
		var repeat []string
		output, err := r.persistWith(func() []string {
			args := append([]string{"restore", r.archive, "--at", r.wall(at), "--partition", d.partition, "--split-commits"}, repeat...)
			repeat = []string{"--relist"}
			return args
		})
		d.command.to = w.now()
		for line := range bytes.Lines(output) {
			if undone := (undoneLine{}); json.Unmarshal(line, &undone) == nil {
				d.undone = append(d.undone, undone)
			}
		}
		return err
	}
	// Each write waits a little longer, so that a long outage leaves no more marks than a page holds.
	writeSlower := func() error {
		time.Sleep(time.Duration(len(d.writes)) * time.Millisecond)
		return write()
	}
	retry := func() error {
		for _, c := range d.writes {
			again := c.again(commitCall)
			d.retries = append(d.retries, again)
			// The fence of an undone name turns away the calls that are undated or in doubt, so it may take several.
			for first := w.now(); ; time.Sleep(20 * time.Millisecond) {
				if err := w.settle(again); err != nil {
					return err
				} else if again.Reply.Outcome != tooOld || c.Expiring || c.Spans || c.Name != "" || !d.lists(c) || w.now()-first > int64(patience) {
					break
				}
			}
		}
		return nil
	}
	scan := func(partition string, into *state) step {
		return func() (err error) {
			*into, err = w.clients[0].scanAll(partition)
			return err
		}
	}
	copyOf := func(partition string, into *state) step {
		return func() error {
			name, err := r.copyAt(at, partition)
			if err != nil {
				return err
			}
			return scan(name, into)()
		}
	}
	sendLate := func() error { return d.sendLate(w) }
	return steps(amid(read, writeEachKind, chooseTime, writeEachKind, amid(writeSlower, restore), writeEachKind),
		scan(d.partition, &d.restored), sendLate, retry, scan(d.partition, &d.last), scan(d.other, &d.otherLast),
		copyOf(d.partition, &d.copied), copyOf(d.other, &d.otherCopied))
}

// amid repeats one step for as long as the others take.
func amid(repeated step, others ...step) step {
	return func() error {
		stop := background(context.Background(), func(ctx context.Context) (err error) {
			for err == nil && ctx.Err() == nil {
				err = repeated()
			}
			return err
		})
		return errors.Join(steps(others...), stop())
	}
}

// The kinds of write, which the writer takes in turn.
const (
	namedWrite = iota
	expiringWrite
	homeWrite
	guestWrite
	refusedWrite
	cancelledWrite
	kindsOfWrite
)

func (d *rewind) nextWrite(w *worker) *call {
	kind := len(d.writes) % kindsOfWrite
	c := w.named(&call{Kind: commitCall, Partition: d.partition})
	if kind == expiringWrite {
		w.expiring(c, time.Now())
	}
	in := func(partition, key string) op {
		add := unbounded(key, 1)
		add.Partition = partition
		return add
	}
	ops := []op{in(d.partition, countKey), in(d.partition, markOf(c))}
	switch kind {
	case homeWrite:
		c.Spans, ops = true, append(ops, in(d.other, markOf(c)))
	case guestWrite:
		c.Spans, c.Partition, ops = true, d.other, append(ops, in(d.other, markOf(c)))
	case refusedWrite:
		ops = append(ops, op{Kind: "exists", Key: neverKey})
	case cancelledWrite:
		c.Kind = resolveCall
	}
	c.Bodies = []*body{{Ops: ops}}
	return c
}

// shareName gives one name to two writes. The first has it at the time of the restore. Once
// that has ended, a commit over several partitions takes it for good, and must keep it through the restore.
func (d *rewind) shareName(w *worker, c *call) error {
	const first, second = kindsOfWrite + namedWrite, 3*kindsOfWrite + homeWrite
	switch {
	case w.options.Names == 0:
	case len(d.writes) == first:
		c.Name, c.Keep, c.Began = sharedPrefix+c.ID, 5*time.Second, time.Now().UnixMilli()
	case len(d.writes) == second:
		peek := d.writes[first].peek()
		peek.Keep, peek.Began = 0, 0
		err := await(func() error {
			if err := w.settle(peek); err != nil || !peek.final() {
				return err
			}
			return fmt.Errorf("the name has not ended: %v", peek)
		})
		c.Name, c.Began = peek.Name, time.Now().UnixMilli()
		return err
	}
	return nil
}

// sendLate sends each write as an attempt that was on its way since the write began.
func (d *rewind) sendLate(w *worker) error {
	for _, c := range d.writes {
		late := c.again(commitCall)
		if d.late = append(d.late, late); !c.Expiring && c.Began == 0 {
			late.Began = w.began.Add(time.Duration(c.Start)).UnixMilli()
		}
		if err := w.settle(late); err != nil {
			return err
		}
	}
	return nil
}

// settle repeats a call that is in no history until it is answered.
func (w *worker) settle(c *call) error {
	if c.Began != 0 {
		return w.settleBy(w.datingRoute, c)
	}
	return w.settleBy(w.route, c)
}

func (l *workload) settleBy(draw func() route, c *call) error {
	for c.Start = l.now(); attempt(draw(), c, 2*time.Second).unanswered() && c.Reply.Reason != noOutcome; time.Sleep(20 * time.Millisecond) {
		if l.now()-c.Start > int64(3*patience) {
			return fmt.Errorf("no answer for %v: %v", 3*patience, c)
		}
	}
	c.End = l.now()
	return nil
}
