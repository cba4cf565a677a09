package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
)

type certsCommand struct {
	CA    caCommand    `cmd:"" name:"ca" help:"Make a certificate authority: ca.crt and ca.key."`
	Issue issueCommand `cmd:"" help:"Make a certificate with a role: NAME.crt and NAME.key."`
}

// certsFlags never come from the environment, where CATENA_DIR is a data folder.
type certsFlags struct {
	Dir string `env:"-" default:"certs" type:"path" help:"The folder for the files."`
}

func daysFromNow(days int) (time.Time, error) {
	if days < 1 || days > 36500 {
		return time.Time{}, usage(fmt.Errorf("--days is %d; it must be from 1 to 36500", days))
	}
	return time.Now().AddDate(0, 0, days), nil
}

func announce(console *Console, f certs.Files, until time.Time) {
	console.confirm("%s is valid until %s; keep %s secret", f.Cert, until.UTC().Format(time.DateOnly), f.Key)
}

type caCommand struct {
	certsFlags `embed:""`
	Days       int `env:"-" default:"3650" help:"How long the CA is valid."`
}

func (c *caCommand) Run(console *Console) error {
	until, err := daysFromNow(c.Days)
	if err != nil {
		return err
	}
	files := certs.Named(c.Dir, certs.AuthorityName)
	if _, err := certs.NewAuthority(files, until); err != nil {
		return err
	}
	announce(console, files, until)
	return nil
}

type issueCommand struct {
	Name       string         `arg:"" help:"Who the certificate is for, which also names its files."`
	Role       transport.Role `env:"-" required:"" placeholder:"ROLE" help:"reader, writer, admin, or node for a storage node or a member of the membership service."`
	Partitions []string       `env:"-" placeholder:"PREFIX" help:"For a reader or a writer: only the partitions whose names start with one of these. Each ends with a separator, as in game-a/."`
	Hosts      []string       `env:"-" placeholder:"HOST" help:"For the role node: the names and IP addresses at which others reach it."`
	Days       int            `env:"-" default:"365" help:"How long the certificate is valid."`
	Renew      bool           `env:"-" help:"Replace an existing certificate, and keep its key."`

	certsFlags `embed:""`
	CACert     string `env:"-" name:"ca-cert" and:"ca" type:"path" placeholder:"FILE" help:"The CA to sign with (default: ca.crt in --dir)."`
	CAKey      string `env:"-" name:"ca-key" and:"ca" type:"path" placeholder:"FILE" help:"Its private key (default: ca.key in --dir)."`
}

// Validate keeps an unset variable from making a certificate for all partitions.
func (c *issueCommand) Validate(command *kong.Context) error {
	given := slices.ContainsFunc(command.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "partitions" })
	if given && len(c.Partitions) == 0 {
		return errors.New("--partitions is empty")
	}
	return nil
}

func (c *issueCommand) Run(console *Console) error {
	if c.Name != filepath.Base(c.Name) {
		return usage(fmt.Errorf("%q cannot name a file; choose the folder with --dir", c.Name))
	}
	until, err := daysFromNow(c.Days)
	if err != nil {
		return err
	}
	authority, err := certs.LoadAuthority(cmp.Or(certs.Files{Cert: c.CACert, Key: c.CAKey}, certs.Named(c.Dir, certs.AuthorityName)))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w\nMake a CA with `catena certs ca`, or name yours with --ca-cert and --ca-key", err)
	} else if err != nil {
		return err
	}
	files, write := certs.Named(c.Dir, c.Name), authority.Issue
	if c.Renew {
		write = authority.Renew
	}
	until, err = write(files, certs.Request{Name: c.Name, Role: c.Role, Prefixes: c.Partitions, Hosts: c.Hosts, Until: until})
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w\nAdd --renew to replace the certificate and keep its key", err)
	} else if err != nil {
		return err
	}
	announce(console, files, until)
	return nil
}
