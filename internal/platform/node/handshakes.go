package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/link"
)

const (
	// maxHandshakes allows 1,800 a second from a region that is 70 ms away.
	maxHandshakes = 128
	// handshakeTurn is how long a handshake counts against that limit, so that clients that stall cannot close the port.
	handshakeTurn = 2 * time.Second
)

var errHungUp = errors.New("the client hung up before its turn")

// pacedListener is a TLS listener that works on a limited number of handshakes, in order of arrival.
//
// A starved node that began every handshake at once would finish none before its client gave up. Here clients
// wait in the kernel's queue of connections, which costs neither side anything, and past that queue they cannot connect.
type pacedListener struct {
	net.Listener
	turns await.Gate
}

func listenTLS(plain net.Listener, config *tls.Config, limit int) net.Listener {
	l := pacedListener{plain, await.NewGate(limit)}
	choose := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := l.awaitTurn(hello); err != nil || choose == nil {
			return nil, err
		}
		return choose(hello)
	}
	return tls.NewListener(l, config)
}

// Accept waits behind the handshakes that are waiting.
func (l pacedListener) Accept() (net.Conn, error) {
	l.turns.MustEnter()
	l.turns.Leave()
	return l.Listener.Accept()
}

// awaitTurn runs once a client has said hello, and before any cryptography. The hello's context ends with the handshake.
func (l pacedListener) awaitTurn(hello *tls.ClientHelloInfo) error {
	if err := l.turns.Enter(hello.Context()); err != nil {
		return err
	}
	turn, end := context.WithTimeout(hello.Context(), handshakeTurn)
	context.AfterFunc(turn, func() {
		end()
		l.turns.Leave()
	})
	if link.HungUp(hello.Conn) {
		return errHungUp
	}
	return nil
}
