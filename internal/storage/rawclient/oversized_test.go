package rawclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

func TestNoOneReplicasLimitDecidesWhatIsSentAgain(t *testing.T) {
	const old, upgraded, alone = http.StatusBadRequest, http.StatusOK, http.StatusInternalServerError
	for name, c := range map[string]struct {
		answers                []int
		again, refused, forNow bool
	}{
		"another takes it":           {[]int{old, old, upgraded}, true, false, false},
		"one fails, another takes":   {[]int{old, alone, upgraded}, true, false, false},
		"too few of those are up":    {[]int{old, alone, old}, true, true, true},
		"none takes it":              {[]int{old, old, old}, true, true, false},
		"a new sample is not passed": {[]int{old, upgraded, upgraded}, false, true, false},
	} {
		write, taken := new(pool), new(atomic.Int64)
		for _, status := range c.answers {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if status == upgraded {
					taken.Add(1)
				} else {
					http.Error(w, "native histogram size 24039 bytes exceeds limit 16384 bytes", status)
				}
			}))
			t.Cleanup(server.Close)
			u, err := url.Parse(server.URL)
			require.NoError(t, err)
			write.urls = append(write.urls, u)
		}
		client := &Remote{client: http.DefaultClient}
		client.foreign = newForeign(storage.QueryableFunc(NewMemory().querier), func(ctx context.Context, series []Series) error {
			resp, err := client.push(ctx, write, Encode(series))
			if err == nil {
				discard(resp)
			}
			return err
		})
		ctx := t.Context()
		if c.again {
			ctx = Again(ctx)
		}
		refusals, err := client.Write(ctx, many(1, "", 1000), nil)
		require.NoError(t, err, name)
		require.Equal(t, c.refused, len(refusals) == 1, name)
		require.Equal(t, c.refused, taken.Load() == 0, name)
		require.Equal(t, c.forNow, c.refused && refusals[0].ForNow && refusals[0].MayLast(), name)
	}
}
