# LOAD-9: a large write got no reply in 120 s

**Not reproduced. Found by** a model that tested 367849ef on an overloaded machine, once. A node was killed during the write, while the other nodes could not load.

**What we tried.** Three nodes and two workers took six writes of 2.6 MB. For each, the store hung or failed for two nodes, and the third was killed within half a second of the write.

| the other nodes' store | replies |
| --- | --- |
| fails | 503 after 4.7 to 8.0 s |
| hangs | 200 after 3.3 s, then twice 503 after 23 s |

**The likely cause.** A worker uploads only while query nodes confirm that they read its store (`StoreStamp`). With the one node gone that could, each round of questions waits up to 15 s, and the node then tries another worker. A client that retries the 503 gets no success for as long as no node can read the store. That refusal keeps rows from being saved in a copy of the store that nobody reads, so it stays.

We did not see one request last 120 s.
