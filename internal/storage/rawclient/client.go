package rawclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/common/config"
)

const (
	dialTimeout = 5 * time.Second
	idleTimeout = time.Minute
	// silenceTimeout is how long a shared connection may be silent before it is pinged, and again before it is closed.
	silenceTimeout = 5 * time.Second
)

var dialer = &net.Dialer{Timeout: dialTimeout, KeepAliveConfig: net.KeepAliveConfig{
	Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3,
}}

// client returns an HTTP client for the store at some addresses.
//
// A firewall may forget a connection and drop all that comes on it. In HTTP/1.1 the call that times out closes it. In HTTP/2
// the connection outlives its calls, and each retry would go the same way, so HTTP/2 is used only with prompt pings.
func (cfg Config) client(base *pool, dial func(context.Context, string, string) (net.Conn, error)) (*http.Client, error) {
	// A redirect would turn a write into a GET, whose 200 would pass for an acknowledgement.
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if cfg.Secure != nil && cfg.WriteURL == "" {
		if slices.ContainsFunc(base.urls, func(u *url.URL) bool { return u.Scheme != "https" }) {
			return nil, errors.New("with --certs, --raw-url must be the https address of the raw node's peer port; for another store, set --raw-write-url")
		}
		client.Transport = cfg.Secure(&http.Transport{
			DialContext: dial, IdleConnTimeout: idleTimeout, DisableCompression: true,
			ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: silenceTimeout, PingTimeout: silenceTimeout},
		})
		return client, nil
	}
	settings, err := new(config.HTTPClientConfig), error(nil)
	if cfg.HTTPConfig != "" {
		settings, _, err = config.LoadHTTPConfigFile(cfg.HTTPConfig)
	}
	if err == nil {
		// This library pings only after a minute.
		client.Transport, err = config.NewRoundTripperFromConfig(*settings, "raw",
			config.WithHTTP2Disabled(), config.WithDialContextFunc(dial), config.WithIdleConnTimeout(idleTimeout))
	}
	if err != nil {
		return nil, fmt.Errorf("--raw-http-config %s: %w", cfg.HTTPConfig, err)
	}
	return client, nil
}
