package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// The ways in which a state comes back.
const (
	viaBackup  = "restored backup"
	viaTime    = "restore to a time"
	viaStandby = "standby"
	viaOrphan  = "standby without its archive"
	viaExport  = "import of everything"
	viaImport  = "import of a partition"
	viaCopy    = "copy from the archive"

	lateInCopies = "late attempts in restored states"
)

// keepsVersions reports whether keys come back with their versions that way. Only then do expiring IDs come back too.
func keepsVersions(via string) bool { return via != viaExport && via != viaImport && via != viaCopy }

// An inspection records a state that has come back, for checkRestored.
type inspection struct {
	*workload
	route goRoute
	via   string
	at    span
	// writes has one attempt of each call, by partition.
	writes map[string][]*call
}

func (l *workload) newInspection(route goRoute, via string, at span) *inspection {
	in, seen := &inspection{l, route, via, at, map[string][]*call{}}, map[string]bool{}
	for _, c := range slices.Concat(l.all(), l.allSpanning()) {
		carried := via != viaCopy && (!c.Expiring || keepsVersions(via))
		if c.hasID() && !strings.HasPrefix(c.ID, noID) && carried && !seen[c.ID] {
			seen[c.ID], in.writes[c.Partition] = true, append(in.writes[c.Partition], c)
		}
	}
	return in
}

// inspect records all that a restored cluster has of the workload.
func (l *workload) inspect(restored *cluster, via string, at span) error {
	route, err := l.dial(restored.addresses()[0], false)
	if err != nil {
		return err
	}
	defer route.client.Close()
	in := l.newInspection(route, via, at)
	var group errgroup.Group
	group.SetLimit(16)
	group.Go(in.spanned)
	for _, p := range l.partitions {
		group.Go(func() error { return in.partition(p, p.name) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	l.logf("%s: has the state of %v", via, time.Duration(at.from))
	l.judged.count(via)
	return nil
}

// partition records p, which has come back under that name.
func (in *inspection) partition(p *partition, name string) error {
	items, err := in.route.scanAll(name)
	if err != nil {
		return fmt.Errorf("scan %s after a %s: %w", name, in.via, err)
	}
	restored := in.restored(&call{Partition: p.name, Looks: []look{{Items: items}}})
	defer in.keep(restored)
	return in.askAbout(in.writes[p.name], name, restored)
}

// spanned records the partitions that commits span. A backup is of one instant, so it must also pass for a read.
func (in *inspection) spanned() error {
	if in.options.Spans == 0 {
		return nil
	}
	read := in.readOfAllSpans()
	if err := in.settle(read); err != nil || !read.final() {
		return errors.Join(fmt.Errorf("a %s answers %v", in.via, read), err)
	}
	restored := in.restored(read)
	if asRead := *restored; in.via == viaBackup || in.via == viaExport {
		asRead.Kind, asRead.Recalled, asRead.Repeated = readCall, nil, nil
		in.keep(&asRead)
	}
	defer in.keep(restored)
	for i := range in.spans.partitions {
		home := in.spans.partitions[i].name
		if err := in.askAbout(in.writes[home], home, restored); err != nil {
			return err
		}
	}
	return nil
}

func (in *inspection) restored(c *call) *call {
	c.Kind, c.Via, c.Start, c.End, c.Reply = restoredCall, in.via, in.at.from, in.at.to, reply{Outcome: applied}
	c.Recalled, c.Repeated = map[string]reply{}, map[string]reply{}
	return c
}

// askAbout peeks at some of the writes' IDs. A peek cannot tell the calls of one name apart,
// so those are sent again. That may change the partition, whose keys must have been read before.
func (in *inspection) askAbout(writes []*call, partition string, restored *call) error {
	for _, calls := range groupBy(writes, func(c *call) string { return fmt.Sprint(c.Name == "", c.Name != "" && c.final()) }) {
		for _, write := range sampleAround(calls, in.at.from) {
			question, answers := write.peek(), restored.Recalled
			if write.Name != "" {
				question, answers = write.again(commitCall), restored.Repeated
				in.judged.count(lateInCopies)
			}
			question.Partition = partition
			if err := in.settle(question); err != nil {
				return fmt.Errorf("after a %s: %w", in.via, err)
			}
			answers[write.ID] = question.Reply
		}
	}
	return nil
}

func (in *inspection) settle(c *call) error { return in.settleBy(func() route { return in.route }, c) }

// sampleAround returns the few calls that began closest to a time, and ever fewer of those further away.
func sampleAround(calls []*call, at int64) (sample []*call) {
	distance := func(c *call) int64 { return max(c.Start-at, at-c.Start) }
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(distance(a), distance(b)) })
	for i := 0; i < len(calls); i += max(1, (i-8)/3) {
		sample = append(sample, calls[i])
	}
	return sample
}

// scanAll waits out the faults.
func (g goRoute) scanAll(partition string) (state, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		items, err := g.client.ScanAll(ctx, partition, catena.Range{})
		if !errors.Is(err, catena.ErrRetryable) || ctx.Err() != nil {
			return itemsOf(items), err
		}
	}
}
