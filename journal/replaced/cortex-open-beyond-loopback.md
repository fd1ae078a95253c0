**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# The shipped Cortex file listened on any address without TLS

**Found by** reading the file.

**How it showed.** `ADDRESS=10.0.0.1` alone gave ports at which anyone can read and write every sample, and forge markers. Terrace's own nodes refuse that set-up.

**Cause.** `TLS` defaults to false, and Cortex's expansion of variables has no conditions.

**Fix.** `terrace cortex` refuses an HTTP or gRPC address beyond loopback without a certificate. An earlier attempt inside the file used a missing YAML anchor to fail
whenever `ADDRESS` was set and `TLS` was not. It could not tell `127.0.0.2` from a real address, and its error was the anchor's name.

**Test.** `TestAnAddressBeyondLoopbackNeedsCertificates`, and `TestTerraceCortexChecksAReplicaAndThenBecomesIt`.

**Cost.** An open ring needs certificates before it can use the launcher.
