package cli

import (
	"context"
	"fmt"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// requireNewNodes is for a command that would get a wrong answer from a node of release 0.6.0. fault says what such nodes do.
func (f *clusterFlags) requireNewNodes(ctx context.Context, fault string) error {
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	return checkNewNodes(status, fault)
}

// checkNewNodes passes over nodes that are down, since those of a disaster never come back.
func checkNewNodes(status *admin.Status, fault string) error {
	var old []cluster.NodeName
	for _, n := range status.Nodes {
		if n.Knows < release.Level2 && n.State != cluster.NodeDown {
			old = append(old, n.Name)
		}
	}
	if len(old) > 0 && status.Level < release.Level2 {
		return fmt.Errorf("nodes of release 0.6.0 %s; upgrade %s first", fault, admin.Some(old))
	}
	return nil
}
