package fair

import "testing"

// A hot partition's backlog fills and drains many times a second, with items of about a call's size.
func BenchmarkOneKeyFillsAndDrains(b *testing.B) {
	const calls = 4096
	var q Queue[[160]byte]
	b.ReportAllocs()
	for i := range b.N {
		q.Oldest(1)
		if q.Push(Item[[160]byte]{Key: 1, Size: 1}); i%calls == 0 {
			for q.Len() > 0 {
				q.Pop(nil)
			}
		}
	}
}
