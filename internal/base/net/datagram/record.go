package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"reflect"
	"unsafe"

	"example.com/catena/internal/base/cpu/prefetch"
)

// A record is a whole datagram: the receiver's ID for the session, the record's number, and its content under
// AES-128-GCM with those two as additional data. Both have 64 bits, big-endian. It follows DTLS 1.3 (RFC 9147)
// with connection IDs, and journal/datagrams.md lists where it differs.
const (
	idSize         = 8
	recordHeader   = idSize + 8
	recordOverhead = recordHeader + 16
	secretSize     = 32
	nonceSize      = 12

	// The upper bits of a number are its epoch, and each epoch has its own key. So a key seals fewer than the 2^24.5 records of RFC 8446, 5.5.
	epochBits = 24
	// mostForgeries is how many records may fail their check (RFC 9147, 4.5.3). They count for all of a session's keys together.
	mostForgeries = 1 << 36
	// replayWindow is how far a record may be behind the newest (RFC 9147, 4.5.1).
	replayWindow = 64

	// RFC 5705, 4 leaves labels with this start for private use.
	exporterLabel = "EXPERIMENTAL catena datagrams 1"
	fromClient    = "client"
	fromNode      = "node"
)

// exportSecret returns the secret of a session with TLS (RFC 8446, 7.5). A connection has one upgrade, and so one session.
func exportSecret(state *tls.ConnectionState, id []byte) ([]byte, error) {
	return state.ExportKeyingMaterial(exporterLabel, id, secretSize)
}

// key is that of one direction in one epoch.
type key struct {
	aead cipher.AEAD
	// state is the memory behind aead.
	state []byte
	epoch uint64
	iv    [nonceSize]byte
	// nonce is scratch space. On the stack it would escape.
	nonce [nonceSize]byte
}

// keySource makes the keys of one direction.
type keySource struct {
	secret    []byte
	direction string
}

func (s *keySource) key(epoch uint64) key {
	const keySize = 16
	material := must(hkdf.Expand(sha256.New, s.secret, string(binary.BigEndian.AppendUint64([]byte(s.direction), epoch)), keySize+nonceSize))
	k := key{aead: must(cipher.NewGCM(must(aes.NewCipher(material[:keySize])))), epoch: epoch, iv: [nonceSize]byte(material[keySize:])}
	if v := reflect.ValueOf(k.aead); v.Kind() == reflect.Pointer {
		k.state = unsafe.Slice((*byte)(v.UnsafePointer()), v.Type().Elem().Size())
	}
	return k
}

// must is for calls that fail only on sizes other than the constant ones.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// nonceOf follows RFC 8446, 5.3.
func (k *key) nonceOf(number uint64) []byte {
	copy(k.nonce[:], k.iv[:4])
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^number)
	return k.nonce[:]
}

func (k *key) prefetch() { prefetch.ReadSlice(k.state) }

// sealer makes the records of one direction. It uses each number once, whatever becomes of the record.
type sealer struct {
	key
	// to is the receiver's ID for the session.
	to, next uint64
	source   *keySource
}

func newSealer(secret []byte, direction string) sealer {
	source := &keySource{secret, direction}
	return sealer{key: source.key(0), source: source}
}

// seal appends a record to b, whose spare room must not overlap with content.
func (s *sealer) seal(b, content []byte) []byte {
	number := s.next
	if s.next++; number>>epochBits != s.epoch {
		s.key = s.source.key(number >> epochBits)
	}
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.to), number)
	return s.aead.Seal(b, s.nonceOf(number), content, b[len(b)-recordHeader:])
}

// opener checks the records of one direction.
type opener struct {
	// key is that of the newest record.
	key
	// next is one more than the highest number that has passed. Bit i of seen says that next-1-i has.
	next, seen uint64
	forgeries  uint64
	// other is the key of the epoch before or after, once that has been needed.
	other  *key
	source *keySource
}

func newOpener(secret []byte, direction string) opener {
	source := &keySource{secret, direction}
	return opener{key: source.key(0), source: source}
}

// open returns the content of a record that is true and new, in place. Any other changes nothing but the count of forgeries.
func (o *opener) open(record []byte) (content []byte, ok bool) {
	if len(record) < recordOverhead {
		return nil, false
	}
	number, k := binary.BigEndian.Uint64(record[idSize:]), &o.key
	if !o.isNew(number) {
		return nil, false
	}
	if epoch := number >> epochBits; epoch != o.epoch {
		if o.other == nil || o.other.epoch != epoch {
			o.other = new(o.source.key(epoch))
		}
		k = o.other
	}
	sealed := record[recordHeader:]
	content, err := k.aead.Open(sealed[:0], k.nonceOf(number), sealed, record[:recordHeader])
	if err != nil {
		o.forgeries++
		return nil, false
	}
	if number >= o.next {
		o.seen, o.next = o.seen<<(number+1-o.next), number+1
	}
	if o.seen |= 1 << (o.next - 1 - number); k.epoch > o.epoch {
		o.key, *o.other = *o.other, o.key
	}
	return content, true
}

// isNew also refuses a number that is a quarter of an epoch ahead. So the numbers that may come are in two
// epochs at most, and forged ones cannot have keys derived again and again.
func (o *opener) isNew(number uint64) bool {
	if number >= o.next {
		return number-o.next < 1<<(epochBits-2)
	}
	behind := o.next - 1 - number
	return behind < replayWindow && o.seen&(1<<behind) == 0
}
