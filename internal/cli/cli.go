// Package cli is the command line of the catena program.
//
// A command is a field of commands, with a Run method that may take a
// context.Context and a *Console. Results go to standard output, and all else
// to standard error. The exit code follows from the error that Run returns.
package cli

import (
	"context"
	"os/signal"
	"reflect"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

type commands struct {
	Up         upCommand         `cmd:"" group:"Servers" help:"Run a whole cluster on this machine."`
	Demo       demoCommand       `cmd:"" group:"Servers" help:"Run a whole cluster on this machine, and a few seconds of trades on it."`
	Node       nodeCommand       `cmd:"" group:"Servers" help:"Run a storage node."`
	Membership membershipCommand `cmd:"" group:"Servers" help:"Run a member of the membership service."`
	Certs      certsCommand      `cmd:"" group:"Servers" help:"Make certificates for mutual TLS."`

	Put     putCommand     `cmd:"" group:"Data" help:"Store a value."`
	Get     getCommand     `cmd:"" group:"Data" help:"Print a value."`
	Add     addCommand     `cmd:"" group:"Data" help:"Add to a counter, and print its new value."`
	Spend   spendCommand   `cmd:"" group:"Data" help:"Take an amount from a counter unless it has less, and print its new value."`
	Expire  expireCommand  `cmd:"" group:"Data" help:"Set or remove the deadline of a key."`
	Delete  deleteCommand  `cmd:"" group:"Data" help:"Delete a key, or all keys with a prefix."`
	Clear   clearCommand   `cmd:"" group:"Data" help:"Delete every key of a partition."`
	Scan    scanCommand    `cmd:"" group:"Data" help:"Print keys and their values, in order."`
	Txn     txnCommand     `cmd:"" group:"Data" help:"Commit a transaction that is given as JSON."`
	Resolve resolveCommand `cmd:"" group:"Data" help:"Print the outcome of a request ID, or cancel the ID for good."`
	Changes changesCommand `cmd:"" group:"Data" help:"Print the transactions of the change feed as JSON Lines."`

	Status            statusCommand         `cmd:"" group:"Operations" help:"Show the nodes and the shards."`
	Partitions        partitionsCommand     `cmd:"" group:"Operations" help:"List the hottest or the largest partitions."`
	ForgetIDs         forgetIDsCommand      `cmd:"" name:"forget-ids" group:"Operations" help:"Forget named request IDs of a partition. Their writes could then apply again."`
	Wait              waitCommand           `cmd:"" group:"Operations" help:"Wait until repairs and moves have ended, and any one process can be stopped."`
	Verify            verifyCommand         `cmd:"" group:"Operations" help:"Compare the replicas of each shard by checksum."`
	Freeze            freezeCommand         `cmd:"" group:"Operations" help:"Stop all writes, until a thaw. Reads and backups go on."`
	Thaw              thawCommand           `cmd:"" group:"Operations" help:"Let a frozen cluster take writes again."`
	Feed              feedCommand           `cmd:"" group:"Operations" help:"Turn the change feed on or off, or show how far back it reaches."`
	Upgrade           upgradeCommand        `cmd:"" group:"Operations" help:"End an upgrade, once every node and member runs the new program. There is no way back afterwards."`
	Reshard           reshardCommand        `cmd:"" group:"Operations" help:"Spread the partitions over N shards, while the cluster serves. Interrupt it to cancel."`
	Isolate           isolateCommand        `cmd:"" group:"Operations" help:"Give a partition a shard of its own, while the cluster serves."`
	Drain             drainCommand          `cmd:"" group:"Operations" help:"Move every replica off a node."`
	Undrain           undrainCommand        `cmd:"" group:"Operations" help:"Let a drained node take replicas again."`
	Remove            removeCommand         `cmd:"" group:"Operations" help:"Forget a node that holds no replica."`
	Destroyed         destroyedCommand      `cmd:"" group:"Operations" help:"Declare that a node's disk is gone for good, so that shards stop waiting for it."`
	Recover           recoverCommand        `cmd:"" group:"Operations" help:"Let shards stop waiting for absent nodes, which loses writes if the other folders are older copies."`
	Discard           discardCommand        `cmd:"" group:"Operations" help:"Erase the copies that a node keeps because they have writes which their chains lack."`
	AcceptLoss        acceptLossCommand     `cmd:"" group:"Operations" help:"Restart an unavailable shard from the copies that are left, which may lose writes."`
	OpenLostRanges    openLostRangesCommand `cmd:"" group:"Operations" help:"Open, with no keys, the ranges that a forced recovery has left without a shard."`
	HalfApplied       halfAppliedCommand    `cmd:"" group:"Operations" help:"Print the commits over several partitions of which a loss has left only some parts. It reads the change feed."`
	ReplaceMember     replaceMemberCommand  `cmd:"" group:"Operations" help:"Swap a lost member of the membership service for a new one."`
	RebuildMembership rebuildCommand        `cmd:"" group:"Operations" help:"Make the membership service anew from the nodes' folders, after most members or their folders are lost."`
	Retire            retireCommand         `cmd:"" group:"Operations" help:"Make a frozen cluster turn all callers away for good. No data is deleted."`

	Backup  backupCommand  `cmd:"" group:"Backups" help:"Copy the running cluster, as of one instant or without end, into a folder or a store."`
	Restore restoreCommand `cmd:"" group:"Backups" help:"Fill a new cluster from a backup or an archive."`
	Reopen  reopenCommand  `cmd:"" group:"Backups" help:"Give up the restore of a partition and open it, or list the partitions that a restore has closed."`
	Promote promoteCommand `cmd:"" group:"Backups" help:"Open a standby, with all that its archive has."`
	Export  exportCommand  `cmd:"" group:"Backups" help:"Write keys and values as JSON Lines."`
	Import  importCommand  `cmd:"" group:"Backups" help:"Store the keys and values in a file of JSON Lines."`

	Bench benchCommand `cmd:"" group:"Benchmarks" help:"Measure a cluster."`

	Version    versionCommand    `cmd:"" help:"Print the program's version."`
	Completion completionCommand `cmd:"" help:"Print the line that turns on completion in a shell."`
}

// hideServerFlags keeps --insecure, which comes with the TLS flags, out of the
// help of the commands that listen on nothing.
func hideServerFlags(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		if command, ok := node.(*kong.Node); ok && slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == "cluster" }) {
			for _, flag := range command.Flags {
				flag.Hidden = flag.Hidden || flag.Name == "insecure"
			}
		}
		return next(nil)
	})
}

func newParser(ctx context.Context, console *Console) *kong.Kong {
	return kong.Must(new(commands), append(strictValues(),
		kong.Name("catena"),
		kong.Description("Catena is a chain-replicated transactional key-value store. Start with `catena up`."),
		kong.DefaultEnvars("CATENA"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Help(printHelp),
		kong.WithHyphenPrefixedParameters(true),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeExactString)),
		kong.PostBuild(hideServerFlags),
		kong.Writers(console.Out, console.Err),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(console),
	)...)
}

// Main runs the command in args, and returns the exit code.
func Main(ctx context.Context, args []string, console *Console) int {
	console = &Console{In: console.In, Out: interruptibleWriter{ctx, console.Out}, Err: interruptibleWriter{ctx, console.Err}}
	parser := newParser(ctx, console)
	if couldAskForCompletion(args) {
		kongplete.Complete(parser)
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parse(parser, args, console)
	if err != nil {
		console.note("catena: %v\nAdd --help to see the usage.", err)
		return exitUsage
	}
	defer func() {
		if console.flush != nil {
			console.flush()
		}
	}()
	// Go would end the process at its first line after a reader has gone, whatever the command had done by then.
	signal.Ignore(syscall.SIGPIPE)
	if err := command.Run(); readerLeft(err) {
		return exitBrokenPipe
	} else if err != nil {
		console.note("catena: %v", err)
		return exitCode(err)
	}
	return 0
}
