**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# A count for direct writes swelled a replica of Cortex

**Found** earlier, and listed as a known issue. Who found it was not recorded.

**How it showed.** One host had 60,000 series. Every 3 minutes, the replica that its agent asked went from 265 to 482 MiB.

**Cause.** The agent's count, and the controller's audit, read all of a source's series at once. Cortex gathers a whole answer in memory, and a read was cut only once Cortex had refused it, at 100,000 series.

**Fix.** Those reads first look up whether the selector has over 10,000 series, and if so are cut by label in the same way (`Sparing` in `rawclient/parts.go`). In the same run the replica went from 263 to 302 MiB.

**Test.** `TestASparingCountAsksCortexForFewSeriesAtOnce`, on real Cortex.

**Cost.** One look-up for each count of the audit, and for an agent's count of over 40,000 samples. Each cut takes one more for each label.

**Left.** A stand-in, a refill and the count of a source without an agent still read up to Cortex's limit at once.
