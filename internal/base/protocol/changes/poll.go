package changes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Path is where a node takes a Poll by POST. PartsPath takes those that ask for Parts, which only an admin may make.
const (
	Path      = "/v1/feed"
	PartsPath = "/admin/v1/feed"
	// ReceiptsQuery and AloneQuery are ignored by release 0.6.0.
	ReceiptsQuery = "receipts"
	AloneQuery    = "alone"
	// SettingsPath takes a POST of encoded Settings or of nothing for one shard, and answers with its Standing in JSON.
	SettingsPath = PartsPath + "/settings"
)

// The values of Question.Since that are no time.
const (
	Oldest = 0
	Now    = math.MaxInt64
)

// Question says which records a consumer wants, beside their ranges.
type Question struct {
	// Raw asks for every record, whole, with verdicts and the rows of all spaces. It is not encoded, since only a node's own jobs ask so.
	Raw bool
	// Parts asks for the parts of commits over several partitions that a place's own shard
	// has applied, wherever their ranges are now. It has those even while the feed is off. It is not encoded: the path says it.
	Parts bool
	// Receipts, with Parts, asks for those of restores in their place. The path has ReceiptsQuery then.
	Receipts bool
	// Homes, with Parts, leaves out the commits of all others. The path has HomesQuery then.
	Homes *Homes
	// Since is the time from which a place that is Starting reads.
	Since int64
	// Partition, if set, is the only one. Otherwise a partition must start with one of Prefixes, if there are any.
	Partition []byte
	Prefixes  []string
	// Alone says that the consumer's cursor is that of one partition. The path has AloneQuery then.
	Alone bool
	// KeyPrefix leaves out the records that change no key under it.
	KeyPrefix []byte
	// Sight is the partitions whose names the consumer may learn. It is not encoded: the certificate says it.
	Sight wire.Sight
}

// ErrLeftOut keeps the cursor of one partition from passing all its transactions unseen.
var ErrLeftOut = errors.New("the cursor is that of a partition which the certificate or the prefixes leave out")

// StartTime returns Since, or zero if that is no time.
func (q *Question) StartTime() int64 {
	if q.Since == Now {
		return 0
	}
	return q.Since
}

// Admits reports whether a partition's name is among those that are asked for.
func (q *Question) Admits(partition []byte) bool {
	if len(q.Partition) > 0 {
		return bytes.Equal(partition, q.Partition)
	}
	return wire.Sight(q.Prefixes).Covers(partition)
}

// Pace is the least time between the polls of a consumer that keeps up. It gathers their records.
const Pace = 3 * time.Millisecond

// Poll asks a node for what follows some places.
type Poll struct {
	Question
	// Wait is how long the node may hold its answer while it has no record to send.
	Wait time.Duration
	// Confirm asks for final statuses, and goes with no Wait. Every poll gets states that have all that was committed before it arrived.
	Confirm bool
	// Bytes is about the most that the answer should have.
	Bytes  int
	Places []Place
}

// The limits of a Poll. Its encoded size has room for a thousand places with the longest rows.
const (
	MaxPoll     = 4 << 20
	MaxPrefixes = 1000
	MaxPlaces   = 2 * cluster.MaxShards
)

// Append encodes p.
func (p *Poll) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(wire.AppendBool(b, p.Confirm), p.Since), uint64(p.Wait.Milliseconds()))
	b = binary.AppendUvarint(b, uint64(p.Bytes))
	b = wire.AppendBytes(wire.AppendList(wire.AppendBytes(b, p.Partition), p.Prefixes), p.KeyPrefix)
	return AppendPlaces(b, p.Places)
}

// Decode reads what Append wrote.
func (p *Poll) Decode(b []byte) error {
	const longestWait = uint64(time.Minute / time.Millisecond)
	d := wire.NewDecoder(b)
	*p = Poll{Confirm: d.Bool()}
	p.Since, p.Wait = d.Varint(), time.Duration(min(d.Uvarint(), longestWait))*time.Millisecond
	p.Bytes = int(min(d.Uvarint(), math.MaxInt32))
	p.Partition, p.Prefixes, p.KeyPrefix = d.Bytes(), wire.DecodeList[string](&d), d.Bytes()
	if p.Places = DecodePlaces(&d); d.More() || len(p.Prefixes) > MaxPrefixes || len(p.Places) > MaxPlaces {
		d.Fail()
	}
	return d.Err()
}

// Status is a shard's verdict on a place.
type Status byte

// The statuses. All from Off on are final.
const (
	// Served has the records that follow, if there are any.
	Served Status = iota
	// Unserved says that the node cannot answer for the shard now, or that the range is on its way.
	Unserved
	// Unsure says that the place needs a poll that confirms, since the answer would be final.
	Unsure
	// Off says that the shard keeps no feed.
	Off
	// TooOld says that the shard has dropped records that follow the place.
	TooOld
	// Rewound says that the shard's history has not had the place's version, since a forced recovery has lost it.
	Rewound
)

var statusNames = [...]string{"served", "unserved", "unsure", "off", "too_old", "rewound"}

func (s Status) String() string { return statusNames[s] }

// Page is the answer for one place.
type Page struct {
	Status Status
	// Next takes the place's place, and covers the same range. It is set if the page is Served.
	Next []Place
	// Newest is the shard's last version. Behind says that the page has stopped short of what it could have had.
	Newest wire.Version
	Behind bool
	// Time is such that every later record of the range has it or a later one. For TooOld it is the oldest that the shard has.
	Time int64
	// Held is the version of the oldest hold that was to give the place a record when the poll arrived, or zero. See WriteHeld.
	Held wire.Version
	// Records is a Run. See Each.
	Records []byte
}

// AppendHeader encodes all of a page but the bytes of its records, which must follow.
func (p *Page) AppendHeader(b []byte) []byte {
	b = AppendPlaces(wire.AppendBool(append(b, byte(p.Status)), p.Behind), p.Next)
	return binary.AppendUvarint(binary.AppendVarint(binary.AppendUvarint(b, uint64(p.Newest)), p.Time), uint64(len(p.Records)))
}

// DecodePages reads the answer to a poll of these places, which has a page for each.
func DecodePages(answer []byte, asked []Place) ([]Page, error) {
	pages, d := make([]Page, len(asked)), wire.NewDecoder(answer)
	for i := range pages {
		p := &pages[i]
		p.Status, p.Behind, p.Next = Status(d.Byte()), d.Bool(), DecodePlaces(&d)
		p.Newest, p.Time, p.Records = wire.Version(d.Uvarint()), d.Varint(), d.Bytes()
		if p.Status > Rewound || p.Status == Served && !Covers(p.Next, asked[i].HashRange) {
			d.Fail()
		}
	}
	if d.More() {
		d.Fail()
	}
	return pages, d.Err()
}

// Covers reports whether the places divide exactly this range among them, in order.
func Covers(places []Place, whole cluster.HashRange) bool {
	next := whole.First
	for i, p := range places {
		if p.First != next || p.Last > whole.Last || (p.Last == whole.Last) != (i == len(places)-1) {
			return false
		}
		next = p.Last + 1
	}
	return len(places) > 0
}
