package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Transport returns how a node of some role calls others. An agent calls only the controller, and seldom.
// It hangs up soon, or a controller would hold a connection for each agent of a fleet that is starting.
// It is patient in connecting, since a controller that is behind leaves new connections to wait.
func Transport(role wire.Role, credential *certs.Credential, account *memory.Account) wire.Transport {
	if role == wire.Agent {
		return dialsEndWithCalls{wire.HTTPTransport{Client: peerClient(credential, 10*time.Second, 5*time.Second, 20*time.Second), Account: account}}
	}
	return wire.HTTPTransport{Client: PeerClient(credential), Account: account}
}

// PeerClient returns a client for calls between nodes. credential is nil in a cluster without certificates.
func PeerClient(credential *certs.Credential) *http.Client {
	return peerClient(credential, 3*time.Second, 90*time.Second, 20*time.Second)
}

// StoreClient is a PeerClient for calls to raw nodes. It finds a dead connection sooner, since no other node can answer for a log's owner.
func StoreClient(credential *certs.Credential) *http.Client {
	return peerClient(credential, 3*time.Second, 90*time.Second, 5*time.Second)
}

func peerClient(credential *certs.Credential, connect, idle, pingAfter time.Duration) *http.Client {
	dialer := &net.Dialer{Timeout: connect, KeepAlive: time.Minute}
	transport := &http.Transport{
		DialContext:         dialer.DialContext,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     idle,
		DisableCompression:  true,
	}
	// An agent chooses its own replies, and must not be able to send its caller elsewhere.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if credential != nil {
		// All calls to a peer share one connection. With one each, a slow call's ping needs a handshake, a cancelled call
		// wastes one, and a busy aggregator soon does nothing else. Pings find a connection that has died silently.
		transport.ForceAttemptHTTP2, transport.MaxConnsPerHost = true, 1
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: 10 * time.Second, MaxReadFrameSize: maxFrameBytes}
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return wire.Watchable(conn), nil
		}
		client.Transport = credential.Secure(transport)
		dial := transport.DialTLSContext
		transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if call, ok := ctx.Value(callKey{}).(context.Context); ok {
				defer context.AfterFunc(call, cancel)()
			}
			return dial(ctx, network, address)
		}
	}
	return client
}

type callKey struct{}

// dialsEndWithCalls gives up a handshake when its call is cancelled. The HTTP client would finish it for later calls,
// but an agent cancels a call because another replica has answered, and has no use for a second connection.
type dialsEndWithCalls struct{ wire.Transport }

func (d dialsEndWithCalls) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	return d.Transport.RoundTrip(context.WithValue(ctx, callKey{}, ctx), to, method, request)
}
