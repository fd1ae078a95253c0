# What an agent owes its own scrapes

A sender keeps what is not acknowledged, orders its samples and labels them. For scrapes the agent is the sender, and it did
each of the three worse than Prometheus.

## Waiting

Scrapes waited in 16 MiB of memory, and a restart during an outage lost them all.

| Option | Verdict |
|---|---|
| The agent's own log | A batch enters it only after a claim and recovery, which need the controller and the raw store. Not built. |
| Prometheus's agent mode, with its log and queues | A second log and sender in each of 40,000 small agents. Not built. |
| A file for each scrape, synced only once a write has failed | Chosen. Its place in the queue is its name, so there is no cursor to keep. |

Agents on a busy 32-core machine scraped 1,500 series five times a second over loopback, for 20 s. The old one took 7.4, 7.6 and
7.7 ms of processor time a scrape, and the new one 8.3, 8.0 and 8.3. That includes the check of order below.
With a `host` label to move aside on every series it was 13.8 and 17.3 ms, in one run each on a busier machine.

With the raw store killed for 45 s, such an agent was killed once, stopped once and reloaded twice. The 223 scrapes that waited took 8.2 MB,
and were stored 3.3 s after the store's return. All 555,000 samples of the run were there. By extrapolation, 256 MiB holds 30 hours of such scrapes at 15 s.

The queue leaves 64 MiB of the disk free. If it took the last byte, the agent could not write the log that empties it.

## An exporter's `host`

Two machines whose exporters both said `host="db"` wrote one series, and a rate of 2 read 945,883.

The obvious mend is to make `host` a target label, and let Prometheus's loop resolve the clash. It was not built, because that happens
before metric relabelling. The manual had told users to rename the label there, and their rule would have copied the agent's id
with no error. So the agent resolves the clash after relabelling, by Prometheus's rule for names.

## Times that go back

The raw store takes any order, so an exporter whose clock was set back by 9 s turned an increase of 50 into 2,071,520.
The agent now drops a sample that is not its series' newest, as a TSDB without late samples does. Two cases needed more.

- A restart forgot the newest times. The sample store has them, but not those of waiting scrapes. They are saved in a file of their own.
  A kill can lose the last 5 s of them. For series that go by the agent's own clock, it loses all since the last save.
- A clock that jumps 2 hours ahead for a moment would stop every series for 2 hours, for samples that the raw store had refused.
  A newest time more than 10 minutes ahead is forgotten.
