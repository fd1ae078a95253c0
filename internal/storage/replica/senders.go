package replica

import "github.com/prometheus/prometheus/model/labels"

// FromSenders selects the stored series that this store's rules have not written: plain ones, replicas' copies, and drafts from an export.
func FromSenders() *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchRegexp, Label, "|.*/.*|"+foreignSign+".*")
}
