package diary

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// Plan returns a query file for a new generation. Were its summaries the same as the last one's, mixing the two would be
// harmless, and so invisible. So it has the dashboard's queries in another order, among others that differ each time.
func Plan(random *rand.Rand) string {
	const item = "  - name: "
	queries := strings.Split(string(fleet.Queries()), item)[1:]
	for i := range 1 + random.IntN(4) {
		queries = append(queries, fmt.Sprintf("extra%d\n    expr: sum by (service) (%s(http_requests_total[%ds]))\n",
			i, []string{"rate", "avg_over_time", "changes"}[random.IntN(3)], 90+15*random.IntN(40)))
	}
	random.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	return "queries:\n" + item + strings.Join(queries, item)
}

// Draw draws requests from a mix. One in ten asks for raw, or for no lag.
func Draw(mix load.Mix) func(*rand.Rand, time.Time) load.Request {
	return func(random *rand.Rand, now time.Time) load.Request {
		r := mix.Draw(random, now)
		switch random.IntN(20) {
		case 0:
			r.Source = "raw"
		case 1:
			r.MaxLag = "0"
		}
		return r
	}
}

// Fresh fails unless an engine answers from summaries of at least a generation, as of a moment after since.
func Fresh(ctx context.Context, client *load.Client, engine string, since time.Time, generation uint64) error {
	var body bytes.Buffer
	r := load.Instant("sum(rate(http_requests_total[5m]))", time.Now())
	r.Source = "summary"
	var e check.Envelope
	if a := client.Ask(ctx, []string{engine}, r, &body); a.Status != http.StatusOK || json.Unmarshal(body.Bytes(), &e) != nil {
		return fmt.Errorf("HTTP %d: %s%s", a.Status, a.Failure, &body)
	}
	if min(*e.Terrace.AsOf, *e.Terrace.EvaluatedAt) < float64(since.Unix()+1) || *e.Terrace.Generation < generation {
		return fmt.Errorf("want generation %d as of %d, got %s", generation, since.Unix(), &body)
	}
	return nil
}
