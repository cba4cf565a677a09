package target

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// Folder is a target on this machine.
type Folder string

func (f Folder) String() string { return strings.TrimSuffix(string(f), "/") }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Sub implements Target.
func (f Folder) Sub(name string) Target { return Folder(f.path(name)) }

// Open implements Target.
func (f Folder) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return f.open(ctx, name, func(file *os.File) io.Reader { return file })
}

// OpenPart implements Target.
func (f Folder) OpenPart(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	return f.open(ctx, name, func(file *os.File) io.Reader { return io.NewSectionReader(file, offset, size) })
}

func (f Folder) open(ctx context.Context, name string, part func(*os.File) io.Reader) (io.ReadCloser, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	return openFile{part(file), file, context.AfterFunc(ctx, func() { _ = file.Close() })}, nil
}

type openFile struct {
	io.Reader
	file *os.File
	stop func() bool
}

func (o openFile) Close() error {
	o.stop()
	return o.file.Close()
}

// Put implements Target.
func (f Folder) Put(_ context.Context, name string, content []byte) error {
	return f.write(name, content, os.Rename)
}

// Create implements Target.
func (f Folder) Create(_ context.Context, name string, content []byte) error {
	if err := durable.MakeDir(vfs.Default, filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return f.write(name, content, PlaceNew)
}

// PlaceNew gives a temporary file its name, and fails with fs.ErrExist if that is taken. The caller then removes the temporary name.
func PlaceNew(temporary, path string) error {
	err := os.Link(temporary, path)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// Without hard links, an empty file holds the name for a moment.
	holder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(holder.Close(), os.Rename(temporary, path))
}

// write leaves a file whose name begins with the given one, if the process dies.
func (f Folder) write(name string, content []byte, place func(temporary, path string) error) error {
	path := f.path(name)
	file, err := os.OpenFile(path+"."+rand.Text()+durable.TempSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = place(file.Name(), path)
	}
	if _ = os.Remove(file.Name()); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

// Delete implements Target.
func (f Folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List implements Target.
func (f Folder) List(context.Context) (map[string]int64, error) {
	entries, err := os.ReadDir(string(f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		switch info, err := entry.Info(); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case info.IsDir():
			sizes[entry.Name()+"/"] = 0
		default:
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, nil
}
