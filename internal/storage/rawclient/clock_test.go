package rawclient_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestOneReplicasClockDoesNotSetTheCommonTime(t *testing.T) {
	for wrong := range 3 {
		var urls []string
		for i := range 3 {
			replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if i == wrong {
					w.Header().Set("Date", time.Now().Add(2*time.Hour).UTC().Format(http.TimeFormat))
				}
			}))
			t.Cleanup(replica.Close)
			urls = append(urls, replica.URL)
		}
		store, err := rawclient.Dial(rawclient.Config{URL: strings.Join(urls, ","), WriteURL: strings.Join(urls, ",")})
		require.NoError(t, err)
		now, err := store.CommonTime(t.Context(), "a")
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), now, 10*time.Minute)
	}
}
