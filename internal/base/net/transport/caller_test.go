package transport

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"
)

func TestWhatUnitsAllow(t *testing.T) {
	for units, roles := range map[string]map[string]Role{
		"":                                      {"a/1": NoRole},
		"catena-writer":                         {"a/1": Writer, "": Writer},
		"catena-writer:a/":                      {"a/1": Writer, "a/": Writer, "a": NoRole, "A/1": NoRole, "ab/1": NoRole, "b/a/": NoRole, "": NoRole},
		"catena-reader:a/ catena-writer:b:":     {"a/1": Reader, "b:1": Writer, "b": NoRole},
		"catena-reader catena-writer:a/":        {"a/1": Writer, "b/1": Reader},
		"catena-writer:game-a catena-reader:r1": {"game-a/1": Writer, "game-ab/1": NoRole, "game-a-2/1": NoRole, "r1/a": Reader, "r10": NoRole},
		"catena-writer:":                        {"a/1": NoRole, "": NoRole},
		"catena-writer:*":                       {"a/1": NoRole},
		"catena-admin:a/ catena-node:a/":        {"a/1": NoRole},
	} {
		c := HolderOf(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: strings.Fields(units)}})
		for partition, role := range roles {
			for need := Reader; need <= Node; need++ {
				if c.May(need, partition) != (role >= need) {
					t.Errorf("%q as %v in %q: got %t", units, need, partition, role < need)
				}
			}
		}
	}
}
