package promises

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// mountDisks gives each node a file system of so many MiB. The function that it returns removes
// them, and can first copy what they hold into the run's folder.
func (c *cluster) mountDisks(size int) (unmount func(keep bool) error, err error) {
	var mounted []*process
	unmount = func(keep bool) (err error) {
		for _, p := range mounted {
			if keep {
				err = errors.Join(err, os.CopyFS(p.disk()+"-kept", os.DirFS(p.Dir)))
			}
			err = errors.Join(err, system("umount", p.disk()))
		}
		return err
	}
	for _, p := range c.nodes {
		if err := os.Mkdir(p.disk(), 0o755); err != nil {
			return unmount, err
		}
		if err := system("mount", "-t", "tmpfs", "-o", fmt.Sprintf("size=%dm", size), "tmpfs", p.disk()); err != nil {
			return unmount, fmt.Errorf("--disk needs the right to mount, which `unshare -Urm` gives: %w", err)
		}
		mounted = append(mounted, p)
		data := filepath.Join(p.disk(), "data")
		if err := errors.Join(os.Mkdir(data, 0o755), os.Symlink(filepath.Join(filepath.Base(p.disk()), "data"), p.Dir)); err != nil {
			return unmount, err
		}
	}
	return unmount, nil
}

func (p *process) disk() string { return p.Dir + ".disk" }

func (p *process) clutter() string { return filepath.Join(p.disk(), "clutter") }

func system(program string, args ...string) error {
	output, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// clutterDisks takes all free space of the nodes' disks, as another program would.
func clutterDisks(nodes ...*process) step {
	return func() error {
		block := make([]byte, mebibyte)
		for _, p := range nodes {
			file, err := os.OpenFile(p.clutter(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
			if err != nil {
				return err
			}
			for err == nil {
				_, err = file.Write(block)
			}
			if errors.Is(err, syscall.ENOSPC) {
				err = nil
			}
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
		}
		return nil
	}
}

func clearDisks(nodes ...*process) step {
	return func() (err error) {
		for _, p := range nodes {
			err = errors.Join(err, os.Remove(p.clutter()))
		}
		return err
	}
}
