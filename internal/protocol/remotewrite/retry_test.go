package remotewrite

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestOneWrongClockRefusesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		// sample and second are relative to the receiver's clock.
		sample, second time.Duration
		err            error
		status, reads  int
	}{
		"the receiver is slow":          {sample: time.Hour, second: time.Hour, status: http.StatusNoContent, reads: 1},
		"the receiver is days ahead":    {sample: -100 * time.Hour, second: -100 * time.Hour, status: http.StatusNoContent, reads: 1},
		"the second clock is slow":      {second: -time.Hour, status: http.StatusNoContent},
		"the sender is ahead of both":   {sample: time.Hour, second: time.Minute, status: http.StatusBadRequest, reads: 1},
		"the second clock is not there": {sample: time.Hour, err: errors.New("down"), status: http.StatusServiceUnavailable, reads: 1},
	} {
		reads := 0
		f := newFixture(Limits{SecondClock: func(context.Context) (time.Time, error) {
			reads++
			return time.Now().Add(c.second), c.err
		}})
		w := post(f, typeV1, body(t, typeV1, on("a", series.Sample{T: time.Now().Add(c.sample).UnixMilli()})))
		require.Equal(t, c.status, w.Code, name)
		require.Equal(t, c.reads, reads, name)
	}
}

func TestSeriesPastALimitAreBadData(t *testing.T) {
	receiver := Handler(func(context.Context, []series.Series) ([]series.Refusal, error) {
		return []series.Refusal{{Series: 1, Times: []int64{now}, Cause: "series limit", Kind: series.KindLimit}}, nil
	}, Limits{})
	w := post(receiver, typeV2, body(t, typeV2, on("old", series.Sample{T: now}), on("new", series.Sample{T: now})))
	require.Equal(t, http.StatusBadRequest, w.Code)
	require.Regexp(t, `"new".*series limit`, w.Body.String())
	require.Equal(t, []string{"1", "0", "0"}, written(w))
}
