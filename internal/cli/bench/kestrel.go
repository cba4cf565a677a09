package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/catena"
)

// Kestrel is the shape of a game whose players also have an inventory and a
// save, and of whom few are online. Its rates are assumptions, not measurements.
type Kestrel struct {
	Inventory      int           `default:"100" help:"Inventory keys of 200 bytes for each player."`
	SaveSize       int           `default:"52000" help:"Bytes in a player's save."`
	Online         float64       `placeholder:"SHARE" help:"Share of each realm that is online (default: 0.1, an assumption, or 0.5 with --lasting-saves)."`
	GetsPerTrade   float64       `default:"2" help:"Gets of an online player's gold for each trade (an assumption)."`
	TradesPerSave  float64       `default:"30" help:"Trades for each save of an online player, or 0 for no saves (an assumption)."`
	TradesPerLogin float64       `default:"180" help:"Trades for each login, which reads a whole offline player, or 0 for no logins (an assumption)."`
	LastingSaves   bool          `help:"Let the online players of all realms save in turn, so that few saves are overwritten before their flush."`
	ItemKeys       bool          `help:"Let each trade create a key for the buyer, which must be absent, and delete an earlier one."`
	Waves          Waves         `embed:"" prefix:"wave-"`
	Age            int           `placeholder:"N" help:"Before measuring, overwrite each save until it has been overwritten N times."`
	BulkP99        time.Duration `default:"50ms" name:"bulk-p99" env:"CATENA_BULK_P99" help:"The p99 that logins and saves must keep for a rate to hold."`
	InMemory       bool          `help:"The nodes' files are in memory, so a rate holds only if it does in every 10 s."`
	MostGrowth     float64       `default:"0.1" help:"How far the databases and their compaction debt may grow and still count as level, as a share of their size."`
}

// These limits keep a player within one transaction and one page of a scan.
const (
	mostInventory = 900
	leastSaveSize = 64
	mostPerTrade  = 1e6
	mostAge       = 1000
)

// DefaultKestrel returns the workload that `catena bench kestrel` runs without flags.
func DefaultKestrel() Workload {
	return Workload{
		Population: Population{Realms: 1500, Players: 100, RealmSkew: 0.8, Via: ViaAsync}, Gets: 1,
		Kestrel: &Kestrel{
			Inventory: 100, SaveSize: 52_000, GetsPerTrade: 2, TradesPerSave: 30, TradesPerLogin: 180,
			BulkP99: 50 * time.Millisecond, MostGrowth: 0.1,
		},
	}
}

func (k *Kestrel) check(players int) error {
	err := errors.Join(
		within("--inventory", k.Inventory, 0, mostInventory), within("--save-size", k.SaveSize, leastSaveSize, catena.MaxValueSize),
		within("--online", k.Online, 0, 1), within("--gets-per-trade", k.GetsPerTrade, 0, mostPerTrade),
		checkInterval("--trades-per-save", k.TradesPerSave), checkInterval("--trades-per-login", k.TradesPerLogin),
		within("--age", k.Age, 0, mostAge), within("--bulk-p99", k.BulkP99, time.Microsecond, longestRecorded),
		within("--most-growth", k.MostGrowth, 0, math.Inf(1)), k.Waves.check(),
	)
	if online := k.online(players); err == nil && (online < 2 || online >= players) {
		return fmt.Errorf("--online %v leaves %d of a realm's %d --players online; at least two must be, and one must not", k.onlineShare(), online, players)
	}
	return err
}

// checkInterval accepts zero, which turns the calls off.
func checkInterval(flag string, trades float64) error {
	if trades == 0 {
		return nil
	}
	return within(flag, trades, 1/mostPerTrade, mostPerTrade)
}

// A save lasts if a flush comes before its player's next turn, and a node flushes after
// some 13,000 saves. So lasting saves need more players online than a tenth of a data set that fits one machine.
const (
	usualOnline   = 0.1
	lastingOnline = 0.5
)

func (k *Kestrel) onlineShare() float64 {
	if k.LastingSaves {
		return cmp.Or(k.Online, lastingOnline)
	}
	return cmp.Or(k.Online, usualOnline)
}

// online is how many of a realm's players are online.
func (k *Kestrel) online(players int) int { return int(math.Round(k.onlineShare() * float64(players))) }

// loginChoice is how many offline players a login chooses from. If saves took turns and players
// also came back in order, the saves would die in the order of their writing, and leave nothing to collect.
func (k *Kestrel) loginChoice(players int) int {
	if !k.LastingSaves {
		return 1
	}
	return max((players-k.online(players))*3/4, 1)
}

// drawKestrel chooses the player of a get, a save or a login, given a realm that is as likely as a trade's.
func (s *slot) drawKestrel(realm int) {
	w, t := s.worker, trade{realm: realm}
	online, lasting := w.picker.online, w.config.Kestrel.LastingSaves
	switch {
	case s.kind == kindLogin:
		if lasting {
			// All realms have equally many saves, so their visits are equally long.
			t.realm = w.random.IntN(w.config.Realms)
		}
		t.buyer, s.login = online.startLogin(t.realm, w.random)
	case s.kind.isSave() && lasting:
		t.realm, t.buyer = online.nextAutosave()
	default:
		t.buyer = online.player(realm, w.picker.player(w.random))
		w.witness.expect(realm, t.buyer)
	}
	s.trade = t
}

// addShares gives the other kinds their weights beside trades of weight 1.
func (k *Kestrel) addShares(shares []float64) {
	shares[kindRead] = k.GetsPerTrade
	if k.TradesPerSave > 0 {
		shares[kindSave] = 1 / k.TradesPerSave
	}
	if k.TradesPerLogin > 0 {
		shares[kindLogin] = 1 / k.TradesPerLogin
	}
}

// sendKestrel starts a get, a save or a login.
func (s *slot) sendKestrel() error {
	w, realm, player := s.worker, s.trade.realm, s.trade.buyer
	switch s.kind {
	case kindSave, kindWave:
		if s.stamp = w.witness.nextStamp(realm, player); s.kind == kindWave {
			s.stamp |= mixedSize
		}
		w.save = w.content.appendSave(w.save[:0], realm, player, s.stamp)
		return s.sendTxn(w.txn.Reset(w.Partition(realm)).Put(w.world.key(player, saveField), w.save))
	case kindLogin:
		s.floors = w.witness.floors(realm, player)
		return s.sendQuery(w.query.Reset(w.Partition(realm)).Scan(w.world.inventory(player), 0), s.onSnapshot)
	default:
		s.floors[goldField] = w.witness.floor(realm, player, goldField)
		return s.sendQuery(w.query.Reset(w.Partition(realm)).Get(w.world.key(player, goldField)), s.onGold)
	}
}

// gotGold leaves the check of a get to the worker, which has many to make at once.
func (w *worker) gotGold(s *slot, snapshot catena.Snapshot, err error) {
	e := ending{err: err}
	if err == nil {
		gold := &snapshot.Values[0]
		e.found, e.version, e.counters[0] = gold.Kind, gold.Version, gold.Counter
	}
	w.handBack(s, &e)
}

func (s *slot) checkGold() error {
	gold := catena.Value{Kind: s.found, Version: s.version, Counter: s.counters[0]}
	return s.worker.witness.read(s.trade.realm, s.trade.buyer, goldField, &gold, &s.floors)
}

func (s *slot) checkLogin(snapshot *catena.Snapshot) error {
	w, realm, player := s.worker, s.trade.realm, s.trade.buyer
	found := snapshot.Pages[0].Items
	if w.config.Kestrel.ItemKeys {
		found = slices.DeleteFunc(slices.Clone(found), func(item catena.Item) bool {
			_, _, ok := w.world.parseItemKey(&item)
			return ok
		})
	}
	if len(found) != len(w.world.sorted) {
		return fmt.Errorf("a login of player %d found %d keys instead of %d", player, len(found), len(w.world.sorted))
	}
	for i, field := range w.world.sorted {
		if !w.world.isKey(found[i].Key, player, field) {
			return fmt.Errorf("a login found the key %q in the place of %s", found[i].Key, w.world.key(player, field))
		}
		if err := w.witness.read(realm, player, field, &found[i].Value, &s.floors); err != nil {
			return err
		}
	}
	return nil
}

// expectKestrel prefetches what the witness knows of the call's players.
func (s *slot) expectKestrel() {
	witness, t := s.worker.witness, &s.trade
	if s.kind.isNewTrade() {
		witness.expect(t.realm, t.buyer, t.item, receiptField)
		witness.expect(t.sellersRealm(), t.seller, t.item)
	} else {
		witness.expect(t.realm, t.buyer)
	}
}

// concludeKestrel tells the witness of a get or a write that has ended, or brings a player online.
func (s *slot) concludeKestrel(outcome catena.Outcome) error {
	w := s.worker
	switch {
	case s.kind == kindRead && s.err == nil:
		return s.checkGold()
	case s.kind == kindLogin:
		w.picker.online.finishLogin(s.trade.realm, s.login)
	case s.kind.isSave():
		return w.witness.saved(s.trade.realm, s.trade.buyer, s.stamp, s.version, s.err)
	case s.kind.isNewTrade() && outcome == catena.Applied:
		return w.witness.traded(&s.trade, s.version, s.counters[:s.count])
	}
	return nil
}
