package objectlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAGapVouchesForNoEpochThatEndedRecently(t *testing.T) {
	day := (24 * time.Hour).Milliseconds()
	m := new(manifest)
	for _, began := range []int64{day, 10 * day, 20 * day} {
		m.Epochs = append(m.Epochs, epochStart{ID: RecordID{Time: began}})
	}
	assert.Equal(t, 10*day, m.wholeAt(21*day))
	assert.Equal(t, 23*day, m.wholeAt(23*day))
}
