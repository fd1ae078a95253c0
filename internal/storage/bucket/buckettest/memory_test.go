package buckettest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

func TestMemoryConforms(t *testing.T) {
	Conformance(t, func(*testing.T) bucket.Bucket { return NewFaulty(NewMemory(), nil) })
}

func TestEachFaultDoesWhatItSays(t *testing.T) {
	for name, c := range map[string]struct {
		fault            Fault
		err              error
		atOnce, inTheEnd int
	}{
		"lost request": {fault: Fault{Err: ErrInjected}, err: ErrInjected},
		"lost reply":   {fault: Fault{LoseReply: true}, err: ErrInjected, atOnce: 1, inTheEnd: 1},
		"repeat":       {fault: Fault{Repeat: true}, err: bucket.ErrExists, atOnce: 1, inTheEnd: 1},
		"late":         {fault: Fault{Late: time.Hour}, err: ErrInjected, inTheEnd: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory := NewMemory()
			faulty := NewFaulty(memory, func(Request) Fault { return c.fault })
			assert.ErrorIs(t, faulty.Create(t.Context(), "key", nil), c.err, name)
			assert.Len(t, memory.Keys(""), c.atOnce, name)
			faulty.Wait()
			assert.Len(t, memory.Keys(""), c.inTheEnd, name)
		})
	}
}
