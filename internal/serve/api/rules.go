package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
)

func (s *server) groups(ctx context.Context) ([]ruler.GroupStatus, error) {
	if s.ruler == nil {
		return nil, nil
	}
	groups, err := s.ruler.Groups(ctx)
	if err != nil {
		return nil, unavailable{err}
	}
	return groups, nil
}

// rules has Prometheus's filters. It gives all groups in one page.
func (s *server) rules(w http.ResponseWriter, r *http.Request) error {
	types := map[string]string{"": "", "alert": "alerting", "record": "recording"}
	kind, valid := types[strings.ToLower(r.FormValue("type"))]
	if !valid {
		return badParameter("type", fmt.Errorf("%q is neither alert nor record", r.FormValue("type")))
	}
	excludeAlerts, err := strconv.ParseBool(cmp.Or(r.FormValue("exclude_alerts"), "false"))
	if err != nil {
		return badParameter("exclude_alerts", err)
	}
	selectors, err := query.ParseSelectors(r.Context(), r.Form["match[]"])
	if err != nil {
		return badParameter("match[]", err)
	}
	allows := func(parameter, value string) bool {
		return len(r.Form[parameter]) == 0 || slices.Contains(r.Form[parameter], value)
	}
	all, err := s.groups(r.Context())
	if err != nil {
		return err
	}
	groups := []ruler.GroupStatus{}
	for _, group := range all {
		group.Rules = slices.DeleteFunc(group.Rules, func(rule ruler.RuleStatus) bool {
			return kind != "" && kind != rule.Type || !allows("rule_name[]", rule.Name) || !matchesAny(selectors, rule.Labels)
		})
		for _, rule := range group.Rules {
			if excludeAlerts && rule.AlertingStatus != nil {
				rule.Alerts = nil
			}
		}
		if len(group.Rules) > 0 && allows("rule_group[]", group.Name) && allows("file[]", group.File) && allows("owner[]", group.Owner) {
			groups = append(groups, group)
		}
	}
	return s.respondWith(w, map[string]any{"groups": groups})
}

func matchesAny(selectors [][]*labels.Matcher, values map[string]string) bool {
	differs := func(m *labels.Matcher) bool { return !m.Matches(values[m.Name]) }
	matches := func(selector []*labels.Matcher) bool { return !slices.ContainsFunc(selector, differs) }
	return len(selectors) == 0 || slices.ContainsFunc(selectors, matches)
}

func (s *server) alerts(w http.ResponseWriter, r *http.Request) error {
	all, err := s.groups(r.Context())
	if err != nil {
		return err
	}
	alerts := []ruler.AlertStatus{}
	for _, group := range all {
		for _, rule := range group.Rules {
			if rule.AlertingStatus != nil {
				alerts = append(alerts, rule.Alerts...)
			}
		}
	}
	return s.respondWith(w, map[string]any{"alerts": alerts})
}

func (s *server) alertmanagers(w http.ResponseWriter, _ *http.Request) error {
	var active, dropped []*url.URL
	if s.ruler != nil {
		active, dropped = s.ruler.Notifier().Alertmanagers(), s.ruler.Notifier().DroppedAlertmanagers()
	}
	targets := func(addresses []*url.URL) []map[string]string {
		listed := []map[string]string{}
		for _, address := range addresses {
			listed = append(listed, map[string]string{"url": address.String()})
		}
		return listed
	}
	return s.respondWith(w, map[string]any{"activeAlertmanagers": targets(active), "droppedAlertmanagers": targets(dropped)})
}

func (s *server) respondWith(w http.ResponseWriter, data any) error {
	text, err := json.Marshal(data)
	if err != nil {
		return err
	}
	respond(w, s.rawAnswer(), "", func(out *encoder) { out.buf = append(out.buf, text...) })
	return nil
}
