package changes

import (
	"strings"

	"example.com/catena/internal/base/net/transport"
)

// Permit narrows the prefixes of a question to the partitions that a caller may read. It is an error if that leaves none.
func Permit(caller *transport.Caller, partition string, asked []string) (prefixes []string, _ error) {
	switch {
	case partition != "":
		return asked, caller.Require(transport.Reader, partition)
	case caller.Has(transport.Reader):
		return asked, nil
	case len(asked) == 0:
		asked = []string{""}
	}
	for _, own := range asked {
		if caller.May(transport.Reader, own) {
			prefixes = append(prefixes, own)
			continue
		}
		for _, granted := range caller.Prefixes() {
			if strings.HasPrefix(granted, own) {
				prefixes = append(prefixes, granted)
			}
		}
	}
	if len(prefixes) == 0 {
		return nil, caller.Require(transport.Reader, asked[0])
	}
	return prefixes, nil
}
