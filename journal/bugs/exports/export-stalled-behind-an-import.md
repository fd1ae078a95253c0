# An import held up an export's live samples (35.6)

**Found by** a model that tested 0.5.0's export against real receivers.

**How it showed.** 20 days of 200 series were imported. Another host's live sample had not come after 90 s and 30,000 requests.

**Cause.** An import's headers were planned like writes. They were the oldest, so they went first, and each was refused and searched.

**Fix.** Times that are over an hour behind the newest taken sample get 15 s at the head of a backlog. The rest go to [the debts](../../decisions/an-export-keeps-its-debts.md), and are sent between backlogs, within a budget of their own. Leaving out the headers of imports would lose live samples, since a merged header keeps only its last writer. The study would have sent all old times behind live ones. That was built first, and a fuzzer then found 2,988 of 56,417 samples out of order: a host's backlog of hours was overtaken by its own last hour.

**Cost.** Live samples wait up to 15 s. An import that the receiver refuses stays listed, and costs a request a second, until it is given up.

**Test.** `TestOldSamplesGoBehindLiveOnesAndArriveOnceTheyAreTaken`.
