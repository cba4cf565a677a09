package record

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// Commands send the oldest kinds of step untagged, and a shard stores its meta so while it has only entries of level 0.

func appendUntaggedHeader(b []byte, clock ids.Millis) []byte {
	return binary.AppendUvarint(append(b, UntaggedFormat, byte(untaggedCommits)), uint64(clock))
}

// appendUntagged names the record in the header. So it must be the only one.
func appendUntagged(payload []byte, record Record) []byte {
	var f stepFields
	switch r := record.(type) {
	case *BeginRestore:
		f = stepFields{action: actionBegin, backup: r.Backup, version: r.Version, edge: r.Edge, number: uint64(r.Time)}
	case *LoadRows:
		f = stepFields{action: actionLoad, backup: r.Backup, source: r.Source, number: r.After, rows: r.Rows}
	case *FinishRestore:
		f = stepFields{action: actionFinish, backup: r.Backup, number: r.Rows}
	case *Switch:
		f = stepFields{action: actionFinish + byte(r.Kind), number: r.After}
	default:
		panic(fmt.Sprintf("store: level 0 has no %T", record))
	}
	payload[FlagsAt] = byte(untaggedStep)
	payload = wire.AppendBytes(append(payload, f.action), f.backup)
	return append(appendUvarints(payload, uint64(f.version), uint64(f.edge), uint64(f.source), f.number), f.rows...)
}

func (m *Meta) appendUntagged(b []byte) []byte {
	b = m.Horizon.Append(appendUvarints(m.appendPlace(b), uint64(m.Version)))
	if m.Issuer != (cluster.Issuer{}) {
		b = appendIssuer(append(b, issuerTag), m.Issuer)
	}
	o := &m.Origin
	switch {
	case o.Frozen:
		b = appendUvarints(append(b, frozenTag), o.Switches)
	case o.Switches > 0:
		b = appendUvarints(append(b, thawedTag), o.Switches)
	}
	if o.Stage == Used {
		return b
	}
	return o.appendStage(b)
}
