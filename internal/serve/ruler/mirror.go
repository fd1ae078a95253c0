package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// The store has the state of alerts, but it may be down or restored, and it has no annotations and no built-in alerts.
// So engines tell each other what they send, and keep that on disk. Whichever runs a group next goes on sending it.

// mirrorCallBytes is about the most that one call carries.
const mirrorCallBytes = 1 << 20

var mirrorMethod = wire.Method[[]SentAlert, wire.Empty]{Name: "engine/ruler-sent2"}

// SentAlert is what an engine last told Alertmanager of an alert.
type SentAlert struct {
	// Rule is the id of its rule.
	Rule string
	// These have names and values in turn.
	Labels, Annotations []string
	// These are in Unix nanoseconds. The alert is resolved unless Ends is after Sent.
	Sent, Active, Starts, Ends int64
	Value                      float64
	// LateBy and Ended are those of its lateness, in nanoseconds. Ended is 0 unless the alert has truly ended.
	LateBy, Ended int64 `cbor:",omitempty"`
	// Queued has the alert's later incidents that are yet to be sent.
	Queued []SentAlert `cbor:",omitempty"`
}

func flatten(set labels.Labels) []string {
	flat := make([]string, 0, 2*set.Len())
	set.Range(func(l labels.Label) { flat = append(flat, l.Name, l.Value) })
	return flat
}

// mirrored is an alert as it was sent. It is immutable.
type mirrored struct {
	rule string
	rules.Alert
	lateness
	queued []*mirrored
	// behind is how far this engine's clock was behind the Alertmanagers' when it sent a built-in alert.
	behind time.Duration
}

// age is the least time since it was sent. A clock that was behind may have been set right since.
func (m *mirrored) age(now time.Time) time.Duration { return now.Sub(m.LastSentAt) - m.behind }

func (m *mirrored) bytes() (total int64) {
	if m == nil {
		return 0
	}
	for _, next := range m.queued {
		total += next.bytes()
	}
	return total + 600 + int64(m.Labels.ByteSize()+m.Annotations.ByteSize())
}

// isSpent reports whether Alertmanager no longer has the alert, and no incident of it is still to be made up.
func (m *mirrored) isSpent(now time.Time) bool {
	age := m.age(now)
	return age >= restoreWithin || age >= validFor && len(m.queued) == 0
}

// supersedes reports whether m is newer than what an engine has of the alert, which may be nil.
func (m *mirrored) supersedes(own *alert) bool {
	if own == nil || m.ActiveAt.Unix() > own.ActiveAt.Unix() {
		return true
	}
	return m.ActiveAt.Unix() == own.ActiveAt.Unix() && own.State != rules.StateInactive && m.LastSentAt.After(own.LastSentAt)
}

func (m *mirrored) encode() SentAlert {
	s := SentAlert{
		Rule: m.rule, Value: m.Value, Labels: flatten(m.Labels), Annotations: flatten(m.Annotations),
		Sent: m.LastSentAt.UnixNano(), Active: m.ActiveAt.UnixNano(), Starts: m.FiredAt.UnixNano(), Ends: m.ValidUntil.UnixNano(),
		LateBy: int64(m.lateBy),
	}
	if !m.ended.IsZero() {
		s.Ended = m.ended.UnixNano()
	}
	for _, next := range m.queued {
		s.Queued = append(s.Queued, next.encode())
	}
	return s
}

func (s SentAlert) decode() *mirrored {
	at := func(nanoseconds int64) time.Time { return time.Unix(0, nanoseconds).UTC() }
	set := func(flat []string) labels.Labels { return labels.FromStrings(flat[:len(flat)/2*2]...) }
	m := &mirrored{rule: s.Rule, Alert: rules.Alert{
		State: rules.StateFiring, Value: s.Value, Labels: set(s.Labels), Annotations: set(s.Annotations),
		LastSentAt: at(s.Sent), ActiveAt: at(s.Active), FiredAt: at(s.Starts), ValidUntil: at(s.Ends),
	}, lateness: lateness{lateBy: time.Duration(s.LateBy)}}
	if s.Ended != 0 {
		m.ended = at(s.Ended)
	}
	for _, next := range s.Queued {
		m.queued = append(m.queued, next.decode())
	}
	if s.Ends <= s.Sent {
		m.State, m.ResolvedAt = rules.StateInactive, m.ValidUntil
	}
	return m
}

// mirror has the last that any engine has sent of each alert.
type mirror struct {
	limit int64

	mu sync.Mutex
	// byRule has them by their rule's id, and then by the hash of their labels.
	byRule map[string]map[uint64]*mirrored
	// lastSent has the newest time of each hash, by any rule.
	lastSent map[uint64]time.Time
	bytes    int64
	// untold are those that the other engines have yet to hear of.
	untold map[*mirrored]bool
	// unsaved is set if the disk lacks any.
	unsaved bool
}

// add gives up annotations once the mirror is two thirds full, and then new alerts. The caller holds the lock.
func (m *mirror) add(sent *mirrored) (added bool) {
	key := sent.Labels.Hash()
	old := m.byRule[sent.rule][key]
	if old != nil && sent.LastSentAt.Before(old.LastSentAt) {
		return false
	}
	others := m.bytes - old.bytes()
	if others+sent.bytes() > m.limit/3*2 && sent.bytes() > old.bytes() {
		sent.Annotations = labels.EmptyLabels()
	}
	if others+sent.bytes() > m.limit {
		return false
	}
	if m.byRule[sent.rule] == nil {
		m.byRule[sent.rule] = map[uint64]*mirrored{}
	}
	delete(m.untold, old)
	m.byRule[sent.rule][key] = sent
	m.lastSent[key] = later(m.lastSent[key], sent.LastSentAt)
	m.bytes = others + sent.bytes()
	m.unsaved = true
	return true
}

// stamp returns the time at which an alert counts as sent now. It is after that of any earlier notice, even if the
// clock has not moved or is behind another engine's.
func (m *mirror) stamp(key uint64, now time.Time) time.Time {
	return later(now, m.sentAt(key).Add(time.Nanosecond))
}

func (m *mirror) sentAt(key uint64) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lastSent[key]
}

func (m *mirror) noteSent(rule string, last rules.Alert, late lateness, queued []*alert, behind time.Duration) *mirrored {
	m.mu.Lock()
	defer m.mu.Unlock()
	sent := &mirrored{rule: rule, Alert: last, lateness: late, behind: behind}
	for _, echo := range queued {
		next := &mirrored{rule: rule, Alert: echo.Alert, lateness: echo.lateness}
		next.LastSentAt, next.ValidUntil = last.LastSentAt, last.LastSentAt.Add(validFor)
		sent.queued = append(sent.queued, next)
	}
	if m.add(sent) {
		m.untold[sent] = true
	}
	return sent
}

func (m *mirror) hear(_ context.Context, alerts []SentAlert) (wire.Empty, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, alert := range alerts {
		m.add(alert.decode())
	}
	return wire.Empty{}, nil
}

// lastAnnotations returns those that an alert was last sent with since it began to fire, or else its own.
func (m *mirror) lastAnnotations(rule string, alert rules.Alert) labels.Labels {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.byRule[rule][alert.Labels.Hash()]
	if last == nil || last.Annotations.IsEmpty() || !last.FiredAt.Equal(alert.FiredAt) {
		return alert.Annotations
	}
	return last.Annotations
}

func (m *mirror) of(rule string) map[uint64]*mirrored {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.byRule[rule])
}

// sentSince reports whether any rule has sent an alert after a time. An edit may pass an alert to another rule's id,
// so what was last sent under the old one may be out of date.
func (m *mirror) sentSince(t time.Time, key uint64) bool {
	return m.sentAt(key).After(t)
}

// all iterates over the alerts. The caller holds the lock.
func (m *mirror) all(yield func(uint64, *mirrored) bool) {
	for _, ofRule := range m.byRule {
		for key, sent := range ofRule {
			if !yield(key, sent) {
				return
			}
		}
	}
}

// tellAgain is for an engine that has restarted, or was out of reach.
func (m *mirror) tellAgain() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, sent := range m.all {
		m.untold[sent] = true
	}
}

// setBack takes the alerts that were sent by a clock that was ahead as sent now, so that later notices supersede them.
func (m *mirror) setBack(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, sent := range m.all {
		ahead := sent.LastSentAt.Sub(now)
		if ahead < leastJump {
			continue
		}
		mended := *sent
		mended.queued = nil // Their times are yet to come.
		mended.LastSentAt, mended.ValidUntil = now, sent.ValidUntil.Add(-ahead)
		mended.ActiveAt, mended.FiredAt = earlier(sent.ActiveAt, now.Add(-validFor)), earlier(sent.FiredAt, now.Add(-validFor))
		if !sent.ended.IsZero() {
			mended.lateness = lateness{ended: earlier(sent.ended, now)}
		}
		if sent.State == rules.StateInactive {
			mended.ResolvedAt, mended.ValidUntil = now, now
		}
		delete(m.untold, sent)
		m.byRule[sent.rule][key], m.lastSent[key] = &mended, now
	}
}

// forget drops the alerts that are spent.
func (m *mirror) forget(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, sent := range m.all {
		if sent.isSpent(now) {
			m.bytes -= sent.bytes()
			delete(m.byRule[sent.rule], key)
		}
	}
	maps.DeleteFunc(m.lastSent, func(_ uint64, sent time.Time) bool { return now.Sub(sent) > validFor })
	maps.DeleteFunc(m.byRule, func(_ string, ofRule map[uint64]*mirrored) bool { return len(ofRule) == 0 })
}

// takeUnsaved returns all alerts if any has changed since the last call.
func (m *mirror) takeUnsaved() (all []SentAlert) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.unsaved {
		return nil
	}
	m.unsaved = false
	for _, sent := range m.all {
		all = append(all, sent.encode())
	}
	return all
}

func (m *mirror) takeUntold() []*mirrored {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer clear(m.untold)
	return slices.Collect(maps.Keys(m.untold))
}

// tell makes one attempt with each of some engines, since alerts are sent again and again.
func (r *Ruler) tell(ctx context.Context, peers []wire.Peer, all []*mirrored) {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			var err error
			for left := all; len(left) > 0 && err == nil; {
				var call []SentAlert
				for bytes := int64(0); len(left) > 0 && bytes < mirrorCallBytes; left = left[1:] {
					call, bytes = append(call, left[0].encode()), bytes+left[0].bytes()
				}
				_, err = mirrorMethod.Call(ctx, r.env.Transport, peer, call)
			}
		})
	}
	calls.Wait()
}

// takeMirrored takes up what other engines have sent of a rule, until this one has evaluated it. The store has
// nothing of a built-in rule, so that goes on doing so. Nor does the store say which incidents are yet to be replayed,
// so those are always taken up: another engine may have found them just before it left the rule.
// It returns when the first of the firing alerts would expire, or else a time after any. A late page may never have arrived, so it counts as expired.
func (a *alerting) takeMirrored() (expires time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.ruler.env.Now()
	expires = now.Add(validFor)
	knowsAlerts := a.knowsAlerts()
	needed := a.alerts.bytes() + a.replays.bytes()
	for key, sent := range a.ruler.mirror.of(a.id) {
		// An alert that was last sent firing is an echo if it has truly ended.
		isReplayed := sent.State == rules.StateFiring && !sent.ended.IsZero() || len(sent.queued) > 0
		own := a.replays[key].shown()
		if knowsAlerts && (!isReplayed || own != nil) {
			continue
		}
		if !isReplayed {
			own = cmp.Or(own, a.alerts[key])
		}
		if !sent.supersedes(own) || sent.isSpent(now) || a.ruler.mirror.sentSince(sent.LastSentAt, key) {
			continue
		}
		taken := sent.incidents(now)
		if own == nil {
			for _, incident := range taken {
				needed += incident.bytes()
			}
			err := a.allowance.cover(needed)
			if err != nil {
				continue
			}
		}
		if !knowsAlerts && sent.supersedes(a.alerts[key]) {
			delete(a.alerts, key)
		}
		a.takeIncidents(key, taken, isReplayed)
		if sent.State == rules.StateFiring && sent.ValidUntil.Before(expires) {
			expires = sent.ValidUntil
		}
		if sent.State == rules.StateFiring && !sent.ended.IsZero() && sent.lateBy > 0 {
			expires = earlier(expires, now)
		}
	}
	return expires
}

// knowsAlerts reports whether this engine has a better word on the rule's present alerts than the mirror. The caller holds the lock.
func (a *alerting) knowsAlerts() bool { return a.evaluated && !a.isBuiltIn }

// takeIncidents replaces an alert's replay with some from the mirror, of which the last may not have ended. The caller holds the lock.
func (a *alerting) takeIncidents(key uint64, taken []*alert, isReplayed bool) {
	delete(a.replays, key)
	last := len(taken) - 1
	if !isReplayed {
		a.alerts[key] = taken[last]
		return
	}
	if taken[last].ended.IsZero() {
		if !a.knowsAlerts() && a.alerts.active(key) == nil {
			a.alerts[key] = taken[last]
		}
		taken = taken[:last]
	}
	if len(taken) > 0 {
		a.replays[key] = &replay{echoes: taken}
	}
}

// incidents returns the one that was sent, and those that are queued. It may not have arrived, so it counts as unsent.
func (m *mirrored) incidents(now time.Time) (all []*alert) {
	for _, each := range slices.Concat([]*mirrored{m}, m.queued) {
		incident := &alert{Alert: each.Alert, lateness: each.lateness}
		incident.LastSentAt = time.Time{}
		all = append(all, incident)
	}
	if m.State == rules.StateFiring && m.age(now) >= validFor { // It has expired, and must not page again.
		all[0].resolve(m.ended)
	}
	return all
}

// isOvertaken reports whether another engine has resolved an incident that this one still has as firing, or has gone on
// from one that has ended to a later one. Engines may differ on a built-in alert for good reason, since each goes by what it reaches.
func (a *alerting) isOvertaken(own *alert) bool {
	m := &a.ruler.mirror
	m.mu.Lock()
	defer m.mu.Unlock()
	sent := m.byRule[a.id][own.Labels.Hash()]
	switch {
	case a.isBuiltIn || sent == nil:
		return false
	case sent.ActiveAt.Unix() == own.ActiveAt.Unix():
		return own.State == rules.StateFiring && sent.State == rules.StateInactive && !sent.ended.IsZero()
	}
	return !own.ended.IsZero() && sent.ActiveAt.After(own.ended)
}
