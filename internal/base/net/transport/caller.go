package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Caller is who has opened a connection, and what its certificate lets it do.
// The zero value has come without TLS, and may do anything.
type Caller struct {
	// Name is the common name of its certificate.
	Name string
	// From is its address.
	From string

	checked bool
	// role holds for the whole cluster, and each grant adds to it.
	role   Role
	grants []grant
}

// grant is a role in the partitions whose names start with prefix.
type grant struct {
	role   Role
	prefix string
}

// UnitWithin is the organizational unit that gives a certificate this role in the partitions with a prefix.
// It takes the place of Unit. So a server that knows of no prefixes finds no role, and never one without its limit.
func (r Role) UnitWithin(prefix string) string { return r.Unit() + ":" + prefix }

// TakesPrefixes reports whether the role can be limited to partitions. The higher ones act on whole shards.
func (r Role) TakesPrefixes() bool { return r == Reader || r == Writer }

// Separated returns the prefix of a grant, with a slash added if it ends within a word. As bare bytes, game-a would cover game-ab.
func Separated(prefix string) string {
	if last, _ := utf8.DecodeLastRuneInString(prefix); unicode.In(last, unicode.Letter, unicode.Number, unicode.Mark) {
		return prefix + "/"
	}
	return prefix
}

// HolderOf returns the caller that shows a certificate, which must have been verified.
func HolderOf(certificate *x509.Certificate) Caller {
	c := Caller{Name: certificate.Subject.CommonName, checked: true, role: certificateRole(certificate)}
	for _, unit := range certificate.Subject.OrganizationalUnit {
		// An empty prefix is what an unset variable makes, and gives nothing.
		if name, prefix, _ := strings.Cut(unit, ":"); prefix != "" {
			for role := Reader; role.TakesPrefixes(); role++ {
				if name == role.Unit() {
					c.grants = append(c.grants, grant{role, Separated(prefix)})
				}
			}
		}
	}
	return c
}

type callerKey struct{}

// CallerOf returns the caller of the request that ctx belongs to.
func CallerOf(ctx context.Context) Caller {
	if c, checked := ctx.Value(callerKey{}).(*Caller); checked {
		return *c
	}
	if conn, ok := servedOf(ctx); ok {
		return Caller{From: conn.from}
	}
	return Caller{}
}

// Has reports whether the caller has a role in the whole cluster.
func (c *Caller) Has(need Role) bool { return !c.checked || c.role >= need }

// HasSomewhere reports whether the caller has a role in any partition.
func (c *Caller) HasSomewhere(need Role) bool {
	return c.Has(need) || slices.ContainsFunc(c.grants, func(g grant) bool { return g.role >= need })
}

// May reports whether the caller has a role in a partition. It is the one rule for all that reads or writes data: a call
// must pass it for each partition that it names, and a list leaves out those that fail. If it holds for a prefix, it holds for every name with that prefix.
func (c *Caller) May(need Role, partition string) bool {
	return c.Has(need) || slices.ContainsFunc(c.grants, func(g grant) bool { return g.role >= need && strings.HasPrefix(partition, g.prefix) })
}

// Require is May for a call. It logs a denial, and returns it in words for the caller.
func (c *Caller) Require(need Role, partition string) error {
	if c.May(need, partition) {
		return nil
	}
	return c.deny(fmt.Errorf("this needs a certificate with the role %v in the partition %.128q, and %s", need, partition, c.rights()))
}

// Prefixes returns those that the caller's certificate names.
func (c *Caller) Prefixes() (prefixes []string) {
	for _, g := range c.grants {
		prefixes = append(prefixes, g.prefix)
	}
	return prefixes
}

// Sight returns the prefixes of the partitions that the caller may read, or nil for all. The caller must have a role somewhere.
func (c *Caller) Sight() []string {
	if c.Has(Reader) {
		return nil
	}
	return c.Prefixes()
}

func (c *Caller) deny(reason error) error {
	slog.Warn("a call was denied", "certificate", c.Name, "from", c.From, "reason", reason)
	return reason
}

// rights names only a few grants, so that a denial stays short whatever the certificate holds.
func (c *Caller) rights() string {
	const few = 3
	var roles []string
	if c.role > NoRole || len(c.grants) == 0 {
		roles = append(roles, c.role.String())
	}
	for _, g := range c.grants[:min(len(c.grants), few)] {
		roles = append(roles, fmt.Sprintf("%v in the partitions that start with %.64q", g.role, g.prefix))
	}
	if len(c.grants) > few {
		roles = append(roles, fmt.Sprintf("and %d more", len(c.grants)-few))
	}
	return "yours has the role " + strings.Join(roles, ", ")
}
