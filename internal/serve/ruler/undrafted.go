package ruler

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Releases up to 0.4 recorded points without the label of a draft. Reads put those before all drafts, as they do a sender's samples.
// So a mend that finds one wrong must also withdraw it. Nothing in the store says who wrote it, and a sender's sample must stay.
// It is taken for the rule's only if the rule is known to give that series, and the earlier release had that very time to record.

// wasUndrafted reports whether an earlier release may have recorded the rule's points at a time.
func (t *task) wasUndrafted(at int64) bool {
	if at >= t.upgraded {
		return false
	}
	v, found := t.versionAt(at)
	return found && v.group.installed.Undrafted
}

// openUndrafted returns those of the series that a rule gives which an earlier release had not ended before some time.
func (t *task) openUndrafted(all stored, before int64, results map[int64]promql.Vector) seriesSet {
	if !t.wasUndrafted(before) {
		return nil
	}
	given := maps.Clone(all.of(t.id).names)
	for _, result := range results {
		for _, sample := range result {
			given.add(sample.Metric)
		}
	}
	open := all.of(replica.Undrafted).openBefore(before)
	maps.DeleteFunc(open, func(key string, _ labels.Labels) bool { _, isGiven := given[key]; return !isGiven })
	return open
}

// withdrawUndrafted takes back the earlier release's values that differ from the rule's drafts, once those have been revised to some results.
func (m *mend) withdrawUndrafted(t *task, results map[int64]promql.Vector) {
	own, undrafted := m.stored.of(t.id), m.stored.of(replica.Undrafted)
	for _, at := range slices.Sorted(maps.Keys(results)) {
		if !t.wasUndrafted(at) {
			continue
		}
		for key, old := range undrafted.at[at] {
			name, isGiven := own.names[key]
			point, has := own.at[at][key]
			// Where the rule has no value, the series may have been a rival's.
			isOwn := isGiven && (len(t.rivals) == 0 || has && point.isValue())
			if !isOwn || !old.isValue() || has && isAlike(old.Sample, point.Sample) {
				continue
			}
			undrafted.put(key, draft{replica.Withdrawn(at), 1})
			m.unwritten.add(draftKey{replica.Undrafted, key, 1}, name, replica.Withdrawn(at))
		}
	}
}
