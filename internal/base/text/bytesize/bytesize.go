// Package bytesize is a number of bytes as people write it, for flags and files.
package bytesize

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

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

// ambiguous lists the forms that can mean two sizes, each with what to write instead.
var ambiguous = []struct {
	form   *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`,`), "a comma may mark a fraction or thousands; write it like 1.5GiB or 1500MiB"},
	{regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`), "the point may mark a fraction or thousands; write a whole number, like 1500MiB"},
	{regexp.MustCompile(`[KMGTPE]i?b$`), "a small b may mean bits; write bytes, like 512MiB or 4GB"},
	{regexp.MustCompile(`\.\d*\s*[bB]?$`), "it has a fraction of a byte; add a unit, like 1.5GiB"},
}

// UnmarshalText reads a size such as "512MiB" or "4GB".
func (s *Size) UnmarshalText(text []byte) error {
	written := strings.TrimSpace(string(text))
	for _, a := range ambiguous {
		if a.form.MatchString(written) {
			return fmt.Errorf("%q is not a clear size: %s", text, a.advice)
		}
	}
	n, err := humanize.ParseBytes(written)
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
