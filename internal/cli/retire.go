package cli

import (
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/base/protocol/cluster"
)

type retireCommand struct {
	// ID is an argument, so that no variable that was set for another command can choose the cluster.
	ID        cluster.ID `arg:"" env:"-" name:"id" help:"The cluster's ID, which status prints."`
	Destroyed []string   `env:"-" placeholder:"NAME" help:"Nodes, or members' addresses, whose folders are gone for good. They are not waited for."`

	clusterFlags `embed:""`
}

func (c *retireCommand) Run(ctx context.Context, console *Console) error {
	if c.ID == "" || c.ID.IsRetired() {
		return usage(errors.New("give the ID that the cluster had while it served"))
	}
	if c.ClusterID != "" && c.ClusterID != c.ID {
		return usage(fmt.Errorf("--cluster-id or CATENA_CLUSTER_ID names cluster %q, not %q", c.ClusterID, c.ID))
	}
	c.ClusterID = c.ID
	return c.withAdmin(func(operator *admin.Client) error {
		order := retire.Order{Network: &c.Network, Cluster: c.ID, Addresses: c.addresses(), Destroyed: c.Destroyed, Patience: c.Timeout}
		servers, err := order.CarryOut(ctx, operator)
		if err != nil {
			return err
		}
		console.note("retired the %d servers of cluster %s; their folders keep the data", servers, c.ID)
		return nil
	})
}
