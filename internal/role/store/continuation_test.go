package store

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

func untidySample(random *rand.Rand, at int64) series.Sample {
	n := float64(random.IntN(5))
	values := []float64{n, n, n / 100, -n, random.NormFloat64(), n * 1e18, math.Inf(1), math.NaN(), math.Float64frombits(value.StaleNaN)}
	if random.IntN(10) == 0 {
		return series.Sample{T: at, H: &histogram.FloatHistogram{Sum: n, Count: 1, ZeroCount: 1}}
	}
	return series.Sample{T: at, F: values[random.IntN(len(values))]}
}

func untidyWrite(random *rand.Rand) (all []series.Series) {
	for _, n := range random.Perm(30)[:20] {
		s := series.Series{Labels: labels.FromStrings("__name__", "m", "host", fmt.Sprint(n%6), "n", fmt.Sprint(n))}
		at := now() / 10_000 * 10_000
		if random.IntN(20) == 0 {
			at += []int64{-10_000, -600_000, 3_600_000}[random.IntN(3)]
		}
		for i := range 1 + random.Int64N(2) {
			s.Samples = append(s.Samples, untidySample(random, at+i))
		}
		all = append(all, s)
	}
	return all
}

// Clients send most samples as changes to the last, so anything that they misremember would show as a wrong value.
func TestEverySampleIsStoredAsSentWhateverItsClientRemembers(t *testing.T) {
	t.Parallel()
	inWorld(t, 2, twoNodes, func(t *testing.T, w *world) {
		type place struct {
			series string
			time   int64
		}
		random, want := rand.New(rand.NewPCG(3, 4)), map[place]series.Sample{}
		agents := []*agent{w.agent("own"), w.agent("rival")}
		for step := range 600 {
			time.Sleep(time.Duration(random.IntN(20)) * time.Second)
			a, sent := agents[random.IntN(10)/9], untidyWrite(random)
			if random.IntN(10) == 0 {
				unanswered, cancel := context.WithTimeout(t.Context(), putTakes/2)
				_, _ = a.try(unanswered, sent...)
				cancel()
			}
			refused := map[place]bool{}
			for _, refusal := range a.write(sent...).Refusals {
				for _, at := range refusal.Times {
					refused[place{sent[refusal.Series].Labels.String(), at}] = true
				}
			}
			for _, s := range sent {
				for _, sample := range s.Samples {
					p := place{s.Labels.String(), sample.T}
					first, taken := want[p]
					require.Equal(t, taken && !first.Same(sample) || sample.T > now()+600_000, refused[p], p)
					if !taken && !refused[p] {
						want[p] = sample
					}
				}
			}
			if step == 300 {
				w.nodes["a"].kill()
			}
		}

		q, err := w.admin().Querier(0, math.MaxInt64)
		require.NoError(t, err)
		defer q.Close()
		for set := q.Select(t.Context(), false, nil, everything); set.Next(); {
			samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
			require.NoError(t, err)
			for _, sample := range samples {
				p := place{set.At().Labels().String(), sample.T}
				require.Equal(t, sample.T, want[p].T, p)
				require.True(t, want[p].Same(sample), "%v is %v, and should be %v", p, sample, want[p])
				delete(want, p)
			}
		}
		require.Empty(t, want)
	})
}

func TestAWriteMayHaveMoreKnownSourcesThanARequestCanList(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.agent("gateway")
		for range 2 {
			var sent []series.Series
			for host := range storeapi.MaxListed + 1 {
				sent = append(sent, point(fmt.Sprint(host), now(), 1))
			}
			require.Len(t, a.write(sent...).Receipts, len(sent))
		}
	})
}

func TestMetadataIsStoredAloneAndWhenThatOfAKnownSeriesChanges(t *testing.T) {
	inWorld(t, 2, twoNodes, func(t *testing.T, w *world) {
		a := w.agent("agent")
		for _, help := range []string{"alone", "with a sample", "with the next"} {
			sent := point("h", now(), 1)
			sent.Metadata.Type, sent.Metadata.Help = "gauge", help
			if help == "alone" {
				sent.Samples = nil
			}
			a.write(sent)
			stored, err := w.admin().Metadata(t.Context(), "m")
			require.NoError(t, err)
			require.Contains(t, stored["m"], sent.Metadata)
		}
	})
}
