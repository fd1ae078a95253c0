package blockimport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// description is a block's meta.json. Thanos adds a section to Prometheus's, which Cortex and Mimir use too.
type description struct {
	tsdb.BlockMeta
	Thanos struct {
		Version    int               `json:"version"`
		Labels     map[string]string `json:"labels"`
		Source     string            `json:"source"`
		Downsample struct {
			Resolution int64 `json:"resolution"`
		} `json:"downsample"`
		Files []struct {
			Path string `json:"rel_path"`
			Size int64  `json:"size_bytes"`
		} `json:"files"`
	} `json:"thanos"`
}

func readDescription(dir string) (meta description, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, "meta.json"))
	if err != nil {
		return meta, err
	}
	err = json.Unmarshal(text, &meta)
	switch {
	case err != nil:
		return meta, fmt.Errorf("meta.json: %w", err)
	case meta.Version != 1 || meta.Thanos.Version > 1:
		return meta, errors.New("meta.json has an unknown version")
	case meta.MinTime >= meta.MaxTime:
		return meta, errors.New("meta.json gives no span of time")
	}
	return meta, nil
}

// search adds what is at or below dir. It follows symbolic links, and takes no folder twice.
func (p *Plan) search(ctx context.Context, dir string) error {
	resolved, err := filepath.EvalSymlinks(dir)
	if err != nil || p.searched[resolved] {
		return err
	}
	p.searched[resolved] = true
	switch {
	case p.isBlock(dir) && p.files.Exists(dir, "checksums"):
		// Only its log knows whether it counts, and the log has the newest samples.
		return fmt.Errorf("%s is a block of a Terrace store; move one of those with terrace backup and terrace restore", dir)
	case p.isBlock(dir):
		return p.addBlock(dir, origin{folder: filepath.Dir(dir)})
	case IsEmbedded(&p.files, dir):
		return p.addEmbedded(ctx, dir)
	case filepath.Base(dir) == "tsdb" && IsEmbedded(&p.files, filepath.Dir(dir)):
		return p.search(ctx, filepath.Dir(dir))
	case p.files.Exists(dir, "wal") && !p.files.Exists(dir, "snap"): // etcd has both, and a cluster's folder has etcd's.
		return p.addServer(ctx, dir)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if !p.files.IsDir(path) || entry.Name() == "lost+found" {
			continue
		}
		err = p.search(ctx, path)
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// addBlocksIn adds the blocks of a server, and returns their paths.
func (p *Plan) addBlocksIn(from origin) ([]string, error) {
	found, err := p.blocksIn(from.folder)
	if err != nil {
		return nil, err
	}
	for _, dir := range found {
		// A server gives a block its name only once it is whole.
		if filepath.Ext(dir) == "" && !p.files.Exists(dir, "meta.json") {
			return nil, blockError(dir, errors.New("meta.json is missing"))
		}
		err = p.addBlock(dir, from)
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (p *Plan) blocksIn(dir string) (found []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if p.isBlock(path) {
			found = append(found, path)
		}
	}
	return found, err
}

func (p *Plan) isBlock(path string) bool {
	if !p.files.IsDir(path) {
		return false
	}
	name, _, _ := strings.Cut(filepath.Base(path), ".")
	_, err := ulid.ParseStrict(name)
	if err == nil {
		return true
	}
	// A server names its blocks by their ids. Another folder in its own, such as lost+found, may be closed to us.
	if _, err := os.Stat(filepath.Join(path, "meta.json")); errors.Is(err, fs.ErrPermission) {
		return false
	}
	return p.files.Exists(path, "meta.json") && p.files.Exists(path, "index")
}

func (p *Plan) skip(block Block, reason Reason) {
	p.Skipped = append(p.Skipped, Skipped{Block: block, Reason: reason})
}

func blockError(dir string, cause error) error {
	return fmt.Errorf("block %s: %w; copy it again, or move it away to import the others", dir, cause)
}

func (p *Plan) describeBlock(dir string, from origin, span pane.Span, external map[string]string) Block {
	return Block{
		Dir:       dir,
		Labels:    p.options.externalLabels(external),
		Span:      span.Intersect(p.options.span()),
		origin:    from,
		start:     span.From,
		described: true,
	}
}

func (p *Plan) addBlock(dir string, from origin) error {
	// Each of these systems uploads meta.json last, and deletes it first.
	meta, err := readDescription(dir)
	absent := errors.Is(err, fs.ErrNotExist)
	switch {
	case strings.HasSuffix(dir, ".tmp-for-deletion"), absent && p.markedForDeletion(dir):
		p.skip(Block{Dir: dir}, Deleted)
		return nil
	case strings.HasPrefix(filepath.Ext(dir), ".tmp"), absent:
		p.skip(Block{Dir: dir}, Unfinished)
		return nil
	case err != nil:
		return blockError(dir, err)
	}
	if from.embedded {
		meta.Thanos.Labels = nil
	}
	from.tenant = meta.Thanos.Labels[tenantLabel]
	block := p.describeBlock(dir, from, pane.Span{From: meta.MinTime, To: meta.MaxTime - 1}, meta.Thanos.Labels)
	block.received = meta.Thanos.Source == "receive"
	switch {
	case block.Span.Empty():
	case meta.Compaction.Deletable || p.markedForDeletion(dir) && !from.embedded:
		p.skip(block, Deleted)
	case meta.Thanos.Downsample.Resolution != 0:
		p.skip(block, Downsampled)
	default:
		p.Blocks = append(p.Blocks, block)
		err = checkFiles(dir, meta)
	}
	if err != nil {
		return blockError(dir, err)
	}
	return nil
}

// markedForDeletion looks for Thanos's mark, and for those that Cortex and Mimir keep for a block or a whole tenant.
func (p *Plan) markedForDeletion(dir string) bool {
	tenant := filepath.Dir(dir)
	return p.files.Exists(dir, "deletion-mark.json") ||
		p.files.Exists(tenant, "markers", filepath.Base(dir)+"-deletion-mark.json") ||
		p.files.Exists(tenant, "markers", "tenant-deletion-mark.json") ||
		p.files.Exists(filepath.Dir(tenant), "__markers__", filepath.Base(tenant), "tenant-deletion-mark.json")
}

// checkFiles finds most blocks that were copied in part, before anything is imported.
func checkFiles(dir string, meta description) error {
	for _, file := range meta.Thanos.Files {
		if file.Size == 0 || file.Path != "index" && filepath.Dir(file.Path) != "chunks" {
			continue
		}
		info, err := os.Stat(filepath.Join(dir, file.Path))
		if err != nil {
			return err
		}
		if info.Size() != file.Size {
			return fmt.Errorf("%s has %d bytes, and should have %d", file.Path, info.Size(), file.Size)
		}
	}
	// Prometheus numbers segments by their place in the folder. If one were missing, it would read the next in its place.
	entries, err := os.ReadDir(filepath.Join(dir, "chunks"))
	if err != nil {
		return err
	}
	segments := 0
	for _, entry := range entries {
		if strings.Trim(entry.Name(), "0123456789") != "" {
			continue
		}
		segments++
		if want := fmt.Sprintf("%06d", segments); entry.Name() != want {
			return fmt.Errorf("chunks/%s is missing", want)
		}
	}
	if segments == 0 && meta.Stats.NumChunks > 0 {
		return errors.New("chunks/000001 is missing")
	}
	opened, err := open(Block{Dir: dir})
	if err != nil {
		return err
	}
	opened.close()
	return nil
}
