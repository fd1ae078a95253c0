**Replaced.** This entry is about a mechanism that is gone. Its subject: cortex as the store.

# Three kinds of store credential showed in errors

**Found by** the independent check of the guards.

**How it showed.** A gateway whose error repeats the request put a `?token=`, a configured header and a basic password into query errors, write errors, status and logs.

**Cause.** Redaction went by a list of what is secret: the tenant, the `Authorization` token and a URL's password.

**Fix.** It now goes by a list of what is not: the headers and parameters that Terrace sets itself. Every other value in the request as sent is replaced, plain and decoded.
A forgotten entry then hides too much, and not too little.

**Test.** `TestAGatewayThatRepeatsTheRequestLeaksNothing`. The first script passes.

**Cost.** A harmless value of a configured header is hidden too.
