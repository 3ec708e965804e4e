# One large JSON body ended a node

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** A `write` token sent `delete` or `changes` 32 MiB of nested empty lists. The node went to 1.5 GB, and one with a heap of 1 GiB exited.

**Cause.** Every POST that needs a `write` token got the limit of a body of rows. Lists were built whole before they were counted, at about 40 bytes for each bracket, and only searches were charged for being parsed, at eight times their length.

**Fix.** Only `rows` and `changes` take 32 MiB. `JsonSkim` passes over a request's tokens before any is built, and refuses over 2²⁰ of them, or a string of over 1 MiB. The largest real change that I could think of, 256 segments of 128 indexes, has about 720,000 by my count. Every JSON body of over 4 KB then holds a share of a room until it is answered, by its tokens and not only its length. Searches have one room and all other calls another. An array inside a row's array is no longer built either.

**Test.** `LargeBodiesTest` printed `expected: 413 but was: 400` for each call that took too much, and `expected: 429 but was: 200` for a second large change beside one that waits.

**Cost.** Each request is tokenised twice, which was not measured. A search with long lists of short values takes more of the room than before, so fewer run at once.
