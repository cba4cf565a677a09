package promises

import (
	"slices"
	"strings"
)

const (
	promiseRewound = "a partition is restored to its time, whole and at once"
	promiseUndone  = "the restore of a partition lists what it has undone"
	promiseRerun   = "of the undone IDs, only the named ones of one partition run again, and once"
)

// A rewindChecker knows which of the applied writes the restore has undone: those from kept up to resumed.
type rewindChecker struct {
	checker
	*rewind
	applied       []*call
	kept, resumed int
}

func (d *rewind) check() []violation {
	k := &rewindChecker{checker: checker{partition: d.partition}, rewind: d}
	k.applied = slices.DeleteFunc(slices.Clone(d.writes), func(c *call) bool { return c.Reply.Outcome != applied })
	for k.kept < len(k.applied) && marks(d.restored, k.applied[k.kept]) > 0 {
		k.kept++
	}
	for k.resumed = k.kept; k.resumed < len(k.applied) && marks(d.restored, k.applied[k.resumed]) == 0; {
		k.resumed++
	}
	k.checkStates()
	k.checkReads()
	k.checkVersions()
	k.checkList()
	k.checkLate()
	k.checkRetries()
	return k.violations
}

// marks returns how often a write counts in s.
func marks(s state, write *call) int64 { return s.get(markOf(write)).Counter }

func (k *rewindChecker) wasUndone(write *call) bool {
	return slices.Contains(k.applied[k.kept:k.resumed], write)
}

// consistsOf reports whether s has each of these writes once, no other that was applied, and a count that agrees.
func (k *rewindChecker) consistsOf(s state, writes []*call) bool {
	count := s.get(countKey).Counter
	for _, it := range s {
		if strings.HasPrefix(it.Key, markPrefix) {
			count -= it.Counter
		}
	}
	for _, c := range k.applied {
		if len(writes) > 0 && c == writes[0] && marks(s, c) == 1 {
			writes = writes[1:]
		} else if marks(s, c) != 0 {
			return false
		}
	}
	return count == 0 && len(writes) == 0
}

// since returns the writes that the restored partition has, once so many were applied in all.
func (k *rewindChecker) since(count int) []*call {
	return slices.Concat(k.applied[:k.kept], k.applied[k.resumed:count])
}

func (k *rewindChecker) checkStates() {
	for i, c := range k.applied {
		if i < k.kept && c.Start > k.at.to || i >= k.kept && c.End < k.at.from || i < k.resumed && c.Start > k.command.to || i >= k.resumed && c.End < k.command.from {
			k.fail(promiseRewound, "the time is in %v and the command ran in %v, but undone is %v for %v", k.at, k.command, k.wasUndone(c), c)
		}
		if c.Spans && marks(k.copied, c) != marks(k.otherCopied, c) {
			k.fail(promiseNoHalves, "of two partitions at one time, only one has %v", c)
		}
	}
	if !k.consistsOf(k.restored, k.since(len(k.applied))) {
		k.fail(promiseRewound, "it has %s after %v", show(k.restored), k.applied)
	}
	if !k.consistsOf(k.copied, k.applied[:k.kept]) {
		k.fail(promiseRewound, "its copy has %s, and it has kept %v", show(k.copied), k.applied[:k.kept])
	}
	for i := range freightKeys {
		if want := freight(i); k.restored.get(want.Key).Value != want.Value || k.copied.get(want.Key).Value != want.Value {
			k.fail(promiseRewound, "it or its copy lacks %+v", want)
		}
	}
}

func (k *rewindChecker) checkReads() {
	seenRestored := false
	for _, read := range k.reads {
		s := state(slices.Concat(read.Looks[0].Items, read.Looks[1].Items))
		before, after := false, false
		for count := 0; count <= len(k.applied) && (count == 0 || k.applied[count-1].Start < read.End); count++ {
			if count == len(k.applied) || k.applied[count].End > read.Start {
				// A write that was undone before it was answered has run again, and so is in both.
				before = before || count <= k.resumed+1 && read.Start < k.command.to && !seenRestored && k.consistsOf(s, k.applied[:count])
				after = after || read.End > k.command.from && k.followsARun(s, count, read.Start < k.command.to)
			}
		}
		if seenRestored = seenRestored || after && !before; !before && !after || read.Looks[2].Count != freightKeys {
			k.fail(promiseRewound, "neither before nor after the restore was it %s", show(read))
		}
	}
}

// followsARun reports whether s is the restored partition once so many writes were applied in all.
// A run of the command that fails may have restored it too, so until the last has ended the writes can resume earlier.
func (k *rewindChecker) followsARun(s state, count int, anyRun bool) bool {
	resumed := count
	for resumed > k.kept && marks(s, k.applied[resumed-1]) > 0 {
		resumed--
	}
	earlier := anyRun && resumed < k.resumed && k.applied[resumed].End > k.command.from
	return count >= k.kept && (resumed == k.resumed || earlier) && k.consistsOf(s, slices.Concat(k.applied[:k.kept], k.applied[resumed:count]))
}

func (k *rewindChecker) checkVersions() {
	for i := 1; i < len(k.reads); i++ {
		if k.reads[i].Reply.Version < k.reads[i-1].Reply.Version {
			k.fail(promiseVersions, "%v follows %v", k.reads[i], k.reads[i-1])
		}
	}
	var last, lastBefore uint64
	for i, c := range k.applied {
		if c.Partition != k.rewind.partition {
			continue // its version is another partition's
		} else if c.Reply.Version <= last {
			k.fail(promiseVersions, "%v follows version %d", c, last)
		}
		if last = c.Reply.Version; i < k.resumed {
			lastBefore = last
		}
	}
	if i := slices.IndexFunc(k.restored, func(it item) bool { return it.Version <= lastBefore }); i >= 0 {
		k.fail(promiseVersions, "%+v is restored after version %d", k.restored[i], lastBefore)
	}
}

func (k *rewindChecker) checkList() {
	for _, c := range k.writes {
		i := slices.IndexFunc(k.undone, func(line undoneLine) bool { return line.is(c) })
		// One whose fate was not told, or that ran again before it was answered, may be listed too.
		unsure := c.Reply.Outcome == tooOld || c.Reply.Outcome == applied && c.End > k.command.from && c.Start < k.command.to
		if k.wasUndone(c) && i < 0 || i >= 0 && (!k.wasUndone(c) && !unsure || c.Spans != (len(k.undone[i].Partitions) > 0)) {
			k.fail(promiseUndone, "undone is %v for %v, and the list is %v", k.wasUndone(c), c, k.undone)
		}
	}
}

func (k *rewindChecker) checkLate() {
	for i, late := range k.late {
		if !staysDone(k.writes[i].Reply, late.Reply) {
			k.fail(promiseOneCall, "after the restore, %v\n  repeats %v", late, k.writes[i])
		}
	}
}

func (k *rewindChecker) checkRetries() {
	for i, c := range k.writes {
		again, want := k.retries[i], marks(k.restored, c)
		sound := again.Reply.same(c.Reply) && again.Reply.Replay || again.Reply.Outcome == tooOld && c.Expiring && again.End > c.Expiry-int64(clockSlack)
		// A write that was undone before it was answered is too old to tell.
		undone := !c.Spans && (k.wasUndone(c) || c.Reply.Outcome == tooOld && k.lists(c))
		if c.Keep > 0 {
			sound = staysDone(c.Reply, again.Reply)
		} else if undone && !c.Expiring {
			sound, want = again.Reply.Outcome == applied && again.Reply.Version > k.restored.get(countKey).Version, 1
		} else if undone {
			sound = again.Reply.Outcome == tooOld
		}
		if !sound || marks(k.last, c) != want || c.Reply.Outcome == refused && want != 0 || c.Spans && marks(k.otherLast, c) != 1 {
			k.fail(promiseRerun, "undone is %v for %v\n  and after %v\n  it counts %d times, and %d times in the other partition",
				k.wasUndone(c), c, again, marks(k.last, c), marks(k.otherLast, c))
		}
	}
}
