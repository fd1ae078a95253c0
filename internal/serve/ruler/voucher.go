package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
)

// To an engine that is cut off, the store and the other engines seem to have died. Only Alertmanager hears from both sides.
// So an engine that reaches the store while another may not leaves a voucher there: a silence that matches no alert, and
// that it renews. An engine that finds a fresh one leaves all groups to the others, and so sends nothing.

const (
	vouchEvery = 5 * time.Second
	// voucherFresh is how long after its last renewal a voucher counts, by Alertmanager's clock.
	voucherFresh = 3 * vouchEvery
	// voucherDue is how long after a cut the other side's voucher is in, if its request takes all the 10 s that Prometheus allows.
	// Until then an engine that is alone repeats no alert, since that one may be resolving it.
	voucherDue = missedAfter + 10*time.Second + vouchEvery
	// voucherLasts only keeps the silence from expiring between renewals.
	voucherLasts = time.Minute
	// voucherLabel has the id of the store, since clusters may share an Alertmanager.
	voucherLabel   = "terrace_rules_run_for_store"
	voucherComment = "This silences nothing. It tells a Terrace engine which is cut off that another still runs the rules."
)

// Errand is what an engine wants of each Alertmanager, besides alerts. The zero value only tries whether it takes them.
type Errand struct {
	Store, Engine string
	// Absent are the engines whose vouchers to look for. If there are none, the engine leaves its own.
	Absent []string
}

// notice returns one that takes the errand to each Alertmanager, and is not passed on there.
// Only Prometheus's notifier has their clients, and it lends one only with a request.
func (e Errand) notice() *notifier.Alert {
	text, _ := json.Marshal(e) // It has only strings.
	return &notifier.Alert{Labels: labels.FromStrings(labels.AlertName, "errand"), Annotations: labels.FromStrings("errand", string(text))}
}

// runErrands leaves a voucher, or looks for one, if it is time to.
func (r *Ruler) runErrands(now time.Time, v view) {
	errand, every := Errand{Store: r.env.StoreID(), Engine: r.env.ID}, vouchEvery
	switch {
	case v.alone:
		errand.Absent, every = v.absent, tick
	case !v.reachesStore || len(v.absent) == 0 && !v.othersLackStore:
		return
	}
	if errand.Store != "" && now.Sub(r.lastErrand) >= every {
		r.lastErrand = now
		r.notifier.SendErrand(errand)
	}
}

// silence is one in Alertmanager's API.
type silence struct {
	ID        string           `json:"id,omitempty"`
	Matchers  []silenceMatcher `json:"matchers"`
	StartsAt  time.Time        `json:"startsAt"`
	EndsAt    time.Time        `json:"endsAt"`
	UpdatedAt time.Time        `json:"updatedAt,omitzero"`
	CreatedBy string           `json:"createdBy"`
	Comment   string           `json:"comment"`
}

type silenceMatcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
}

// vouchers is what one Alertmanager has shown of other engines.
type vouchers struct {
	mu sync.Mutex
	// freshUntil is when the last voucher that was found ceases to count.
	freshUntil time.Time
}

func (v *vouchers) areFresh() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Now().Before(v.freshUntil)
}

func (v *vouchers) noteRenewal(at time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.freshUntil = later(v.freshUntil, at.Add(voucherFresh))
}

// noteFailure says that the Alertmanager takes no alerts. It may return without its silences, and others need time to vouch again.
func (v *vouchers) noteFailure() {
	if v.areFresh() {
		v.noteRenewal(time.Now())
	}
}

// post does the last errand of a request, since only that is still wanted, and then posts no alerts.
func (v *vouchers) post(ctx context.Context, client *http.Client, request *http.Request) (*http.Response, error) {
	var notices []struct{ Annotations struct{ Errand string } }
	err := json.NewDecoder(request.Body).Decode(&notices)
	if err != nil {
		return nil, err
	}
	for _, n := range slices.Backward(notices) {
		var errand Errand
		if json.Unmarshal([]byte(n.Annotations.Errand), &errand) == nil && errand.Store != "" {
			v.run(ctx, client, request, errand)
			break
		}
	}
	return callLike(ctx, client, request, http.MethodPost, "alerts", []byte("[]"))
}

// run does an errand at the Alertmanager that a request is for. If that fails, engines do as they would without vouchers.
func (v *vouchers) run(ctx context.Context, client *http.Client, like *http.Request, errand Errand) {
	ctx, cancel := leaveTimeForAlerts(ctx)
	defer cancel()
	var found []silence
	query := url.Values{"filter": {fmt.Sprintf("%s=%q", voucherLabel, errand.Store)}}
	now, err := fetch(ctx, client, like, "silences?"+query.Encode(), func(body *json.Decoder) error { return body.Decode(&found) })
	if err != nil {
		return
	}
	own := silence{Matchers: []silenceMatcher{{Name: voucherLabel, Value: errand.Store}}, StartsAt: now, CreatedBy: errand.Engine, Comment: voucherComment}
	for _, s := range found {
		switch {
		case !slices.Equal(s.Matchers, own.Matchers) || !s.EndsAt.After(now):
		case s.CreatedBy == errand.Engine:
			own.ID, own.StartsAt = s.ID, s.StartsAt
		case slices.Contains(errand.Absent, s.CreatedBy):
			v.noteRenewal(time.Now().Add(-max(0, now.Sub(s.UpdatedAt))))
		}
	}
	if len(errand.Absent) > 0 {
		return
	}
	own.EndsAt = now.Add(voucherLasts)
	body, _ := json.Marshal(own) // Its times are the present.
	response, err := callLike(ctx, client, like, http.MethodPost, "silences", body)
	if err == nil {
		_ = response.Body.Close()
	}
}
