# The HTTP server: Netty on the node's own event loops

Early trials put one HTTP exchange with JSON at 11 to 13 µs when saturated, but about 50 µs at
2,000 a second, whatever the protocol: thread wake-ups dominate. So the aim was that a search be
read, answered and written on one thread, the one that also owns the connections to other nodes.

## Netty or Vert.x

We guessed that plain Netty would be clearly cheaper per request. It is not. Both servers parsed the
same search and wrote the same ten hits, on one event loop, under `wrk -t1 -c32` in 5 s runs taken
in turn on a shared 32-core machine. Ours also ran its guards and metrics. Server CPU µs a request:

| server | default JVM flags, load average near 15 | a node's flags, load average up to 127 | resident, a node's flags |
| --- | --- | --- | --- |
| ours, on Netty | 21.7, 19.9, 19.6 | 27.3, 28.3, 27.5 | 188 MB |
| Vert.x Web 5.2.3 | 20.1, 17.3, 16.7 | 26.3, 27.8, 27.9 | 160 MB |

The Vert.x server was a ten-line trial and was not committed. Netty stayed for other reasons: the
server runs on the event loops that the node already has, with no second framework, and it decides
for itself what happens between a request's headers and its body. The price is `HttpConnection`, which
has to get pipelining, `Expect` and half-read bodies right. Raw-socket tests cover those.

## Refuse on the headers

Origin, token, role, size and room are all checked before any of the body is kept. Room for the
whole declared length is taken at once, as the planner reserves a step, so that half-read uploads
cannot fill the room and wait on each other. Writes have room of their own, so an import cannot
crowd out searches. After a refusal the rest of the body is read and thrown away for up to 10 s:
closing at once resets the connection, and a client that is still sending never sees the 413.

## What we missed: replies

Requests were bounded from the start, and replies only by 1,000 hits. On a real cluster, 160 rows of
200 KB and six searches at once for all of them ran a node with a 240 MB heap out of direct memory.
Now a page holds at most 8 MiB of rows, and large replies take room until they are written. With
the same rows, twelve searches at once for all of them, and then twelve for 40, got answers and
refusals, and no process logged an error about memory.

A short page with a cursor would have been gentler than an error, but a look-up by `ids` that
silently lacks rows is a wrong answer. Each node stops fetching after the row that passes the limit,
and only the entry refuses, so the outcome does not depend on which shards share a node.

## Strict input

An unknown key, a query string or a value of the wrong type is an error, because a misspelt filter
that is ignored returns plausible, wrong rows. Bodies are decoded as UTF-8 before Jackson sees them,
since it would otherwise guess at the encoding. The tests caught two of its leniencies that we had
not expected: `null` in a query vector was read as 0, and a record's constructor runs before unknown
keys are reported, which hid a misspelt condition behind another error.
