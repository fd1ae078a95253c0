# An export sent unmended points after an outage of the store (35.4)

**Found by** a model that tested 0.5.0's export against real receivers.

**How it showed.** The raw node was down for 250 s. Prometheus then kept 305 for a sum that Terrace mended to 350 soon after its return.

**Cause.** The wait for mends went by the clock, so the outage counted, though nothing can be mended in one.

**Fix.** A loop of its own reads the logs' heads every 5 s, and the wait counts only time between two reads at which all answered and none had stalled. The study would have begun the wait again whenever a head stood still, but so does that of an idle log. The export's own loop cannot count, since a backlog can keep it busy through an outage.

**Cost.** One more call to each log every 5 s.

**Test.** `TestAnOutageDoesNotCountAsWaitingForMends`.
