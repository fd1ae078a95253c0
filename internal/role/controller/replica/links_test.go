package replica

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpproxy"
)

func TestReplicasBypassTheProxyAndOtherCallsKeepIt(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.test:3128")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "near.test")
	cluster := map[string]string{"a": "https://a.test:8820", "b": "https://192.0.2.1:8820", "c": "https://[2001:db8::1]:8820"}
	_, err := New(Config{ID: "a", Cluster: cluster, TLS: TLS{CertFile: "unread"}})
	require.NoError(t, err)
	proxied := func(address string) bool {
		target, err := url.Parse(address)
		require.NoError(t, err)
		proxy, err := httpproxy.FromEnvironment().ProxyFunc()(target) // what net/http does at its first request
		require.NoError(t, err)
		return proxy != nil
	}
	for _, address := range cluster {
		require.False(t, proxied(address), address)
	}
	require.False(t, proxied("https://near.test"))
	require.True(t, proxied("https://store.test"))
}
