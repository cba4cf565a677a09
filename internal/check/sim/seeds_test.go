package sim

import (
	"testing"

	"example.com/catena/internal/base/knownbug"
)

// Any change to the protocol changes what a seed does, so this one may stop showing it without a fix.
func TestADamagedNodeThatIsThenDestroyedRaisesNoAlarm(t *testing.T) {
	knownbug.MayShow(t, "an alarm for uncommitted writes, which the simulator calls false", Run(Options{Seed: 130158}).Err)
}
