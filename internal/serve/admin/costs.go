package admin

import (
	"context"
	"net/http"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// CostsMethod returns all costs but the seconds, which the engines have.
var CostsMethod = wire.Method[wire.Empty, Costs]{Name: "controller/costs"}

// Costs divides what the cluster holds and does among the owners.
type Costs struct {
	// Owners has each owner of queries, and each value of TeamLabel. The empty name has what belongs to none.
	Owners map[string]Cost `json:"owners"`
	// Total is their sum.
	Total Cost `json:"total"`
	// TeamLabel names a series' team. It is empty if the series could not be counted.
	TeamLabel string `json:"team_label,omitempty"`
	// Missing says what the figures leave out.
	Missing []string `json:"missing,omitempty"`
}

// Cost is one owner's part.
type Cost struct {
	// Series counts the active ones.
	Series int64 `json:"series"`
	// Figures are those of its summaries on all engines, with every copy and every generation that they hold.
	Figures
	// Seconds are those of about the last hour.
	Seconds
}

// Seconds is the time that engines took to answer.
type Seconds struct {
	Rules   float64 `json:"rule_seconds"`
	Queries float64 `json:"query_seconds"`
}

// Add adds some more.
func (s *Seconds) Add(more Seconds) {
	s.Rules += more.Rules
	s.Queries += more.Queries
}

func (c Cost) plus(more Cost) Cost {
	c.Series += more.Series
	c.Memory += more.Memory
	c.Disk += more.Disk
	c.Add(more.Seconds)
	return c
}

// Add charges an owner.
func (c *Costs) Add(owner string, more Cost) {
	if c.Owners == nil {
		c.Owners = map[string]Cost{}
	}
	c.Owners[owner], c.Total = c.Owners[owner].plus(more), c.Total.plus(more)
}

// RegisterCosts serves the costs that the controller knows, with the engines' seconds.
func RegisterCosts(mux *http.ServeMux, c *controlapi.Client, addSeconds func(context.Context, *Costs)) {
	mux.HandleFunc("GET "+Prefix+"costs", func(w http.ResponseWriter, r *http.Request) {
		costs, err := controlapi.Ask(r.Context(), c, CostsMethod, wire.Empty{})
		if err == nil {
			addSeconds(r.Context(), &costs)
		}
		relay(w, costs, err)
	})
}

// Costs returns what each owner costs.
func (c Client) Costs(ctx context.Context) (Costs, error) {
	return call[Costs](ctx, c, http.MethodGet, "costs", nil)
}
