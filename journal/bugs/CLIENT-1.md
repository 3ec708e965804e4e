# Another cluster confirmed a client's writes

**Found by** a model that tested clients, the command line and engines.

**How it showed.** The Java client had learnt of a node that was later removed. Another cluster started at its address, was sent the token, and confirmed 44 of 100 writes. Tests of the other two clients showed the same for an address that they were given.

**Cause.** No request said which cluster it was for, and a learnt address was trusted for ever.

**Fix.** Replies name the cluster, requests send the name back, and another cluster answers 421. On each new connection to a learnt address the Java client first asks without its token, and forgets a stranger. See [A client names its cluster](../a-client-names-its-cluster.md).

**Test.** `ClusterNameTest`, and the cases about addresses in `ChecksWhatItHearsTest`, `test_transport.py` and `client.test.ts`. Without the fix the client's own cluster got 5 of 30 writes in Java, and 7 of 21 in TypeScript.

**Cost.** One header each way, and one round trip for each new connection to a learnt address. A client whose URLs are mostly gone does not follow a restored cluster.
