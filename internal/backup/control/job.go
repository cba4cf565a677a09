package control

import (
	"context"
	"errors"
	"fmt"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
)

// RunJob has a node do a job. A piece that the node does not store itself is appended to content.
func (c *Cluster) RunJob(ctx context.Context, address string, j *protocol.Job, content *[]byte) (result protocol.JobResult, _ error) {
	st, err := c.dialNode(ctx, address, protocol.JobPath)
	if err == nil {
		defer st.Close()
		defer context.AfterFunc(ctx, func() { _ = st.Close() })()
		if err = st.SendCall(j); err == nil {
			err = st.AwaitResult(&result, content)
		}
	}
	if err == nil && result.Final != "" {
		err = retry.Final(errors.New(result.Final))
	}
	if err != nil {
		return result, fmt.Errorf("the node at %s: %w", address, err)
	}
	return result, nil
}

func (c *Cluster) dialNode(ctx context.Context, address, at string) (*protocol.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, retry.CallTimeout)
	defer cancel()
	conn, err := c.Network.Dial(ctx, address, at, protocol.HeaderFor(c.ID))
	if err != nil {
		return nil, err
	}
	return protocol.NewConn(conn, 0), nil
}
