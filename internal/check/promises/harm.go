package promises

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

func (n *nemesis) harmFiles() error {
	signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[n.random.IntN(2)]
	return n.harm(signal, n.victims(), nil)
}

// blackoutWithHarm leaves one sound folder of a chain, and no member that stayed up.
func (n *nemesis) blackoutWithHarm() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	return n.harm(syscall.SIGKILL, chain[1:], without(n.everyone(), chain[1:]))
}

// harm damages one file of each of the hurt while they are stopped. Damage that no call meets
// still counts as a failure, so verify has to find it before the next episode.
func (n *nemesis) harm(signal syscall.Signal, hurt, others []*process) error {
	down := slices.Concat(hurt, others)
	all := []step{n.healed, n.keepCopies(hurt...), n.wait(2500), n.healed, n.send(signal, down...)}
	for _, p := range hurt {
		all = append(all, func() error { return errors.Join(n.harmFile(p), os.RemoveAll(p.Dir+".old")) })
	}
	return steps(append(all, n.restart(200, down...), n.healed, n.verify, n.healed)...)
}

// harmFile flips a bit in one of p's files, cuts it, removes it or puts its older copy back.
func (n *nemesis) harmFile(p *process) error {
	name, err := n.chooseFile(p.Dir)
	if err != nil {
		return err
	}
	path := filepath.Join(p.Dir, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	older, _ := os.ReadFile(filepath.Join(p.Dir+".old", name)) // without one, another harm is done
	// A node refuses to start on another format version, which is an identity's first line.
	spared := 0
	if strings.HasPrefix(name, "identity") {
		spared = bytes.IndexByte(content, '\n') + 1
	}
	kind := n.random.IntN(5)
	if kind == 0 || len(content) == spared {
		n.load.logf("removed: %v %s", p, name)
		return os.Remove(path)
	}
	place := spared + n.random.IntN(len(content)-spared)
	if n.random.IntN(3) == 0 { // a bad last record is the one that can pass for a torn write
		place = max(spared, len(bytes.TrimRight(content, "\x00"))-1-n.random.IntN(40))
	}
	switch {
	case kind <= 2 && older != nil && !bytes.Equal(older, content):
		n.load.logf("put back: %v %s", p, name)
		content = older
	case kind == 3:
		n.load.logf("cut: %v %s at %d of %d", p, name, place, len(content))
		content = content[:place]
	default:
		n.load.logf("flipped: %v %s at %d of %d", p, name, place, len(content))
		content[place] ^= 1 << n.random.IntN(8)
	}
	return os.WriteFile(path, content, 0o644)
}

// chooseFile draws a kind of file first, or it would nearly always be a table. The kinds that
// hold the data come up more often.
func (n *nemesis) chooseFile(dir string) (string, error) {
	byKind := map[string][]string{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		kind := strings.Trim(filepath.Base(name), "0123456789")
		switch filepath.Dir(name) {
		case "log":
			kind = filepath.Ext(name)
		case "spare":
			kind = "spare"
		}
		byKind[kind] = append(byKind[kind], name)
		return nil
	})
	if err != nil {
		return "", err
	}
	kinds := slices.Sorted(maps.Keys(byKind))
	for _, kind := range []string{".sst", ".log", ".draft", "MANIFEST-"} {
		if byKind[kind] != nil {
			kinds = append(kinds, slices.Repeat([]string{kind}, 6)...)
		}
	}
	names := byKind[kinds[n.random.IntN(len(kinds))]]
	return names[n.random.IntN(len(names))], nil
}
