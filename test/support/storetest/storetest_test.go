package storetest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestAConfirmedHeadStandsForTheWritesThatItConfirmed(t *testing.T) {
	for name, save := range map[string]func(*Store) func(){"backup": (*Store).Backup, "snapshot": (*Store).Snapshot} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := Start(t, store.Config{})
				write := func(host string) objectlog.Position {
					sent := series.Series{Labels: labels.FromStrings("__name__", "m", "host", host), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}
					return s.Write(sent).Receipts[0].Position
				}
				through := write("a")
				goBack := save(s)
				later := write("b")
				reply, err := s.Admin().Confirm(t.Context(), 0, storeapi.ConfirmRequest{Through: through, Positions: []objectlog.Position{later}})
				require.NoError(t, err)
				require.Equal(t, later, reply.Head)

				goBack()
				reply, err = s.Admin().Confirm(t.Context(), 0, storeapi.ConfirmRequest{Positions: []objectlog.Position{through, reply.Head}})
				require.NoError(t, err)
				require.Equal(t, []objectlog.Verdict{objectlog.Contained, objectlog.Lacking}, reply.Verdicts)
				require.NotEmpty(t, s.Gaps())
			})
		})
	}
}
