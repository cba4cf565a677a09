package setting

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// host is a name or an IP address. An empty one means this machine.
var host = regexp.MustCompile(`^[\pL\d._:%-]*$`)

// Addresses reads a list of HOST:PORT with commas, semicolons or spaces between them. An
// empty place is an error, since it is what a variable that was never set leaves behind.
func Addresses(list string) (addresses []string, err error) {
	if list = Clean(list); list == "" {
		return nil, errors.New("no address is given")
	}
	for part := range strings.SplitSeq(strings.ReplaceAll(list, ";", ","), ",") {
		words := strings.FieldsFunc(part, unicode.IsSpace)
		if len(words) == 0 {
			return nil, fmt.Errorf("an address is missing beside a comma in %q", list)
		}
		for _, word := range words {
			address := strings.TrimFunc(word, isWrapping)
			if err := CheckAddress(address); err != nil {
				return nil, err
			}
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// CheckAddress returns an error unless the address is one that can be dialed.
func CheckAddress(address string) error {
	name, port, err := net.SplitHostPort(address)
	if malformed, ok := errors.AsType[*net.AddrError](err); ok {
		return fmt.Errorf("the address %q is not HOST:PORT: %s", address, malformed.Err)
	}
	if err != nil || !host.MatchString(name) {
		return fmt.Errorf("the address %q is not HOST:PORT", address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("the address %q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}
