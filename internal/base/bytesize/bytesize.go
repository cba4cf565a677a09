// Package bytesize is a number of bytes as people write it, for flags and files.
package bytesize

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes.
type Size int64

// Units.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
)

// UnmarshalText reads a size such as "512MiB" or "4GB".
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size; write it like 512MiB or 4GB", text)
	}
	*s = Size(n)
	return nil
}

// MarshalText writes the exact size.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String is exact, so that it can be passed on as a flag.
func (s Size) String() string {
	if s != 0 && s%MiB == 0 {
		return strconv.FormatInt(int64(s/MiB), 10) + "MiB"
	}
	return strconv.FormatInt(int64(s), 10)
}
