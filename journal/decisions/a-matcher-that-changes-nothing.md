# A matcher that changes nothing

Grafana's apps add `__ignore_usage__=""` to each selector, which sent planned queries to raw. Dropping the matcher is wrong if a series has the label.

| Option | Why not |
|---|---|
| Keep the label in every summary's groups | Every read would regroup, and leaders serve no regrouping. |
| One more summary that counts such series | It reads every metric on every agent. |
| Refuse the label in writes | Series keep the labels that they were sent with. |

These were argued, and not built. In the one chosen, the matcher is dropped, and a series with the label leaves its groups undecided while it is present.
Those points then come from raw, with or without the matcher. On a running cluster both answers equalled the store's.
The cost falls only on whoever writes that label. It does not extend to other labels, since every label would then make panes undecided.
