# Behind a proxy, a read that the store's death cut passed as whole

Found by the independent check of the core, with nginx's plain `proxy_pass`. The store was killed during a query, and `count(m)` was 37,223 for 100,000, as exact.

A Remote Read stream has no last frame, and the store sends whole frames. The proxy spoke HTTP/1.0 to the store, where a closed connection is the end of a body, and passed that end on.

Terrace's nodes now ask the store to end its stream with an empty frame, and the store says in a header that it will. A stream that lacks it is an error.
Other clients do not ask, and earlier stores do not answer, so both work as before. Answers that are not streamed fail to decode when they are cut.

`TestAStreamThatIsCutBetweenFramesIsAnError` shows it. It costs five bytes a read.
