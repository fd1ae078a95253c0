package export

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAnOrderedReceiverThatBrieflyRefusesEverySampleLosesNoBacklog(t *testing.T) {
	xfail.Always(t, "the export goes hours ahead of samples that were refused alone, and the first that is taken there makes them too old")
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad"), ordered: true, outageAt: 1, outageFor: 40 * time.Second, takesEmpty: true}
		s.sendTo(r)
		written := many(100, 5*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(20 * time.Minute)
		r.requireArrived(s, written)
	})
}
