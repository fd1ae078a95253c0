# Compressing responses

Every Go client asks for gzip, so honouring the header means compressing for Grafana in the same rack. On loopback, with
the fastest level and JSON of random 17-digit values, medians of five on a busy machine:

| Response | Plain | gzip |
|---|---|---|
| 160 kB | 0.5 ms | 2.7 ms |
| 24 MB | 13 ms | 165 ms |

The client's address says little, since private ranges span continents. The kernel's shortest round trip on the connection
says more: over a long one, slow start and the window make bytes costly whatever the bandwidth. 24 MB takes about 13 round
trips, which passes 165 ms at about 13 ms, so responses are compressed from 20 ms on. That threshold is an estimate: it
was not measured on a delayed link. A slow link with a short round trip, or one behind a nearby proxy, gets no compression.
