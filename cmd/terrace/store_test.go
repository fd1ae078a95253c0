package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// narrowLink delays each call, and fails one whose reply is too large.
type narrowLink struct {
	http.RoundTripper
	delay    time.Duration
	maxBytes int
}

func (l narrowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	await.Sleep(request.Context(), l.delay)
	response, err := l.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if len(body) > l.maxBytes {
		return nil, errors.New("the reply is too large")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// requireCleared restores a store with some hosts, and runs clear-gap over a link.
func requireCleared(t *testing.T, logs, hosts int, link narrowLink) {
	synctest.Test(t, func(t *testing.T) {
		raw := storetest.Start(t, store.Config{Logs: logs})
		for host := range hosts {
			name := fmt.Sprint(host)
			one := series.Series{Labels: labels.FromStrings("__name__", "m", "host", name), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}
			_, err := raw.Client(wire.Agent, name).Append(t.Context(), storeapi.Write{Writer: header.Writer{ID: name}, Series: []series.Series{one}})
			require.NoError(t, err)
		}
		restore := raw.Backup()
		restore()
		require.NotEmpty(t, raw.Gaps())

		link.RoundTripper = raw.Net.Client(wire.Identity{Role: wire.Admin, ID: "admin"}).Transport
		flags := storeFlags{URL: []string{storetest.URL}, http: &http.Client{Transport: link}}
		require.NoError(t, storeClearGapCommand{storeFlags: flags, All: true, NoWait: true}.Run(t.Context()))
		require.Empty(t, raw.Gaps())
		time.Sleep(time.Minute) // A search for a log's owner outlasts the call that began it.
	})
}

func TestManyGapsAreClearedHoweverLongThatTakes(t *testing.T) {
	requireCleared(t, 16, 1, narrowLink{delay: 3 * time.Second, maxBytes: 1 << 20})
}

func TestAGapIsClearedThoughItsSourcesDoNotFitInOneReply(t *testing.T) {
	requireCleared(t, 1, 200, narrowLink{maxBytes: 20 << 10})
}

func TestAGapIsNotClearedWhileABackupsRetentionWouldDeleteSamples(t *testing.T) {
	const day = 24 * time.Hour
	for name, story := range map[string]struct {
		backUp    func(*storetest.Store) func()
		history   time.Duration
		isRefused bool
	}{
		"the replaced store is gone":     {(*storetest.Store).Backup, 5 * day, true},
		"the replaced store can be read": {(*storetest.Store).BackupToReplace, 5 * day, false},
		"nothing would be deleted":       {(*storetest.Store).Backup, day, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				raw := storetest.Start(t, store.Config{Retention: 3 * day})
				one := series.Series{Labels: labels.FromStrings("__name__", "m", "host", "h")}
				for age := story.history; age > 0; age -= time.Hour {
					one.Samples = append(one.Samples, series.Sample{T: time.Now().Add(-age).UnixMilli()})
				}
				var batch samplelog.Batch
				require.Equal(t, len(one.Samples), batch.Add(one))
				_, err := raw.Admin().Import(t.Context(), 0, batch.Encode())
				require.NoError(t, err)
				restore := story.backUp(raw)
				require.NoError(t, raw.Admin().SetRetention(t.Context(), 30*day))
				restore()

				flags := storeFlags{URL: []string{storetest.URL}, http: raw.Net.Client(wire.Identity{Role: wire.Admin, ID: "admin"})}
				command := storeClearGapCommand{storeFlags: flags, All: true, NoWait: true}
				if story.isRefused {
					require.ErrorContains(t, command.Run(t.Context()), "terrace store retention 3d")
					require.NotEmpty(t, raw.Gaps())
					require.NoError(t, raw.Admin().SetRetention(t.Context(), 30*day))
					raw.Down()
					raw.Up()
				}
				require.NoError(t, command.Run(t.Context()))
				require.Empty(t, raw.Gaps())
				time.Sleep(time.Minute) // A search for a log's owner outlasts the call that began it.
			})
		})
	}
}
