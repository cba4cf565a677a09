package group

import "example.com/catena/internal/base/protocol/release"

// Pin has the folder given a format that programs below that level refuse. Answer.Pinned shows when it has.
// Only one goroutine may call it.
func (g *Group) Pin(level release.Level) {
	if uint32(level) > g.disk.wantedPin.Load() {
		g.disk.wantedPin.Store(uint32(level))
		g.wake.Raise()
	}
}

// storePin writes the log anew if Pin has asked for a higher level than it has.
func (d *disk) storePin() error {
	if release.Level(d.wantedPin.Load()) <= d.standing().Pinned {
		return nil
	}
	snapshot, err := d.memory.Snapshot()
	if err != nil {
		return err
	}
	return d.rewriteFrom(snapshot)
}
