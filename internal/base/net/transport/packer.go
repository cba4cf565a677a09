package transport

import (
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/wire"
)

// Packer copies small bodies next to each other. Where they were read, each would keep a whole
// chunk of its stream in memory, so a few of one chain's messages would keep all other chains' too.
type Packer struct {
	room   []byte
	buffer *buffer.Buffer
}

// Keep returns body or a copy of it, and its buffer with a hold for the caller.
func (p *Packer) Keep(body []byte, in *buffer.Buffer) ([]byte, *buffer.Buffer) {
	if len(body) >= wire.Large {
		return body, in.Retain()
	}
	if len(body) > buffer.Least/2 {
		own, b := buffer.New(len(body))
		return append(own, body...), b
	}
	if len(body) > cap(p.room) {
		p.buffer.Release()
		p.room, p.buffer = buffer.New(buffer.Least)
	}
	kept := append(p.room, body...)
	p.room = kept[len(kept):]
	return kept[:len(kept):len(kept)], p.buffer.Retain()
}
