package testcluster

import (
	"strings"
	"sync"
	"testing"
)

// marks is a set of running tests, in which a subtest counts with its parents.
type marks struct{ names sync.Map }

func (m *marks) add(t testing.TB) {
	m.names.Store(t.Name(), true)
	t.Cleanup(func() { m.names.Delete(t.Name()) })
}

func (m *marks) has(t testing.TB) bool {
	for name := t.Name(); ; {
		if _, marked := m.names.Load(name); marked {
			return true
		}
		slash := strings.LastIndexByte(name, '/')
		if slash < 0 {
			return false
		}
		name = name[:slash]
	}
}
