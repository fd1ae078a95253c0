# Hosts that are gone have forecasts

## The problem

A day's window needs a host's samples for a day after the host has gone. Its stand-in looked two minutes ahead, so a test counted 709 reads for one host in that day.
By the aggregator's own estimate a host's day costs the store 190 ms, and the average read has half of that. For a lost region of 10,000 hosts that is 8 cores, less what memos save.
Hosts that an autoscaler ends cost the same, every day.

## Options

| Option | What is known | Outcome |
|---|---|---|
| Look further ahead in the live fetch | Not built. Hours of panes take long to evaluate, and the whole shard's live pane would wait for each such host. | Rejected |
| Keep future panes in memory | By estimate a host's day is 35 MB. A sixteenth of the budget would hold 13 minutes for each of 400 hosts, which is what memos reach already. | Rejected |
| Keep the host's samples on the aggregator | About as large as its panes, and each pane would still be evaluated over a day. | Rejected |
| Merge the gone hosts of a shard | Smaller, but one host that returns would void the panes of all. | Rejected |
| **Evaluate hours of each host's panes in the background, into a file** | 5 reads where there were 709, after the first 20 minutes. | Chosen |

## The design

A contributor gets a forecast 15 minutes after its last sample, when only long windows still reach it. Nobody has to say that it is gone for good.
A forecast is four times as long as the silence so far, and at most 6 hours. So a host that returns has wasted little work.

[That has since changed](a-lost-host-is-read-a-few-times.md) for a host whose agent is silent: its first stand-in makes the forecast, and each is four times as long as the last.

A forecast has the edition of the samples that it was made of, and serves only that. Any write ends it. A bundle comes whole from one forecast, or else from the stand-in.
The file is unlinked at once, so there is no format to keep and nothing to resume. Each section has a checksum.

## What is left

- All forecasts share an eighth of the aggregator's disk, which is 2 GiB by default. By the estimate above that is 6 hours for 230 hosts, and 3.5 hours for 400. Sizes were not measured on real hosts.
- A summary that is split into parts has no forecast, and neither has a gone host whose source a rule still writes.
- An aggregator that restarts, or takes a shard over, makes its forecasts again.
