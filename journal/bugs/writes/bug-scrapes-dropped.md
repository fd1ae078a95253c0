# A large scrape vanished with its `up`, and others were dropped where a retry would have stored them

**Found by** the independent checks of clients and connectors, and of memory.

**How it showed.** A target grew to 510,000 series. Nothing of it was stored from then on, so its last `up` of 1 stood and `up == 0` could not fire.

**Cause.** A scrape is one write. One past the limit on writes got a 413, and the outbox dropped whatever got a 4xx. It also made every refusal "for now" a final one, so that one series could not hold up the queue.

**Fix.** The scrape fails at the limit, as it does at a `sample_limit`: the loop ends the target's series and writes `up` = 0. The loop then also sends markers for all the series that it had got to, which is again too many,
so a marker is dropped if its series never had a sample. If the store refuses a write as too large for its memory, joined scrapes are sent one at a time, and a single one is replaced by its report with `up` = 0.

Series that find no room, for another reason than the store's limit on series, are sent again for a minute. After that they are dropped and counted, and hold nothing up again until ten minutes pass without such a refusal.

**Tests.** `TestAScrapeThatIsTooLargeIsDown`, `TestAScrapeThatTheStoreFindsTooLargeIsDown` and `TestAScrapeThatFindsNoRoomIsSentAgain` in `internal/role/agent/scraper`.

**Cost.** Later scrapes may be a minute late, once, when an agent has no room for a source. After the store's own refusal the target's other series get no markers, and last for five minutes.
