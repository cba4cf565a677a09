package transport

import (
	"context"
	"crypto/x509"
	"errors"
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

// authorize guards the paths of a port with TLS. A client's path is open to a role in any partition, so a
// handler there must ask its Caller before it shows or changes a partition, or even names one.
func authorize(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, known := Caller{checked: true}, r.TLS != nil && len(r.TLS.PeerCertificates) > 0
		if known {
			c = HolderOf(r.TLS.PeerCertificates[0])
		} else {
			w.Header().Set("Connection", "close")
		}
		c.From = r.RemoteAddr
		switch need := roleFor(r); {
		case c.HasSomewhere(need) || isProbe(r):
			h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, &c)))
		case r.TLS == nil:
			http.Error(w, plainToTLS, http.StatusBadRequest)
		case !known:
			http.Error(w, c.deny(errors.New("certificate required: only health checks need none")).Error(), http.StatusForbidden)
		default:
			err := fmt.Errorf("this needs a certificate with the role %v (OU=%s) for %.128q, and %s", need, need.Unit(), r.URL.Path, c.rights())
			http.Error(w, c.deny(err).Error(), http.StatusForbidden)
		}
	})
}
