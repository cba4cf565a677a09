package cross

import "slices"

// Outbox has the letters that wait for an entry.
type Outbox struct{ letters []Letter }

// Empty reports whether there is none.
func (o Outbox) Empty() bool { return len(o.letters) == 0 }

// Entrust offers take the letters that a call waits for, and that whoever first knows of the entry's commit may send.
// The head keeps a vote that it may take back, and a repeat, which must find its own way.
func (o Outbox) Entrust(take func(*Letter) bool) {
	for i := range o.letters {
		l := &o.letters[i]
		l.entrusted = l.vote == nil && !l.Repeated && !l.Unhurried && !l.keepsOrder && take(l)
	}
}

// Delivered forgets the letters that were taken in Entrust. Otherwise Open returns them too.
func (o *Outbox) Delivered() {
	o.letters = slices.DeleteFunc(o.letters, func(l Letter) bool { return l.entrusted })
}

// Open is called once, when the entry has committed, and never beside a call of the head. It returns the letters to send.
func (o Outbox) Open() []Letter {
	return slices.DeleteFunc(o.letters, func(l Letter) bool {
		if l.vote != nil && *l.vote == kept {
			*l.vote = left
		}
		return l.vote != nil && *l.vote == recalled
	})
}
