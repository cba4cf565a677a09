package transport

import (
	"context"
	"slices"

	"example.com/catena/internal/base/parallel"
)

// lookUpsAtOnce spares the DNS server a large cluster's names all together.
const lookUpsAtOnce = 32

// Common returns those of ours that lead to the same place as one of theirs. A name that is not found in time matches only itself.
func Common(ctx context.Context, ours, theirs []string) []string {
	return hosts.common(ctx, ours, theirs)
}

func (n *names) common(ctx context.Context, ours, theirs []string) (common []string) {
	if !slices.ContainsFunc(ours, func(address string) bool { return !slices.Contains(theirs, address) }) {
		return slices.Clone(ours)
	}
	all := slices.Concat(ours, theirs)
	aliases := make([][]string, len(all))
	_ = parallel.Do(ctx, len(all), lookUpsAtOnce, func(ctx context.Context, i int) error {
		aliases[i], _ = n.find(ctx, all[i])
		return nil
	})
	places := append(slices.Concat(aliases[len(ours):]...), theirs...)
	for i, address := range ours {
		if slices.ContainsFunc(append(aliases[i], address), func(alias string) bool { return slices.Contains(places, alias) }) {
			common = append(common, address)
		}
	}
	return common
}

// Endpoint is one of the places that an address leads to. A name may stand for many
// processes, and a dial cannot choose among them: the kernel of a hung one still accepts connections.
type Endpoint struct {
	Address string
	// IP has the port too. It is empty if the address leads to one place only.
	IP string
}

// Endpoints returns at least one, or an error.
func (n *Network) Endpoints(ctx context.Context, address string) (all []Endpoint, _ error) {
	ips, err := hosts.find(ctx, n.wayTo(address))
	if len(ips) == 1 {
		return []Endpoint{{Address: address}}, nil
	}
	for _, ip := range ips {
		all = append(all, Endpoint{address, ip})
	}
	return all, err
}

func (e Endpoint) String() string {
	if e.IP == "" {
		return e.Address
	}
	return e.Address + " (" + e.IP + ")"
}

type endpointKey struct{}

// Only returns a context whose requests to e's address go to e, through any HTTPClient.
func (e Endpoint) Only(ctx context.Context) context.Context {
	if e.IP == "" {
		return ctx
	}
	return context.WithValue(ctx, endpointKey{}, e)
}

// Prefer has later dials to e's address try e first.
func (e Endpoint) Prefer() {
	if e.IP != "" {
		hosts.preferred.Store(e.Address, e.IP)
	}
}
