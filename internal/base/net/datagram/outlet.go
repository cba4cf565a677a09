package datagram

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/cpu/spin"
)

// mostRelayed bounds the bytes that wait in an outlet for other nodes. Those repair what is dropped.
const mostRelayed = 1 << 20

// outlet sends for some of a hub's sessions, once in a round.
type outlet struct {
	hub  *Hub
	udp  *udp
	task *rounds.Task

	mu      spin.Mutex
	due     []*Served
	relayed []byte

	// The rest belongs to the task. origins says what each datagram of the batch is, unless it needs no repair.
	spareDue     []*Served
	spareRelayed []byte
	origins      [batchSize]Ticket
	batch        batch
}

func (o *outlet) add(s *Served) {
	o.mu.Lock()
	o.due = append(o.due, s)
	o.mu.Unlock()
	o.task.WakeToAnswer()
}

func (o *outlet) relay(sealed []byte) (all bool) {
	o.mu.Lock()
	o.hub.mu.Lock()
	want := len(o.relayed) + len(sealed)
	for len(sealed) >= relayHeader && len(o.relayed) < mostRelayed {
		size, to := relayHeader+int(binary.LittleEndian.Uint16(sealed)), addressIn(sealed[2:])
		if size > min(len(sealed), relayHeader+maxDatagram) {
			break
		}
		if o.hub.provedAt[to.ip] > 0 {
			o.relayed = append(o.relayed, sealed[:size]...)
		}
		sealed = sealed[size:]
	}
	all = len(o.relayed) == want
	o.hub.mu.Unlock()
	o.mu.Unlock()
	o.task.WakeToAnswer()
	return all
}

func (o *outlet) write(time.Time) {
	o.mu.Lock()
	due, relayed := o.due, o.relayed
	o.due, o.relayed, o.spareDue, o.spareRelayed = o.spareDue[:0], o.spareRelayed[:0], due, relayed
	o.mu.Unlock()
	o.hub.Counts.Relayed.Add(o.addRelayed(relayed))
	for i, s := range due {
		if i+2 < len(due) {
			prefetch.Write(due[i+2])
		}
		if i+1 < len(due) {
			due[i+1].prepareToSeal()
		}
		for !s.write(o) {
			o.flush()
		}
	}
	o.flush()
	clear(due)
}

// A datagram for another node to send is its length, its address, and itself.
const relayHeader = 2 + addressSize

func (o *outlet) addRelayed(b []byte) (count uint64) {
	for ; len(b) > 0; count++ {
		end, to := relayHeader+int(binary.LittleEndian.Uint16(b)), addressIn(b[2:])
		if o.batch.isFull() {
			o.flush()
		}
		o.origins[o.batch.count] = Ticket{}
		o.batch.add(o.udp, append(o.batch.next(), b[relayHeader:end]...), &to, nil)
		b = b[end:]
	}
	return count
}

// seal adds a record to the batch, which is not full. It needs the session's lock.
func (o *outlet) seal(s *Served, content []byte, to *address, origin Ticket) {
	var from *[16]byte
	if o.hub.at.IsUnspecified() {
		// The client, or a firewall before it, knows the node by the address that the stream has.
		from = &s.local
	}
	o.origins[o.batch.count] = origin
	o.batch.add(o.udp, s.sealer.seal(o.batch.next(), content), to, from)
}

func (o *outlet) flush() {
	n := o.batch.count
	if n == 0 {
		return
	}
	sent := n
	o.batch.send(o.udp, func(i int) {
		if sent--; o.origins[i].session != nil {
			o.origins[i].session.repair(o.origins[i].serial, nil)
		}
	})
	clear(o.origins[:n])
	o.hub.Counts.Sent.Add(uint64(sent))
}
