# A web page could write to the embedded store

Found by the independent check of the guards, with a real browser.

A page of another origin posted to `/terrace/v1/write` on loopback. Its sample was stored, and a forged marker kept the controller from serving after its next start.
The check for an `Origin` header covered only `/api/v1/write`. It now covers both routes, and an agent's `/-/reload`, which had the same gap.
Calls between nodes and the admin API already refuse a page by their content types.

`TestWebPagesAreKeptOut` shows it. It costs nothing.
