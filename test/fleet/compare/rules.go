//go:build linux

package main

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// This rival is as fast as recording rules can make it. Each panel's final value is recorded for each window
// and each value of its filter, so every query is a bare selector. The recorded series have a server to
// themselves, and the raw samples and the rules' work are on other cores.

const (
	ruleInterval = 15 * time.Second
	// ruleOfFleet is one series that gets a value at every evaluation.
	ruleOfFleet = "panel:fleet_rate:300s"
	orZero      = " or vector(0)"
)

var total = regexp.MustCompile(`\b(sum|max|avg) ?\(`)

func ruleName(panel, expr string) string {
	if m := window.FindStringSubmatch(expr); m != nil {
		return "panel:" + panel + ":" + m[1]
	}
	return "panel:" + panel
}

// rules returns the rule file for the dashboard's graphs, and if wanted its tables.
func rules(tables bool) []byte {
	file := ruleGroup(ruleInterval)
	for _, p := range fleet.Dashboard() {
		for _, w := range p.PlannedWindows() {
			expr := p.Query(w, "")
			name := ruleName(p.Name, expr)
			expr = metricsQL(expr)
			if p.Filter != "" {
				expr = strings.ReplaceAll(strings.TrimSuffix(expr, orZero), " by (", " by ("+p.Filter+", ")
				expr = total.ReplaceAllString(expr, "$1 by ("+p.Filter+") (")
			}
			if tables || !p.Instant {
				file = appendRule(file, name, expr)
			}
		}
	}
	return file
}

// recorded rewrites a request to read its panel's rule.
func recorded(r load.Request) load.Request {
	expr := ruleName(r.Panel, r.Expr)
	if matcher := filter.FindString(r.Expr); matcher != "" {
		expr += "{" + strings.Replace(matcher, "=~", "=", 1) + "}"
		if strings.HasSuffix(r.Expr, orZero) {
			expr = "sum(" + expr + ")" + orZero
		}
	}
	r.Expr = expr
	return r
}

// record has vmalert evaluate the rules on source into s, live and for the past day.
func (b *bench) record(ctx context.Context, source, s *system) error {
	s.rewrite = recorded
	live := filepath.Join(b.dir, "live.yaml")
	if err := os.WriteFile(live, rules(true), 0o644); err != nil {
		return err
	}
	if _, err := b.peer(ctx, "vmalert", peers.VMAlert, "-httpListenAddr", append(vmalertFlags(source, s), "-rule="+live)...); err != nil {
		return err
	}
	now := time.Now().Truncate(ruleInterval)
	if err := b.replay(ctx, source, s, rules(false), now.Add(-b.Day-10*time.Minute), now); err != nil {
		return err
	}
	// The tables' rules have no past, and need a few live evaluations.
	await.Sleep(ctx, time.Until(now.Add(3*ruleInterval)))
	return settle(ctx, s)
}
