# Two late writes that the catalog took for new ones

The second is fixed. Of the first, a part is left that no node can cure.

**Found by** the models that built [write tokens](../write-tokens.md) and [final replies](../final-replies.md), which recorded both cases as limits.

## A write was saved in two collections

**How it showed.** A write was saved, its reply was lost, and the collection was dropped and created again. The client's retry was saved in the new one.

**Cause.** The receipt's key names the old collection's id, so the retry got `stale_token`, which tells a client to go on.

**Why it is hard.** The retry is, byte for byte, what a client sends that fills the new collection with the same keys and still has an old token. That must be saved. Only a layer that has repeated the call knows the difference, and clients, nodes and workers all repeat. These options were reasoned, and the last was built.

| option | flaw |
| --- | --- |
| Answer with the old receipt | Loses the rows of whoever fills the new collection. |
| Answer 409 | Fails that program, which the manual allows. |
| Put the last change that a client saw into its token | The Java client of 0.4.0 refuses a token of another form. |
| Answer `expired_token`, and have each inner layer say that it has repeated | Four places, and the next one is forgotten. |
| **Answer `expired_token`, and keep the request's number in its receipt** | A receipt has fewer bits for the body. |

**Fix.** The catalog keeps the ids of dropped collections while tokens from before the drop are good. `Predecessors` looks for a stale call's receipt there. If it is of this very request, a node or worker has repeated it, and it gets 503. Otherwise a client's token gets `expired_token`, which a client, 0.4.0's too, renews only if no other attempt bore it. A publish and a rollback are treated alike. A caller without a token who sends the key again makes a new request, and the key is then new, as the manual says.

**Test.** `LateWritesTest.aWriteWhoseReplyWasLostIsNotSavedAgainInTheNextCollectionOfItsName`, through a proxy that loses the reply. Without the fix: `[the new collection's row] expected: 0L but was: 1L`. `CallRulesTest` has the inner repeats, several drops, and a break.

**Cost.** A receipt keeps 40 bits of the body's digest, not 64, and 24 of the request's number. A chance match of those costs one 503. A client that fills a new collection with old keys, bodies and token, and whose first attempt is lost, gets `unavailable`.

## A write without a token overwrites a newer one

**How it shows.** A proxy holds the write up and keeps its connection open. The caller gives up and writes the row again, and then the first arrives.

| the caller | the late write |
| --- | --- |
| is one of our clients or commands | Has a token, and is fenced when it is given up. |
| gave a key, and repeated the write until it was answered | Finds the receipt. |
| gave a key, and fenced it | **Fixed.** It passed unless a node had read it before the fence. A caller's fence now stops every request with that key and no token, with 409. A node's own fences do not, or a call that was refused could not be mended and sent again. |
| did none of these | Is saved. |

**No fix is possible for the last.** Take two runs. In one, a caller sends write A, gives up, and sends B, and a proxy delivers A after B's reply. In the other, a caller sends B, has its reply, and then sends A through the same proxy. Every process of the cluster gets the same bytes at the same times in both, so it does the same in both. The first run needs A refused, and the second needs it saved. To refuse both is to refuse every plain write, which the README's first example and every `curl` user rely on. A head that came early and a body that came late change nothing, since a slow upload beside another writer looks so. The same argument covers a twin of a write that got 400, and that arrives after the cause was mended: it is what the mended call looks like.

**Tests.** `LateWritesTest.norDoesOneWhoseCallerHasFencedItsKeyOrRepeatedIt` got 200 for the fenced key without the fix. `aLateWriteWithoutATokenDoesNotOverwriteANewerOne` is expected to fail.

**Cost.** A caller's fence takes two receipts for each key. A write without a token costs one more look-up for ten minutes after any fence.

## The argument, checked

A model that had not written it checked it for 0.6.0. **It stands**, and [the manual](../../docs/api.md#late-calls) states the limit. The two runs differ only in the order in which the caller sent, and a proxy that holds the whole request hides that. Three ways round it were considered:

| idea | why it fails |
| --- | --- |
| Refuse a plain write if another was saved between its head and its body. | It would pass the test, which stages the delay so, but not stop a proxy that holds the head too. Beside any stream of writes, no upload would ever be saved. |
| Go by a `Date` header, or one that the proxy adds. | `curl` sends none, and it would rest on the caller's clock. A caller who can add a header can add a token. |
| Require a key. | A key that was never repeated or fenced says nothing of its age. |

A third model checked it by comparing the two runs again, and it stands for a write that reaches the node last. It did not cover a proxy that passes the write on in time and only withholds the hang-up. On one node, [that is now fixed](CALL-21.md#a-hang-up-that-comes-late).
