package torture

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
)

func names(processes []*process) string {
	if len(processes) > 3 {
		return fmt.Sprintf("%d processes", len(processes))
	}
	var list []string
	for _, p := range processes {
		list = append(list, p.Name)
	}
	return strings.Join(list, ", ")
}

func peers(processes ...*process) (addresses fault.Peers) {
	for _, p := range processes {
		addresses = append(addresses, p.Address)
	}
	return addresses
}

func without(processes []*process, these ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return slices.Contains(these, p) })
}

// set changes the switches of some processes, as nearly at once as it can.
func (r *rig) set(change func(*fault.Switches), processes ...*process) {
	for _, p := range processes {
		s := r.switches[p.Name]
		change(s)
		r.about(p, func(state *supervised) { state.mayStop = state.mayStop || s.DiskBroken })
		r.must(s.Write(controlFile(&p.Command)))
	}
	for _, p := range processes {
		if pid := p.PID(); pid != 0 {
			_ = syscall.Kill(pid, fault.Signal) // it may have just ended
		}
	}
}

// restore ends every fault of the processes, and brings them back if they are away.
func (r *rig) restore(processes ...*process) {
	r.set(func(s *fault.Switches) {
		*s = fault.Switches{Self: s.Self, Volatile: s.Volatile, Resets: s.Resets, DiskSize: s.DiskSize}
	}, processes...)
	for _, p := range processes {
		p.Resume()
		var err error
		r.about(p, func(s *supervised) {
			if s.held {
				s.held, err = false, p.Start()
			}
		})
		r.must(err)
	}
}

func (r *rig) hold(processes []*process) {
	for _, p := range processes {
		r.about(p, func(s *supervised) { s.held = true })
	}
}

// kill sends SIGKILL. The kernel closes the sockets, so the others learn of it at once.
func (r *rig) kill(processes ...*process) {
	r.hold(processes)
	testcluster.Kill(processes...)
}

// freeze sends SIGSTOP, which to the others looks like a machine that has lost its power.
func (r *rig) freeze(processes ...*process) {
	for _, p := range processes {
		p.Pause()
	}
}

// cut silences the links of the processes with others, both ways.
func (r *rig) cut(others fault.Peers, processes ...*process) {
	r.set(func(s *fault.Switches) { s.CutIn, s.CutOut = others, others }, processes...)
}

func (r *rig) unplug(processes ...*process) { r.cut(fault.Peers{fault.Everyone}, processes...) }

func (r *rig) resetLinks(others fault.Peers, processes ...*process) {
	r.set(func(s *fault.Switches) { s.Resets, s.ResetPeers = s.Resets+1, others }, processes...)
}

// powerOff kills processes, and nodes among them lose their unsynced writes.
// A slow sync comes first, so that each node has some. With tear, parts of them survive.
func (r *rig) powerOff(tear bool, processes ...*process) {
	nodes := without(processes, r.cluster.Members()...)
	r.set(func(s *fault.Switches) { s.SyncDelay = 20 * time.Millisecond }, nodes...)
	r.sleep(100 * time.Millisecond)
	r.hold(nodes)
	r.set(func(s *fault.Switches) {
		if s.PowerOff, s.TearSeed = true, 0; tear {
			s.TearSeed = r.random.Uint64()
		}
	}, nodes...)
	r.kill(without(processes, nodes...)...)
	for _, p := range nodes {
		p.Resume()
		r.until(p.Name+" has lost its power", func() bool { return !p.Running() })
	}
}

// wipe kills a process and empties its folder.
func (r *rig) wipe(p *process) {
	r.kill(p)
	r.must(os.RemoveAll(p.Dir))
}

func oldFolder(p *process) string { return p.Dir + ".old" }

// backUp copies the folder of a running process at one instant, as a snapshot of a virtual disk does.
func (r *rig) backUp(p *process) {
	r.must(os.RemoveAll(oldFolder(p)))
	r.freeze(p)
	defer p.Resume()
	// A system call that was under way may still remove a file.
	r.sleep(100 * time.Millisecond)
	r.must(os.CopyFS(oldFolder(p), os.DirFS(p.Dir)))
}

// rollBack kills a process and gives it the folder from backUp.
func (r *rig) rollBack(p *process) {
	r.wipe(p)
	r.must(os.Rename(oldFolder(p), p.Dir))
}

// The folders of a node's log and databases.
const (
	logFolder    = "log"
	shardsFolder = "shards"
)

// eachFile visits the files under dir that have content and do not vanish meanwhile.
func eachFile(dir string, visit func(path string, size int64)) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil && info.Size() > 0 {
				visit(path, info.Size())
			}
		}
		return nil
	})
}

// flipBits flips one bit in each file of a node's folder, with the given
// chance. The node may be running.
func (r *rig) flipBits(p *process, folder string, chance float64) {
	r.about(p, func(s *supervised) { s.mayStop = true })
	flipped := 0
	eachFile(filepath.Join(p.Dir, folder), func(path string, size int64) {
		if r.random.Float64() < chance {
			if err := flipBit(path, r.random.Int64N(8*size)); !errors.Is(err, fs.ErrNotExist) {
				r.must(err)
				flipped++
			}
		}
	})
	r.say("flipped a bit in %d files under %s/%s", flipped, p.Name, folder)
}

// flipBitAfter flips the bit that follows text, in each file of a node's databases that has it.
func (r *rig) flipBitAfter(p *process, text []byte) {
	flipped := 0
	eachFile(filepath.Join(p.Dir, shardsFolder), func(path string, _ int64) {
		content, err := os.ReadFile(path)
		if at := bytes.Index(content, text); at >= 0 {
			if err = flipBit(path, 8*int64(at+len(text))); err == nil {
				flipped++
			}
		}
		if !errors.Is(err, fs.ErrNotExist) {
			r.must(err)
		}
	})
	if flipped == 0 {
		r.must(fmt.Errorf("no database of %s has the value to damage", p.Name))
	}
	r.say("flipped a bit in %d values under %s/%s", flipped, p.Name, shardsFolder)
}

func flipBit(path string, bit int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], bit/8); err == nil {
		b[0] ^= 1 << (bit % 8)
		_, err = f.WriteAt(b[:], bit/8)
	}
	return errors.Join(err, f.Close())
}
