// Package launch runs a whole cluster on one machine, as `catena up` does.
//
// Each member and node is a process of its own, started with the flags that a
// real deployment uses. A folder's settings fix every name, port and path, so
// the same folder always gives the same command lines. No child outlives its
// launcher.
package launch

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/base/text/shell"
)

// Members is the size of the membership service.
const Members = 3

// Plan turns settings into command lines.
type Plan struct {
	Settings
	// Binary is the path of the catena program.
	Binary string
	// Dir is the cluster's folder, as an absolute path.
	Dir string
	// NodeMemory is each node's budget.
	NodeMemory bytesize.Size
	// NodeCores is how many cores each node uses at once, or zero for the node's default.
	NodeCores int
	// Certs, if set, turns mutual TLS on.
	Certs certs.Local
}

// Command is how to start one process.
type Command struct {
	Name    string
	Address string
	// Rack is empty for a member of the membership service.
	Rack string
	// Dir is the data folder, and Log the file that takes the output.
	Dir, Log string
	// Args starts with the program.
	Args []string
	// Env holds NAME=VALUE pairs to add to the launcher's own environment.
	Env []string
}

// NodeCommands lists the storage nodes, from the first port upwards. Racks are
// dealt out in turn.
func (p *Plan) NodeCommands() []Command {
	commands := make([]Command, p.Nodes)
	for i := range commands {
		commands[i] = p.NodeCommand(i, p.Port+i)
	}
	return commands
}

// NodeCommand describes the node with index i. Each node is a host of its own,
// so that placement treats it as it would a machine.
func (p *Plan) NodeCommand(i, port int) Command {
	c := p.command("node", fmt.Sprintf("node%d", i+1), port)
	c.Rack = fmt.Sprintf("rack%d", i%p.Racks+1)
	c.Args = append(c.Args, "--membership", p.memberList(), "--rack", c.Rack, "--host", c.Name, "--memory", p.NodeMemory.String())
	if p.NodeCores > 0 {
		c.Args = append(c.Args, "--cores", strconv.Itoa(p.NodeCores))
	}
	return c
}

// MemberCommands lists the membership service, on the ports after the nodes'.
func (p *Plan) MemberCommands() []Command {
	commands := make([]Command, Members)
	for i := range commands {
		c := p.command("membership", fmt.Sprintf("membership%d", i+1), p.Port+p.Nodes+i)
		c.Args = append(c.Args, "--peers", p.memberList(), "--nodes", strconv.Itoa(p.Nodes),
			"--shards", strconv.Itoa(p.Shards), "--replicas", strconv.Itoa(p.Replicas),
			"--min-copies", strconv.Itoa(p.MinCopies), "--id-window", p.IDWindow.String())
		if p.AwaitRestore {
			c.Args = append(c.Args, "--await-restore")
		}
		commands[i] = c
	}
	return commands
}

func (p *Plan) command(subcommand, name string, port int) Command {
	c := Command{Name: name, Address: Loopback(port), Dir: filepath.Join(p.Dir, name), Log: filepath.Join(p.Dir, name+".log")}
	c.Args = []string{p.Binary, subcommand, "--name", name, "--dir", c.Dir, "--listen", c.Address}
	c.Args = append(c.Args, p.Certs.Flags(transport.Node)...)
	return c
}

func (p *Plan) memberList() string {
	addresses := make([]string, Members)
	for i := range addresses {
		addresses[i] = Loopback(p.Port + p.Nodes + i)
	}
	return strings.Join(addresses, ",")
}

// Loopback returns the address of a local port.
func Loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// CheckPorts returns an error for the first of count ports that is in use.
func CheckPorts(first, count int) error {
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", Loopback(port))
		if err != nil {
			return fmt.Errorf("port %d is not free: %w", port, err)
		}
		_ = l.Close()
	}
	return nil
}

// String returns the command line, quoted for a POSIX shell.
func (c *Command) String() string { return shell.Join(c.Args...) }
