package promises

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Outcomes and reasons are spelled as in the JSON interface.
const (
	applied   = "APPLIED"
	refused   = "REFUSED"
	conflict  = "CONFLICT"
	invalid   = "INVALID"
	retryable = "RETRYABLE"
	unknown   = "UNKNOWN"
	tooOld    = "TOO_OLD"
	aborted   = "ABORTED" // Update returned its function's own error

	cancelled  = "CANCELLED"
	diskFull   = "DISK_FULL"
	overloaded = "OVERLOADED"
	frozen     = "FROZEN"
	noOutcome  = "NO_OUTCOME"
	idReused   = "ID_REUSED"
)

// The kinds of call.
const (
	commitCall   = "commit"
	updateCall   = "update"
	resolveCall  = "resolve"
	readCall     = "read"
	receiptsCall = "receipts" // the last scan of a partition's receipts
	restoredCall = "restored" // all that a cluster has after a restore, whose time lies between Start and End
	fedCall      = "fed"      // the keys that a transaction of the change feed has, at its version
	freezeCall   = "freeze"   // this and the next are runs of the command, which are applied or unknown
	thawCall     = "thaw"
)

// An item is a key's content. Value is a label (see expand). A missing key has no Kind.
type item struct {
	Key     string
	Kind    string `json:",omitempty"`
	Value   string `json:",omitempty"`
	Counter int64  `json:",omitempty"`
	Version uint64 `json:",omitempty"`
	// Deadline is in ms since 1970, or zero. In the model, one below zero is a lifetime that has yet to be read.
	Deadline int64 `json:",omitempty"`
}

func (it *item) expiresAt() time.Time {
	if it.Deadline == 0 {
		return time.Time{}
	}
	return time.UnixMilli(it.Deadline)
}

const (
	bytesKind   = "bytes"
	counterKind = "counter"
)

// An op is a change, a get or a condition. Kind is its JSON field, or "absent" or "spend".
type op struct {
	Kind    string
	Key     string `json:",omitempty"`
	To      string `json:",omitempty"`
	Value   string `json:",omitempty"`
	N       int64  `json:",omitempty"`
	Floor   int64  `json:",omitempty"`
	Ceiling int64  `json:",omitempty"`
	Version uint64 `json:",omitempty"`
	Page    *look  `json:",omitempty"`
	// These are set only in a call that Spans.
	Partition, ToPartition string `json:",omitempty"`
}

// A look is a get of Key or a scan of [Start, End), with what it found.
type look struct {
	Partition string `json:",omitempty"` // only in a call that Spans
	Key       string `json:",omitempty"`
	Start     string `json:",omitempty"`
	End       string `json:",omitempty"`
	Limit     int    `json:",omitempty"`
	Reverse   bool   `json:",omitempty"`
	Counts    bool   `json:",omitempty"` // the answer has a Count in the place of Items
	Count     int    `json:",omitempty"`
	Paged     bool   `json:",omitempty"` // the answer is a page, and so has Next and Digest
	Next      string `json:",omitempty"`
	Digest    []byte `json:",omitempty"`
	Items     []item `json:",omitempty"`
}

// A body is one request's content, or one run of an Update function.
// If an ID has several bodies, the last counter of each is its Tag.
type body struct {
	Tag    int64
	Guards []op   `json:",omitempty"`
	Saw    []look `json:",omitempty"` // what a run read before its changes
	Ops    []op
	Then   []look `json:",omitempty"` // what it read after them
	Start  int64  `json:",omitempty"` // when a run's function began and ended
	End    int64  `json:",omitempty"`
}

type reply struct {
	Outcome  string
	Reason   string `json:",omitempty"`
	Op       int
	Version  uint64  `json:",omitempty"`
	Counters []int64 `json:",omitempty"`
	Got      []item  `json:",omitempty"` // the results of a commit's gets, without their keys
	Replay   bool    `json:",omitempty"`
	Message  string  `json:",omitempty"`
}

// A call is what one client sent and got back. Times are nanoseconds on one monotonic clock.
type call struct {
	Kind      string
	Via       string
	Partition string
	ID        string `json:",omitempty"`
	Expiring  bool   `json:",omitempty"`
	Expiry    int64  `json:",omitempty"` // when the ID leaves the window
	// Name, if set, is the named ID that is sent in the place of ID, and that other calls have too. It is kept for Keep, or for good.
	Name string        `json:",omitempty"`
	Keep time.Duration `json:",omitempty"`
	// Began is what all attempts give as the call's beginning, in ms since 1970. Without it, those with a Name are undated.
	Began     int64 `json:",omitempty"`
	Peek      bool  `json:",omitempty"` // it is a resolve that cancels nothing
	AsRun     bool  `json:",omitempty"`
	Spans     bool  `json:",omitempty"` // it is on the partitions of spans.go, and names one in each operation
	Start     int64
	End       int64
	Bodies    []*body `json:",omitempty"`
	Guards    []op    `json:",omitempty"`
	Looks     []look  `json:",omitempty"`
	Versioned bool    `json:",omitempty"` // the read's reply has the snapshot's version
	Reply     reply
	// Recalled has a restored cluster's answers to peeks, by ID, and Repeated those to further attempts of calls with a Name.
	Recalled, Repeated map[string]reply `json:",omitempty"`
}

// sentID returns the ID that the cluster sees.
func (c *call) sentID() string { return cmp.Or(c.Name, c.ID) }

func (c *call) String() string {
	id := strconv.Quote(c.ID)
	if c.Name != "" {
		id += fmt.Sprintf(" as %q for %v, begun at %d", c.Name, c.Keep, c.Began)
	}
	return fmt.Sprintf("%s via %s, ID %s, from %v to %v: %+v",
		c.Kind, c.Via, id, time.Duration(c.Start), time.Duration(c.End), c.Reply)
}

func (c *call) unanswered() bool { return c.Reply.Outcome == unknown || c.Reply.Outcome == retryable }

// interfaceOf names the kind of a call's route.
func interfaceOf(c *call) string {
	if scheme, _, is := strings.Cut(c.Via, "://"); is {
		return strings.NewReplacer("https", "json", "http", "json").Replace(scheme)
	}
	return "go"
}

func (c *call) hasID() bool {
	return c.Kind == commitCall || c.Kind == updateCall || c.Kind == resolveCall
}

// A history collects the calls of a run.
type history struct {
	began time.Time
	mu    sync.Mutex
	calls []*call
	// spanning has the calls that are judged together instead of by partition.
	spanning  []*call
	leases    leases
	judged    judged
	consumers []*consumer
}

func (h *history) now() int64 { return int64(time.Since(h.began)) }

// finish stamps the end of c and records it.
func (h *history) finish(c *call) {
	c.End = h.now()
	h.keep(c)
}

func (h *history) keep(c *call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.Spans {
		h.spanning = append(h.spanning, c)
	} else {
		h.calls = append(h.calls, c)
	}
}

func (h *history) all() []*call {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.calls[:len(h.calls):len(h.calls)]
}

func (h *history) allSpanning() []*call {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.spanning)
}

func (h *history) logf(format string, args ...any) {
	fmt.Printf("%8.3fs  %s\n", time.Since(h.began).Seconds(), fmt.Sprintf(format, args...))
}

// save writes one call to a line, as compressed JSON.
func (h *history) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	out := bufio.NewWriter(zip)
	encoder := json.NewEncoder(out)
	for _, c := range slices.Concat(h.all(), h.allSpanning()) {
		if err = encoder.Encode(c); err != nil {
			break
		}
	}
	return errors.Join(err, out.Flush(), zip.Close(), file.Close())
}

const longestLabel = 32

// expand returns the value that a label stands for, so that the history stays small.
// "v7*4096" is that text, a space, and incompressible letters up to 4,096 bytes.
// A label without a star stands for itself.
func expand(label string) []byte {
	size, starred := sizeOf(label)
	if !starred {
		return []byte(label)
	}
	hash := fnv.New64a()
	hash.Write([]byte(label))
	random := rand.NewPCG(hash.Sum64(), 0)
	value := append(make([]byte, 0, size), label+" "...)
	for len(value) < size {
		value = append(value, '0'+byte(random.Uint64()%64))
	}
	return value
}

// sizeOf returns the size after a label's star, if it has one.
func sizeOf(label string) (size int, starred bool) {
	_, length, found := strings.Cut(label, "*")
	size, err := strconv.Atoi(length)
	if !found || err != nil || size > 1<<24 {
		return 0, false
	}
	return size, true
}

// labelOf is the inverse of expand. A damaged value gets a label that nobody wrote.
func labelOf(value []byte) string {
	if len(value) <= longestLabel {
		return string(value)
	}
	label, _, _ := strings.Cut(string(value[:longestLabel]), " ")
	if string(expand(label)) != string(value) {
		return fmt.Sprintf("damaged %q, %d bytes, crc %x", label, len(value), crc32.ChecksumIEEE(value))
	}
	return label
}
