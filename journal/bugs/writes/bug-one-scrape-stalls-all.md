# One scrape that could not be stored held up all others

**Found by** the second independent check of clients and connectors.

**How it showed.** With the controllers down, discovery added a target with its own `host`. No scrape of any target was stored from then on, though the old ones' source was claimed.
And with one ring of two down, an agent whose samples and markers were all in the other stopped at the first new metric.

**Cause.** Scrapes waited in one queue, whose head was retried without end. Each carried its metadata, which is placed by the metric's name and so goes to every ring.

**Fix.** Metadata is sent apart from the samples, and retried by itself. Each source has a lane. Scrapes are still sent together and oldest first, but the lanes of a write that fails are set aside, and tried alone in turn.
If some of them have never worked, only those are set aside, so that fifty new targets do not cost the old ones fifty timeouts. An agent whose targets all have it as their source has one lane, as before.

**Test.** `TestOneFailureHoldsUpNoOtherScrapes` in `internal/role/agent/scraper`.

**Cost.** A waiting scrape's file has its lane in its name, and an earlier release passes over such files. A target whose exporter names a new source still waits as a whole, since a scrape is one write.
