package rawclient

import "regexp"

var seriesLimit = regexp.MustCompile(`(?i)series limit|max.series|too many series`)

// AtSeriesLimit reports whether the store turned the series away because it holds as many as it may.
func (r Refusal) AtSeriesLimit() bool { return r.ForNow && seriesLimit.MatchString(r.Cause) }

// MayLast reports whether a refusal for now may last until an operator acts, while the store takes other series.
func (r Refusal) MayLast() bool { return r.AtSeriesLimit() || r.Cause == unevenLimit }
