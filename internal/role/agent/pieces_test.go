package agent_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func oneByOne(all []series.Series) series.Pieces {
	return func(visit func([]series.Series) error) error {
		for piece := range slices.Chunk(all, 1) {
			err := visit(piece)
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func TestAWriteInPiecesIsOneRecordAndTheCopyKeepsItThroughAPowerCut(t *testing.T) {
	for name, more := range map[string][]string{"plain": nil, "a replica's": {"__replica__", "1"}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m, at := w.machine("a"), ago(time.Minute)
				numbered := func(n int, v float64) series.Series {
					return point("c", "h", at, v, slices.Concat(more, []string{"n", fmt.Sprint(n)})...)
				}
				m.write(numbered(2, 100))
				appends := 0
				m.setIntercept(func(method string, call func() error) error {
					if method == "raw/append" {
						appends++
					}
					return call()
				})
				overlong := point("c", strings.Repeat("h", plan.MaxSourceBytes), at, 1)
				refusals, err := m.agent.WritePieces(t.Context(), oneByOne([]series.Series{numbered(0, 1), overlong, numbered(2, 2), numbered(3, 4)}))
				require.NoError(t, err)
				require.Len(t, refusals, 2)
				require.Equal(t, []int{2, 1}, []int{refusals[0].Series, refusals[1].Series})
				require.Equal(t, 1, appends)

				m.reboot(nil)
				require.True(t, m.gives("h", now()))
				require.Zero(t, m.metric("samples_refilled_total"))
			})
		})
	}
}
