# `bind` on a loopback machine exposed every public port

**Found by** the independent check of the guards.

**How it showed.** With the packaged `address: 127.0.0.1`, `bind: 0.0.0.0` and only the engine exposed, every role's public port was on the network. A write without a password got a 204.

**Cause.** A machine with a loopback address was taken to be unreachable, so all its ports used `bind`.

**Fix.** A port that is not exposed uses `bind` only if that is loopback too.

**Test.** `TestOnlyAnExposedPortIsOnTheNetwork`. The first script passes.

**Cost.** Whoever relied on it must set `expose` for those roles.
