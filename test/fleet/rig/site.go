package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// Site runs nodes one by one, as an operator's machines do. Each has a loopback address of its own, which needs Linux.
// In an isolated process each also has a disk that can fill, and a place in the Network. A Site is for one goroutine.
type Site struct {
	// Nodes are those that belong to the cluster, whether or not they are running.
	Nodes Nodes
	// Binary is that of the nodes added from now on. StoreFlags point a node at the raw store.
	Binary     string
	StoreFlags []string
	// MoreFlags, unless nil, is asked at each start of a node.
	MoreFlags func(*Node) []string
	// Cores are those of the nodes that start from now on.
	Cores Cores
	// Network is nil unless the process is isolated.
	Network *Network

	dir    string
	number int
	// added has the forgotten nodes too.
	added Nodes
}

var (
	sites atomic.Int32
	// subnet keeps the sites of different test processes apart.
	subnet = 1 + rand.N(254)
)

// NewSite returns a site without nodes, whose disks and logs go in a folder.
func NewSite(binary, dir string) (s *Site, err error) {
	s = &Site{Binary: binary, dir: dir, number: int(sites.Add(1))}
	if Isolated() {
		s.Network, err = newNetwork(s)
	}
	return s, err
}

// Add makes a node, and does not start it.
func (s *Site) Add(role, region string) (*Node, error) {
	n := &Node{Role: role, Region: region, Binary: s.Binary, supervisor: s, number: len(s.added) + 1}
	n.ID = fmt.Sprintf("%s-%d", role, n.number)
	n.setURL("http://" + s.address(n) + ":9000")
	n.Disk = Disk(filepath.Join(s.dir, n.ID))
	s.added, s.Nodes = append(s.added, n), append(s.Nodes, n)
	if err := os.Mkdir(string(n.Disk), 0o700); err != nil || s.Network == nil {
		return n, err
	}
	return n, errors.Join(n.Disk.mount(), s.Network.connect(n))
}

// Forget takes a stopped node out of the cluster for good.
func (s *Site) Forget(n *Node) { s.Nodes = s.Nodes.Without(n) }

func (s *Site) address(n *Node) string {
	// Only an isolated site has over 255 nodes, so it may spill into the next subnets.
	return fmt.Sprintf("127.%d.%d.%d", 1+(subnet-1+n.number/256)%254, s.number, n.number%256)
}

func (s *Site) args(n *Node) []string {
	args := []string{n.Role, "--id", n.ID, "--data", string(n.Disk), "--listen", s.address(n) + ":9000", "--region", n.Region}
	if s.MoreFlags != nil {
		args = append(args, s.MoreFlags(n)...)
	}
	switch n.Role {
	case "raw":
		return args
	case "controller":
		return slices.Concat(args, s.StoreFlags)
	default:
		return slices.Concat(args, s.StoreFlags, []string{"--controllers", strings.Join(s.Nodes.Of("controller").PeerURLs(), ",")})
	}
}

// Start starts nodes that are down, and does not wait until they are ready.
func (s *Site) Start(nodes ...*Node) error {
	for _, n := range nodes {
		command := exec.CommandContext(context.Background(), n.Binary, append(s.args(n), n.Flags...)...)
		command.Env, command.SysProcAttr = append(os.Environ(), "GOMAXPROCS=2"), withParent(syscall.SIGKILL)
		if s.Network != nil {
			command.SysProcAttr.Credential = &syscall.Credential{Gid: s.Network.group(n)}
		}
		child, err := s.Cores.Spawn(command, string(n.Disk)+".log")
		if err != nil {
			return err
		}
		n.child = child
	}
	return nil
}

// Running reports whether a node's process is there.
func (s *Site) Running(n *Node) bool { return n.child != nil && n.child.Running() }

// Processes lists the nodes that are running.
func (s *Site) Processes() (running []Process) {
	for _, n := range s.Nodes.Where(s.Running) {
		running = append(running, Process{Role: n.Role, ID: n.ID, PID: n.child.PID(), URL: n.URL})
	}
	return running
}

// Stop ends nodes with a signal, and leaves them down. Its errors are those of Child.Stop.
func (s *Site) Stop(signal syscall.Signal, nodes ...*Node) (err error) {
	for _, n := range nodes {
		if n.child != nil {
			err, n.child = errors.Join(err, n.child.Stop(signal)), nil
		}
	}
	return err
}

// Close kills every node, and reports those that had crashed. With keep, the disks that were mounted are copied to the folder.
func (s *Site) Close(keep bool) error {
	err := s.Stop(syscall.SIGKILL, s.added...)
	if s.Network == nil {
		return err
	}
	for _, n := range s.added {
		if keep {
			err = errors.Join(err, n.Disk.CopyTo(n.Disk+".disk"))
		}
		err = errors.Join(err, n.Disk.unmount())
	}
	return err
}

func (s *Site) signal(n *Node, signal syscall.Signal) error {
	if n.child == nil {
		return fmt.Errorf("%s is down", n.ID)
	}
	return n.child.Signal(signal)
}

func (s *Site) restart(_ context.Context, n *Node, end syscall.Signal, change func() error) error {
	err := s.Stop(end, n)
	if change != nil {
		err = errors.Join(err, change())
	}
	return errors.Join(err, s.Start(n))
}
