package export

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// leastRefusedAge is the age below which a sample is not believed to be too old.
// Receivers use the same words for one that is too far ahead, or out of order in its own series.
const leastRefusedAge = time.Hour

// refusal is an answer that the same request would get again.
type refusal struct {
	status int
	reason string
}

// isRefusal is false for a wrong address or password, which must not cost samples.
func isRefusal(status int) bool {
	return status == http.StatusBadRequest || status == http.StatusConflict || status == http.StatusRequestEntityTooLarge
}

func (r refusal) says(phrases ...string) bool {
	return slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(r.reason, phrase) })
}

// isForAge reports whether the receiver takes no samples as old as a batch's oldest.
func (r refusal) isForAge(oldest int64) bool {
	return r.says("out of bounds", "too old") && time.Since(time.UnixMilli(oldest)) > leastRefusedAge
}

// keptTheRest reports whether Cortex or Mimir left out series over a limit. They store the others.
// That can go on in every request, so a search for those series would never let the export catch up.
func (r refusal) keptTheRest() bool {
	return r.says("per-user series limit", "per-metric series limit")
}

// halves splits a batch of several samples by series, or else by time.
func halves(all []series.Series) (first, second []series.Series) {
	if len(all) == 1 {
		return halvesByTime(all)
	}
	return all[:len(all)/2], all[len(all)/2:]
}

// halvesByTime splits a batch that has several times.
func halvesByTime(all []series.Series) (older, newer []series.Series) {
	span := series.Hull(all)
	middle := span.From + (span.To-span.From)/2
	for _, one := range all {
		cut, _ := series.Find(one.Samples, middle+1)
		if cut > 0 {
			older = append(older, series.Series{Labels: one.Labels, Samples: one.Samples[:cut]})
		}
		if cut < len(one.Samples) {
			newer = append(newer, series.Series{Labels: one.Labels, Samples: one.Samples[cut:]})
		}
	}
	return older, newer
}
