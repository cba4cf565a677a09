package promises

import (
	"fmt"
	"slices"
	"testing"
)

// wantBroken demands a violation of the promise, or none if that is empty.
func wantBroken(t *testing.T, fault, promise string, got []violation) {
	t.Helper()
	if promise == "" && len(got) > 0 || promise != "" && !slices.ContainsFunc(got, func(v violation) bool { return v.Promise == promise }) {
		t.Errorf("%s: got %v, want %q", fault, got, promise)
	}
}

func counter(key string, n int64, version uint64) item {
	return item{Key: key, Kind: counterKind, Counter: n, Version: version}
}

func TestEachFaultOfARestoreIsFound(t *testing.T) {
	free := reply{Outcome: unknown, Reason: noOutcome}
	for name, c := range map[string]struct {
		spoil func(*call)
		want  string
	}{
		"none":                       {func(*call) {}, ""},
		"an earlier state":           {func(r *call) { r.at(36, 36, r.Reply) }, promiseRestored},
		"a later state":              {func(r *call) { r.at(2, 2, r.Reply) }, promiseRestored},
		"half of a commit":           {func(r *call) { r.Looks[0].Items = r.Looks[0].Items[1:] }, promiseRestored},
		"another version":            {func(r *call) { r.Looks[0].Items[1].Version++ }, promiseRestored},
		"a lost receipt":             {func(r *call) { r.Looks[0].Items = r.Looks[0].Items[:4] }, promiseRestored},
		"a later write's receipt":    {func(r *call) { r.Looks[0].Items = append(r.Looks[0].Items, receipt(4, 30)) }, promiseRestored},
		"a write without its ID":     {func(r *call) { r.Recalled["move"] = free }, promiseRecalled},
		"an ID without its write":    {func(r *call) { r.Recalled["update"] = done(30, 3, 4) }, promiseRecalled},
		"a forgotten refusal":        {func(r *call) { r.Recalled["poor"] = free }, promiseRecalled},
		"another outcome":            {func(r *call) { r.Recalled["move"] = done(20, 3, 2) }, promiseRecalled},
		"a later cancellation":       {func(r *call) { r.Recalled["late"] = reply{Outcome: refused, Reason: cancelled, Op: -1} }, promiseRecalled},
		"a named ID that is too old": {func(r *call) { r.Recalled["move"] = reply{Outcome: tooOld} }, promiseRecalled},
	} {
		s := soundHistory()
		s["restored"] = (&call{
			Kind:     restoredCall,
			Looks:    []look{{Items: []item{text("a/2", "x", 20), text("b", "y", 10), counter(countKey, 2, 20), receipt(1, 10), receipt(2, 20)}}},
			Recalled: map[string]reply{"move": s["resolve"].Reply, "poor": s["refusal"].Reply, "update": free, "late": free},
		}).at(18, 18, done(0))
		c.spoil(s["restored"])
		wantBroken(t, name, c.want, s.check())
	}
}

func TestAWriteThatWasSentEarlyExcusesNoLaterStateOfARestore(t *testing.T) {
	slow, quick := write("slow", 1).at(1, 9, done(20, 2, 1)), write("quick", 2).at(5, 6, done(10, 1, 2))
	for at, want := range map[int64]string{3: promiseRestored, 7: ""} {
		all := []item{counter(countKey, 2, 20), receipt(1, 20), receipt(2, 10)}
		restored := &call{Kind: restoredCall, Looks: []look{{Items: all}}, Recalled: map[string]reply{"slow": replayed(slow.Reply)}}
		receipts := &call{Kind: receiptsCall, Looks: []look{{Items: all[1:]}}}
		wantBroken(t, fmt.Sprint("at ", at), want, check([]*call{slow, quick, restored.at(at, at, done(0)), receipts.at(10, 11, done(0))}))
	}
}

func TestEachFaultOfARestoreOverPartitionsIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		from, to, north, south int64
		moved                  bool
		want                   string
	}{
		"none, before a commit":            {5, 5, 1, 1, false, ""},
		"none, after it":                   {5, 5, 3, 3, true, ""},
		"half of a commit":                 {5, 5, 3, 1, false, promiseNoHalves},
		"a commit without one that it saw": {3, 5, 2, 2, true, promiseNoHalves},
		"no commit that a read had seen":   {11, 11, 1, 1, false, promiseNoHalves},
		"no commit that was answered":      {5, 5, 0, 0, false, promiseRestored},
		"a commit that was not sent yet":   {4, 4, 3, 3, true, promiseRestored},
		"a refused commit":                 {9, 9, 7, 3, true, promiseRestored},
		"a token that has moved alone":     {5, 5, 1, 1, true, promiseMove},
	} {
		s := soundSpans()
		restored := sets(map[string]int64{north: c.north, south: c.south}).at(c.from, c.to, done(0))
		found := slices.Clone(s["last"].Looks[:spanPartitions])
		if !c.moved {
			found[0].Items, found[1].Items = found[1].Items[:1], found[1].Items[1:]
		}
		restored.Kind, restored.Looks, s["restored"] = restoredCall, append(found, restored.Looks...), restored
		wantBroken(t, name, c.want, s.checkSpans())
	}
}

// soundRewind keeps write 0, and undoes a named, an expiring and a spanning one. Write 4 is refused, and 5 comes afterwards.
func soundRewind() *rewind {
	d := &rewind{at: span{35e8, 35e8}, command: span{45e9, 48e9}, undone: []undoneLine{{ID: "1"}, {ID: "2"}, {"3", []string{north, south}}}}
	for i := range int64(6) {
		c := (&call{ID: fmt.Sprint(i), Expiring: i == 2, Expiry: 100e9, Spans: i == 3}).at(10*i+1, 10*i+2, done(uint64(10*i+1)))
		if i == 4 {
			c.Reply = reply{Outcome: refused}
		}
		d.writes, d.retries = append(d.writes, c), append(d.retries, c.again(commitCall).at(60, 61, replayed(c.Reply)))
	}
	d.retries[1].Reply, d.retries[2].Reply = done(60), reply{Outcome: tooOld}
	d.reads = []*call{readOf(43, 31, 0, 1, 2, 3), readOf(46, 31, 0, 1, 2, 3), readOf(47, 45, 0), readOf(53, 51, 0, 5)}
	d.restored, d.last, d.copied, d.otherLast = marked(0, 5), marked(0, 1, 5), marked(0), marked(3)
	return d
}

func marked(writes ...int) (s state) {
	for i := range freightKeys {
		s.set(text(freight(i).Key, freight(i).Value, 45))
	}
	for _, i := range writes {
		s.set(counter(fmt.Sprint(markPrefix, i), 1, 45))
	}
	s.set(counter(countKey, int64(len(writes)), 51))
	return s
}

func readOf(at int64, version uint64, writes ...int) *call {
	return (&call{Looks: []look{{Items: marked(writes...)}, {}, {Count: freightKeys}}}).at(at, at+1, done(version))
}

func TestEachFaultOfARestoredPartitionIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*rewind)
		want  string
	}{
		"none":                           {func(*rewind) {}, ""},
		"too far back":                   {func(d *rewind) { d.at = span{15e9, 15e9} }, promiseRewound},
		"not far enough":                 {func(d *rewind) { d.at = span{} }, promiseRewound},
		"a write that is left over":      {func(d *rewind) { d.restored = marked(0, 2, 5) }, promiseRewound},
		"a later write that is lost":     {func(d *rewind) { d.restored = marked(0) }, promiseRewound},
		"a lost value":                   {func(d *rewind) { d.restored = d.restored[1:] }, promiseRewound},
		"half of a trade in two copies":  {func(d *rewind) { d.otherCopied = marked(3) }, promiseNoHalves},
		"a copy of another time":         {func(d *rewind) { d.copied = marked(0, 1) }, promiseRewound},
		"a read of an empty partition":   {func(d *rewind) { d.reads[1] = readOf(46, 40) }, promiseRewound},
		"a read of some keys":            {func(d *rewind) { d.reads[2].Looks[2].Count-- }, promiseRewound},
		"a read of half a write":         {func(d *rewind) { d.reads[2].Looks[0].Items = marked(0)[:freightKeys+1] }, promiseRewound},
		"the old state after the new":    {func(d *rewind) { d.reads[1].Looks, d.reads[2].Looks = d.reads[2].Looks, d.reads[1].Looks }, promiseRewound},
		"a key with its old version":     {func(d *rewind) { d.restored[0].Version = 1 }, promiseVersions},
		"an undone version again":        {func(d *rewind) { d.writes[5].Reply.Version = 21 }, promiseVersions},
		"a read's version that falls":    {func(d *rewind) { d.reads[2].Reply.Version = 1 }, promiseVersions},
		"a short list":                   {func(d *rewind) { d.undone = d.undone[1:] }, promiseUndone},
		"a kept write in the list":       {func(d *rewind) { d.undone = append(d.undone, undoneLine{ID: "0"}) }, promiseUndone},
		"a trade without its partitions": {func(d *rewind) { d.undone[2].Partitions = nil }, promiseUndone},
		"a named ID that is replayed":    {func(d *rewind) { d.retries[1].Reply, d.last = replayed(done(11)), d.restored }, promiseRerun},
		"an expiring ID that runs":       {func(d *rewind) { d.last = marked(0, 1, 2, 5) }, promiseRerun},
		"an expiring ID that ends early": {func(d *rewind) { d.writes[0].Expiring, d.retries[0].Reply = true, reply{Outcome: tooOld} }, promiseRerun},
		"an undone ID that is applied":   {func(d *rewind) { d.retries[2].Reply = replayed(done(21)) }, promiseRerun},
		"a named ID that stays fenced":   {func(d *rewind) { d.retries[1].Reply, d.last = reply{Outcome: tooOld}, d.restored }, promiseRerun},
		"a trade that runs again":        {func(d *rewind) { d.retries[3].Reply = done(61) }, promiseRerun},
		"a trade that loses both parts":  {func(d *rewind) { d.otherLast = nil }, promiseRerun},
		"a kept ID that runs again":      {func(d *rewind) { d.retries[0].Reply = done(61) }, promiseRerun},
		"a forgotten refusal":            {func(d *rewind) { d.retries[4].Reply.Replay = false }, promiseRerun},
	} {
		d := soundRewind()
		c.spoil(d)
		wantBroken(t, name, c.want, d.check())
	}
}
