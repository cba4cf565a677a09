package torture

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// mostCauses bounds the report. An error may name its key.
const mostCauses = 10

// failures counts the errors of the load's calls by their text.
type failures struct {
	mu     sync.Mutex
	counts map[string]int
}

func (f *failures) note(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	cause := err.Error()
	if f.counts == nil {
		f.counts = map[string]int{}
	} else if f.counts[cause] == 0 && len(f.counts) >= mostCauses {
		cause = "other errors"
	}
	f.counts[cause]++
}

func (f *failures) String() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var causes []string
	for cause, count := range f.counts {
		causes = append(causes, fmt.Sprintf("%q %d times", cause, count))
	}
	slices.Sort(causes)
	return strings.Join(causes, ", ")
}
