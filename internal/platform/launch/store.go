package launch

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// storeKeys describe a store of logs and blocks. If they are given, raw nodes run terrace store.
type storeKeys struct {
	Bucket string `yaml:"bucket"`
	Logs   int    `yaml:"logs"`
}

// resolve checks the keys, and takes their paths as relative to dir.
func (s storeKeys) resolve(dir string) (_ storeKeys, err error) {
	switch {
	case s == storeKeys{}:
		return s, nil
	case s.Bucket == "":
		return s, errors.New("give bucket, as a URL that begins with s3://")
	case s.Logs < 0 || s.Logs > objectlog.MaxLogs:
		return s, fmt.Errorf("logs is %d; give from 1 to %d, one for each 2,500 hosts", s.Logs, objectlog.MaxLogs)
	}
	s.Bucket, err = location.Resolve(s.Bucket, dir)
	return s, err
}

func (s storeKeys) checkMembers(members []*Member) error {
	for _, m := range members {
		if m.Role != wire.Raw {
			return fmt.Errorf("%s cannot use a store of logs and blocks; a description with the key store may run only raw nodes", m.ID)
		}
		if m.machine.store != nil {
			return errors.New("it has both store and raw_store; remove one")
		}
	}
	if location.IsFolder(s.Bucket) && len(members) > 1 {
		return fmt.Errorf("store.bucket is a folder, which only one raw node can use, but there are %d; give a URL that begins with s3://", len(members))
	}
	return nil
}

// layRaw points a raw node at its data.
func (f *Fleet) layRaw(p *Process, dir string) error {
	if f.store.Bucket == "" {
		return checkOwnStore(dir, p.ID)
	}
	p.Args[0] = "store"
	p.flag("bucket", f.store.Bucket)
	p.flag("source-labels", strings.Join(f.SourceLabels, ","))
	if f.store.Logs != 0 {
		p.flag("logs", strconv.Itoa(f.store.Logs))
	}
	return nil
}
