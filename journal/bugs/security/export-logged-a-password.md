# An export logged a password (6.12)

**Found by** a model testing the guards. With `--to 'http://host/write?u=me&p=...'` and the receiver down, the log had the whole URL.

**Cause.** Go's HTTP client names the URL in its errors, and hides only a password before the host.

**Fix.** The export logs the cause without the URL. It has only one receiver.

**Test.** `TestTheLogHasNoPassword` failed before. The script passes, with its control.
