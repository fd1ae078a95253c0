**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims, leases, etcd, Cortex and the embedded store.

# An agent records what it can vouch for, and one refill mends the rest

## The problem

An agent's samples can fall short of the raw store's in six ways: an empty disk, an old disk, a damaged store, a source
that someone else wrote, a plan that looks further back, and an append that failed. Each makes a pane that looks
complete and is wrong. The starting design has the agent refill "before it reports", which for 50 hours of history
would also keep it from taking writes.

## Options

Chosen by argument; only the last was built.

1. **A state for the whole agent** (empty, refilling, ready), with a repair for each cause. One new source would take
   all the others out of service.
2. **An oldest complete time for each source.** It cannot express an old disk, whose hole is in the middle.
3. **A set of times for each source**, with the epoch at which it was read. Every fault only subtracts from that set,
   `Panes` checks that the times it needs are in it, and one loop copies whatever is missing, newest first.

With the third, an empty disk is an old disk that knows none of its markers, so start-up has one path. The sets travel
in the note that is synced with the sample store, so a crash rolls both back together.

Recovery reads no history. A real agent with 2.7 million samples had its disk deleted and was killed. It had read its
markers 7 ms after it started, and the copy then took about a second, with a peak of 49 MiB resident. The copy began
only 9 s later, at the next write or pull: an empty disk does not know its sources' epochs until one of those names them.

## What was not obvious

- **The disk must know its own markers before the raw store does.** A marker that the disk lacks means an old disk,
  which must ask the controller about its claims. If positions were logged after the write, any crash in between
  would look like that, and writes would depend on the controller. So markers are logged with the batch.
- **A retry needs a new marker.** Sending the same one again looks harmless. But a reader may have seen it already,
  and the retry may store a sample that was too far in the future the first time.
- **"I already have it" does not mean "it was marked".** A resend gets no marker, so that a sender's restart does not
  dirty old panes. But if a lost disk stored a batch and no marker, the refill copies that batch, and the sender's retry
  then looks like a resend. Holdings therefore also record which spans were copied, and those are always marked.
- **A release is fenced on both sides.** The agent stops trusting the claim, stores a marker, and only then releases.
  It first checks that the controller is up: otherwise a source written every 20 minutes would lose its claim just
  when it could not get it back.

## What failed

- The first version read a write back from Cortex-like stores only while history was incomplete. Random faults
  (seed 8) showed an owner acknowledging a value that lost to a second writer's, because nobody tells an owner that
  it has company. Samples over a minute old are now always read back (b38751b). Reading back live samples too would
  close the last gap, at the price of one read for every write in the fleet.
- Damage was first noticed by wrapping the sample store's querier (6cc97b3). That hid the store's type from the
  evaluator, and with it the fast path. The store now remembers damage, and the agent asks (052d8fa).
- Positions that follow the clock stopped all writes when the clock was over ten minutes ahead, since the raw store
  refuses such markers. They now fall back on the samples' times (3f520ec).

To check that the tests bite, five safeguards were removed in turn: the log's sync, forgetting claims on an old disk,
striking unknown spans from the holdings, the same after a failed append, and the record of copied spans.
Each removal failed at least one test.
