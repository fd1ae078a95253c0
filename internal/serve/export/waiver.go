package export

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// These are the only ways in which a debt ends unpaid. Each is logged.

// Waiver is an operator's order to give up the refused samples from before some time.
type Waiver struct {
	Before time.Time
	// Match narrows it to some series.
	Match Selection
}

// ParseWaiver reads a time in RFC 3339, which a space and a selector may follow.
func ParseWaiver(text string) (w Waiver, err error) {
	before, selector, _ := strings.Cut(strings.TrimSpace(text), " ")
	w.Before, err = time.Parse(time.RFC3339, before)
	if err != nil {
		return w, fmt.Errorf("%q does not begin with a time such as 2027-01-31T08:00:00Z", text)
	}
	if w.Before.After(time.Now()) {
		return w, fmt.Errorf("%s is in the future", before)
	}
	if selector != "" {
		w.Match, err = ParseSelection([]string{selector})
	}
	return w, err
}

// applyWaivers leaves unread times alone. Their samples are offered once, and given up only if they are refused.
func (r *run) applyWaivers() {
	for _, w := range r.GiveUp {
		var dropped summary
		waived := upTo(w.Before.UnixMilli() - 1)
		for _, a := range r.owed.accounts {
			for _, d := range a.series {
				if w.Match.has(shownLabels(d.labels)) {
					dropped.drop(a, &d.debt, waived, d.labels.String)
				}
			}
			for from, d := range a.replicas {
				if len(w.Match) == 0 {
					dropped.drop(a, d, waived, from.String)
				}
			}
		}
		if dropped.debts > 0 {
			r.Log.Warn("Gave up owed samples, as --give-up-before orders", dropped.attributes()...)
		}
	}
}

// dropUnselectedDebts ends the debts of the series that the operator has taken out of the selection.
func (r *run) dropUnselectedDebts() {
	var dropped summary
	for _, a := range r.owed.accounts {
		for _, d := range a.series {
			if !r.Match.has(shownLabels(d.labels)) {
				dropped.drop(a, &d.debt, d.Times, d.labels.String)
			}
		}
	}
	if dropped.debts > 0 {
		r.Log.Warn("Gave up owed samples of series that --match no longer selects", dropped.attributes()...)
	}
}

// dropForgottenDebts ends the debts whose samples the store's retention has deleted.
func (r *run) dropForgottenDebts(heads []header.Head) {
	for _, a := range r.owed.accounts {
		if a.log >= len(heads) {
			continue
		}
		before := heads[a.log].ForgottenBefore
		if before > never && a.subtract(upTo(before-1)) {
			r.Log.Error("Owed samples are lost, since the store's retention has deleted them", "source", string(a.source), "before", formatTime(before))
		}
	}
}

// shownLabels returns the labels of a series as selectors see them.
func shownLabels(sent labels.Labels) labels.Labels {
	if !sent.Has(replica.Label) {
		return sent
	}
	return labels.NewBuilder(sent).Del(replica.Label).Labels()
}

// drop takes some times from a debt, and counts them.
func (s *summary) drop(a *account, d *debt, times pane.Spans, name func() string) {
	dropped := d.Times.Intersect(times)
	if len(dropped) == 0 {
		return
	}
	s.add(a, dropped, name)
	d.Times = d.Times.Subtract(times)
	a.changed()
}
