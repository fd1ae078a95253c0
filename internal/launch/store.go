package launch

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/textfile"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// storeKeys say where the raw store is. Without a bucket it is a folder in the data of the one raw node.
type storeKeys struct {
	Bucket string         `yaml:"bucket"`
	Logs   textfile.Count `yaml:"logs"`
}

// resolve checks the keys, and takes their paths as relative to dir.
func (s storeKeys) resolve(dir string) (_ storeKeys, err error) {
	switch {
	case s.Logs < 0 || s.Logs > objectlog.MaxLogs:
		return s, fmt.Errorf("logs is %d; give from 1 to %d, one for each 2,500 hosts", s.Logs, objectlog.MaxLogs)
	case s.Bucket == "":
		return s, nil
	}
	s.Bucket, err = location.Resolve(s.Bucket, dir)
	return s, err
}

// checkNodes refuses a number of raw nodes that cannot serve the store.
func (s storeKeys) checkNodes(count int) error {
	if count == 0 {
		return errors.New("no machine runs a raw node; add one under run")
	}
	if count > 1 && (s.Bucket == "" || location.IsFolder(s.Bucket)) {
		return fmt.Errorf("the store is a folder, which only one raw node can use, but there are %d; give a bucket, as a URL that begins with s3://", count)
	}
	return nil
}

// point gives a raw node its store.
func (s storeKeys) point(p *Process) {
	p.flag("bucket", s.Bucket)
	if s.Logs != 0 {
		p.flag("logs", strconv.Itoa(int(s.Logs)))
	}
}

// checkOwnStore refuses to start an empty raw store beside the folder of one with another name. A node's folder is named after
// its machine, so renaming that would otherwise start a new cluster.
func checkOwnStore(dir, id string) error {
	entries, _ := os.ReadDir(dir) // a new cluster has no folder yet
	stores := slices.DeleteFunc(entries, func(e os.DirEntry) bool {
		return !strings.HasPrefix(e.Name(), string(wire.Raw)+"-") || e.Type().IsRegular()
	})
	if len(stores) == 0 || slices.ContainsFunc(stores, func(e os.DirEntry) bool { return e.Name() == id }) {
		return nil
	}
	return fmt.Errorf("%s has the raw store %s, but the description calls this machine's %s; give the machine its former name, or rename that folder to carry on with its samples",
		dir, stores[0].Name(), id)
}
