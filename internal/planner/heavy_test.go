package planner

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// TestHeavyHitters measures a top-k in which each shard sends only its m largest groups and a cut-off.
// An answer is certain if its k members beat every other upper bound, and each is known within 1%.
func TestHeavyHitters(t *testing.T) {
	const shards, hosts, now = 320, 125, 20_000 * day
	model := fleet.DefaultModel()
	sums := map[string][]map[string]float64{}
	for shard := range shards {
		local := map[string]map[string]float64{"requests by service": {}, "requests by service and route": {}, "queue by service": {}, "memory by 500 even groups": {}}
		for n := range hosts {
			h := model.Host(shard*hosts + n)
			last := h.Scrape(now)
			before, after := make([]float64, h.Width), make([]float64, h.Width)
			h.Fill(last-1, before)
			h.Fill(last, after)
			for _, s := range h.Series(last, last) {
				switch service := s.Labels.Get("service"); s.Labels.Get("__name__") {
				case "http_requests_total":
					rate := max(after[s.Column]-before[s.Column], 0) / float64(h.Interval)
					local["requests by service"][service] += rate
					local["requests by service and route"][service+s.Labels.Get("route")] += rate
				case "process_resident_memory_bytes":
					local["memory by 500 even groups"][strconv.FormatUint(s.Labels.Hash()%500, 10)] += after[s.Column]
				case "queue_depth":
					local["queue by service"][service] += after[s.Column]
				}
			}
		}
		for name, groups := range local {
			sums[name] = append(sums[name], groups)
		}
	}
	largest := func(groups map[string]float64) []string {
		return slices.SortedFunc(maps.Keys(groups), func(a, b string) int { return cmp.Or(cmp.Compare(groups[b], groups[a]), cmp.Compare(a, b)) })
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		for _, k := range []int{5, 10, 20} {
			for m := k; m < 10_000; m += (m + 3) / 4 {
				low, covered := map[string]float64{}, map[string]float64{}
				var cutOffs float64
				var sent, all int
				for _, groups := range sums[name] {
					keys, cutOff := largest(groups), 0.0
					if all += len(keys); m < len(keys) {
						keys, cutOff = keys[:m], groups[keys[m]]
					}
					for _, key := range keys {
						low[key] += groups[key]
						covered[key] += cutOff
					}
					sent, cutOffs = sent+len(keys), cutOffs+cutOff
				}
				keys := largest(low)
				certain := len(keys) >= k && low[keys[k-1]] >= cutOffs
				for i, key := range keys {
					slack := cutOffs - covered[key]
					certain = certain && (i < k && slack <= 0.02*low[key] || i >= k && low[key]+slack <= low[keys[k-1]])
				}
				if certain {
					t.Logf("%s, k %d: certain from m %d, with %d of %d cells (%.0f%%), and %d groups", name, k, m, sent, all, 100*float64(sent)/float64(all), len(keys))
					break
				}
			}
		}
	}
}
