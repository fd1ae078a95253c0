package fleet

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Samples returns what the hosts numbered from to to-1 scrape between two times, without sending it.
func (m Model) Samples(from, to int, start, end int64) (all []series.Series) {
	for number := from; number < to; number++ {
		host := m.Host(number)
		first, last := host.Scrape(start), host.Scrape(end)
		scraped, row := host.Series(first, last), make([]float64, host.Width)
		out := make([]series.Series, len(scraped))
		for scrape := first; scrape <= last; scrape++ {
			host.Fill(scrape, row)
			for i, s := range scraped {
				sample := series.Sample{T: host.Time(scrape), F: row[s.Column]}
				out[i].Labels = s.Labels
				switch {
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
