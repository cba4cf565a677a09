package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
)

// Role is what a certificate's holder may do. Each role includes the lower ones.
type Role int

// The roles.
const (
	NoRole Role = iota
	Reader
	Writer
	Admin
	Node
)

var roleNames = []string{"none", "reader", "writer", "admin", "node"}

func (r Role) String() string { return roleNames[r] }

// UnmarshalText reads a role's name.
func (r *Role) UnmarshalText(text []byte) error {
	i := slices.Index(roleNames, string(text))
	if i <= 0 {
		return fmt.Errorf("%q is not a role; the roles are %s", text, strings.Join(roleNames[1:], ", "))
	}
	*r = Role(i)
	return nil
}

// Unit is the organizational unit (OU) that gives a certificate this role.
func (r Role) Unit() string { return "catena-" + r.String() }

func certificateRole(c *x509.Certificate) Role {
	for r := Node; r > NoRole; r-- {
		if slices.Contains(c.Subject.OrganizationalUnit, r.Unit()) {
			return r
		}
	}
	return NoRole
}

type roleKey struct{}

// Require returns an error unless the request that ctx belongs to came with at
// least this role. A request that did not pass through a port with TLS may do anything.
func Require(ctx context.Context, need Role) error {
	if have, checked := ctx.Value(roleKey{}).(Role); checked && have < need {
		return fmt.Errorf("this needs a certificate with the role %v (OU=%s), and yours has the role %v", need, need.Unit(), have)
	}
	return nil
}

// roleFor returns the least role for a request's path. It judges the path both
// as sent and cleaned, since a router may read "..%2F" either way.
func roleFor(r *http.Request) Role {
	need := Reader
	for _, p := range []string{r.URL.Path, path.Clean(r.URL.Path)} {
		switch first, _, _ := strings.Cut(strings.TrimPrefix(p, "/"), "/"); first {
		case "internal":
			need = Node
		case "admin", "debug":
			need = max(need, Admin)
		}
	}
	return need
}

// authorize guards the paths that are not for clients. Handlers that write
// must ask for Writer themselves, since one stream can carry reads and writes.
func authorize(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		have := NoRole
		if r.TLS != nil && len(r.TLS.PeerCertificates) > 0 {
			have = certificateRole(r.TLS.PeerCertificates[0])
		}
		ctx := context.WithValue(r.Context(), roleKey{}, have)
		if err := Require(ctx, roleFor(r)); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	})
}
