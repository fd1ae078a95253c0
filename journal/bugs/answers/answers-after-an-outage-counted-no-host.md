# After an outage of the store, answers said that no host was behind (bug 33.3)

A model that checked clients' records found it. Requests that had waited for a frozen raw node got an empty result, a fresh `as_of` and `sources_behind: 0`.

**Cause.** When an engine failed to take a census from the store, it gave the old one a new date, so as not to ask again for 15 s. And a raw answer counts before it reads, while its read can outlast the outage.

**Fix.** A census keeps its true date, and the last try is noted apart. A query whose count was outdated counts again once its read has been answered, and all such queries share one read.
That answer still warns that its counts may be too low, since a host can catch up between the read and the second count. The next queries find the new census, and are sure.

Waiting for the store before counting would need no warning. But it would hold a query of one host for logs that it does not read.

Every count now has a `Doubt`. An answer warns if it may be too low, and says in `infos` if it may only be too high. The ruler does not read it, so no page changes.

**Test.** `TestAnswersThatWaitOutAnOutageOfTheStoreCountTheHostsThatItLacks`.

**Cost.** While rounds have stopped and the store is slow, a raw answer may wait 2 s for its count before its read, where it waited 0.5, and 2 s after it. For one selector each happens once in 15 s, after a few quicker tries.
The history checker takes the new warning from any engine during a fault that downs or cuts off any node, an agent too, or that stops summaries. That is wider than it need be: a killed agent stops no round. Its bounds on the counts are as they were.

**Left.** A raw answer takes a round of up to 25 s ago as recent, so it may not count a host that has just become overdue.
