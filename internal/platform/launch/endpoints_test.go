package launch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestRawQueryIsOneAddressWithSeveralRings(t *testing.T) {
	xfail.Always(t, "with several rings, raw_query lists an address of each")
	require.NotContains(t, EndpointsOf(nil, "http://c1/p;http://c2/p").RawQuery, ";")
}
