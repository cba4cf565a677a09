package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/release"
)

// The membership service knows which archives have a standby. After a stop of a whole chain it waits for their archivers.

// tellFor bounds a word that is given again anyway.
const tellFor = 3 * time.Second

// NoteStandby has the service store that a standby follows one of the cluster's archives.
func (c *Cluster) NoteStandby(ctx context.Context, archive string) error {
	status := c.Newest()
	if slices.Contains(status.Standbys, archive) {
		return nil
	} else if !status.Current {
		return errors.New("its membership service has no quorum")
	} else if err := status.Level.Allows("that", release.Level4); err != nil {
		return err
	}
	return c.Operator.Call(ctx, admin.StandbyPath, admin.Request{Archive: archive})
}

// ForgetStandbys ends the service's waits for the archiver of an archive, or of all if it is empty. A standby that still follows brings them back.
func (c *Cluster) ForgetStandbys(ctx context.Context, archive string) error {
	known := c.Newest().Standbys
	if len(known) == 0 || archive != "" && !slices.Contains(known, archive) {
		return nil
	}
	if err := c.Operator.Call(ctx, admin.NoStandbyPath, admin.Request{Archive: archive}); err != nil {
		return fmt.Errorf("the cluster still waits for its archiver after a restart: %w", err)
	}
	return nil
}

// NoteOpen lets the shards open that waited for an archive in a status. The caller has added to that archive since it got the status.
func (c *Cluster) NoteOpen(ctx context.Context, archive string, before *admin.Status) error {
	if !slices.Contains(before.AwaitedArchives, archive) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	return c.Operator.Call(ctx, admin.ArchiveOpenPath, admin.Request{Archive: archive, Seen: before.Version})
}
