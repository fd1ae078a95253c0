package trial

import (
	"regexp"
	"slices"
	"strconv"
	"time"
)

// Doubt is one loss of the raw store that nobody can prove mended. Answers may warn of it, and of no other.
// A warning never excuses a value: every answer is still held against all that was acknowledged.
type Doubt struct {
	// From and To hold the end of the span that the warning names, which is when the loss was noticed.
	From, To time.Time
	// AgentsGone counts the agents that may have written in the span, and will never answer.
	AgentsGone int
	// Unsent says that writes may be in no agent's copy.
	Unsent bool
}

var lossWarning = regexp.MustCompile(`the raw store may lack samples that it took between \S+ and (\S+): (?:(\d+) agents have not come back|agents no longer had them)`)

// MayWarn notes a loss that answers may warn of from now on.
func (d *Diary) MayWarn(doubt Doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.doubts = append(d.doubts, doubt)
}

// Explains reports whether a warning names a loss that is in doubt, and gives a true reason.
func (d *Diary) Explains(warning string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.explainsLocked(warning)
}

func (d *Diary) explainsLocked(warning string) bool {
	match := lossWarning.FindStringSubmatch(warning)
	if match == nil {
		return false
	}
	end, err := time.Parse(time.RFC3339, match[1])
	blamed, _ := strconv.Atoi(match[2]) // none, for the other reason
	return err == nil && slices.ContainsFunc(d.doubts, func(doubt Doubt) bool {
		return !end.Before(doubt.From.Truncate(time.Second)) && !end.After(doubt.To) && blamed <= doubt.AgentsGone && (blamed > 0 || doubt.Unsent)
	})
}
