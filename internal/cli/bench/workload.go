package bench

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// Via is the way that calls reach the cluster.
type Via string

// The ways. Those that block have one goroutine for each call in flight.
const (
	ViaAsync    Via = "async"
	ViaBlocking Via = "blocking"
	ViaUpdate   Via = "update"
	ViaGRPC     Via = "grpc"
	ViaJSON     Via = "json"
	// These send many calls in a message: the first two over gRPC.
	ViaStream    Via = "stream"
	ViaBatch     Via = "batch"
	ViaJSONBatch Via = "json-batch"
)

func (v Via) batches() bool     { return v == ViaStream || v == ViaBatch || v == ViaJSONBatch }
func (v Via) blocks() bool      { return v != ViaAsync && !v.batches() }
func (v Via) usesGateway() bool { return v == ViaGRPC || v == ViaJSON || v.batches() }

// Workload says what to ask of the cluster.
type Workload struct {
	Population
	Trades
	Mix
	// Gets is the number of keys in each read.
	Gets int
	// Kestrel, if set, replaces Mix, and makes every rate that of the trades alone.
	Kestrel *Kestrel
}

// Population is who calls, and how.
type Population struct {
	Realms       int           `default:"${realms=1000}" help:"Number of realms. Each is a partition."`
	Players      int           `default:"${players=1000}" help:"Players in each realm."`
	RealmSkew    float64       `default:"${realm_skew=0}" help:"Zipf exponent for choosing a realm. 0 is uniform."`
	PlayerSkew   float64       `default:"${player_skew=0.99}" help:"Zipf exponent for choosing a player in a realm."`
	HotSpot      float64       `placeholder:"SHARE" help:"Share of the calls that go to one realm, which keeps changing."`
	HotSpotEvery time.Duration `default:"5s" help:"How often the hot spot moves."`
	Via          Via           `default:"async" enum:"async,blocking,update,grpc,json,stream,batch,json-batch" help:"How to call: ${enum}."`
	Batch        int           `placeholder:"N" help:"With --via stream, batch or json-batch, the most calls in one message (default: 1000). A message never waits to fill."`
	InFlight     int           `placeholder:"N" help:"Most calls in progress. With --via blocking, update, grpc or json, the number of callers (default: 65536 at the peak, or 256 callers and at least one for each client)."`
	Dataset      string        `placeholder:"NAME" help:"Load the players under this name, or carry on with them if an earlier benchmark has."`
}

// Trades are the variations on the reference trade.
type Trades struct {
	HotKey   bool          `help:"Use one realm, and make one player a party to every trade."`
	Refusals float64       `placeholder:"SHARE" help:"Share of the trades that the buyer cannot pay for."`
	Retries  float64       `placeholder:"SHARE" help:"Share of the trades that repeat an earlier one, with its ID."`
	NamedIDs bool          `name:"named-ids" help:"Use IDs of the caller's choice, which the cluster remembers for good."`
	Cross    float64       `placeholder:"SHARE" help:"Share of the trades whose seller is in another realm."`
	House    House         `enum:"none,auction,fees" default:"none" help:"Let every trade pay 1 gold into one more partition: as the trade's home (auction), or by a credit (fees)."`
	CrossP99 time.Duration `default:"25ms" name:"cross-p99" env:"CATENA_CROSS_P99" help:"The p99 that trades over several partitions must keep for a rate to hold."`
}

// Mix holds the share of all calls for each kind but trades, which get the rest.
type Mix struct {
	Reads   float64 `default:"0.6" help:"Share of the calls that get a player's gold."`
	Scans   float64 `default:"0.067" help:"Share of the calls that scan a player's inventory."`
	Saves   float64 `default:"0.003" help:"Share of the calls that store a saved game of 1 KiB to 1 MiB."`
	Deletes float64 `default:"0.003" help:"Share of the calls that delete a saved game."`
}

// Reference returns the reference trade.
func Reference() Workload {
	return Workload{Population: Population{Realms: 1000, Players: 1000, PlayerSkew: 0.99, Via: ViaAsync}}
}

func (m *Mix) total() float64 { return m.Reads + m.Scans + m.Saves + m.Deletes }

// Limits that keep the tables of key names and the ledger within reason.
const (
	mostPlayersInRealm = 1_000_000
	mostPlayers        = 1_000_000_000
	mostInFlight       = 1 << 20
	mostBatch          = 1000
	mostGets           = 1000
	mostSkew           = 4
)

// Check names each flag that is out of range.
func (w *Workload) Check() error {
	err := errors.Join(
		within("--realms", w.Realms, 1, mostPlayers/max(w.Players, 1)), within("--players", w.Players, 2, mostPlayersInRealm),
		within("--realm-skew", w.RealmSkew, 0, mostSkew), within("--player-skew", w.PlayerSkew, 0, mostSkew),
		within("--in-flight", w.InFlight, 0, mostInFlight), within("--hot-spot", w.HotSpot, 0, 1), within("--batch", w.Batch, 0, mostBatch),
		within("--refusals", w.Refusals, 0, 1), within("--retries", w.Retries, 0, 0.99), within("--cross", w.Cross, 0, 1),
		within("--cross-p99", w.CrossP99, 0, longestRecorded),
		within("--reads", w.Reads, 0, 1), within("--scans", w.Scans, 0, 1),
		within("--saves", w.Saves, 0, 1), within("--deletes", w.Deletes, 0, 1),
	)
	if w.Kestrel != nil {
		err = errors.Join(err, w.Kestrel.check(w.Players))
	}
	switch {
	case err != nil:
		return err
	case w.total() > 1:
		return fmt.Errorf("--reads, --scans, --saves and --deletes add up to %.3g, which is more than 1", w.total())
	case w.Cross > 0 && (w.Realms < 2 || w.HotKey):
		return errors.New("--cross needs at least two realms")
	case w.HotSpot > 0 && w.HotSpotEvery <= 0:
		return fmt.Errorf("--hot-spot-every is %v; it must be positive", w.HotSpotEvery)
	case !datasetName.MatchString(w.Dataset):
		return fmt.Errorf("--dataset is %q; it must be at most 64 letters, digits, dots, hyphens and underscores", w.Dataset)
	case (w.total() > 0 || w.Kestrel != nil) && w.Via != ViaAsync && w.Via != ViaBlocking:
		return fmt.Errorf("--via %s runs only trades", w.Via)
	case w.Batch != 0 && !w.Via.batches():
		return fmt.Errorf("--batch has no effect with --via %s", w.Via)
	case w.Reads > 0:
		return within("--gets", w.Gets, 1, mostGets)
	}
	return nil
}

var datasetName = regexp.MustCompile(`^[\w.-]{0,64}$`)

// waves returns nil if there are none.
func (w *Workload) waves() *Waves {
	if w.Kestrel == nil || w.Kestrel.Waves.Every == 0 {
		return nil
	}
	return &w.Kestrel.Waves
}

// shape describes the data that the workload needs.
func (w *Workload) shape() string {
	shape := fmt.Sprintf("--realms %d --players %d", w.Realms, w.Players)
	if w.Kestrel != nil {
		shape += fmt.Sprintf(" --inventory %d --save-size %d", w.Kestrel.Inventory, w.Kestrel.SaveSize)
		if w.Kestrel.ItemKeys {
			shape += " --item-keys"
		}
	}
	return shape
}

func within[T cmp.Ordered](flag string, value, least, most T) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v; it must be from %v to %v", flag, value, least, most)
}

// kind is a class of calls that is reported apart.
type kind int

const (
	kindTrade kind = iota
	// kindCross is a trade over several partitions.
	kindCross
	kindRetry
	kindRead
	kindScan
	kindSave
	kindDelete
	kindLogin
	// kindWave is a save of a wave.
	kindWave
	kinds
)

func (k kind) isNewTrade() bool { return k == kindTrade || k == kindCross }
func (k kind) isTrade() bool    { return k.isNewTrade() || k == kindRetry }
func (k kind) isSave() bool     { return k == kindSave || k == kindWave }

var kindNames = [kinds]string{"trade", "cross", "retry", "read", "scan", "save", "delete", "login", "wave"}

// shares returns how often each kind is drawn.
func (w *Workload) shares() []float64 {
	trades := 1 - w.total()
	shares := [kinds]float64{
		kindTrade: trades * (1 - w.Retries), kindRetry: trades * w.Retries,
		kindRead: w.Reads, kindScan: w.Scans, kindSave: w.Saves, kindDelete: w.Deletes,
	}
	if w.Kestrel != nil {
		w.Kestrel.addShares(shares[:])
	}
	return shares[:]
}

// callsPerUnit is how many calls are offered for each one that a rate counts.
func (w *Workload) callsPerUnit() (calls float64) {
	if w.Kestrel == nil {
		return 1
	}
	for _, share := range w.shares() {
		calls += share
	}
	return calls
}
