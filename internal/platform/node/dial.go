package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// PeerClient returns a client for calls between nodes. credential is nil in a cluster without certificates.
func PeerClient(credential *certs.Credential) *http.Client {
	return peerClient(credential, 20*time.Second)
}

// StoreClient is a PeerClient for calls to raw nodes. It finds a dead connection sooner, since no other node can answer for a log's owner.
func StoreClient(credential *certs.Credential) *http.Client {
	return peerClient(credential, 5*time.Second)
}

func peerClient(credential *certs.Credential, pingAfter time.Duration) *http.Client {
	dialer := &net.Dialer{Timeout: 3 * time.Second, KeepAlive: time.Minute}
	transport := &http.Transport{
		DialContext:         dialer.DialContext,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     90 * time.Second,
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
	}
	return client
}
