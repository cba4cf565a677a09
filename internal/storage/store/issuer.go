package store

import (
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

// newIssuer is the record that moves the versions above all that earlier heads can have issued.
type newIssuer struct {
	issuer cluster.Issuer
	// version is the one after which the issuer goes on.
	version wire.Version
}

func (*newIssuer) kind() recordKind { return kindIssuer }

func (n *newIssuer) append(payload []byte) []byte {
	return appendUvarints(appendIssuer(payload, n.issuer), uint64(n.version))
}

func (n *newIssuer) decode(body *wire.Decoder) {
	n.issuer, n.version = decodeIssuer(body), wire.Version(body.Uvarint())
}

func (n *newIssuer) apply(r *entryReader) {
	r.meta.issuer, r.meta.version = n.issuer, max(r.meta.version, n.version)
}

func appendIssuer(b []byte, i cluster.Issuer) []byte {
	return appendUvarints(b, uint64(i.Era), uint64(i.Epoch))
}

func decodeIssuer(d *wire.Decoder) cluster.Issuer {
	return cluster.Issuer{Era: cluster.Era(d.Uvarint()), Epoch: cluster.Epoch(d.Uvarint())}
}

// raiseVersions logs that the shard goes on after a version which keeps it clear of another cluster's.
func (x *execution) raiseVersions(to uint64) {
	x.resumeVersions()
	x.logAs(&newIssuer{x.now.Issuer, wire.Version(to)}, 0)
}
