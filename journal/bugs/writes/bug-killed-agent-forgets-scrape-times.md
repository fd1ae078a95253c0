# A killed agent forgot the times of its scrapes

**Found by** reading, and shown by the independent check of clients and connectors.

**How it showed.** An agent was killed, and an exporter's clock went back 6 s before it returned. New values landed between old ones, and a counter's increase read 8,206,469 for 222.

**Cause.** The newest time of each series was saved at a clean stop, and at most every 5 s for exporters that stamp their samples. A kill lost the last of them. For the agent's own clock it lost all since the last clean stop.

**Fix.** The file is gone. The first write of a series looks up its newest sample in the agent's own copy, which recovery has brought level with the log. That is done when a scrape is sent, not when it is made:
by then the earlier processes' waiting scrapes are stored, and scraping need not wait for recovery. Scrapes of two processes are never joined in one write, because a write sorts its samples and would hide the step back.

**Rejected.** Saving more often leaves a window. Keeping sent scrapes until the next save closes it for a kill, but not for a power cut, which is just when a machine's clock goes back.

**Test.** `TestTimestampsThatGoBackAreDropped` in `internal/role/agent/scraper`, with a disk that kept nothing, and with scrapes still waiting.

**Cost.** One local read for each new series, and 16 bytes a series. An agent that has lost its whole disk as well takes its first samples whatever their time.
