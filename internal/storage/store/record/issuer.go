package record

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// SetIssuer is the record that moves the versions above all that earlier heads can have issued.
type SetIssuer struct {
	Issuer cluster.Issuer
	// Version is the one after which the issuer goes on.
	Version wire.Version
}

func (*SetIssuer) kind() recordKind { return kindIssuer }

func (n *SetIssuer) append(payload []byte) []byte {
	return appendUvarints(appendIssuer(payload, n.Issuer), uint64(n.Version))
}

func (n *SetIssuer) decode(body *wire.Decoder) {
	n.Issuer, n.Version = decodeIssuer(body), wire.Version(body.Uvarint())
}

func (n *SetIssuer) apply(r *Reader) {
	r.meta.Issuer, r.meta.Version = n.Issuer, max(r.meta.Version, n.Version)
}

func appendIssuer(b []byte, i cluster.Issuer) []byte {
	return appendUvarints(b, uint64(i.Era), uint64(i.Epoch))
}

func decodeIssuer(d *wire.Decoder) cluster.Issuer {
	return cluster.Issuer{Era: cluster.Era(d.Uvarint()), Epoch: cluster.Epoch(d.Uvarint())}
}

// SetHorizon is the record that moves the edge of the ID window.
type SetHorizon struct{ Horizon ids.Horizon }

func (*SetHorizon) kind() recordKind { return kindHorizon }

func (n *SetHorizon) append(payload []byte) []byte { return n.Horizon.Append(payload) }

func (n *SetHorizon) decode(body *wire.Decoder) { n.Horizon.Decode(body) }

func (n *SetHorizon) apply(r *Reader) { r.meta.Horizon = n.Horizon }
