package transport

import (
	"net"
	"strings"
)

// In these tests a name such as 127.0.0.1-127.0.0.2.test has those IP addresses.
func init() {
	usual := hosts.lookUp
	hosts.lookUp = func(host string) (found []net.IPAddr, _ error) {
		list, made := strings.CutSuffix(host, ".test")
		if !made {
			return usual(host)
		}
		for ip := range strings.SplitSeq(list, "-") {
			found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
		}
		return found, nil
	}
}
