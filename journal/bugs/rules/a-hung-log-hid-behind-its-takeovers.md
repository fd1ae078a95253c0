# A hung log hid behind its takeovers (21.3, 22.19)

**How it showed.** In the simulation, the writes of one log in three hung for 8 minutes. `TerraceRawStoreDown` had been seen to resolve in 2 of 3 such runs. When only the
log's segments hung, it did not fire at all, and `TerraceDataMissing` did for both regions.

**Cause.** A log's owner says how long it has had records and stored none. An owner whose writes hang gives the log up or is deposed, here every 9 to 44 s.
The next owner starts from zero, and its takeover moves the log's end on, which passed for a stored record.

**Fix.** An engine counts a stall until a shard has a newer record, or the end moves within one epoch, or no write has waited for 40 s. The last
keeps one lost write to an idle log from paging.

**A wrong guess.** Holding the alerts of that log's hosts seemed enough. But three hosts of *other* logs then paged as dead. A sender repeats a write until
all its logs have taken it, so every host behind it stops. Now a series is also held if it delivered at most one more scrape after the stall began.
The same three then paged as their backlog arrived, since they no longer showed when they had stopped. So a series that is seen to advance is held too.

**Set aside.** To stop all rules for one stalled log was tried in 0.4, and lost every other host's pages (20.14). To ask which hosts share an agent would be exact only
for senders with one queue.

**Cost.** A host of another log that truly dies within a scrape of the stall pages after it. An alert about no one host can begin on what is left, as with a lost region:
where every sender has a host in the log, `absent_over_time(up[1m])` fires.

**Tests.** `TestALogWhoseWritesHangGivesOnePageUntilTheyPass`, `TestAStalledLogHoldsOnlyItsOwnHosts`, `TestALogIsStalledUntilItStoresARecord`.
