package sim

import (
	"bytes"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// answered is a reply that the store has given while it made an entry, once it had issued a version.
type answered struct {
	*attempt
	reply []byte
	after wire.Version
}

// followEntry takes the model through an entry's replies and the records that no client has asked for, in the order in which the store made them.
func (d *database) followEntry(x *execution, replies []answered, now *store.Now, payload []byte) {
	entry, err := record.Describe(payload)
	d.mustSucceed(err)
	var decides *record.RecordDescription
	var recorded wire.Version
	var rows []wire.Value
	followUpTo := func(version wire.Version, next *attempt) {
		for ; len(entry.Records) > 0 && entry.Records[0].Version <= version; entry.Records = entry.Records[1:] {
			r := &entry.Records[0]
			if e, is := r.Record.(*record.Expiry); is {
				d.followExpiry(x, now, e, r.Version)
			} else if r.Attempts != nil {
				d.followPending(x, now, r, entry.Time)
			} else if r.ID.IsFence() {
				x.takeVersion(r.Version, now)
			} else if r.Kind == "named ID" {
				x.takeVersion(r.Version, now)
				d.followNamedID(x, now, &entry, &r.ID, next)
			} else if r.Kind == "commit" {
				if r.ID.Kind == record.NamedIDRow {
					rows = append(rows, wire.Value{Kind: wire.Bytes, Version: r.Version, Bytes: bytes.Clone(r.ID.Value.Bytes)})
				}
				if r.Version != 0 {
					// The end of its ID, and the expiry of keys that it has written past their deadlines, come after the call.
					recorded, version = r.Version, r.Version
				}
			}
			if r.Kind == "decision" {
				decides = r
			}
		}
	}
	for _, a := range replies {
		followUpTo(a.after, a.attempt)
		d.checkWrite(x, a.attempt, now, a.reply)
		if v := x.after.verdict(a.id); len(a.request.Name) > 0 && v != nil && v.row.Bytes == nil {
			v.row, rows = rows[0], rows[1:]
		}
		if recorded > x.after.version {
			// A refusal takes a version too, for its place in the feed or among the named IDs.
			x.takeVersion(recorded, now)
		}
		if o := outcomeOf(a.reply); (decides != nil) != (a.id != 0 && a.request.Spans && o.Status == wire.Applied && !o.Replay) {
			d.failf("%v gives request %d of shard %d the outcome %+v, and decides %+v", d.peer, a.id, d.shard.id, o, decides)
		}
		if decides != nil {
			last := &x.steps[len(x.steps)-1]
			last.request, last.attempts = d.serial.countedInParts(a.request, decides, now), decides.Attempts
			for _, name := range decides.Attempts {
				d.serial.decided[name] = decision{a.request, last.request, entry.Time}
			}
			decides = nil
			d.counts[SpanningCommits]++
		}
	}
	followUpTo(unsettled, nil)
}

// takeVersion follows a record that applies no request. Zero is no version.
func (x *execution) takeVersion(version wire.Version, now *store.Now) {
	if version != 0 {
		x.writes = append(x.writes, &write{version: version, issuer: now.Issuer})
		x.after.version, x.after.issuer = version, now.Issuer
	}
}

// followPending follows a record that adds or ends a hold or a decision. Only a settlement changes keys.
func (d *database) followPending(x *execution, now *store.Now, r *record.RecordDescription, at ids.Millis) {
	if r.Kind == "hold of a write" && (x.after.frozen || x.after.isClosed(r.Partition) || now.Shortage.State == cluster.DiskExhausted) {
		d.failf("%v prepares a write in %s, which takes none", d.peer, r.Partition)
	}
	if r.Kind == "hold of a write" {
		x.steps = append(x.steps, step{hold: &hold{ticket{r.Attempts[0], r.Version}, lifetimesStart(now)}})
	}
	if r.Follows {
		d.counts[FollowingHolds]++
	}
	if x.takeVersion(r.Version, now); r.Kind != "settlement" {
		return
	}
	if x.after.doors[string(r.Partition)].lock.Steps > 0 {
		d.failf("%v applies a part in %s amid its restore", d.peer, r.Partition)
	}
	whole := d.serial.decided[r.Attempts[0]]
	if whole.request == nil || at < whole.at {
		d.failf("%v applies a part in %s at the time %d, by which no head has decided it", d.peer, r.Partition, at)
	}
	d.checkPaidOnce(x, r.Partition, whole.request)
	part := changesIn(whole.counted, bytes.Clone(r.Partition))
	if outcome := x.after.commit(part, now.Issuer, r.Version); outcome.Status != wire.Applied {
		d.failf("%v applies a part in %s that now has the outcome %+v", d.peer, r.Partition, outcome)
	}
	x.steps = append(x.steps, step{request: part, version: r.Version, attempts: r.Attempts})
}

// mayWait reports whether a retryable outcome may come from a wait for holds and votes, or from a guest. The model knows neither.
func (d *database) mayWait(call *wire.Request, o *wire.Outcome) bool {
	switch o.Reason {
	case wire.ReasonHeld, wire.ReasonDeadline, wire.ReasonOverloaded:
		return d.spanning > 0
	case wire.ReasonFrozen, wire.ReasonDiskFull:
		return call.Spans
	}
	return false
}
