package scale

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// One agent in lateEvery is reported as late.
const lateEvery = 100

// write has each of some agents write its first sample, with its own certificate and connection.
func (p *players) write(agents []seat) {
	var writes errgroup.Group
	writes.SetLimit(64)
	for _, of := range agents {
		writes.Go(func() error { return p.writeAs(of) })
	}
	assert.NoError(p, writes.Wait())
}

func (p *players) writeAs(of seat) error {
	connections := node.PeerClient(p.credential(of))
	defer connections.CloseIdleConnections()
	store, err := storeapi.NewClient(storeapi.Config{Addresses: []string{p.rawURL()}, HTTP: connections})
	if err != nil {
		return err
	}
	appended, err := store.Append(p.Context(), storeapi.Write{
		Writer: header.Writer{ID: of.ID, Address: "https://127.0.0.1:1", Region: of.Region}, // Nothing listens there.
		Series: []series.Series{{
			Labels:  labels.FromStrings("__name__", "up", "host", fleet.HostName(of.Rank)),
			Samples: []series.Sample{{T: time.Now().UnixMilli(), F: 1}},
		}},
	})
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	shard := appended.Receipts[0].Shard
	p.written[shard] = append(slices.Clip(p.written[shard]), of.ID)
	if of.Rank%lateEvery == 0 {
		p.late[shard] = append(slices.Clip(p.late[shard]), of.ID)
	}
	return nil
}
