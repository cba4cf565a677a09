package wire

import (
	"testing"
	"time"
)

func TestPatienceSaysWhetherACallerWaits(t *testing.T) {
	for left := time.Duration(1); left < 5*time.Millisecond; left += 300 * time.Microsecond {
		for _, awaited := range []bool{false, true} {
			_, patience, _ := DecodeCall(new(NewDecoder(AppendCall(nil, 1, Patience(left, awaited), []byte("call")))))
			if IsAwaited(patience) != awaited || patience <= left-time.Millisecond || patience >= left+2*time.Millisecond {
				t.Errorf("a call with %v left, awaited %v, has the patience %v", left, awaited, patience)
			}
		}
	}
}
