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

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

const (
	// A connection counts as dead if no answer has begun after firstSilence. That doubles, since a node may be waiting for memory.
	firstSilence = 4 * pollWait
	// pollTimeout is for the whole answer.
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

	pages []changes.Page
	// unread is an answer that has to wait for memory.
	unread  *http.Response
	records T
	err     error
	silence time.Duration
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
			return &Failure{page.Status, p.asked[i].Shard, time.UnixMilli(page.Time), p.asked[i].Stage == changes.Starting}
		}
	}
	return nil
}

// start is given when the last poll of the route was sent, if that is known.
func (c *Consumer[T]) start(to route, parts []*part, last, now time.Time) {
	c.turns[to]++
	p := &poll[T]{to: to, parts: parts, shift: (c.firstTurn + c.turns[to]) % len(parts)}
	question := changes.Poll{Question: c.options.Question, Wait: pollWait, Confirm: to.confirm, Bytes: cmp.Or(c.options.Bytes, DefaultBytes) / c.routes}
	for i := range parts {
		own := parts[(i+p.shift)%len(parts)]
		if own.askedAt.IsZero() {
			own.askedAt = now
		}
		if p.asked = append(p.asked, own.Place); own.behind || to.confirm {
			question.Wait = 0
		} else if own.held || own.recent.held {
			question.Wait = min(question.Wait, restFor)
		}
	}
	question.Places = p.asked
	ctx, cancel := context.WithCancel(c.life)
	p.cancel, c.polls[to] = cancel, p
	if p.sendAt = now; question.Wait > 0 {
		p.sendAt = now.Add(max(changes.Pace-now.Sub(last), 0))
	}
	silence := min(max(2*c.resting[to].silence, firstSilence), pollTimeout)
	go func(id cluster.ID) {
		time.Sleep(time.Until(p.sendAt))
		// The answer may be read after this goroutine has ended.
		bounded, release := context.WithTimeout(ctx, pollTimeout)
		context.AfterFunc(ctx, release)
		silent := time.AfterFunc(silence, release)
		switch answer, err := c.ask(bounded, to.address, id, &question); { //nolint:bodyclose // the end of the poll closes it
		case !silent.Stop():
			p.err, p.silence = fmt.Errorf("%s has not answered for %v", to.address, silence), silence
			// Whatever has cut this connection has probably cut those too.
			client, _, _ := c.dispatcher.HTTP()
			client.CloseIdleConnections()
		case err != nil:
			p.err = fmt.Errorf("%s: %w", to.address, err)
		case c.reserve != nil && answer.ContentLength > int64(question.Bytes+wire.Large):
			p.unread = answer
		default:
			c.read(p, answer)
		}
		p.answered.Store(p.unread != nil || slices.ContainsFunc(p.pages, func(page changes.Page) bool { return page.Status != changes.Unserved }))
		select {
		case c.answers <- p:
		case <-ctx.Done():
		}
	}(c.chart.Cluster)
}

// ask returns an answer whose body is closed when ctx ends.
func (c *Consumer[T]) ask(ctx context.Context, address string, id cluster.ID, question *changes.Poll) (*http.Response, error) {
	client, url, _ := c.dispatcher.HTTP()
	path := changes.Path
	if question.Parts {
		path = changes.PartsPath
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url(address, path), bytes.NewReader(question.Append(nil)))
	if err != nil {
		return nil, err
	}
	if question.Receipts {
		req.URL.RawQuery = changes.ReceiptsQuery
	} else if question.Homes != nil {
		req.URL.RawQuery = changes.HomesQuery + "=" + question.Homes.Encode()
	} else if question.Alone {
		req.URL.RawQuery = changes.AloneQuery
	}
	req.Header.Set(transport.ClusterHeader, string(id))
	answer, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = answer.Body.Close() })
	switch length := answer.ContentLength; {
	case answer.StatusCode != http.StatusOK:
		return nil, transport.ResponseError(answer)
	case length < 0 || length > maxAnswer:
		return nil, fmt.Errorf("the answer to a poll has the length %d", length)
	}
	return answer, nil
}

func (c *Consumer[T]) read(p *poll[T], answer *http.Response) {
	body := make([]byte, answer.ContentLength)
	_, err := io.ReadFull(answer.Body, body)
	if err == nil {
		p.pages, err = changes.DecodePages(body, p.asked)
	}
	if err = cmp.Or(err, answer.Body.Close(), changes.ReadHeld(answer.Header, p.pages)); err == nil {
		p.records, err = c.decode(p.pages)
	}
	if err != nil {
		p.pages, p.err = nil, fmt.Errorf("%s: %w", p.to.address, err)
	}
}

// Reserve finds memory for an answer that is far larger than its poll has asked for, as a transaction comes whole.
// Next calls it before it reads that answer, and returns its error.
type Reserve func(ctx context.Context, bytes int) error

type reserveKey struct{}

// WithReserve returns a context for Open. It is how a node's gateway passes one through the public client.
func WithReserve(ctx context.Context, reserve Reserve) context.Context {
	return context.WithValue(ctx, reserveKey{}, reserve)
}

// finish ends a poll's request, after reading its answer if that has waited for memory.
func (c *Consumer[T]) finish(ctx context.Context, p *poll[T]) error {
	defer p.cancel()
	if p.unread == nil {
		return nil
	}
	if err := c.reserve(ctx, int(p.unread.ContentLength)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Patience)
	defer cancel()
	defer context.AfterFunc(ctx, p.cancel)()
	c.read(p, p.unread)
	return nil
}
