//go:build !unix

package quota

import "math"

func systemLimit() uint64 { return math.MaxUint64 }
