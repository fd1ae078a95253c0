package rawclient

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestALargeWriteIsNeverCutThroughAScrape(t *testing.T) {
	for name, c := range map[string]struct{ hosts, series, scrapes int }{
		"many hosts":   {40, 1500, 1},
		"a backlog":    {2, 1500, 300},
		"a wide host":  {1, 40_000, 6},
		"a small host": {1, 10, 2},
	} {
		t.Run(name, func(t *testing.T) {
			write := []Series{{Labels: labels.FromStrings("__name__", "only_described")}}
			for i := range c.hosts * c.series {
				s := Series{Labels: labels.FromStrings("__name__", "x", "host", fmt.Sprint(i%c.hosts), "le", fmt.Sprint(i))}
				for at := range int64(c.scrapes) {
					s.Samples = append(s.Samples, Sample{T: at})
				}
				write = append(write, s)
			}
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(write), func(i, j int) { write[i], write[j] = write[j], write[i] })
			type scrape struct {
				host string
				at   int64
			}
			var scrapes, described, requests int
			var ended bool
			for p := range wholePieces(write) {
				require.False(t, ended)
				ended, requests, described = p.last, requests+1, described+len(p.series)-len(p.origin)
				sizes := map[scrape]int{}
				for i, at := range p.origin {
					require.True(t, labels.Equal(write[at].Labels, p.series[i].Labels))
					for _, sample := range p.series[i].Samples {
						sizes[scrape{Origin(p.series[i].Labels), sample.T}]++
					}
				}
				for _, size := range sizes {
					require.Equal(t, c.series, size)
				}
				scrapes += len(sizes)
			}
			require.True(t, ended)
			require.Equal(t, c.hosts*c.scrapes, scrapes)
			require.Equal(t, 1, described)
			require.Equal(t, c.series > 10, requests > 1)
		})
	}
}
