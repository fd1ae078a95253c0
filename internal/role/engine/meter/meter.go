// Package meter counts the time that an engine spends on each owner's rules and queries.
//
// A rule has an owner. A request has none, so it is charged to those who have installed queries like it. See selectors.go.
// Every second is charged once: divided equally among some owners, or else to Nobody.
package meter

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// Nobody is charged for the requests that are like no installed query.
const Nobody = ""

// Recent covers the present period and those before it.
const period, periods = 5 * time.Minute, 12

// Meter is a prometheus.Collector. It is safe for concurrent use.
type Meter struct {
	index *index

	mu       sync.Mutex
	accounts map[string]*account
}

// account is what one owner has been charged.
type account struct {
	total admin.Seconds
	// recent is a ring.
	recent [periods]struct {
		period int64
		admin.Seconds
	}
}

// New returns a meter that knows no owner.
func New() *Meter {
	return &Meter{index: newIndex(), accounts: map[string]*account{Nobody: {}}}
}

// Install replaces an owner's queries.
func (m *Meter) Install(owner string, queries []plan.Query) {
	m.index.set(owner, queries)
	m.charge([]string{owner}, admin.Seconds{}) // A counter that begins at 0 shows its first increase.
}

// Forget drops an owner that the catalog no longer lists.
func (m *Meter) Forget(owner string) {
	m.index.set(owner, nil)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.accounts, owner)
}

// ChargeRule counts one query of an owner's rules.
func (m *Meter) ChargeRule(owner string, took time.Duration) {
	m.charge([]string{owner}, admin.Seconds{Rules: took.Seconds()})
}

// ChargeQuery counts a request.
func (m *Meter) ChargeQuery(text string, took time.Duration) {
	owners := m.index.ownersOf(text)
	m.charge(owners, admin.Seconds{Queries: took.Seconds() / float64(len(owners))})
}

func presentPeriod() int64 { return time.Now().UnixNano() / int64(period) }

func (m *Meter) charge(owners []string, each admin.Seconds) {
	now := presentPeriod()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, owner := range owners {
		a := m.accounts[owner]
		if a == nil {
			a = new(account)
			m.accounts[owner] = a
		}
		slot := &a.recent[now%periods]
		if slot.period != now {
			slot.period, slot.Seconds = now, admin.Seconds{}
		}
		slot.Add(each)
		a.total.Add(each)
	}
}

// Recent returns what each owner has been charged in the last 55 to 60 minutes.
func (m *Meter) Recent() map[string]admin.Seconds {
	now, all := presentPeriod(), map[string]admin.Seconds{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for owner, a := range m.accounts {
		var sum admin.Seconds
		for _, slot := range a.recent {
			if now-slot.period < periods {
				sum.Add(slot.Seconds)
			}
		}
		all[owner] = sum
	}
	return all
}

var (
	ruleSeconds = prometheus.NewDesc("terrace_owner_rule_seconds_total",
		"Time that the queries of an owner's rules have taken, with those that mend their results.", []string{"owner"}, nil)
	querySeconds = prometheus.NewDesc("terrace_owner_query_seconds_total",
		"Time that requests have taken, by the owners who have installed queries like them. The rest has no owner.", []string{"owner"}, nil)
)

// Describe implements prometheus.Collector.
func (m *Meter) Describe(out chan<- *prometheus.Desc) {
	out <- ruleSeconds
	out <- querySeconds
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	for owner, total := range m.totals() {
		out <- prometheus.MustNewConstMetric(ruleSeconds, prometheus.CounterValue, total.Rules, owner)
		out <- prometheus.MustNewConstMetric(querySeconds, prometheus.CounterValue, total.Queries, owner)
	}
}

func (m *Meter) totals() map[string]admin.Seconds {
	m.mu.Lock()
	defer m.mu.Unlock()
	totals := make(map[string]admin.Seconds, len(m.accounts))
	for owner, a := range m.accounts {
		totals[owner] = a.total
	}
	return totals
}
