package load

import (
	"context"
	"io"
	"sync/atomic"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
)

// ReadJob is the reading of one piece, by a node or by the command.
type ReadJob struct {
	Link  target.Link
	Piece format.Piece
	// Load is nil if the piece is only checked.
	Load *Plan
}

// Run checks the piece, and hands its steps to take if the job has a plan.
func (j *ReadJob) Run(ctx context.Context, open format.Opener, read *atomic.Int64, take Stepper) (seen RowCounts, _ error) {
	err := j.Piece.Read(ctx, j.Link.Name, open, read, func(file io.Reader) (err error) {
		if j.Load != nil {
			seen, err = j.Load.load(ctx, j.Link.Name, file, j.Piece.Counts, take)
		}
		return err
	})
	return seen, err
}
