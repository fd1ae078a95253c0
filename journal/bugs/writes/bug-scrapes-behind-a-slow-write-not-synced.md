# A power cut took all the scrapes that waited behind slow writes

**Found by** a check of the waiting scrapes under power cuts and full disks. The agent's disk was an ext4 image, and a cut was a copy of that image.

**How it showed.** The store was slower than the scrapes came, but no write failed. A cut took all 38 that waited, the oldest of 37 s, where half a minute is promised.
That kernel writes back after 10 minutes. With the usual 30 s the loss would end at about 35 s.

**Cause.** Waiting scrapes were synced only after a failed write. So none was while writes were slow, or while a long backlog was sent. A sync that failed was not tried again either.

**Fix.** Whatever waits is synced every 2 s, whatever the writes do, and counts as synced only once that has worked.

**Test.** `TestScrapesThatWaitBehindASlowWriteAreSynced`.

**What held.** Cuts while the store was down or frozen took under 3 s of scrapes, and cuts of a healthy agent none. A full disk lost none: while the agent ran, through its restart, or with scrapes waiting.
After a cut, the empty file of a scrape that was stored can count as a dropped scrape.

**Cost.** A healthy agent now and then syncs a scrape that is about to be sent.
