package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/base/text/setting"
)

// Options are the flags of `catena node`.
type Options struct {
	Name        string        `required:"" help:"Name of the node, the same at every start."`
	Dir         string        `required:"" type:"path" help:"Data folder."`
	Listen      string        `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Address to listen on."`
	Advertise   string        `placeholder:"HOST:PORT" help:"Address at which others reach this node (default: --listen)."`
	Membership  []string      `required:"" placeholder:"HOST:PORT" help:"Addresses of the membership service."`
	Rack        string        `help:"Rack of this machine. A chain's members go to different racks."`
	Host        string        `help:"Name of this machine (default: its host name). A chain's members go to different hosts."`
	Memory      bytesize.Size `placeholder:"SIZE" help:"Memory budget of the node (default: half of the machine's memory, or of the limit of its container or unit)."`
	Cores       int           `placeholder:"N" help:"Processor cores to use at once (default: all, but at most one for each 64 MiB of --memory, or 2)."`
	CopyRate    bytesize.Size `default:"320MiB" placeholder:"SIZE" help:"Bytes a second that this node sends to replicas that are catching up."`
	SplitAt     bytesize.Size `default:"64GiB" placeholder:"SIZE" help:"Size at which a shard is split in two, or 0 for never. Give all nodes the same."`
	VerifyEvery time.Duration `default:"24h" help:"How often each shard's replicas compare checksums in the background."`
	SlowCall    time.Duration `default:"50ms" help:"Time in the node from which a call is logged as slow, or 0 for never."`

	transport.Network `embed:""`
}

// MinMemory is the smallest budget that a node can keep to.
const MinMemory = 128 * bytesize.MiB

// DefaultMemory is half of the memory that the process may use. The rest is for
// the page cache, which serves the databases' cold reads and counts against a cgroup's limit too.
func DefaultMemory() bytesize.Size {
	usable := memory.TotalMemory()
	if limit, err := memlimit.FromCgroup(); err == nil {
		usable = min(usable, limit)
	}
	return max(bytesize.Size(usable/2)/bytesize.MiB*bytesize.MiB, MinMemory)
}

// complete fills in the defaults that depend on the machine, and checks the rest.
func (o *Options) complete() (err error) {
	if o.Memory == 0 {
		o.Memory = DefaultMemory()
	}
	o.PortMemory = divide(o.Memory).port
	if cluster.PlaceName(o.Host) == "" {
		if o.Host, err = os.Hostname(); err != nil {
			return fmt.Errorf("pass --host, since the host name is unknown: %w", err)
		}
	}
	o.Rack, o.Host = cluster.PlaceName(o.Rack), cluster.PlaceName(o.Host)
	if o.Membership, err = setting.Addresses(strings.Join(o.Membership, ",")); err != nil {
		return fmt.Errorf("--membership: %w", err)
	}
	if o.Advertise == "" {
		o.Advertise = o.Listen
	}
	if err := setting.CheckAddress(o.Advertise); err != nil {
		return fmt.Errorf("--listen or --advertise: %w", err)
	}
	switch host, _, _ := net.SplitHostPort(o.Advertise); {
	case host == "" || net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("others cannot connect to %q; pass --advertise with this machine's address", o.Advertise)
	case o.Name == "":
		return errors.New("--name is empty")
	case o.Memory < MinMemory:
		return fmt.Errorf("--memory is %v; a node needs at least %v", o.Memory, MinMemory)
	case o.Cores < 0:
		return fmt.Errorf("--cores is %d; it cannot be negative", o.Cores)
	case o.CopyRate < bytesize.MiB:
		return fmt.Errorf("--copy-rate is %v; it must be at least %v", o.CopyRate, bytesize.MiB)
	case o.VerifyEvery <= 0:
		return fmt.Errorf("--verify-every is %v; it must be positive", o.VerifyEvery)
	case o.SlowCall < 0:
		return fmt.Errorf("--slow-call is %v; it cannot be negative", o.SlowCall)
	}
	return o.CheckServer(o.Advertise)
}
