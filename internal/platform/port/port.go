// Package port chooses loopback ports for processes that have yet to start.
package port

import (
	"fmt"
	"net"
	"sync"
)

// locks are UDP sockets on the numbers of the chosen ports, kept for as long as this program runs. They keep
// another program from choosing a port whose process has yet to start, or is restarting.
var locks = struct {
	sync.Mutex
	byPort map[int]net.PacketConn
}{byPort: map[int]net.PacketConn{}}

// Address returns a port's host:port.
func Address(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Take checks that a port is free, and locks it. This program may take a port again.
func Take(port int) error {
	locks.Lock()
	defer locks.Unlock()
	return take(port)
}

// Free takes a port that this program has not taken before.
func Free() (port int, err error) {
	locks.Lock()
	defer locks.Unlock()
	for range 1000 {
		port = outgoingPorts().drawOutside()
		if locks.byPort[port] == nil {
			err = take(port)
			if err == nil {
				return port, nil
			}
		}
	}
	return 0, fmt.Errorf("no port is free: %w", err)
}

func take(port int) error {
	if locks.byPort[port] == nil {
		lock, err := net.ListenPacket("udp", Address(port))
		if err != nil {
			return err
		}
		locks.byPort[port] = lock
	}
	listener, err := net.Listen("tcp", Address(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
