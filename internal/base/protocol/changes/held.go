package changes

import (
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// heldHeader has each page's Held. It is no part of the body, which consumers of release 0.6.0 must be able to read.
const heldHeader = "Catena-Held"

// WriteHeld adds nothing unless some page has one.
func WriteHeld(h http.Header, pages []Page) {
	if !slices.ContainsFunc(pages, func(p Page) bool { return p.Held > 0 }) {
		return
	}
	var b []byte
	for i := range pages {
		b = binary.AppendUvarint(b, uint64(pages[i].Held))
	}
	h.Set(heldHeader, base64.RawURLEncoding.EncodeToString(b))
}

// ReadHeld reads what WriteHeld wrote.
func ReadHeld(h http.Header, pages []Page) error {
	b, err := base64.RawURLEncoding.DecodeString(h.Get(heldHeader))
	if err != nil || len(b) == 0 {
		return err
	}
	d := wire.NewDecoder(b)
	for i := range pages {
		pages[i].Held = wire.Version(d.Uvarint())
	}
	return d.Err()
}
