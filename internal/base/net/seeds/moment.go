package seeds

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/catena/internal/base/net/transport"
)

// Moment is a reading of one process's monotonic clock. A request that names one was made after it,
// so that process can tell how long it has been on its way, whatever the wall clocks say.
type Moment string

const (
	momentHeader = "Catena-Moment"
	momentQuery  = "moment"
)

var process, processBegan = rand.Text() + ".", time.Now()

// MomentAt returns one of this process.
func MomentAt(t time.Time) Moment {
	return Moment(process + strconv.FormatInt(int64(t.Sub(processBegan)), 10))
}

// Query is the part of a URL that names the moment.
func (m Moment) Query() string { return momentQuery + "=" + string(m) }

// AskMoment returns the present one of the server at an address. Release 0.6.0 gives an empty one.
func AskMoment(ctx context.Context, network *transport.Network, client *http.Client, address string) (Moment, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, network.URL(address, Path), nil)
	if err != nil {
		return "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	return Moment(response.Header.Get(momentHeader)), response.Body.Close()
}

// ErrLapsed is the refusal of a request that has taken too long.
var ErrLapsed = errors.New("the request has lapsed on its way, and has done nothing")

// Lapse returns when a request's life ends, unless it has. That of one which names no moment begins now.
func Lapse(r *http.Request, life time.Duration) (time.Time, error) {
	named := r.URL.Query().Get(momentQuery)
	if named == "" {
		return time.Now().Add(life), nil
	}
	number, own := strings.CutPrefix(named, process)
	since, err := strconv.ParseInt(number, 10, 64)
	if !own || err != nil {
		return time.Time{}, fmt.Errorf("%w: it was made for another process", ErrLapsed)
	}
	end := processBegan.Add(time.Duration(since) + life)
	if time.Now().After(end) {
		return time.Time{}, fmt.Errorf("%w: it had %v", ErrLapsed, life)
	}
	return end, nil
}
