package replica

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestAStoredLabelNamesTheReplicaAndTheTarget(t *testing.T) {
	scheme := Scheme{Replica: usual.Replica, Target: []string{"job", "dc", "a/b,c"}, Source: []string{"node", "pod"}}
	for _, c := range []struct{ sent, stored, target string }{
		{sent: `x{job="j"}`, stored: `x{job="j"}`, target: `{job="j"}`},
		{sent: `x{job="j",le="1",__replica__="a"}`, stored: `x{job="j",le="1",__terrace_replica="/a"}`, target: `{job="j"}`},
		{sent: `x{prometheus_replica="p/0",__replica__="a"}`, stored: `x{__terrace_replica="/a,p/0"}`, target: `{}`},
		{sent: `x{node="n",pod="p",__replica__="a"}`, stored: `x{node="n",pod="p",__terrace_replica="node/a"}`, target: `{node="n"}`},
		{sent: `x{dc="d",pod="p",__replica__="a"}`, stored: `x{dc="d",pod="p",__terrace_replica="dc,pod/a"}`, target: `{dc="d",pod="p"}`},
		{sent: `x{"a/b,c"="v",__replica__="a"}`, stored: `x{"a/b,c"="v",__terrace_replica="a%2Fb%2Cc/a"}`, target: `{"a/b,c"="v"}`},
	} {
		stored := scheme.Stored(labelsOf(t, c.sent))
		assert.Equal(t, labelsOf(t, c.stored).String(), stored.String())
		assert.Equal(t, labelsOf(t, c.target).String(), TargetOf(stored).String())
	}
}

func TestEachTargetReplicaAndTimeGetsOneBeat(t *testing.T) {
	sent := func(name string, some ...series.Sample) series.Series {
		return series.Series{Labels: usual.Stored(labelsOf(t, name)), Samples: some}
	}
	beats := Beats([]series.Series{
		sent(`x{host="h",__replica__="a"}`, series.Sample{T: 2, F: 7}, series.Sample{T: 3, F: 7}, marker(4)),
		sent(`y{host="h",le="1",__replica__="a"}`, series.Sample{T: 1}, series.Sample{T: 3}),
		sent(`x{host="h",__replica__="b"}`, series.Sample{T: 5}),
		sent(`x{host="ended",__replica__="a"}`, marker(6)),
		sent(`x{host="alone"}`, series.Sample{T: 7}),
	})
	assert.Equal(t, []series.Series{
		sent(BeatName+`{host="h",__replica__="a"}`, series.Sample{T: 1, F: 1}, series.Sample{T: 2, F: 1}, series.Sample{T: 3, F: 1}),
		sent(BeatName+`{host="h",__replica__="b"}`, series.Sample{T: 5, F: 1}),
	}, beats)
}

func FuzzStoredLabel(f *testing.F) {
	f.Add("dc,pod/a")
	f.Add("%,__name__,__terrace_replica//")
	f.Fuzz(func(t *testing.T, value string) {
		stored := labels.FromStrings("__name__", "x", Label, "dc"+value, "dc", "d", "job", "j", "le", "1")
		beats := Beats([]series.Series{{Labels: stored, Samples: []series.Sample{{T: 1}}}})
		require.Len(t, beats, 1)
		require.Equal(t, keyOf(TargetOf(stored)), keyOf(TargetOf(beats[0].Labels)))
		require.Equal(t, replicaOf(stored), replicaOf(beats[0].Labels))
	})
}
