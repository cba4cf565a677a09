package shares

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
)

var (
	duration     = flag.Duration("duration", 5*time.Second, "how long each case is timed")
	probeAddress = flag.String("probe", "", "only time the quiet partition of the cluster at this address")
)

// The quiet partition gets a trade and a read this often, whether or not the last ones have been answered.
const probeEvery = 2 * time.Millisecond

// result has the p99 of the quiet partition's trades and reads.
type result struct {
	Trade, Read time.Duration
	Failed      int
}

func probe(c *catena.Client) (r result) {
	write := func() error { _, err := c.Commit(lasting, trade(quiet)); return err }
	read := func() error {
		_, err := c.Read(lasting, catena.NewQuery(quiet).Get("gold/1").Scan(catena.Prefix("gold/2"), 0))
		return err
	}
	if write() != nil || read() != nil {
		return result{Failed: 1}
	}
	var (
		running       sync.WaitGroup
		mu            sync.Mutex
		writes, reads []time.Duration
	)
	timed := func(call func() error, times *[]time.Duration) {
		began := time.Now()
		err := call()
		took := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		if *times = append(*times, took); err != nil {
			r.Failed++
		}
	}
	ticker := time.NewTicker(probeEvery)
	for end := time.Now().Add(*duration); (<-ticker.C).Before(end); {
		running.Go(func() { timed(write, &writes) })
		running.Go(func() { timed(read, &reads) })
	}
	running.Wait()
	r.Trade, r.Read = p99(writes), p99(reads)
	return r
}

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)*99/100]
}

// probeElsewhere probes from a process that does not collect the garbage of the load's replies.
func probeElsewhere(address string, r *result) error {
	out, err := exec.Command(os.Args[0], "-probe", address, "-duration", duration.String()).Output()
	if err != nil {
		return err
	}
	return json.Unmarshal(out, r)
}

func TestMain(m *testing.M) {
	if flag.Parse(); *probeAddress == "" {
		defer testcluster.RemoveBuilds()
		m.Run()
		return
	}
	c, err := catena.NewClient(*probeAddress, &catena.Options{Timeout: 30 * time.Second})
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(probe(c))
	}
	if err != nil {
		log.Fatal(err)
	}
}
