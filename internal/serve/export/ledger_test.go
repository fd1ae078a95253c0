package export

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFullLedgerForgetsTheOldest(t *testing.T) {
	const maxBytes = 10_000
	sent := newLedger(maxBytes)
	for i := range int64(1000) {
		sent.add(momentOf("h", i), []seriesHash{seriesHash(i)})
		require.Less(t, sent.newer.Bytes+sent.older.Bytes, maxBytes*11/10)
	}
	require.False(t, sent.has(momentOf("h", 0), 0))
	require.True(t, sent.has(momentOf("h", 980), 980))
	require.False(t, sent.has(momentOf("h", 980), 981))
	require.False(t, sent.has(momentOf("other", 980), 980))
}

func TestScrapesShareOneSetHoweverTheyCame(t *testing.T) {
	sent := newLedger(ledgerBytes)
	scrape := []seriesHash{5, 3, 9, 1}
	for i := range int64(100) {
		sent.add(momentOf("h", i), scrape[:i%4])
		sent.add(momentOf("h", i), scrape[i%4:])
	}
	require.Len(t, sent.newer.Sets, 1)
}
