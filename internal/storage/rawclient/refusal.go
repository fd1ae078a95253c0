package rawclient

import "regexp"

var seriesLimit = regexp.MustCompile(`(?i)series limit|max.series|too many series`)

// AtSeriesLimit reports whether the store turned the series away because it holds as many as it may.
// Unlike other refusals for now, that one may last until an operator acts.
func (r Refusal) AtSeriesLimit() bool { return r.ForNow && seriesLimit.MatchString(r.Cause) }
