package rounds

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBytesThatArriveDuringAClockedRoundAreReadBeforeItWrites(t *testing.T) {
	p, err := Start(0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	startClock(p)
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])

	var order []string
	done := make(chan struct{})
	read := p.NewTask(func(time.Time) {
		order = append(order, "read")
		prolongRound(p)
	})
	send := p.NewTask(func(time.Time) {
		order = append(order, "send")
		close(done)
	})
	stop, err := p.Watch(ends[0], func(readable, _ bool) {
		if readable {
			read.Wake()
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	p.NewTask(func(time.Time) {
		if _, err := unix.Write(ends[1], []byte{1}); err != nil {
			t.Error(err)
		}
		send.WakeToSend()
		prolongRound(p)
	}).Wake()
	if <-done; !slices.Equal(order, []string{"read", "send"}) {
		t.Fatalf("the tasks ran in the order %v", order)
	}
}

func TestAnEpollThatHasLetGoOfTheSocketsHearsWhatCameMeanwhile(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	socket, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(socket)
	stop, err := p.watch(socket, true, func(bool, bool) {})
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	now, events := time.Now(), make([]unix.EpollEvent, 3)
	for _, deaf := range []time.Duration{longDeaf / 2, longDeaf} {
		p.heedSockets(false, false, now)
		p.heedSockets(false, false, now.Add(deaf))
		p.poll(now)
		if strike(socket); len(ready(p.idle, events)) > 0 || p.idleHeeds.holds != (deaf < longDeaf) {
			t.Errorf("after %v it hears, or is %+v", deaf, p.idleHeeds)
		}
		if p.heedSockets(true, false, now.Add(deaf)); causeOf(ready(p.idle, events)) != heard {
			t.Errorf("after %v it stays deaf", deaf)
		}
	}
}
