package consume

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
)

const (
	// pollTimeout ends a poll whose connection has died without a word.
	pollTimeout = 30 * time.Second
	// maxAnswer is far above a full answer with the largest transaction in it.
	maxAnswer = 128 << 20
)

// poll is one request to a node. Its goroutine has the fields from pages on, until it has sent it to answers.
type poll[T any] struct {
	to    route
	parts []*part
	// asked has the places of the parts, from that at shift on and round again.
	asked    []changes.Place
	shift    int
	sendAt   time.Time
	cancel   context.CancelFunc
	answered atomic.Bool

	pages   []changes.Page
	records T
	err     error
}

func (p *poll[T]) hasRecords() bool {
	return slices.ContainsFunc(p.pages, func(page changes.Page) bool { return len(page.Records) > 0 })
}

// failure returns why no other poll would help, or nil.
func (p *poll[T]) failure() error {
	if transport.Refused(p.err) {
		return p.err
	}
	for i, page := range p.pages {
		if page.Status >= changes.Off {
			return &Failure{page.Status, p.asked[i].Shard, time.UnixMilli(page.Time)}
		}
	}
	return nil
}

// start is given when the last poll of the route was sent, if that is known.
func (c *Consumer[T]) start(to route, parts []*part, last, now time.Time) {
	c.turns[to]++
	p := &poll[T]{to: to, parts: parts, shift: c.turns[to] % len(parts)}
	question := changes.Poll{Question: c.options.Question, Wait: pollWait, Confirm: to.confirm, Bytes: cmp.Or(c.options.Bytes, DefaultBytes) / c.routes}
	for i := range parts {
		own := parts[(i+p.shift)%len(parts)]
		if own.askedAt.IsZero() {
			own.askedAt = now
		}
		if p.asked = append(p.asked, own.Place); own.behind || to.confirm {
			question.Wait = 0
		}
	}
	question.Places = p.asked
	ctx, cancel := context.WithCancel(c.life)
	p.cancel, c.polls[to] = cancel, p
	if p.sendAt = now; question.Wait > 0 {
		p.sendAt = now.Add(max(changes.Pace-now.Sub(last), 0))
	}
	go func(id cluster.ID) {
		defer cancel()
		time.Sleep(time.Until(p.sendAt))
		answer, err := c.ask(ctx, to.address, id, &question)
		if err == nil {
			p.pages, err = changes.DecodePages(answer, p.asked)
		}
		if err == nil {
			p.records, err = c.decode(p.pages)
		}
		if err != nil {
			p.pages, p.err = nil, fmt.Errorf("%s: %w", to.address, err)
		}
		p.answered.Store(slices.ContainsFunc(p.pages, func(page changes.Page) bool { return page.Status != changes.Unserved }))
		select {
		case c.answers <- p:
		case <-ctx.Done():
		}
	}(c.chart.Cluster)
}

func (c *Consumer[T]) ask(ctx context.Context, address string, id cluster.ID, question *changes.Poll) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	client, url, _ := c.dispatcher.HTTP()
	path := changes.Path
	if question.Parts {
		path = changes.PartsPath
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url(address, path), bytes.NewReader(question.Append(nil)))
	if err != nil {
		return nil, err
	}
	req.Header.Set(transport.ClusterHeader, string(id))
	body, length, err := transport.FetchWithLength(client, req)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if length < 0 || length > maxAnswer {
		return nil, fmt.Errorf("the answer to a poll has the length %d", length)
	}
	answer := make([]byte, length)
	_, err = io.ReadFull(body, answer)
	return answer, err
}
