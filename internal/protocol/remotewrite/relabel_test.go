package remotewrite

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const someRules = `
write_relabel_configs:
  - {source_labels: [__name__], regex: debug_.*, action: drop}
  - {regex: user, action: labeldrop}
  - {source_labels: [rename], regex: (.+), target_label: __name__}
`

func TestRelabeledSeriesAreCheckedAndMergedAsIfSentSo(t *testing.T) {
	one := func(at int64, value float64, name string, pairs ...string) sent {
		return sent{pairs: append(pairs, "__name__", name), samples: []series.Sample{{T: at, F: value}}}
	}
	var stored []series.Series
	receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
		stored = slices.DeleteFunc(slices.Clone(all), func(s series.Series) bool { return len(s.Samples) == 0 })
		return nil, nil
	}, Limits{})
	require.NoError(t, receiver.LoadRelabeling(strings.NewReader(someRules)))
	for _, bad := range []string{"rules: []", "write_relabel_configs: [null]", "write_relabel_configs: [{action: drop, regexp: x}]",
		"write_relabel_configs: [{action: drop, regex: (}]", "write_relabel_configs: [{action: hashmod, target_label: x}]"} {
		require.Error(t, receiver.LoadRelabeling(strings.NewReader(bad)), bad)
	}

	for _, version := range []string{typeV1, typeV2} {
		stored = nil
		w := post(receiver, version, body(t, version, one(now, 1, "debug_x")))
		require.Equal(t, http.StatusNoContent, w.Code)
		require.Equal(t, []string{"1", "0", "0"}, written(w))
		require.Empty(t, stored)

		w = post(receiver, version, body(t, version,
			one(now, 1, "clicks", "user", "a"), one(now-1, 2, "clicks", "user", "b"), one(now, 3, "clicks", "user", "c"),
			one(now, 4, "x", "rename", "__terrace_beat")))
		require.Equal(t, http.StatusBadRequest, w.Code)
		require.Contains(t, w.Body.String(), "two different values")
		require.Contains(t, w.Body.String(), "once relabelled, names that start with __terrace")
		require.Len(t, stored, 1)
		require.Equal(t, `{__name__="clicks"}`, stored[0].Labels.String())
		require.Equal(t, []series.Sample{{T: now - 1, F: 2}, {T: now, F: 1}}, stored[0].Samples)
	}
}

func TestBlankValuesOfARuleMeanWhatTheyDoInPrometheus(t *testing.T) {
	for _, key := range []string{"regex", "replacement", "separator", "source_labels", "modulus"} {
		for _, blank := range []string{"", "null", "~", `""`} {
			rules := fmt.Sprintf("  write_relabel_configs:\n  - target_label: x\n    %s: %s\n", key, blank)
			theirs, refusal := config.Load("remote_write:\n- url: http://localhost\n"+rules, slog.New(slog.DiscardHandler))
			receiver := Handler(nil, Limits{})
			err := receiver.LoadRelabeling(strings.NewReader(rules))
			if refusal != nil {
				require.Error(t, err, rules)
				continue
			}
			require.NoError(t, err, rules)
			require.Equal(t, fmt.Sprint(*theirs.RemoteWriteConfigs[0].WriteRelabelConfigs[0]), fmt.Sprint(*(*receiver.relabeling.Load())[0]), rules)
		}
	}
}
