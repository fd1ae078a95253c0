package pairs

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// These are the times of two real Prometheus servers. Replica a comes of age and takes the lead by its name. It stops three minutes
// later, and b's term then reaches back over all of a's.
func TestATermThatIsUndoneLeavesNoRoundBehind(t *testing.T) {
	const start, stop, end = 1_799_563_104 * second, 560 * second, 800 * second
	send := func(replica, metric string, first, interval, until int64) (sent []Sent) {
		for at := start + first; at < start+until; at += interval {
			name := labels.FromStrings("__name__", metric, "instance", "i")
			sent = append(sent, Sent{Labels: name, Replica: replica, Sample: series.Sample{T: at, F: 1}, At: at})
		}
		return sent
	}
	ofB := send("b", "up", 9_531, 15*second, end)
	pair := traceOf(ofB, send("b", "recorded", 19_748, 10*second, end),
		send("a", "up", 19_355, 15*second, stop), send("a", "recorded", 29_748, 10*second, stop))
	span := pane.Span{From: start, To: start + end}
	require.Equal(t, read(t, newStore(traceOf(ofB).stored()), span, "up"), read(t, newStore(pair.stored()), span, "up"))
}
