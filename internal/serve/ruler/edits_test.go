package ruler

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// ruleFiles are random groups. A rule reads only the recording rules before it, in this order.
type ruleFiles []*ruleFile

type ruleFile struct {
	// Its name has its place and the number of its renames.
	place, renames int
	interval       int
	isRemoved      bool
	records        []*randomRecord
	alerts         []string
}

type randomRecord struct {
	name, expr string
	// label is the value of one that the rule adds, or 0.
	label     int
	isRemoved bool
	// earlier has the metrics that it may read.
	earlier []string
}

// randomRules returns five groups, of which the second and the fourth only record.
func randomRules(random *rand.Rand) (files ruleFiles) {
	conditions := []string{
		`level > 7`, `rate(work[1m]) < 0.5`, `sum(rate(work[1m])) < 7`, `sum by (zone) (level) > 22`,
		`absent_over_time(level{host="1"}[40s])`, `count_over_time(up[10m]) unless count_over_time(up[45s])`,
	}
	var recorded []string
	for i := range 5 {
		file := &ruleFile{place: i, interval: randomInterval(random)}
		for j := range 2 {
			r := &randomRecord{name: fmt.Sprintf("r:%d_%d", i, j), earlier: recorded}
			r.rewrite(random)
			file.records, recorded = append(file.records, r), append(slices.Clip(recorded), r.name)
			conditions = append(conditions, r.name+" > 7.5", r.name+" < 0.7", "absent("+r.name+")")
		}
		for j, kind := range []string{"Prompt", "Prompt", "Patient", "Kept"} {
			periods := map[string]string{"Prompt": "for: 0s", "Patient": "for: 1m", "Kept": "keep_firing_for: 40s"}[kind]
			if i%2 == 0 {
				file.alerts = append(file.alerts, fmt.Sprintf(`{alert: %s%d_%d, expr: '%s', %s}`, kind, i, j, conditions[random.IntN(len(conditions))], periods))
			}
		}
		files = append(files, file)
	}
	return files
}

func randomInterval(random *rand.Rand) int { return []int{15, 20, 60, 120}[random.IntN(4)] }

func (r *randomRecord) rewrite(random *rand.Rand) {
	forms := []string{
		`sum(rate(work[1m]))`, `level > 4`, `topk(2, level)`, `sum by (zone) (count_over_time(work[1m]))`, `rate(work[1m])`,
		`sum by (zone) (rate(latency[1m]))`, `latency and level > 4`,
	}
	if len(r.earlier) > 0 && random.IntN(2) == 0 {
		other := r.earlier[random.IntN(len(r.earlier))]
		forms = []string{"sum(" + other + ") or vector(0)", "max_over_time(" + other + "[1m])", other + " offset 30s > 1"}
	}
	r.expr = forms[random.IntN(len(forms))]
}

func (files ruleFiles) groups() (groups []plan.RuleGroup) {
	for _, file := range files {
		var texts []string
		for _, r := range file.records {
			added := ""
			if r.label > 0 {
				added = fmt.Sprintf(", labels: {v%d: '%d'}", file.place, r.label)
			}
			if !r.isRemoved {
				texts = append(texts, fmt.Sprintf(`{record: %q, expr: '%s'%s}`, r.name, r.expr, added))
			}
		}
		if !file.isRemoved {
			groups = append(groups, groupOf(fmt.Sprintf("g%d_%d, interval: %ds", file.place, file.renames, file.interval), append(texts, file.alerts...)...))
		}
	}
	return groups
}

// edit changes one thing. It can spare the times and the ids of the alerting rules, whose changes Prometheus has no like of.
func (files ruleFiles) edit(random *rand.Rand, sparesAlerts bool) {
	file, kinds := files[random.IntN(len(files))], 7
	if sparesAlerts && len(file.alerts) > 0 {
		kinds = 4
	}
	switch r := file.records[random.IntN(2)]; random.IntN(kinds) {
	case 0, 1:
		r.rewrite(random)
	case 2:
		r.label = (r.label + 1) % 3
	case 3:
		file.records[1].isRemoved = !file.records[1].isRemoved
	case 4:
		file.interval = randomInterval(random)
	case 5:
		file.renames++
	case 6:
		file.isRemoved = !file.isRemoved
	}
}

// wasRenamed reports whether the group of the alert with some series has been. That starts it again, which Prometheus's groups do not here.
func (files ruleFiles) wasRenamed(series string) bool {
	return slices.ContainsFunc(files, func(file *ruleFile) bool {
		return file.renames > 0 && regexp.MustCompile(fmt.Sprintf(`alertname="[A-Za-z]+%d_`, file.place)).MatchString(series)
	})
}

// pass lets some time go by, in which the rules may be edited. Unless the seed is patient, the engines may hear of that late.
func (f *fleet) pass(d time.Duration, random *rand.Rand, isPatient bool) {
	end := time.Now().Add(d)
	for time.Until(end) > time.Second && random.IntN(2) == 0 {
		time.Sleep(time.Millisecond + upTo(random, time.Until(end)/2))
		f.rules.edit(random, isPatient)
		f.revise(f.rules.groups())
		if !isPatient && random.IntN(3) == 0 {
			time.Sleep(upTo(random, time.Until(end)))
		}
		f.announce()
	}
	time.Sleep(time.Until(end))
}
