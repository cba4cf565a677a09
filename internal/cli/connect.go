package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/setting"
	"example.com/catena/internal/base/text/shell"
)

// clusterFlags are embedded in each command that talks to a cluster.
type clusterFlags struct {
	Cluster   string        `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Address of any node, or several with commas (default: ${default})."`
	ClusterID cluster.ID    `name:"cluster-id" placeholder:"ID" help:"Talk only to the cluster with this ID, which status prints. Without it, the addresses that answer must agree."`
	Timeout   time.Duration `default:"10s" help:"How long a call keeps trying."`

	transport.Network `embed:""`
}

// AfterApply lets an ID come from a file, with its line end. It refuses one
// that is given and empty, as from an unset variable, rather than drop the pin.
func (f *clusterFlags) AfterApply(command *kong.Context) error {
	f.ClusterID = cluster.ID(strings.TrimSpace(string(f.ClusterID)))
	given := slices.ContainsFunc(command.Flags(), func(flag *kong.Flag) bool { return flag.Name == "cluster-id" && flag.Set })
	if given && f.ClusterID == "" {
		return errors.New("--cluster-id or CATENA_CLUSTER_ID is empty; give the ID that `catena status` prints, or leave it unset")
	}
	return nil
}

// addresses is empty for a list that connect refuses.
func (f *clusterFlags) addresses() []string {
	addresses, _ := setting.Addresses(f.Cluster)
	return addresses
}

// connect returns a client, which the caller closes.
func (f *clusterFlags) connect(options catena.Options) (*catena.Client, error) {
	if err := f.Check(); err != nil {
		return nil, err
	}
	if f.Timeout == 0 {
		return nil, usage(errors.New("--timeout must be more than zero"))
	}
	options.Timeout, options.Network, options.ClusterID = f.Timeout, &f.Network, string(f.ClusterID)
	client, err := catena.NewClient(f.Cluster, &options)
	if err != nil {
		return nil, usage(err)
	}
	return client, nil
}

// withClient runs use with a client.
func (f *clusterFlags) withClient(use func(*catena.Client) error) error {
	client, err := f.connect(catena.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}

// withAdmin runs use with an operator's client.
func (f *clusterFlags) withAdmin(use func(*admin.Client) error) error {
	// A client does no I/O until it is called, and checks the addresses and the TLS files.
	return f.withClient(func(*catena.Client) error {
		operator := admin.NewPinnedClient(&f.Network, f.addresses(), f.ClusterID)
		defer operator.Close()
		return use(operator)
	})
}

// status also pins the cluster, so that all that the command does next goes to the same one.
func (f *clusterFlags) status(ctx context.Context) (status *admin.Status, err error) {
	err = f.withAdmin(func(operator *admin.Client) error {
		status, err = operator.Status(ctx)
		return err
	})
	if err == nil && f.ClusterID == "" {
		f.ClusterID = status.Cluster
	}
	return status, err
}

// idFlags choose a write's request ID. They never come from the environment,
// where one ID would turn every later write into a replay or an error.
type idFlags struct {
	ID         *string        `env:"-" xor:"id" help:"Request ID: any string, remembered for good (default: a new expiring ID)."`
	ExpiringID *string        `env:"-" xor:"id" name:"expiring-id" placeholder:"UUID" help:"Expiring request ID, as printed after an unknown outcome."`
	KeepID     *time.Duration `env:"-" name:"keep-id" placeholder:"D" help:"Remember --id only for this long, such as 720h."`
}

// id returns the zero ID if neither flag was given.
func (f *idFlags) id() (catena.ID, error) {
	switch {
	case f.KeepID != nil && f.ID == nil:
		return catena.ID{}, usage(errors.New("--keep-id needs --id"))
	case f.KeepID != nil:
		return catena.NamedID(*f.ID).KeptFor(*f.KeepID), nil
	case f.ID != nil:
		return catena.NamedID(*f.ID), nil
	case f.ExpiringID != nil:
		id, err := catena.ParseExpiringID(*f.ExpiringID)
		if err != nil {
			return id, usage(err)
		}
		return id, nil
	}
	return catena.ID{}, nil
}

// writeFlags are embedded in each command that commits.
type writeFlags struct {
	idFlags      `embed:""`
	clusterFlags `embed:""`
}

func (f *writeFlags) commit(ctx context.Context, t *catena.Txn) (result catena.Result, err error) {
	id, err := f.id()
	if err != nil {
		return result, err
	}
	if !id.IsZero() {
		t.WithID(id)
	}
	err = f.withClient(func(client *catena.Client) error {
		result, err = client.Commit(ctx, t)
		return err
	})
	if errors.Is(err, catena.ErrUnknown) {
		flag := shell.Join("--id", t.ID().String())
		if t.ID().IsExpiring() {
			flag = "--expiring-id " + t.ID().String()
		}
		how := "repeat the command or run `catena resolve`"
		if id := t.ID(); !id.IsExpiring() && id != catena.NamedID(id.String()) {
			how = "do not repeat the command, which applies again once its ID has ended, but run `catena resolve`"
		}
		err = fmt.Errorf("%w\nTo find out, %s, with %s", err, how, flag)
	}
	return result, err
}
