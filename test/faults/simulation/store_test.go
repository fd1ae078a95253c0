package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// layout is how many logs of samples a store has, and how many raw nodes. A store with one node is in a folder.
type layout struct{ logs, nodes int }

var inFolder, inBucket = layout{1, 1}, layout{3, 3}

func (l layout) isFolder() bool { return l.nodes == 1 }

func someLayout(rng *rand.Rand) layout {
	if rng.IntN(2) == 0 {
		return inFolder
	}
	return layout{2 + rng.IntN(2), 2 + rng.IntN(2)}
}

// theBucket stands for the bucket at the far end of a cut.
const theBucket = "bucket"

// folder is a bucket that one process has locked. Unlike a request to a real bucket, a write cannot outlive that process.
type folder struct {
	*buckettest.Memory
	process context.Context
}

func (folder) Exclusive() bool { return true }

func (f folder) Put(_ context.Context, key string, body io.ReaderAt, size int64) error {
	return f.Memory.Put(f.process, key, body, size)
}

func (f folder) Create(_ context.Context, key string, body []byte) error {
	return f.Memory.Create(f.process, key, body)
}

func (f folder) Delete(_ context.Context, keys ...string) error {
	return f.Memory.Delete(f.process, keys...)
}

func (w *world) storeClient(l *life, binding *storeapi.Binding) *storeapi.Client {
	config := storeapi.Config{HTTP: &http.Client{Transport: dialer{l}}, Binding: binding}
	for _, m := range w.all("raw") {
		config.Addresses = append(config.Addresses, "http://"+m.id)
	}
	client, err := storeapi.NewClient(config)
	require.NoError(w.t, err)
	return client
}

// startRaw must be called with m.mu held. It returns what runs until the node's life ends.
func (w *world) startRaw(m *machine, n *node.Node) (run func() error) {
	l := m.life
	var objects bucket.Bucket = w.bucket
	if w.layout.isFolder() {
		objects = folder{w.bucket, l.ctx}
	}
	path := buckettest.NewFaulty(objects, w.planOf(l))
	if m.disk.dir == "" {
		m.disk.dir = w.t.TempDir()
	}
	m.path = path
	w.holdPath(m)
	raw, err := store.Start(store.Env{
		Self: objectlog.Owner{ID: m.id, Address: "http://" + m.id}, Dir: m.disk.dir, Bucket: path,
		HTTP: &http.Client{Transport: dialer{l}}, Logger: n.Log, Cores: l.processor.cores(),
	}, store.Config{Logs: w.layout.logs})
	require.NoError(w.t, err)
	raw.Register(&l.mux, n.Metrics)
	m.raw = raw
	return func() error {
		defer raw.Close()
		defer path.Resume()
		return raw.Wait(l.ctx)
	}
}

// planOf gives each of a node's requests to the bucket a fate, as the network gives one to each call.
func (w *world) planOf(l *life) buckettest.Plan {
	return func(r buckettest.Request) buckettest.Fault {
		if l.ctx.Err() != nil {
			return buckettest.Fault{Err: errReset}
		}
		dice := w.net.dice(l.id, theBucket, string(r.Op), []byte(r.Key))
		w.net.mu.Lock()
		rough, full, delay := w.net.roughBucket, w.net.fullBucket, w.net.bucketDelay
		w.net.mu.Unlock()
		switch {
		case full && r.Writes() && !r.Reserve:
			return buckettest.Fault{Before: time.Millisecond, Err: bucket.ErrFull}
		case delay != nil:
			return buckettest.Fault{Before: delay(r) + upTo(dice, 20*time.Millisecond)}
		case !w.layout.isFolder():
			return buckettest.Random(dice.Uint64(), rough, 20*time.Second)(r)
		case r.Writes():
			return buckettest.Fault{Before: upTo(dice, 2*time.Millisecond), After: upTo(dice, 2*time.Millisecond)}
		}
		return buckettest.Fault{}
	}
}

// holdPaths brings each raw node's way to the bucket in line with the pauses and cuts.
func (w *world) holdPaths() {
	for _, m := range w.all("raw") {
		m.mu.Lock()
		w.holdPath(m)
		m.mu.Unlock()
	}
}

func (w *world) holdPath(m *machine) {
	w.net.mu.Lock()
	defer w.net.mu.Unlock()
	switch {
	case m.path == nil:
	case w.net.paused[m.id] || w.net.cut[[2]string{m.id, theBucket}]:
		m.path.Pause()
	default:
		m.path.Resume()
	}
}

// stall holds the requests of some raw nodes to the bucket, or lets them go. The nodes still answer their callers.
func (w *world) stall(stalled bool, nodes ...*machine) {
	w.net.change(func() {
		for _, m := range nodes {
			w.net.cut[[2]string{m.id, theBucket}] = stalled
		}
	})
	w.holdPaths()
}

// claimOf reads a log's claim from the bucket, which disturbs no node.
func (w *world) claimOf(log int) objectlog.Status {
	opened, err := objectlog.Open(w.ctx, w.bucket)
	require.NoError(w.t, err)
	status, err := opened.Peek(w.ctx, log)
	require.NoError(w.t, err)
	return status
}

// ownerOf returns the first raw node if the log has no owner.
func (w *world) ownerOf(log int) *machine {
	owner, nodes := w.claimOf(log).Owner, w.all("raw")
	return nodes[max(0, slices.IndexFunc(nodes, func(m *machine) bool { return m.id == owner.ID }))]
}

func (w *world) newAdmin() *storeapi.Client {
	return w.storeClient(w.newLife("admin", "admin", wire.Identity{Role: wire.Admin, ID: "admin"}), nil)
}

// storeFault starts a fault of the store that must lose nothing.
func (w *world) storeFault(rng *rand.Rand, _ map[*machine]disk) (what string, undo func()) {
	owner := w.ownerOf(objectlog.Catalog + rng.IntN(1+w.layout.logs))
	switch rng.IntN(7) {
	case 0:
		w.pause(true, owner)
		return "pause the owner " + owner.id, func() { w.pause(false, owner) }
	case 1:
		w.crash(owner, rng)
		return "crash the owner " + owner.id, func() { w.start(owner) }
	case 2:
		if owner.raw != nil {
			owner.raw.Leave()
		}
		w.crash(owner, rng)
		return "stop the owner " + owner.id, func() { w.start(owner) }
	case 3:
		w.stall(true, owner)
		return "cut the owner " + owner.id + " off from the bucket", func() { w.stall(false, owner) }
	case 4:
		w.stall(true, w.all("raw")...)
		return "stall the bucket", func() { w.stall(false, w.all("raw")...) }
	}
	if w.layout.isFolder() {
		w.net.change(func() { w.net.fullBucket = true })
		return "fill the folder", func() { w.net.change(func() { w.net.fullBucket = false }) }
	}
	rough := 0.2 * rng.Float64()
	w.net.change(func() { w.net.roughBucket = rough })
	return fmt.Sprintf("lose, repeat and delay %.0f%% of the bucket's requests", 100*rough), func() { w.net.change(func() { w.net.roughBucket = 0 }) }
}

// storeCopy is the store at an earlier time, both as a snapshot of its disk and as a backup.
type storeCopy struct {
	// backup is nil if a lost object made it fail.
	snapshot, backup *buckettest.Memory
	// at is when it was made, and safe the samples that it certainly has.
	at   int64
	safe map[sample]bool
}

func (w *world) copyStore() storeCopy {
	c := storeCopy{snapshot: w.bucket.Clone(), backup: buckettest.NewMemory(), at: time.Now().UnixMilli(), safe: w.history.safeSamples()}
	opened, err := objectlog.Open(w.ctx, w.bucket)
	require.NoError(w.t, err)
	_, err = opened.Backup(w.ctx, c.backup, nil)
	if w.lostObject && errors.Is(err, objectlog.ErrDamaged) {
		c.backup, err = nil, nil
	}
	require.NoError(w.t, err)
	w.log.Info("COPY of the store", "at", c.at)
	return c
}

// restoreFault takes the store, or some of its logs, back to a copy, or loses an object.
func (w *world) restoreFault(rng *rand.Rand, to storeCopy) (what string, undo func()) {
	logs := w.allLogs()
	switch rng.IntN(7) {
	case 0, 1:
		if to.backup == nil {
			break
		}
		w.restore(rng, to)
		return fmt.Sprint("restore the backup of ", to.at), w.startRawNodes
	case 2:
		logs = []int{objectlog.Catalog}
	case 3, 4:
		logs = []int{rng.IntN(w.layout.logs)}
	case 5:
		return "lose the object " + w.loseSegment(rng, rng.IntN(w.layout.logs)), w.startRawNodes
	}
	logs = w.revert(rng, to, logs...)
	return fmt.Sprint("take the logs ", logs, " back to the snapshot of ", to.at), w.startRawNodes
}

func (w *world) allLogs() []int { return storeapi.Layout{Logs: w.layout.logs}.AllLogs() }

func (w *world) startRawNodes() {
	for _, m := range w.all("raw") {
		w.start(m)
	}
}

func (w *world) crashRawNodes(rng *rand.Rand) {
	for _, m := range w.all("raw") {
		w.crash(m, rng)
	}
}

// restore is `terrace restore --replace`. A folder's node is left stopped, and those of a bucket go on running.
func (w *world) restore(rng *rand.Rand, to storeCopy) {
	if w.layout.isFolder() {
		w.crashRawNodes(rng)
	}
	w.lostCatalog = true
	done := w.history.beginRestore(to, w.allLogs(), true)
	defer done()
	path := buckettest.NewFaulty(w.bucket, buckettest.Latency(20*time.Millisecond))
	options := objectlog.RestoreOptions{Replace: true, FindWriters: samplelog.FindAgents}
	if w.restores && to.at%2 == 1 {
		options.FindWriters, w.restoredBlind = nil, true // In a storm, half of the restores cannot read the store that they replace.
	}
	_, err := objectlog.Restore(w.ctx, to.backup, path, options)
	require.NoError(w.t, err)
}

// revert stops the raw nodes, and takes some logs back to a snapshot with no word to anyone. If there has been a restore
// since the snapshot, they all go back. It returns those that did.
func (w *world) revert(rng *rand.Rand, to storeCopy, logs ...int) []int {
	w.crashRawNodes(rng)
	read := func(b bucket.Bucket, key string) []byte {
		object, err := bucket.ReadAll(w.ctx, b, key)
		require.NoError(w.t, err)
		return object
	}
	if !bytes.Equal(read(w.bucket, "store"), read(to.snapshot, "store")) {
		w.bucket, logs = to.snapshot, w.allLogs()
	}
	w.bucket = w.bucket.Clone() // Requests that are still on their way land in the old one.
	for _, log := range logs {
		dir := fmt.Sprint("/logs/", log, "/")
		if log == objectlog.Catalog {
			dir, w.lostCatalog = "/logs/catalog/", true
		}
		w.bucket.Lose(w.bucket.Keys(dir)...)
		keys := to.snapshot.Keys(dir)
		require.NotEmpty(w.t, keys)
		for _, key := range keys {
			require.NoError(w.t, bucket.PutBytes(w.ctx, w.bucket, key, read(to.snapshot, key)))
		}
	}
	w.history.beginRestore(to, logs, false)()
	return logs
}

// loseSegment stops the raw nodes, and loses one of a log's last ten segments. The oracle cannot tell which samples that takes.
func (w *world) loseSegment(rng *rand.Rand, log int) (key string) {
	w.crashRawNodes(rng)
	keys := w.bucket.Keys(fmt.Sprint("/logs/", log, "/segment/"))
	if len(keys) == 0 {
		return "that is not there"
	}
	key = pick(rng, keys[max(0, len(keys)-10):])
	w.bucket.Lose(key)
	w.lostObject = true
	w.history.beginRestore(storeCopy{at: never}, []int{log}, false)()
	return key
}

// gaps returns the store's open gaps.
func (w *world) gaps() (gaps []objectlog.Gap) {
	logs, err := w.admin.Status(w.ctx)
	require.NoError(w.t, err)
	for _, log := range logs {
		gaps = append(gaps, log.Gaps...)
	}
	return gaps
}

// hostIn returns the first host whose source is in a log.
func (w *world) hostIn(log int) (host int) {
	for logOf(host, w.layout.logs) != log {
		host++
	}
	return host
}

// requestOf decodes a call to the store.
func requestOf[Request any](m message) (request storeapi.Envelope[Request]) {
	_ = wire.Decoder.Unmarshal(m.body, &request)
	return request
}
