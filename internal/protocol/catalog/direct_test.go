package catalog

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// listingStore has had a direct write at some time.
type listingStore struct {
	rawclient.Store
	written time.Time
}

func (s listingStore) PeekDirectWrites(context.Context) (rawclient.DirectWrites, error) {
	return rawclient.DirectWrites{Waiting: time.Since(s.written).Milliseconds()}, nil
}

func TestSummariesStopWhileDirectWritesWaitForAController(t *testing.T) {
	for _, direct := range []string{"none", "counted", "listed"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(plan.Catalog{Revision: 1, Recounted: direct == "counted"})
			var raw rawclient.Store = w
			if direct == "listed" {
				raw = listingStore{w, time.Now()}
			}
			f := NewFollower(&controlapi.Client{Transport: w, URLs: []string{"c0"}}, raw, w, slog.New(slog.DiscardHandler))
			vouchAfter := func(d time.Duration) error {
				time.Sleep(d)
				_, _, err := f.Vouch(t.Context())
				return err
			}
			require.NoError(t, vouchAfter(0))
			w.set(func() { w.failing = "controller" })
			require.NoError(t, vouchAfter(2*time.Minute))
			require.Equal(t, direct != "none", vouchAfter(2*time.Minute) != nil, direct)
		})
	}
}

func TestSummariesStopWhileControllersAnswerButMarkNoDirectWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(plan.Catalog{Revision: 1})
		f := NewFollower(&controlapi.Client{Transport: w, URLs: []string{"c0"}}, listingStore{w, time.Now()}, w, slog.New(slog.DiscardHandler))
		for waited := time.Duration(0); waited < 4*time.Minute; waited += 15 * time.Second {
			_, _, err := f.Vouch(t.Context())
			require.Equal(t, waited > unmarkedFor+15*time.Second, err != nil, waited)
			time.Sleep(15 * time.Second)
		}
	})
}
