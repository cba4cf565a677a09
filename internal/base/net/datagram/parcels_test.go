package datagram

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/catena/internal/base/net/transport"
)

// counter is an owner with no stream.
type counter struct {
	frames  int
	failure error
}

func (c *counter) Receive(frames []byte, _ time.Time) {
	for range transport.Frames(frames) {
		c.frames++
	}
}

func (c *counter) SendControl([]byte) {}
func (c *counter) Fail(err error)     { c.failure = err }
func (c *counter) Admits() bool       { return true }
func (c *counter) Prefetch()          {}
func (c *counter) PrefetchMore()      {}

func TestAnOutboxKeepsWhatItsReceiverLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.SampledFrom([]serial{0, math.MaxInt32 - 20, math.MaxUint32 - 20}).Draw(t, "first")
		o, got, lacking := outbox{first: first, next: first}, receipts{next: first}, map[serial]int{}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				for _, size := range rapid.SliceOf(rapid.IntRange(0, MaxFrames)).Draw(t, "sizes") {
					if o.begin(size, 0) {
						o.bytes = append(o.bytes, make([]byte, size)...)
						lacking[o.end().serial()] = size
					}
				}
			},
			"arrive": func(t *rapid.T) {
				s := o.first + serial(rapid.IntRange(-1, o.count()-1).Draw(t, "which"))
				if _, lacks := lacking[s]; got.has(s) == lacks || !got.allows(s) {
					t.Fatalf("%+v is wrong about %d", got, s)
				} else if delete(lacking, s); lacks {
					got.add(s)
				}
			},
			"acknowledge": func(*rapid.T) { o.acknowledge(got.next) },
			"": func(t *rapid.T) {
				for s, size := range lacking {
					if p, kept := o.find(s); !kept || len(p.frames()) != size || len(o.bytes) > mostKeptBytes {
						t.Fatalf("parcel %d of %d bytes is %v", s, size, p)
					}
				}
			},
		})
	})
}
