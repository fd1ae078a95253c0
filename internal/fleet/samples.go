package fleet

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Samples returns what the hosts numbered from to to-1 scrape between two times, without sending it.
func (m Model) Samples(from, to int, start, end int64) (all []rawclient.Series) {
	for number := from; number < to; number++ {
		host := m.Host(number)
		first, last := host.Scrape(start), host.Scrape(end)
		series, row := host.Series(first, last), make([]float64, host.Width)
		out := make([]rawclient.Series, len(series))
		for scrape := first; scrape <= last; scrape++ {
			host.Fill(scrape, row)
			for i, s := range series {
				sample := rawclient.Sample{T: host.Time(scrape), F: row[s.Column]}
				switch out[i].Labels = s.Labels; {
				case scrape < s.First || scrape > s.Last+1:
					continue
				case scrape > s.Last:
					sample.F = math.Float64frombits(value.StaleNaN)
				case s.Native:
					sample.F, sample.H = 0, Histogram(row[s.Column:])
				}
				out[i].Samples = append(out[i].Samples, sample)
			}
		}
		all = append(all, out...)
	}
	return all
}
