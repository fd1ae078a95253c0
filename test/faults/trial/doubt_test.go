package trial

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAWarningIsExcusedOnlyForItsOwnLossAndReason(t *testing.T) {
	var d Diary
	began := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	d.MayWarn(Doubt{From: began, To: began.Add(time.Minute), AgentsGone: 1})
	warning := func(end, why string) string {
		return "PromQL warning: the raw store may lack samples that it took between 2030-01-01T11:58:00Z and 2030-01-01T" + end + "Z: " + why
	}
	const gone = "1 agents have not come back to send them again"
	assert.True(t, d.Explains(warning("12:00:30", gone)))
	assert.False(t, d.Explains(warning("12:05:00", gone)), "a later loss")
	assert.False(t, d.Explains(warning("11:59:00", gone)), "an earlier loss")
	assert.False(t, d.Explains(warning("12:00:30", "agents no longer had them")), "another reason")
	assert.False(t, d.Explains(warning("12:00:30", "2 agents have not come back to send them again")), "an agent that is alive")
	assert.False(t, d.Explains("PromQL warning: encountered a mix of histograms and floats"))
}
