package restore_test

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
)

func TestAnIDThatARestoreHasBroughtBackGoesWithItsKeys(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	named := func(id string) *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID(id)).Add("gold", 1) }
	rewind := func(to string) { s.run("restore", dir, "--partition", "realm", "--at", to, "--split-commits") }
	unpaid := s.tickInto("realm")
	s.commit(named("payment"))
	paid := s.lastChange("realm")
	rewind(unpaid)
	undone := s.lastChange("realm")

	trade := named("trade")
	trade.In("other").Credit("gold", 1)
	s.commit(trade)
	_, _ = s.client.Resolve(t.Context(), "realm", catena.NamedID("cancelled"))
	// Each of these writes IDs that came after undone: the payment's again, and those that must stay.
	traded := s.lastChange("realm")
	rewind(traded)
	rewind(paid)
	rewind(undone)
	if s.gold("realm") != 0 || s.commit(named("payment")).Replay || !s.commit(trade).Replay || s.gold("realm") != 1 || s.gold("other") != 1 {
		t.Errorf("the realm has %d gold and the other %d; want one payment, and the trade only there", s.gold("realm"), s.gold("other"))
	}
	if _, err := s.client.Commit(t.Context(), named("cancelled")); !errors.Is(err, catena.ErrRefused) {
		t.Errorf("a cancelled ID gave %v", err)
	}
}

func TestAnIDThatMustStayIsNotReplacedByAnEarlierUseOfItsName(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	named := func(id string) *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID(id)) }
	for _, id := range []string{"gift", "order", "payment"} {
		s.commit(named(id).Add("earlier", 1))
	}
	at := s.lastChange("realm")
	s.run("forget-ids", "realm", "--all")
	gift := func() *catena.Txn { return named("gift").Add("gold", -10).In("guest").Credit("gold", 10) }
	s.commit(gift())
	s.commit(named("payment").Add("gold", 1))
	refused := func() {
		t.Helper()
		if _, err := s.client.Commit(t.Context(), named("order").Spend("gems", 1)); !errors.Is(err, catena.ErrRefused) {
			t.Errorf("the order gave %v", err)
		}
	}
	refused()
	s.run("restore", dir, "--partition", "realm", "--at", at, "--split-commits")
	if !s.commit(gift()).Replay || s.commit(named("payment").Add("gold", 1)).Replay || s.gold("guest") != 10 || s.gold("realm") != 1 {
		t.Errorf("the guest has %d gold and the realm %d; want one gift and one payment", s.gold("guest"), s.gold("realm"))
	}
	s.commit(catena.NewTxn("realm").Add("gems", 1))
	refused()
}

func TestARestoreSplitsNoCommitUnasked(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	to := func(at string, flags ...string) []string {
		return append([]string{"restore", dir, "--partition", "realm", "--at", at}, flags...)
	}
	checked := func(at string) *strings.Builder {
		notes := new(strings.Builder)
		cli.Main(t.Context(), to(at, "--check-only"), &cli.Console{Out: notes, Err: notes})
		return notes
	}
	const refusal = `1 commits with "guest"`
	before := s.paid("realm")
	if notes := checked(before); !strings.Contains(notes.String(), "checked the partition") {
		t.Errorf("the check says %q", notes)
	}
	// The gift comes after every check but the one under the lock.
	restore := s.restoreUpTo(takes, to(before)[1:]...)
	s.commit(catena.NewTxn("realm").Add("gold", -2).In("guest").Credit("gold", 2))
	restore.deliver()
	if restore.failsWith(t, refusal, "open, and as it was"); s.gold("realm") != 0 {
		t.Fatal("the gold that was given away is back")
	}
	if notes := checked(before); !strings.Contains(notes.String(), refusal) {
		t.Errorf("the check says %q", notes)
	}
	after := s.tickInto("realm")
	s.run(to(before, "--split-commits")...)
	s.run(to(before)...)
	s.refuses("1 commits may be half applied", "half-applied", "--since", before)
	s.refuses(refusal, to(after)...)
	s.run(to(after, "--split-commits")...)
	// The feed may be too young for the command to vouch for all of that time.
	var notes strings.Builder
	if parts, _ := s.command("", &notes, "half-applied", "--since", before); parts != "" || !regexp.MustCompile("all (its|their) parts").MatchString(notes.String()) {
		t.Errorf("the gift is whole again, and half-applied says %s%s", parts, &notes)
	}
}

func TestHalfAppliedNamesWhatTheEndOfATornRestoreHasSplit(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	give := func() { s.commit(catena.NewTxn("realm").Add("gold", -1).In("guest").Credit("gold", 1)) }
	first := s.paid("realm")
	give()
	rewind := []string{dir, "--partition", "realm", "--at", s.paid("realm")}
	give()
	tear := func() {
		torn := s.restoreUpTo(fills, append(rewind, "--split-commits")...)
		torn.interrupt()
		torn.failsWith(t, "stays closed")
	}
	tear()
	s.refuses("could then exist twice", append([]string{"restore", "--as", "realm"}, rewind...)...)
	s.run(append([]string{"restore", "--as", "realm", "--split-commits"}, rewind...)...)
	give()
	s.refuses("1 commits may be half applied", "half-applied", "--since", first)
	tear()
	s.run("reopen", "realm", "--empty")
	give()
	s.refuses("3 commits may be half applied", "half-applied", "--since", first)
}

func TestTheIDOfACommitThatIsInForceReplaysAfterARestore(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	pay := func() *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID("pay")).Add("gold", 1) }
	buy := func() *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID("buy")).Spend("gold", 1) }
	s.commit(pay())
	paid, export := s.lastChange("realm"), filepath.Join(t.TempDir(), "export")
	s.commit(buy())
	bought := s.lastChange("realm")
	s.run("export", export, "--ids")
	s.run("forget-ids", "realm", "--prefix", "pay")
	s.run("import", export)

	s.run("restore", dir, "--partition", "realm", "--at", paid)
	if !s.commit(pay()).Replay {
		t.Error("the restore has dropped an ID that was forgotten and imported again")
	}
	s.commit(catena.NewTxn("realm").SetCounter("gold", 0))
	if _, err := s.client.Commit(t.Context(), buy()); !errors.Is(err, catena.ErrRefused) {
		t.Fatalf("the undone purchase gave %v", err)
	}
	s.run("restore", dir, "--partition", "realm", "--at", bought)
	if result, err := s.client.Commit(t.Context(), buy()); err != nil || !result.Replay {
		t.Errorf("the purchase that is back gave %+v and %v", result, err)
	}
}
