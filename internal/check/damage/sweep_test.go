package damage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// sweep starts a cluster from the same folders again and again, each time with
// another harm to the one node that has the newest writes.
//
// First the chains' other disks are empty, which is more than f failures: a shard
// may wait, but must give no older answer. If one waits, an intact disk returns,
// which makes it f failures: every answer must then come, and every replica be rebuilt.
type sweep struct {
	*rig
	victim *testcluster.Process
	// emptied start without their folders. The first is the one that returns.
	emptied []*testcluster.Process
	// saved has every process's folder, and older has earlier copies of the victim's.
	saved string
	older map[string]string
	// round is the number of the newest write to each key.
	round int
}

func TestAnyHarmToANodesFilesGivesNoOlderAnswer(t *testing.T) {
	testcluster.Large(t)
	// A restart mostly waits for time-outs, so the clusters run at once however few the cores.
	var clusters sync.WaitGroup
	for _, ways := range []string{"removed|as", "flipped", "cut|unreadable"} {
		clusters.Go(func() { t.Run("member", func(t *testing.T) { sweepMember(t, regexp.MustCompile("^("+ways+")")) }) })
	}
	t.Run("stand-in", sweepStandIn)
	clusters.Wait()
}

func sweepMember(t *testing.T, ways *regexp.Regexp) {
	r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, MemberFlags: testcluster.PatientService})
	s := &sweep{rig: r, victim: r.Nodes()[2], emptied: r.Nodes()[:2], older: map[string]string{}}
	s.writeRealm()
	s.settle()
	s.remember("before a flush")
	s.writeRealm()
	s.settle()
	s.trimLogs(s.victim)
	s.settle()
	// The next run's segment is new, so a harm at its end hits the newest records.
	s.victim.Kill()
	s.must(s.victim.Start())
	s.awaitWhole()
	s.remember("before the last write")
	s.writeElsewhere()
	s.run(func(h harm) bool { return ways.MatchString(h.how) })
}

// A stand-in has no database. With a member that left before the newest writes, its spills make up the shard.
func sweepStandIn(t *testing.T) {
	// However long the log takes to go round, the stand-in must not become a full copy meanwhile.
	flags := slices.Concat(testcluster.PatientService, []string{"--stand-in-grace", "24h"})
	r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 4}, MemberFlags: flags})
	s := &sweep{rig: r, older: map[string]string{}}
	s.writeRealm()
	s.settle()
	chain, busy := r.chain(0), r.chain(1)
	s.victim = r.outside(chain)
	i := slices.IndexFunc(chain, func(p *testcluster.Process) bool { return slices.Contains(busy, p) })
	chain[i].Kill()
	s.emptied = slices.Delete(chain, i, i+1)
	s.writeRealm()
	s.trimLogs(s.victim)
	s.writeElsewhere()
	s.run(func(h harm) bool { return strings.HasSuffix(h.path, ".spill") })
}

// largeValue fills many blocks, and is large enough for any way in which a store may keep such values apart.
func largeValue(round int) []byte { return bytes.Repeat([]byte{byte(round)}, 300<<10) }

func (s *sweep) writeRealm() {
	s.round++
	s.commit(catena.NewTxn(s.realm).SetCounter("round", int64(s.round)).Put("large", largeValue(s.round)))
}

func (s *sweep) writeElsewhere() {
	s.commit(catena.NewTxn(s.elsewhere).SetCounter("round", int64(s.round)).Put("large", largeValue(s.round)))
}

func (s *sweep) remember(when string) {
	s.awaitQuiet(s.victim.Dir)
	s.older[when] = filepath.Join(s.TempDir(), "older")
	s.must(copyTree(s.victim.Dir, s.older[when], false))
}

func (s *sweep) run(wanted func(harm) bool) {
	s.awaitQuiet(s.victim.Dir)
	s.KillAll()
	s.EndPatience()
	s.saved = s.TempDir()
	for _, p := range s.All() {
		s.must(os.Rename(p.Dir, filepath.Join(s.saved, p.Name)))
	}
	var harms []harm
	dir := filepath.Join(s.saved, s.victim.Name)
	for _, path := range s.sample(dir) {
		harms = append(harms, s.harmsTo(dir, path, s.older)...)
	}
	harms = slices.DeleteFunc(harms, func(h harm) bool { return !wanted(h) })
	if len(harms) == 0 {
		s.Fatal("there is no file to harm")
	}
	whole := s.T
	for _, h := range harms {
		whole.Run(h.path+" "+h.how, func(t *testing.T) {
			s.T = t
			t.Logf("the last copy %s", s.try(h))
		})
	}
	// This comes last, to show that the saved folders have stayed as they were.
	s.T = whole
	if outcome := s.try(harm{do: func(*rig, *testcluster.Process, string) error { return nil }}); outcome != serves {
		s.Errorf("without any harm, the last copy %s", outcome)
	}
}

type outcome string

const (
	serves outcome = "serves"
	waits  outcome = "is not trusted"
)

func (s *sweep) try(h harm) outcome {
	defer s.KillAll()
	for _, p := range s.All() {
		if s.must(os.RemoveAll(p.Dir)); !slices.Contains(s.emptied, p) {
			s.must(copyTree(filepath.Join(s.saved, p.Name), p.Dir, true))
		}
	}
	s.setBadBlock(s.victim, fault.Block{})
	s.must(h.do(s.rig, s.victim, filepath.Join(s.victim.Dir, h.path)))
	s.must(s.StartAll())

	result := s.observe()
	if back := s.emptied[0]; result != serves {
		back.Kill()
		s.must(errors.Join(os.RemoveAll(back.Dir), copyTree(filepath.Join(s.saved, back.Name), back.Dir, true), back.Start()))
	}
	s.settle()
	s.connect()
	s.must(errors.Join(s.read(s.realm, patience), s.read(s.elsewhere, patience), s.Crashed()))
	return result
}

// observe reads each shard that is open, until all have either answered or given up.
func (s *sweep) observe() outcome {
	var problem string
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		s.must(s.Crashed())
		ctx, cancel := context.WithTimeout(s.Context(), 200*time.Millisecond)
		status, err := s.Status(ctx)
		if cancel(); err != nil || !status.Current {
			continue
		}
		s.connect()
		var answered, waiting int
		for i, partition := range []string{s.realm, s.elsewhere} {
			switch shard := status.Shards[i]; {
			case needsAnOperator(status, shard):
				waiting++
			case shard.Whole && s.read(partition, time.Second) == nil:
				answered++
			default:
				problem = fmt.Sprintf("shard %d: %s", i, shard.Problem)
			}
		}
		if answered == 2 {
			return serves
		} else if answered+waiting == 2 {
			return waits
		}
	}
	s.Fatalf("a shard neither serves nor asks for an operator: %s", problem)
	return ""
}

// read fails the test on an older answer, and returns an error if there is no answer.
func (s *sweep) read(partition string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	items, err := s.client.ScanAll(ctx, partition, catena.Range{Start: "large", End: "s"})
	if err == nil && (len(items) != 2 || !bytes.Equal(items[0].Bytes, largeValue(s.round)) || items[1].Counter != int64(s.round)) {
		s.Fatalf("%s has %d keys, which are not those of round %d", partition, len(items), s.round)
	}
	return err
}
