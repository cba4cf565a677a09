package certs

import (
	"errors"
	"io/fs"
	"time"

	"example.com/catena/internal/base/net/transport"
)

// AuthorityName names the CA's files in a folder.
const AuthorityName = "ca"

const localLifetime = 10 * 365 * 24 * time.Hour

// Local is a folder with a CA and a certificate named after each role, for a
// cluster on loopback.
type Local string

// Make writes the files that are missing.
func (dir Local) Make() error {
	files, until := Named(string(dir), AuthorityName), time.Now().Add(localLifetime)
	authority, err := NewAuthority(files, until)
	if errors.Is(err, fs.ErrExist) {
		authority, err = LoadAuthority(files)
	}
	if err != nil {
		return err
	}
	for role := transport.Reader; role <= transport.Node; role++ {
		r := Request{Name: role.String(), Role: role, Until: until}
		if role == transport.Node {
			r.Hosts = []string{"127.0.0.1"}
		}
		if _, err := authority.Issue(Named(string(dir), r.Name), r); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Network returns the way to connect with a role. For an empty Local it is plain TCP.
func (dir Local) Network(role transport.Role) *transport.Network {
	if dir == "" {
		return new(transport.Network)
	}
	own := Named(string(dir), role.String())
	return &transport.Network{CA: Named(string(dir), AuthorityName).Cert, Cert: own.Cert, Key: own.Key}
}

// Flags returns Network as flags of the catena program.
func (dir Local) Flags(role transport.Role) []string {
	if dir == "" {
		return nil
	}
	n := dir.Network(role)
	return []string{"--tls-ca", n.CA, "--tls-cert", n.Cert, "--tls-key", n.Key}
}
