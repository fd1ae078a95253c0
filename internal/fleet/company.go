package fleet

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/planning/teams"
)

// teamSeries is how many series a host has for its team, on average.
const teamSeries = 250

// Team returns the team that runs the service of a rank.
func (m Model) Team(rank int) teams.Team {
	t := teams.Company(m.Seed).Team(rank)
	for i, expr := range t.Exprs {
		t.Exprs[i] = strings.ReplaceAll(expr, fmt.Sprintf("service=%q", t.Name), fmt.Sprintf("service=%q", ServiceName(rank)))
	}
	t.Regions = Regions
	return t
}

// teamOf returns the team that runs a host's first pod. Each team gets one host, and the rest follow Zipf's law.
func (m Model) teamOf(host int) int {
	if host < m.Company {
		return host
	}
	return Zipf(m.dice(host).sub("team").unit(), m.Company)
}

// teamMetrics returns what a team's pod has besides the metrics of every pod.
func (m Model) teamMetrics(rank int) []teams.Metric {
	shared := slices.DeleteFunc(teams.Shared(), func(metric teams.Metric) bool {
		return strings.HasPrefix(metric.Name, "http_") || slices.Contains(podMetrics[:], metric.Name)
	})
	return append(shared, teams.Company(m.Seed).Metrics(rank)...)
}

// innerLabel returns the label that tells apart a metric's series with one value of its first label. It may have no name.
func innerLabel(metric teams.Metric) teams.Label {
	switch {
	case metric.Kind == teams.Histogram:
		return teams.Label{Name: "le", Values: len(classicBounds)}
	case len(metric.Labels) > 1:
		return metric.Labels[1]
	}
	return teams.Label{Values: 1}
}

func labelValue(label teams.Label, n int) string {
	switch label.Name {
	case "":
		return ""
	case "le":
		return labels.FormatOpenMetricsFloat(classicBounds[n])
	case "code":
		return [...]string{"200", "500", "404", "503"}[n]
	}
	return label.Name + strconv.Itoa(n)
}

func (p *pod) teamWidth() (width int) {
	for _, metric := range p.teamMetrics {
		width += metric.Labels[0].Values * innerLabel(metric).Values
	}
	return width
}

// listTeam gives the series of the pod's team metrics, in the order in which fillTeam writes them.
func (p *pod) listTeam(add func(inThin bool, name string, pairs ...string)) {
	for _, metric := range p.teamMetrics {
		outer, inner := metric.Labels[0], innerLabel(metric)
		for i := range outer.Values {
			for j := range inner.Values {
				add(i == int(p.dice.below(int64(outer.Values))), metric.Name, outer.Name, labelValue(outer, i), inner.Name, labelValue(inner, j))
			}
		}
	}
}

func (p *pod) fillTeam(m *meter, row []float64) {
	for _, metric := range p.teamMetrics {
		width := innerLabel(metric).Values
		for i := range metric.Labels[0].Values {
			rate, below := p.rate/float64(i+1), 0.0
			for j := range width {
				switch metric.Kind {
				case teams.Gauge:
					row[j] = math.Floor(100 * rate * m.unit())
				case teams.Counter:
					row[j] = m.count(rate/float64(1+20*j), rate/float64(1+2*j))
				case teams.Histogram:
					below += m.count(rate*p.classic[j].normal, rate*p.classic[j].incident)
					row[j] = below
				}
			}
			row = row[width:]
		}
	}
}
