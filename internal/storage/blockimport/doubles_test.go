package blockimport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func rising(name string, first float64) series.Series {
	one := sampledEvery(name, minute, 0, hour)
	for i := range one.Samples {
		one.Samples[i].F = first + float64(i)
	}
	return one
}

func TestAnImportIsRefusedIfTheStoreHasItsSamplesUnderOtherLabels(t *testing.T) {
	east, west := map[string]string{"region": "east"}, map[string]string{"region": "west"}
	for name, second := range map[string]struct {
		options   Options
		first     float64
		isRefused bool
	}{
		"a missing label":          {Options{}, 0, true},
		"another value":            {Options{Labels: west}, 0, true},
		"one more label":           {Options{Labels: map[string]string{"region": "east", "tenant": "a"}}, 0, true},
		"the same labels":          {Options{Labels: east}, 0, false},
		"the pair's other replica": {Options{Labels: map[string]string{"region": "east", "__replica__": "b"}}, 0, false},
		"another server's samples": {Options{Labels: west}, 100, false},
		"both are wanted":          {Options{Labels: west, AllowDoubles: true}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			store, stored := newStore(t)
			run := func(options Options, first float64) error {
				block := makeBlock(t, t.TempDir(), "", rising(`m{host="h"}`, first), sampledEvery(`up{host="h"}`, minute, 0, hour))
				p, err := Prepare(t.Context(), []string{block}, options)
				require.NoError(t, err)
				defer p.Close()
				_, err = p.Run(t.Context(), store, nil)
				return err
			}
			require.NoError(t, run(Options{Labels: east}, 0))
			before := stored()
			err := run(second.options, second.first)
			if !second.isRefused {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, `would repeat {__name__="m", host="h", region="east"}`)
			require.Equal(t, before, stored())
		})
	}
}

func TestAnImportIsRefusedIfSendersWithOtherLabelsBeganWithinItsLastBlock(t *testing.T) {
	store, _ := newStore(t)
	all := sampledEvery(`m{host="h"}`, 15_000, 0, hour)
	for i := range all.Samples {
		all.Samples[i].F = float64(i)
	}
	sent := floats(`m{host="h",region="east"}`)
	sent.Samples = all.Samples[len(all.Samples)-20 : len(all.Samples)-2] // The last were still in its queue.
	importInto(t, store, sent)
	p, err := Prepare(t.Context(), []string{makeBlock(t, t.TempDir(), "", all)}, Options{})
	require.NoError(t, err)
	defer p.Close()
	_, err = p.Run(t.Context(), store, nil)
	require.ErrorContains(t, err, "would repeat")
}
