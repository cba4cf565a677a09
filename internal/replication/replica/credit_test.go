package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ring"
)

// creditModel is a replica whose clients each send what they are offered, as far as their credit allows.
type creditModel struct {
	credit
	now      time.Duration
	clients  []*client
	inFlight map[*client]int
	// A call waits in queued to run, and then in running for the chain.
	queued, running ring.Queue[modelCall]
}

type modelCall struct {
	client       *client
	arrived, ran time.Duration
}

func newCreditModel(clients int) *creditModel {
	m := &creditModel{inFlight: map[*client]int{}}
	for range clients {
		m.clients = append(m.clients, new(client))
	}
	return m
}

// run takes rates in calls a millisecond, and returns the rate of answers and their longest wait.
func (m *creditModel) run(length time.Duration, offeredByEach, capacity int, chain time.Duration) (rate float64, longest time.Duration) {
	for end := m.now + length; m.now < end; m.now += time.Millisecond {
		for _, c := range m.clients {
			for n, limit := 0, int(m.calls.Load()); n < offeredByEach && (limit == 0 || m.inFlight[c] < limit); n++ {
				m.queued.PushBack(modelCall{client: c, arrived: m.now})
				m.inFlight[c]++
			}
		}
		for range min(capacity, m.queued.Len()) {
			call := m.queued.PopFront()
			call.ran = m.now
			m.running.PushBack(call)
		}
		for m.running.Len() > 0 && m.running.At(0).ran+chain <= m.now {
			call := m.running.PopFront()
			m.note(tallyOfCalls{calls: 1, timed: 1, arrivals: call.arrived}, m.now)
			m.noteClient(call.client, 1)
			m.inFlight[call.client]--
			rate, longest = rate+1/float64(length.Milliseconds()), max(longest, m.now-call.arrived)
		}
		if m.now%cluster.Tick == 0 {
			m.adjust(m.now)
		}
	}
	return rate, longest
}

func TestCreditBoundsTheWaitAndKeepsTheReplicaBusy(t *testing.T) {
	for _, clients := range []int{1, 3, 30, 200} {
		m := newCreditModel(clients)
		m.run(time.Second, 1, 400, 2*time.Millisecond)
		if limit := m.calls.Load(); limit != 0 {
			t.Errorf("%d clients have a limit of %d with no overload", clients, limit)
		}
		m.run(5*time.Second, 40/clients+1, 10, 2*time.Millisecond)
		if rate, longest := m.run(5*time.Second, 40/clients+1, 10, 2*time.Millisecond); rate < 9.9 || longest > 150*time.Millisecond {
			t.Errorf("%d clients got %.1f of 10 calls a millisecond, and waited up to %v", clients, rate, longest)
		}
		if m.run(2*time.Second, 1, 400, 2*time.Millisecond); m.calls.Load() != 0 {
			t.Errorf("%d clients still have a limit of %d after the overload", clients, m.calls.Load())
		}
	}
}

func TestAChainThatHasBecomeSlowKeepsItsRate(t *testing.T) {
	for _, chain := range []time.Duration{40, 60, 100, 300, 1000} {
		for _, gradually := range []bool{false, true} {
			m := newCreditModel(2)
			m.run(time.Second, 10, 100, 2*time.Millisecond)
			for i := time.Duration(1); gradually && i < 10; i++ {
				m.run(100*time.Millisecond, 10, 100, chain*i*time.Millisecond/10)
			}
			// A sudden change must cost no call, and one that looks like a queue only for a while.
			if m.run(chain*time.Millisecond, 10, 100, chain*time.Millisecond); gradually {
				m.run(time.Second+30*chain*time.Millisecond, 10, 100, chain*time.Millisecond)
			}
			if rate, _ := m.run(5*time.Second, 10, 100, chain*time.Millisecond); rate < 19.9 {
				t.Errorf("a chain of %d ms (gradually: %v) answers %.1f of 20 calls a millisecond, with a limit of %d", chain, gradually, rate, m.calls.Load())
			}
		}
	}
}

func TestAChainWhoseTimeVariesKeepsItsRate(t *testing.T) {
	const length, spell = 40 * time.Second, 40 * time.Millisecond
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		m := newCreditModel(1)
		var answered float64
		for m.now < length {
			rate, _ := m.run(spell, 2, 100, time.Duration(5+random.IntN(100))*time.Millisecond)
			answered += rate * float64(spell) / float64(length)
		}
		if answered < 1.98 {
			t.Errorf("seed %d: a replica with room for 100 calls a millisecond answers %.2f of 2", seed, answered)
		}
	}
}
