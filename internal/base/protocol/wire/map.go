package wire

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
)

// MapShard stands in the place of a shard in a frame that asks for the map. Its body is the version that the client has.
const MapShard = math.MaxUint32

// MapTag is that of the answer, which is what PackMap makes of the changes in JSON. It may leave out that an epoch has opened.
const MapTag = LatchedTag - 1

// maxPackedMap holds the repair of a rack among 10,000 shards.
const maxPackedMap = 512 << 10

// PackMap compresses changes that are Large. It returns nothing if they must be fetched by HTTP all the same.
func PackMap(changes []byte) []byte {
	if len(changes) < Large {
		return changes
	}
	var packed bytes.Buffer
	// The level is valid, and a buffer takes everything.
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	_, _ = w.Write(changes)
	if _ = w.Close(); packed.Len() > maxPackedMap {
		return nil
	}
	return packed.Bytes()
}

// UnpackMap undoes PackMap, up to a limit in bytes.
func UnpackMap(answer []byte, limit int64) ([]byte, error) {
	if !bytes.HasPrefix(answer, []byte("\x1f\x8b")) {
		return answer, nil
	}
	r, err := gzip.NewReader(bytes.NewReader(answer))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, limit))
}
