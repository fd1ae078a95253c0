//go:build linux

package ledger

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// specimen is a stopped store with a block, roll-ups and segments.
type specimen struct {
	*ledger
	folder string
	now    int64
}

// scrape is enough series for each part of a block's index to take several pages.
func (s *specimen) scrape(at int64) (write []series.Series) {
	for i := range 5000 {
		name := named("m", i%4, "id", fmt.Sprint(i), "a", "1", "b", "1", "c", "1", "d", "1", "e", "1", "f", "1")
		write = append(write, floats(name, at, 1000, 2))
	}
	return write
}

func newSpecimen(t *testing.T, hurried, stock program) *specimen {
	c := newCluster(t, hurried, nil)
	n := c.nodes[0]
	s := &specimen{ledger: newLedger(t), folder: n.folder(), now: time.Now().UnixMilli()}
	write := func(at int64) {
		s.send(s.scrape(at))
		require.NoError(t, writeDirectly(t.Context(), n.url(), s.scrape(at)))
		s.answered(s.scrape(at), func(int, int64) outcome { return accepted })
	}
	write(s.now - 5*hour)
	require.Eventually(t, func() bool {
		logs, err := c.client().Status(t.Context())
		return err == nil && logs[0].Blocks > 0
	}, time.Minute, 50*time.Millisecond)
	write(s.now - 4*hour)
	time.Sleep(2 * time.Second) // for a roll-up
	c.program = stock
	c.restart(n)
	write(s.now - 3*hour)
	write(s.now - 2*hour)
	require.NoError(t, n.Stop(syscall.SIGTERM))
	return s
}

// harms returns each way to spoil an object. A nil content removes it.
func harms(content []byte) map[string][]byte {
	all := map[string][]byte{"missing": nil, "halved": content[:len(content)/2]}
	for at := min(len(content)/2, 8000); at < len(content); at += 48 << 10 {
		flipped := append([]byte{}, content...)
		flipped[at] ^= 4
		all[fmt.Sprint("flipped at ", at)] = flipped
	}
	return all
}

var blockID = regexp.MustCompile(`block ([0-9A-Z]{26})`)

func TestNoDamagedObjectGivesAWrongAnswerOrFailsForGood(t *testing.T) {
	stock := build(t)
	s := newSpecimen(t, buildHurried(t), stock)
	err := fs.WalkDir(os.DirFS(s.folder), "stores", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(key, "/logs/0/") {
			return err
		}
		content, err := os.ReadFile(filepath.Join(s.folder, key))
		_, short, _ := strings.Cut(key, "/logs/0/")
		for harm, spoilt := range harms(content) {
			t.Run(strings.ReplaceAll(short, "/", " ")+" "+harm, func(t *testing.T) { s.tryDamage(t, stock, key, spoilt) })
		}
		return err
	})
	require.NoError(t, err)
}

func (s *specimen) tryDamage(t *testing.T, terrace program, key string, spoilt []byte) {
	s.t = t
	folder := t.TempDir()
	require.NoError(t, os.CopyFS(folder, os.DirFS(s.folder)))
	require.NoError(t, os.Remove(filepath.Join(folder, key)))
	if spoilt != nil {
		require.NoError(t, os.WriteFile(filepath.Join(folder, key), spoilt, 0o600))
	}
	c := newCluster(t, terrace, []string{"--bucket", folder})
	q := question{matching("id", "[1-4]?.?.?0"), s.now - 6*hour, s.now, time.Now()}
	for _, name := range []string{"__name__", "host", "a", "b", "c", "d", "e", "f"} {
		q.matchers = append(q.matchers, matching(name, ".+")...)
	}
	address := c.nodes[0].url()
	err := s.readEveryWay(t.Context(), c.client(), address, q)
	if err == nil {
		return
	}
	id := blockID.FindStringSubmatch(err.Error())
	require.NotNil(t, id, "%v", err)

	other := s.scrape(s.now - 5*hour)
	for i := range other {
		other[i].Samples[0].F = 99
	}
	require.Error(t, writeDirectly(t.Context(), address, other), "a second value was acknowledged")

	s.count("repairs")
	said, err := c.command("store", "repair-block", "--url", address, id[1])
	require.NoError(t, err)
	assert.NoError(t, s.readEveryWay(t.Context(), c.client(), address, q), "after the repair, which said: %s", said)
}
