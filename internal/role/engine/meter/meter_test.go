package meter

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

func queries(exprs ...string) (all []plan.Query) {
	for _, expr := range exprs {
		all = append(all, plan.Query{Expr: expr})
	}
	return all
}

func TestARequestBelongsToThoseWhoHaveInstalledQueriesLikeIt(t *testing.T) {
	x := newIndex()
	x.set("platform", queries("sum by (service) (rate(requests[5m]))", "pod_info"))
	x.set("red", queries(`sum(rate(requests{service="red"}[5m]))`, `requests{service="red"}`, "pod_info", "not PromQL {"))
	x.set("blue", []plan.Query{{Expr: `orders{shop="$shop"}`, Forms: []plan.Form{{Expr: "orders * pod_info"}}}, {Expr: `requests{service="blue"}`}})
	for text, owners := range map[string][]string{
		`sum(rate(requests{service="red"}[1m]))`:    {"red"},
		`requests{pod="p", service="blue"}`:         {"blue"},
		`requests{service="green"}`:                 {"platform"},
		`pod_info * on (pod) orders{shop="berlin"}`: {"blue"},
		"pod_info": {"platform", "red", "blue"},
		"unknown":  {Nobody},
		"1 + 1":    {Nobody},
		"sum(":     {Nobody},
	} {
		require.Equal(t, owners, x.ownersOf(text), text)
	}
	x.set("red", nil)
	require.Equal(t, []string{"platform"}, x.ownersOf(`sum(rate(requests{service="red"}[1m]))`))
}

func TestTheSecondsOf500OwnersAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, random := New(), rand.New(rand.NewPCG(78, 5))
		for i := range 500 {
			m.Install(fmt.Sprint("team-", i), queries("up", fmt.Sprintf(`requests{service="%d"}`, i/3)))
		}
		var total, recent admin.Seconds
		for minute := range 120 {
			time.Sleep(time.Minute)
			rule, request := time.Duration(random.IntN(1e9)), time.Duration(random.IntN(1e9))
			m.ChargeRule(fmt.Sprint("team-", random.IntN(500)), rule)
			m.ChargeQuery([]string{"up", "other", fmt.Sprintf(`requests{service="%d"}`, minute)}[random.IntN(3)], request)
			total.Add(admin.Seconds{Rules: rule.Seconds(), Queries: request.Seconds()})
			if minute >= 64 { // The clock begins on the hour, and ends at the start of a period.
				recent.Add(admin.Seconds{Rules: rule.Seconds(), Queries: request.Seconds()})
			}
		}
		var sum admin.Seconds
		for _, seconds := range m.Recent() {
			sum.Add(seconds)
		}
		require.InEpsilon(t, recent.Rules, sum.Rules, 1e-9)
		require.InEpsilon(t, recent.Queries, sum.Queries, 1e-9)

		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(m)
		families, err := registry.Gather()
		require.NoError(t, err)
		for i, want := range []float64{total.Queries, total.Rules} {
			require.Len(t, families[i].GetMetric(), 501)
			got := 0.0
			for _, metric := range families[i].GetMetric() {
				got += metric.GetCounter().GetValue()
			}
			require.InEpsilon(t, want, got, 1e-9)
		}
	})
}

func BenchmarkChargingARequest(b *testing.B) {
	m := New()
	for i := range 500 {
		m.Install(fmt.Sprint("team-", i), queries("up", fmt.Sprintf(`requests{service="%d"}`, i)))
	}
	for name, text := range map[string]func(int) string{
		"of one owner":  func(int) string { return `sum(rate(requests{service="7"}[5m]))` },
		"of 500 owners": func(int) string { return "sum(up)" },
		"never seen":    func(i int) string { return fmt.Sprintf(`sum(rate(requests{service="7",pod="%d"}[5m]))`, i) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				m.ChargeQuery(text(i), time.Millisecond)
			}
		})
	}
}
