# What a full raw node refuses

## The problem

A cut frees samples. It frees neither active series nor sources. A node must stay under its ceiling in a flood of either, and known hosts must go on.

## What was tried

| Rule | What happened |
|---|---|
| One threshold for all memory, and 503 above it | A flood of series made the log cut without pause, and then it refused known hosts. |
| A share of 45% for series and sources together, and 503 above it | A write is stored whole for each source. So one new pod stopped all of its host's series, and senders repeat a 503 for ever. A flood of sources used up the share until retention removed them. |
| Limits on active series and on the bytes of sources, with a 400 for each new one | A source is admitted at 1 KiB, and its headers grow to about ten times that. 300 of them filled a node of 2 MiB, and no cut made room. Metadata could do the same. |
| **The same, with 12 KiB reserved for a source while it is written, and a share for metadata** | Known hosts wrote through four kinds of flood. |

## Only active series count for the node

Loading a day of history brings many times the live series. A 400 would lose them, where a cut makes room in seconds. So a series counts only while it has a sample in the last hour.
Others are memory like any other: they bring a cut forward, and at worst get a 503.

The limit was first one series for each 400 bytes, or 86 million in 32 GiB. But pods turn over: 100 hosts have 150,000 live series and 182,000 in half an hour, so the fleet has about 85 million in an hour.
It is now one for each 300 bytes, or 114 million.

After a takeover, series that only blocks have look new. So before it refuses one, a judge lists its source's series of the last hour from blocks, once.
The hour is counted by the earlier of the owner's clock and the writer's.

## Whatever is admitted must fit through a cut

A cut or a roll-up that can never fit keeps the node full for good. A review found four ways in which a small tail needed far more.

| Input | Cause | Now |
|---|---|---|
| One dense series | It was decoded whole, at 64 bytes a sample. | Cuts and merges read it in batches. |
| Long labels in many windows | A cut built all its blocks at once, each with a copy of the labels. | It builds one at a time, and the tail counts that one copy. |
| A long label that many series share | Definitions were whole labels under Snappy, and were expanded to be written or read. | They spell each distinct label out once. |
| Scattered samples | Headers outgrew their 12 KiB, and no cut frees them. | Past 35% of the memory, they are made coarser. |

A takeover had no bound either, so a smaller node could load a log that it could never cut. It now gives up at 115%.
A limit alone would refuse a full log on the very node that wrote it, since stored segments are not merged as those in memory are. So a load merges them once memory is filling.

## What remains

A flood of sources keeps new hosts out until retention removes them, or the ceiling is raised. Nothing removes a source sooner, since its samples would then be in no roster.
