package protocol

import (
	"encoding/json"
	"time"

	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/retry"
)

// Job is what a node does about one piece of a backup, or one step of an archive. A node remembers nothing of it, so any that is able can do the next.
type Job struct {
	Write  *WriteJob       `json:",omitempty"`
	Read   *load.ReadJob   `json:",omitempty"`
	Gather *GatherJob      `json:",omitempty"`
	Replay *load.ReplayJob `json:",omitempty"`
}

// JobResult answers a job, unless it has failed in a way that may pass.
type JobResult struct {
	Written  Written
	Seen     load.RowCounts
	Gathered Gathered
	Replayed load.Replayed
	// Final is the error of a job that no node can do.
	Final string
}

// AwaitResult gives up on a node that falls silent, since a hung machine closes no connection.
func (s *Conn) AwaitResult(result *JobResult, content *[]byte) error {
	for {
		if err := s.SetReadDeadline(time.Now().Add(retry.CallTimeout)); err != nil {
			return err
		}
		switch k, body, err := s.Receive(); {
		case err != nil:
			return err
		case k == KindWait:
		case k == KindBlock && content != nil:
			*content = append(*content, body...)
		case k == kindCall:
			return json.Unmarshal(body, result)
		default:
			return wrongKind(k, kindCall)
		}
	}
}
