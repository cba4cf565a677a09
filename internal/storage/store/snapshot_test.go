package store

import (
	"context"
	"errors"
	"io"
)

// WriteSnapshot sends a checkpoint in one go.
func (s *Shard) WriteSnapshot(ctx context.Context, w io.Writer) error {
	c, err := s.Checkpoint(ctx, 1)
	if err != nil {
		return err
	}
	return errors.Join(c.Send(ctx, w, 0), c.Discard())
}
