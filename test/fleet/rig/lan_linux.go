package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// LAN is a switch that joins simulated machines, each a network namespace behind a link of limited speed.
// The process must be isolated. It is on the switch itself, without a limit. A LAN is for one goroutine.
type LAN struct{ machines int }

// The addresses are from the range that RFC 2544 sets aside for benchmarks.
const (
	lanPrefix = "198.18.0."
	// HubAddress is that of the isolated process on its LAN.
	HubAddress = lanPrefix + "1"
	bridge     = "lan"
	threadNet  = "/proc/thread-self/ns/net"
)

// NewLAN makes the switch. A process can have one.
func NewLAN() (*LAN, error) {
	if !Isolated() {
		return nil, errors.New("a LAN needs a process that has called Isolate")
	}
	return new(LAN), errors.Join(tool("ip", "link", "set", "lo", "up"), tool("ip", "link", "add", bridge, "up", "type", "bridge"),
		tool("ip", "address", "add", HubAddress+"/24", "dev", bridge))
}

// Close removes the switch.
func (*LAN) Close() error { return tool("ip", "link", "delete", bridge) }

// Machine is a place on a LAN. The nil Machine is this process's own place.
type Machine struct {
	Address string
	// port is the switch's end of the link. The machine's end is eth0.
	port      string
	namespace *os.File
}

// Add returns a new machine, whose link has no limit yet.
func (l *LAN) Add() (*Machine, error) {
	l.machines++
	m := &Machine{Address: lanPrefix + strconv.Itoa(1+l.machines), port: "port" + strconv.Itoa(l.machines)}
	err := visit(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func(home *os.File) (err error) {
		m.namespace, err = os.Open(threadNet)
		if err != nil {
			return err
		}
		return errors.Join(tool("ip", "link", "set", "lo", "up"),
			tool("ip", "link", "add", "eth0", "up", "type", "veth", "peer", "name", m.port, "netns", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), home.Fd())),
			tool("ip", "address", "add", m.Address+"/24", "dev", "eth0"))
	})
	return m, errors.Join(err, tool("ip", "link", "set", m.port, "up", "master", bridge))
}

// Close unplugs the machine.
func (m *Machine) Close() error {
	return errors.Join(tool("ip", "link", "delete", m.port), m.namespace.Close())
}

// Limit sets the speed of the machine's link, each way. Like a switch's port, it queues packets for up to 50 ms.
func (m *Machine) Limit(mbit int) error {
	shape := func(device string) error {
		// The burst is a millisecond's worth, and at least the largest packet that the kernel makes.
		return tool("tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", fmt.Sprint(mbit, "mbit"),
			"burst", strconv.Itoa(max(72<<10, mbit*125)), "latency", "50ms")
	}
	return errors.Join(shape(m.port), m.Inside(func() error { return shape("eth0") }))
}

// Received returns the bytes that have reached the machine over its link.
func (m *Machine) Received() (int64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	links, err := self.NetDev()
	return int64(links[m.port].TxBytes), err
}

// Inside calls f on the machine. The sockets and processes that its goroutine makes stay there.
func (m *Machine) Inside(f func() error) error {
	if m == nil {
		return f()
	}
	return visit(func() error { return unix.Setns(int(m.namespace.Fd()), unix.CLONE_NEWNET) }, func(*os.File) error { return f() })
}

// Dial connects from the machine to an IP address.
func (m *Machine) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = m.Inside(func() (err error) { conn, err = new(net.Dialer).DialContext(ctx, network, address); return err })
	return conn, err
}

// visit calls f on a thread that enter has moved to another network namespace, and then brings the thread home.
func visit(enter func() error, f func(home *os.File) error) error {
	runtime.LockOSThread()
	home, err := os.Open(threadNet)
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	err = enter()
	if err == nil {
		err = f(home)
	}
	if stuck := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); stuck != nil {
		return errors.Join(err, stuck) // The thread stays locked, so no other goroutine runs in the wrong place.
	}
	runtime.UnlockOSThread()
	return err
}
