package browser

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/serve/console"
)

// The mock has 40,000 agents in 640 shards, which is more than one page of the fleet route.
const (
	mockShards = 640
	mockSeries = 5000
)

var mockRegions = []string{"ap-south", "eu-north", "eu-west", "us-east", hostile}

// mock is an engine of a large cluster in the middle of a rollout, with every agent of one region late.
type mock struct {
	*http.ServeMux
	// down makes the controller unreachable, and empty makes the cluster a new one.
	down, empty atomic.Bool
}

func newMock(plans admin.Plans) *mock {
	m := &mock{ServeMux: http.NewServeMux()}
	console.Register(m.ServeMux)
	fleet := largeFleet()
	serve(m, "status", admin.Status{Generations: []admin.Generation{}, Tiers: []admin.Tier{}, Nodes: []admin.Node{}, Problems: []admin.Problem{}}, largeStatus)
	serve(m, "fallbacks", nil, fallbacks)
	serve(m, "plan", admin.Plans{}, func(*http.Request) admin.Plans { return plans })
	serve(m, "fleet", admin.Fleet{Regions: []admin.Region{}, Shards: []admin.Shard{}}, func(r *http.Request) admin.Fleet {
		page, offset := fleet, int(number(r, "offset"))
		page.Shards = page.Shards[offset:min(offset+int(number(r, "limit")), mockShards)]
		return page
	})
	m.HandleFunc("POST /api/v1/query_range", manySeries)
	return m
}

func serve[Reply any](m *mock, route string, empty Reply, full func(*http.Request) Reply) {
	m.HandleFunc("GET "+admin.Prefix+route, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case m.down.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprintf(w, `{"error":{"code":"unavailable","message":%q}}`, "no controller answers: "+hostile)
		case m.empty.Load():
			_ = json.NewEncoder(w).Encode(empty)
		default:
			_ = json.NewEncoder(w).Encode(full(r))
		}
	})
}

func number(r *http.Request, name string) float64 {
	n, _ := strconv.ParseFloat(r.FormValue(name), 64) // An absent one is 0.
	return n
}

// fallbacks has a query that two engines answered from raw, and one that has been planned since.
func fallbacks(*http.Request) []query.Fallback {
	now := time.Now()
	return []query.Fallback{
		{Query: "sum(slow)", Reason: "the latest reason", Unplanned: true, Count: 40, Seconds: 9, Last: now},
		{Query: "sum(planned_since)", Count: 1, Seconds: 5, Last: now},
		{Query: "sum(slow)", Reason: "an older reason", Unplanned: true, Count: 2, Seconds: 1, Last: now.Add(-time.Minute)},
	}
}

func largeFleet() admin.Fleet {
	fleet := admin.Fleet{Total: mockShards}
	for _, region := range mockRegions {
		fleet.Regions = append(fleet.Regions, admin.Region{Region: region, Shards: mockShards / len(mockRegions)})
	}
	for i := range mockShards {
		region, id := &fleet.Regions[i*len(mockRegions)/mockShards], fmt.Sprintf("aggregator-%d", i/4)
		s := admin.Shard{Shard: i, Region: region.Region, Aggregators: []string{id}, ServedBy: id}
		s.Agents, s.Sources, s.Lag = 62+i%2, 62+i%2, int64(900+i*37%9000)
		if i < 2 {
			s.ServedBy, s.Lag, s.Unreported = "", 0, 1
		} else if s.Region == "eu-west" {
			for agent := range s.Agents {
				s.LateAgents = append(s.LateAgents, fmt.Sprintf("host-%d-%d", i, agent))
			}
		} else if i == mockShards-1 {
			s.LateAgents = []string{hostile}
		}
		s.Late = len(s.LateAgents)
		region.Tally = admin.Tally{Agents: region.Agents + s.Agents, Sources: region.Sources + s.Sources, Late: region.Late + s.Late, Lag: max(region.Lag, s.Lag)}
		fleet.Shards = append(fleet.Shards, s)
	}
	return fleet
}

func largeStatus(*http.Request) admin.Status {
	now := time.Now().UnixMilli()
	generation := func(number uint64, state plan.State, age int64, share float64) admin.Generation {
		of := func(tier plan.Tier, total int) admin.Readiness {
			return admin.Readiness{Tier: tier, Ready: int(share * float64(total)), Total: total}
		}
		return admin.Generation{
			Generation: plan.Generation{Number: number, State: state, Reason: "install", Installed: now - age},
			Queries:    300, Summaries: 40, ReadySummaries: int(40 * share), Progress: share,
			Readiness: []admin.Readiness{of(plan.Agent, 40_000), of(plan.Aggregator, 160), of(plan.Engine, 12)},
		}
	}
	s := admin.Status{
		Time: now, Leader: "controller-0", Active: 7, Staged: 8, Shards: mockShards, Lag: 4200,
		Generations: []admin.Generation{generation(7, plan.Active, 9e7, 1), generation(8, plan.Staged, 2e5, 0.75)},
		Fleet:       admin.Tally{Agents: 40_000, Sources: 40_000, Late: 8001, Lag: 9900},
		Problems:    []admin.Problem{{Code: "aggregator_down", Message: "1 of 160 aggregators are down: " + hostile, Remedy: "Start it again."}},
		Tiers: []admin.Tier{
			{Tier: plan.Agent, Nodes: 40_000, Down: 8001, Memory: 21 << 20, Budget: 48 << 20},
			{Tier: plan.Aggregator, Nodes: 160, Down: 1, Memory: 600 << 20, Budget: 2 << 30},
			{Tier: plan.Engine, Nodes: 12, Memory: 11 << 30, Budget: 12 << 30},
		},
	}
	for _, tier := range s.Tiers[1:] {
		for i := range tier.Nodes {
			node := plan.Node{ID: fmt.Sprintf("%s-%d", tier.Tier, i), Tier: tier.Tier, Region: mockRegions[i%4], Budget: tier.Budget, Down: i < tier.Down}
			s.Nodes = append(s.Nodes, admin.Node{Node: node, Memory: tier.Memory / int64(1+i%3), Process: memory.Figure{Used: tier.Memory + 1<<28, Ceiling: 2 * tier.Budget}, Lag: 4200, Shards: 4, Summaries: 7})
		}
	}
	return s
}

// largePlans is what the planner says, on its default fleet, of 300 queries that replace two.
func largePlans() (admin.Plans, error) {
	queries := make([]plan.Query, 300)
	for i := range queries {
		queries[i] = plan.Query{Name: fmt.Sprint("panel_", i), Expr: fmt.Sprintf("topk(%d, sum by (service) (rate(metric_%d_total[5m])))", 1+i/10, i%10)}
	}
	before := planner.Plan(slices.Concat(queries[:1], []plan.Query{{Name: "dropped", Expr: "topk(3, queue_length)"}}), planner.DefaultTopology(), planner.Measured{}, nil)
	before.Plan.SetGeneration(7)
	queries[0].History = 48 * time.Hour.Milliseconds()
	report := planner.Plan(queries, planner.DefaultTopology(), planner.Measured{}, before.Plan)
	report.Difference.Added = append([]string{hostile}, report.Difference.Added...)
	active, err1 := json.Marshal(before)
	staged, err2 := json.Marshal(report)
	return admin.Plans{Active: &admin.Planned{Generation: 7, Report: active}, Staged: &admin.Planned{Generation: 8, Report: staged}}, errors.Join(err1, err2)
}

// manySeries refuses steps that Grafana would not send. Each series ends at its number, and has a gap and a NaN.
func manySeries(w http.ResponseWriter, r *http.Request) {
	start, end, step := number(r, "start"), number(r, "end"), number(r, "step")
	if math.Mod(start, step) != 0 || math.Mod(end, step) != 0 {
		http.Error(w, "the steps are not aligned", http.StatusBadRequest)
		return
	}
	series := make([]string, mockSeries)
	for i := range series {
		points := fmt.Appendf(nil, `[%.0f,"NaN"]`, start)
		for t := start + 5*step; t <= end; t += step {
			points = fmt.Appendf(points, `,[%.0f,"%.0f"]`, t, float64(i)*(1+0.2*math.Sin((end-t)/step/40+float64(i))*(end-t)/(end-start)))
		}
		series[i] = fmt.Sprintf(`{"metric":{"pod":"pod-%d"},"values":[%s]}`, i, points)
	}
	_, _ = fmt.Fprintf(w, `{"status":"success","data":{"resultType":"matrix","result":[%s]},"terrace":{"source":"mixed","generation":7,`+
		`"error":{"relative":0.01,"absolute":0},"evaluated_at":%.0f,"as_of":%d,"sources_behind":3,"reason":%q}}`,
		strings.Join(series, ","), end, time.Now().Unix()-4, hostile)
}
