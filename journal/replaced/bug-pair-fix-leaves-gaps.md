**Replaced.** This entry is about a mechanism that is gone. Its subject: choosing an HA pair's replica at each write.

# Five faults in the new handling of HA pairs and of waiting scrapes

**Found by** the independent check of those fixes. The first two were caused by them.

| How it showed | Cause | Fix |
|---|---|---|
| An agent was upgraded or reconfigured during an outage, and most targets lost the scrapes that had waited | A series moved to another lane, the new process's scrapes overtook the old one's, and those then seemed to go back in time | What a later process has stored does not count against an earlier one's scrapes. |
| A replica's backlog of an ended target was stored beside the other's samples: 73 for 39 | An idle group was forgotten with its lease, so the backlog founded it anew, as a sender with no partner | For three hours the agent remembers that the group has had another replica. The same case then read 40, with one sample of each at the seam. |
| One request of the leader hung for its 30 s, and several scrapes in a row had buckets of both replicas | The other replica took over after 20 s, with a term that began past the leader's other queues | Once the leader has sent later scrapes, and goes on sending, a sample waits up to 75 s. |
| A label value that lasted under an interval counted beside its successor | The other replica's begin is stored, and only its own next scrape ends it | [Fixed later.](bug-short-lived-label-counts-twice.md) |
| As the leader regained a target, one scrape of the other was stored in part | Those samples are stored series by series, and nothing remembers that a scrape was begun | [Fixed later.](bug-pair-scrape-stored-in-part.md) |

The last two are older than the new design.

**Tests.** `TestScrapesThatALaterProcessOvertookAreKept` in `internal/role/agent/scraper`, and two stories of `TestStories` in `internal/role/agent/replicas`.

**What remains.** If the agent restarts once more between the overtaking and the old scrapes' turn, those were still dropped, [which is fixed](../bugs/writes/bug-overtaken-scrapes-dropped.md). A backlog after an upgrade or a takeover
has [its own fix](bug-successor-stores-both-replicas.md).

**Cost.** A series that the leader stops sending without a marker can hold the other replica up for 75 s, once.
