package restore_test

import (
	"encoding/json"
	"io"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
)

func TestARestoreListsOnlyWhatItUndoesItself(t *testing.T) {
	t.Parallel()
	type step struct{ pay, to, want string }
	for name, steps := range map[string][]step{
		"again and further": {{to: "a", want: "b"}, {pay: "c", to: "a", want: "c"}, {to: "start", want: "a"}},
		"after its undoing": {{to: "start", want: "a b"}, {pay: "c", to: "b", want: "c"}, {to: "c", want: "a b"}},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			p := paidTwice(t)
			for i, step := range steps {
				if step.pay != "" {
					p.pay(step.pay)
				}
				if got := p.rewind(step.to); got != step.want {
					t.Errorf("restore %d lists %q, want %q", i, got, step.want)
				}
			}
		})
	}
}

func TestAListThatWasLostComesAgain(t *testing.T) {
	testcluster.Parallel(t)
	p := paidTwice(t)
	reader, broken := io.Pipe()
	check(t, reader.Close())
	if cli.Main(t.Context(), append(p.command("start"), "--cluster", p.Address()), &cli.Console{Out: broken, Err: io.Discard}) != 1 || p.gold("realm") != 0 {
		t.Fatal("want the realm restored, and an error for the list")
	}
	if next, asked := p.rewind("start"), p.rewind("start", "--relist"); next != "a b" || asked != next {
		t.Errorf("the next run lists %q, and one with --relist %q", next, asked)
	}
}

// payments knows the time just after each.
type payments struct {
	*site
	dir   string
	after map[string]string
}

func paidTwice(t *testing.T) *payments {
	s, dir, _ := archived(t, 1)
	p := &payments{s, dir, map[string]string{"start": s.tickInto("realm")}}
	p.pay("a")
	p.pay("b")
	return p
}

func (p *payments) pay(id string) {
	p.commit(catena.NewTxn("bank").WithID(catena.NamedID(id)).Add("gold", -1).In("realm").Add("gold", 1))
	p.gold("realm") // waits for the guest's part
	p.after[id] = p.lastChange("realm")
}

func (p *payments) command(to string) []string {
	return []string{"restore", p.dir, "--partition", "realm", "--at", p.after[to], "--split-commits"}
}

func (p *payments) rewind(to string, flags ...string) string {
	var ids []string
	for line := range strings.Lines(p.run(append(p.command(to), flags...)...)) {
		var undone struct{ ID string }
		check(p.t, json.Unmarshal([]byte(line), &undone))
		ids = append(ids, undone.ID)
	}
	return strings.Join(ids, " ")
}
