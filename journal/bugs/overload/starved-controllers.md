# Starved controllers

## The problem

`test/scale` enrols 40,000 agents. On a machine that was also compiling Prometheus and Cortex it never got them in:
214,517 of 248,831 calls failed, and the controllers' logs were full of abandoned TLS handshakes. It is congestion collapse.
An agent gave a call 4 s. A controller began every handshake at once, so each took longer than that, and each was thrown away
after both sides had paid for it. The earlier pause after a failure ([control-plane-at-fleet-size.md](../../replaced/control-plane-at-fleet-size.md))
spaces the tries out, but never makes one of them finish.

To repeat it, pin the test, its controllers and its played agents to four cores, and look at the step "The agents start", which has 115 s:

    TERRACE_TEST_LONG=1 taskset -c 28-31 go test -v ./test/scale -measured 250

## Options

One run each, on four AMD EPYC cores that other work also used. A played agent retries a second after each failure.

| Design | Enrolled in 115 s | Handshakes finished | A replica's files, at most |
|---|---|---|---|
| As released | 10,181 | | 6,936 |
| Alone: an agent's call runs on after its caller gives up | 2,961 | | 11,044 |
| Alone: 128 handshakes at a time, in order, skipping clients that have left | 5,247 | | 1,800 |
| Both | 26,472 and 22,382 | 43,274 in the second | 1,920 |
| Both; a third replica is asked after 20 s, not 2; 10 s to connect, not 3; 40 s a call, not 30; idle for 5 s, not 2 | **39,982** | 48,955 | 4,109 |

Each half alone is worse than nothing. Patient agents at a controller that works on everything at once only make the crowd larger.
A queue in front of impatient agents serves exactly those who are about to leave. Together they conserve work: 1.2 handshakes
an enrolment. The last row's four changes were made together, and their separate gains are not known.

The queue is the kernel's. The listener stops accepting while handshakes wait, so a waiting agent costs no file and no
goroutine, and one past the backlog has sent only a SYN.

## Argued, and not built

- **Hand the first call's reply to the repeat.** It saves a call on a warm connection, but the reply could be 40 s old, and a lease
  or a confirmed claim must date from after the question.
- **Newest first, and drop who has waited a second.** That suits clients that never wait, but each drop costs the agent another
  hello with an ML-KEM key: about 4,000 a second from a fleet that pauses for up to 20 s.
- **A cheaper key exchange.** The hybrid exchange is 12% of a starved controller's time. That is not worth a weaker default.

## Wrong guess

*The handshakes are most of the cost.* They are 31% of the controllers' time in the starved run, and the played agents use more than the controllers do.
Four cores are close to what the step needs even with no waste.
