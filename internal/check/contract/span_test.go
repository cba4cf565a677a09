package contract

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
)

// In these steps @ stands for the script's partition, so that @1 is another.
func spanScript() []step {
	manyPartitions := func(n int) (list string) {
		for i := range n - 1 {
			list += fmt.Sprintf(`{"partition":"@%d","key":"fee","credit":1},`, i)
		}
		return list + `{"key":"fee","credit":1}`
	}
	part := strings.Repeat("x", catena.MaxPartSize-1)
	order := `{"id":"o","ops":[{"partition":"@1","key":"gold","add":3},{"key":"gold","spend":3},{"partition":"@2","key":"fee","credit":1},
		{"partition":"@1","key":"sword","get":true},{"partition":"@1","key":"sword","move_to":"sword","to_partition":"@"}]}`
	done := `{"outcome":"APPLIED","counters":["3","2"],"items":[{"value":"steel"}],"replay":`
	return []step{
		ops(`{"key":"gold","set_counter":5},{"partition":"@1","key":"sword","put":"steel"}`, ok),
		{"commit", order, done + `null}`},
		{"commit", order, done + `true}`},
		{"resolve", `{"id":"o"}`, done + `true}`},
		{"commit", strings.Replace(order, "@2", "@3", 1), `{"reason":"ID_REUSED"}`},
		refused(`{"key":"gold","add":1},{"partition":"@2","key":"fee","spend":2},{"key":"gold","spend":9}`, "BELOW_FLOOR", 1),
		refused(`{"key":"sword","move_to":"gold","to_partition":"@1"}`, "EXISTS", 0),
		refused(`{"partition":"@2","key":"none","move_to":"gold","to_partition":"@1"}`, "MISSING", 0),
		refused(`{"partition":"@2","key":"fee","credit":"9223372036854775807"}`, "COUNTER_OVERFLOW", 0),
		{"commit", `{"id":"free","guards":[{"key":"gold","exists":true},{"partition":"@1","key":"gold","exists":false}],"ops":[{"key":"gold","spend":9}]}`,
			`{"outcome":"CONFLICT","op":1}`},
		{"read", `{"guards":[{"partition":"@1","key":"gold","at_most":2}]}`, `{"outcome":"CONFLICT","op":0}`},
		badRequest("commit", `{"id":"free","ops":[{"partition":"","key":"gold","add":1}]}`),
		badRequest("commit", `{"id":"free","ops":[{"key":"gold","move_to":"k","to_partition":""}]}`),
		badRequest("commit", `{"id":"free","ops":[{"key":"gold","add":1,"to_partition":"@1"}]}`),
		badRequest("commit", `{"id":"free","ops":[{"partition":"@1","delete_prefix":""}]}`),
		badRequest("commit", `{"id":"free","ops":[{"key":"gold","move_to":"k","to_partition":"@1"},{"partition":"@1","key":"k","add":1}]}`),
		badRequest("commit", `{"id":"free","ops":[`+manyPartitions(catena.MaxPartitions+1)+`]}`),
		badRequest("commit", `{"id":"free","ops":[{"partition":"@1","key":"kk","put":"`+part+`"}]}`),
		badRequest("read", `{"get_in":[{"key":"gold"}]}`),
		badRequest("read", `{"scan":[{"partition":""}]}`),
		ops(`{"key":"large","put":"xx`+part+`"}`, ok),
		badRequest("commit", `{"id":"free","ops":[{"key":"large","move_to":"k","to_partition":"@1"}]}`),
		{"commit", `{"id":"free","ops":[` + manyPartitions(catena.MaxPartitions) + `]}`, `{"outcome":"APPLIED","counters":null,"replay":null}`},
		{"read", `{"get":["gold"],"get_in":[{"partition":"@2","key":"fee"},{"partition":"@","key":"sword"}],"scan":[{"partition":"@1"},{"count":true}]}`,
			`{"items":[{"counter":"2"},{"key":"fee","counter":"2"},{"value":"steel"}],
			"pages":[{"items":[{"key":"fee","counter":"1"},{"key":"gold","counter":"3"}]},{"count":"4","guard":{"partition":null}}]}`},
		ops(`{"partition":"@1","key":"k","put":"`+part+`"}`, ok),
	}
}

// A layout puts three realms into three partitions, or under three prefixes of one. Calls must not be able to tell which.
type layout struct {
	name  string
	apart bool
}

func (l layout) at(realm int, key string) (partition, fullKey string) {
	if l.apart {
		return fmt.Sprint(l.name, "/", realm), fmt.Sprint(realm, key)
	}
	return l.name + "/0", fmt.Sprint(realm, key)
}

// play makes one random run, and describes all that it saw and its result, but for the key of a failure.
func (l layout) play(t *testing.T, seed uint64) (string, *catena.Error) {
	var log strings.Builder
	note := func(key string, v catena.Value) { fmt.Fprintf(&log, "%s=%d,%q,%d ", key, v.Kind, v.Bytes, v.Counter) }
	home, _ := l.at(0, "")
	result, err := client.Update(t.Context(), home, func(run *catena.Run) error {
		log.Reset()
		random, arrived := rand.New(rand.NewPCG(seed, 0)), map[int]bool{}
		draw := func() (realm int, partition, key string) {
			realm = random.IntN(3)
			partition, key = l.at(realm, []string{"a", "ab", "b", "c"}[random.IntN(4)])
			return realm, partition, key
		}
		for range 1 + random.IntN(8) {
			realm, partition, key := draw()
			in, n := run.In(partition), random.Int64N(5)
			switch kind := random.IntN(12); {
			case kind < 2:
				v, _ := in.Get(key)
				note(key, v)
			case kind < 4:
				items, _ := []func(catena.Range, int) ([]catena.Item, error){in.Scan, in.ScanReverse}[kind-2](catena.Prefix(key[:1]), int(n))
				for _, item := range items {
					note(item.Key, item.Value)
				}
			case arrived[realm]: // no later change may name the target of a move
			case kind < 6:
				if other, to, target := draw(); !arrived[other] {
					in.MoveTo(key, to, target)
					arrived[other] = other != realm
				}
			case kind == 6:
				in.Put(key, fmt.Append(nil, seed))
			case kind == 7:
				in.DeletePrefix(key)
			case kind == 8:
				in.Spend(key, n)
			case kind == 9:
				in.SetCounter(key, n)
			default:
				in.Credit(key, n)
			}
		}
		return nil
	})
	if e, failed := errors.AsType[*catena.Error](err); failed {
		return fmt.Sprint(e.Outcome, e.Reason, e.Op), e
	}
	return fmt.Sprint(&log, result.Counters), nil
}

func TestSeveralPartitionsActAsOne(t *testing.T) {
	t.Parallel()
	apart, together := layout{newPartition(), true}, layout{newPartition(), false}
	for seed := range uint64(400) {
		got, a := apart.play(t, seed)
		want, b := together.play(t, seed)
		if got != want || strings.HasPrefix(got, "invalid") {
			t.Fatalf("run %d got\n%s\nand in one partition\n%s", seed, got, want)
		}
		// A run that was sent again gets a replay, which names no key, since it might be another run's.
		unnamed := func(e *catena.Error) bool { return e.Replay && e.Key == "" }
		if a != nil && a.Key != b.Key && !unnamed(a) && !unnamed(b) {
			t.Fatalf("run %d failed on %q, and in one partition on %q", seed, a.Key, b.Key)
		}
	}
}

func TestTradesInAllDirectionsEndAndNoReadSeesHalfOfOne(t *testing.T) {
	t.Parallel()
	realms, fees := []string{newPartition(), newPartition(), newPartition()}, newPartition()
	everything := func() *catena.Query {
		return catena.NewQuery(realms[0]).Get("gold").In(realms[1]).Get("gold").In(realms[2]).Get("gold").In(fees).Get("gold")
	}
	const traders, rounds = 12, 15
	var group sync.WaitGroup
	for trader := range traders {
		group.Go(func() {
			for round := range rounds {
				from, to := realms[trader%3], realms[(trader+1+round%2)%3]
				_, err := client.Commit(t.Context(), catena.NewTxn(from).Add("gold", -3).In(to).Add("gold", 2).In(fees).Credit("gold", 1))
				s, readErr := client.Read(t.Context(), everything())
				if err != nil || readErr != nil || s.Values[0].Counter+s.Values[1].Counter+s.Values[2].Counter+s.Values[3].Counter != 0 {
					t.Errorf("got %v, and then %+v and %v", err, s.Values, readErr)
					return
				}
			}
		})
	}
	group.Wait()
	if paid := read(t, catena.NewQuery(fees).Get("gold")).Values[0].Counter; paid != traders*rounds {
		t.Errorf("%d fees were paid", paid)
	}
}

func TestAReadOfSeveralPartitionsPagesWithinOneReply(t *testing.T) {
	t.Parallel()
	realms := []string{newPartition(), newPartition(), newPartition()}
	for _, realm := range realms {
		commit(t, catena.NewTxn(realm).Put("a", make([]byte, catena.MaxValueSize)).Put("b", make([]byte, 1<<20)))
	}
	rest, found := map[string]string{realms[0]: "", realms[1]: "", realms[2]: ""}, 0
	var guards []catena.Condition
	for reads := 0; len(rest) > 0; reads++ {
		if reads == 2*len(realms) {
			t.Fatalf("the scans do not advance from %q", rest)
		}
		q := catena.NewQuery(realms[0]).Paged().Guard(guards...)
		for realm, start := range rest {
			q.In(realm).Scan(catena.Range{Start: start}, 0)
		}
		for _, page := range read(t, q).Pages {
			guards, found = append(guards, page.Unchanged()), found+len(page.Items)
			if rest[page.Partition] = page.Next; page.Next == "" {
				delete(rest, page.Partition)
			}
		}
	}
	if found != 2*len(realms) {
		t.Errorf("the scans found %d keys", found)
	}
	_, err := client.Read(t.Context(), catena.NewQuery(realms[0]).Get("a").In(realms[1]).Get("a").In(realms[2]).Get("a"))
	expect(t, err, catena.Invalid, catena.ReasonBadRequest)
}
