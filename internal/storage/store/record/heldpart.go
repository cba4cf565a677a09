package record

import (
	"bytes"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// HeldPart is a guest's part of a commit, which its home may have acknowledged already.
type HeldPart struct {
	Partition []byte
	// Version is that of its hold.
	Version wire.Version
	// arrived is when its call reached the home.
	home    []byte
	arrived ids.Millis
}

// MayBeLost reports whether it is of a commit that one of these homes may have lost. homes may be nil.
func (p *HeldPart) MayBeLost(homes *changes.Homes) bool {
	return homes != nil && int64(p.arrived) <= homes.Before && homes.Has(p.home)
}

// PartOf returns one that outlasts the hold.
func PartOf(h *cross.Hold) HeldPart {
	return HeldPart{bytes.Clone(h.Partition), h.Voucher, bytes.Clone(h.Label.Home()), ClockAt(time.Unix(0, int64(h.Age)))}
}
