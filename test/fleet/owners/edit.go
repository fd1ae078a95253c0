package owners

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

// editPatience is how long an edit may take before it counts as never served.
const editPatience = 2 * time.Minute

// Edit is what came of one panel that a team added.
type Edit struct {
	Owner, Expr string
	// Admitted and Served count from the start of the install. Served is 0 if Failure is set.
	Admitted, Served time.Duration
	Failure          string
}

func (e Edit) String() string {
	if e.Failure != "" {
		return fmt.Sprintf("an edit of %s failed: %.400s", e.Owner, e.Failure)
	}
	return fmt.Sprintf("an edit of %s was admitted in %.1fs, and served in %.1fs: %s", e.Owner, e.Admitted.Seconds(), e.Served.Seconds(), e.Expr)
}

// Edit has one team after another add a panel, at even intervals for a duration. No edit waits for an earlier one,
// unless all teams are in the middle of one. The first answer from summaries to each new panel goes into the log.
func (c Company) Edit(ctx context.Context, seed uint64, every, duration time.Duration, log *load.Log) []Edit {
	random := rand.New(rand.NewPCG(seed, 1))
	idle := make(chan int, c.Model.Company)
	for _, rank := range random.Perm(c.Owners) {
		idle <- rank
	}
	for _, other := range random.Perm(c.Model.Company - c.Owners) {
		idle <- c.Owners + other
	}
	var editing sync.WaitGroup
	edits, begun := make([]Edit, (duration+every-1)/every), 0
	for going := true; going; going = begun < len(edits) && await.Sleep(ctx, every) {
		edit, rank := &edits[begun], <-idle
		team := c.Model.Team(rank)
		if rank >= c.Owners {
			team.Exprs = nil
		}
		team.Exprs = append(team.Exprs, newPanel(team, rank, begun%2 == 0, random))
		begun++
		editing.Go(func() {
			*edit = c.edit(ctx, team, log)
			idle <- rank
		})
	}
	editing.Wait()
	return edits[:begun]
}

// newPanel returns a query that needs a summary of its own, since no dashboard has such a function or window.
func newPanel(team teams.Team, rank int, own bool, random *rand.Rand) string {
	metric, minutes := "rpc_calls_total", 2+random.IntN(28)
	if own {
		metric = team.Own[random.IntN(len(team.Own))].Name
	}
	operator := [...]string{"sum", "min", "max"}[random.IntN(3)]
	return fmt.Sprintf("%s by (region) (delta(%s{service=%q}[%dm]))", operator, metric, fleet.ServiceName(rank), minutes)
}

// edit installs a team's dashboard, and waits for its last panel.
func (c Company) edit(ctx context.Context, team teams.Team, log *load.Log) Edit {
	ctx, cancel := context.WithTimeout(ctx, editPatience)
	defer cancel()
	edit, began := Edit{Owner: team.Name, Expr: team.Exprs[len(team.Exprs)-1]}, time.Now()
	err := c.Install(ctx, team.Name, team.Name+".json", team.Dashboard())
	if err != nil {
		edit.Failure = err.Error()
		return edit
	}
	edit.Admitted = time.Since(began)
	answer, body, err := c.AwaitSummaries(ctx, time.Second, func(now time.Time) load.Request {
		r := load.TeamGraph(team, edit.Expr, fleet.Regions, now)
		r.Source = "summary"
		return r
	})
	if err == nil {
		err = log.Add(answer, body)
	}
	if err != nil {
		edit.Failure = err.Error()
		return edit
	}
	edit.Served = time.Since(began)
	return edit
}
