package txn

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

// Whoever chooses the keys can cancel their hashes, so the rest of a digest must show every change.
func TestADigestShowsEveryChangeWithoutItsHash(t *testing.T) {
	unhashed := func(keys map[string]wire.Version) (s Sum) {
		for key, version := range keys {
			s.AddKey([]byte(key), version)
		}
		s.lo &= 1<<countBits - 1
		return s
	}
	random := rand.New(rand.NewPCG(1, 1))
	keys := map[string]wire.Version{}
	var earlier []map[string]wire.Version
	for version := wire.Version(1); version < 400; version++ {
		for range 1 + random.IntN(3) {
			if key := fmt.Sprint(random.IntN(6)); random.IntN(2) == 0 {
				keys[key] = version
			} else {
				delete(keys, key)
			}
		}
		for _, old := range earlier {
			if same := maps.Equal(old, keys); same != (unhashed(old) == unhashed(keys)) {
				t.Fatalf("the digests of %v and %v do not tell whether they are equal", old, keys)
			}
		}
		earlier = append(earlier, maps.Clone(keys))
	}
}
