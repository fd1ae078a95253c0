**Replaced.** This entry is about a mechanism that is gone. Its subject: the embedded store.

# Reads and unsent bodies took the store past its ceiling

Found by the independent check of overload. A store of 256 MiB reached 534 MiB under wide reads, and 879 MiB under requests for metadata. Slow senders took an agent of 160 MiB to 424.

| What was not charged | Now |
|---|---|
| The postings of each label value that a pattern matches | Counted under a turn, and charged before the select. Charging for all of a label's values would refuse narrow queries of labels that churn. |
| A read's message, matchers and compiled patterns | Charged before each is decoded or compiled. |
| A copy of all metadata, and its answer | Charged first. Metadata may take a sixteenth of the ceiling. |
| A merge of blocks, known from reading | Charged by the series and symbols of its blocks, and put off if that does not fit. `TestAMergeWaitsForMemory` shows it. |
| A write's buffer, made for its declared length or taken from a pool | It starts at 8 KiB and grows as the body arrives, which is when it is charged. This is the agents' receiver too. |

`TestReadsAreChargedBeforeTheyAllocate` and `TestABodyGetsNoRoomBeforeItArrives` show it. A pattern on a label of over 1,000 values is matched twice.
A look-up's own list of names or values is not charged in advance. Nor is the replay of the log at a start: the TSDB cannot replay in parts, and a store that refused to open would be worse.
