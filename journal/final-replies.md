# A reply is final, and a name says which one it means

## The problem

[Write tokens](write-tokens.md) stop a late call only if what it is about has changed in the catalog. Trials with paused processes found what that leaves.

| what happened | why |
| --- | --- |
| A write got 400 for an unknown field, and was saved once the field had been added. | Its twin waited in a paused worker. The refusal spoke for one attempt. |
| A write or a drop whose caller had hung up undid later ones. | The node looked for a hang-up only before it renewed a token. |
| A key that was used again got 200, and the call did nothing. | Only writes kept a digest, and only their keys named the collection's id. |
| Healthy nodes lost 10 of 10 writes to a cell that a restore had replaced. | They kept its entries, and named it without its generation. |
| A change that a restore had lost was answered as served. | Only collections in the backup had the gap. |
| Running nodes ignored a group that was forced. | Its term had gone back. |

## How to stop an attempt that is somewhere else

All were reasoned, and the last was built.

| option | flaw |
| --- | --- |
| Refuse only when every attempt has answered | A paused worker holds a plain 400 up for as long as it sleeps, and the node knows nothing of the client's other attempts. |
| Keep the refusal as the key's receipt | Someone who mends the cause and sends the same key again is refused for 21 minutes. A call that was given up could not be repeated to settle it. |
| Make all of the collection's older tokens stale | One mark for each collection, but every other writer's seal is refused and built again, just when calls time out. |
| Number each client's calls | The catalog needs sessions, and `curl` has none. |
| **Make the older tokens stale for that one key** | A receipt for each fence. |

A fence needed no new record or rule: it is a receipt that holds a revision, and what it stops gets `stale_token`, which already meant "not done, and send it again if you still want it". A write looks for one only if its token is older than the latest fence.

The node does not ask the fence whether a twin came first. It sends the call again with the fenced token, and the usual rules answer with the twin's receipt, a conflict or `stale_token`. So a 400, 409 or 413 that depends on the collection costs a log entry and two more round trips, and becomes a 503 while the catalog is away. A malformed request is still refused on the spot.

The clients fence what they give up, and send no later change to that collection before the fence is through. Sending the keys along with the next call would save a request, but would leave other clients' writes open to the late attempt until this client happened to write again.

A client ignores the refusal of an attempt whose token it has replaced, since the newer attempt is not fenced. The first version of that never ended when a refusal came later than the hedge: each refusal's fence made the hedge stale, the client renewed its token, and ignored the refusal. Each ignored refusal now makes it four times as patient.

## What cannot be promised

A caller without a token, behind a proxy that keeps the connection open, looks like one that still waits. Its late write can overwrite a newer one. Its late drop used to be renewed too. Linux says when a socket's last bytes came, so a call that lay unread for 250 ms now gets 503 in place of a fresh token. That clock only adds refusals. Watching the node's own pauses would refuse every call near a long collection of garbage, and not only those that waited.

A 404 can follow an attempt that took effect, since receipts go with their collection.

## Keys

At first the key of every call was to belong to its collection's id, as a write's does. Then a call whose reply was lost would be applied to the old collection and again to a new one, which the simulator forbids. So only a publish and a rollback have such keys. For the others the id is part of the digest, and a key that is used again gets 409.

A publish whose key has a receipt while a draft of that name exists may be a retry or a second run of a job. Answering 200 loses the second run's rows in silence, and carrying it out publishes someone's half-filled draft. It gets 409, with the earlier change's number. At first it always did, and the model-based test found a publish that took effect and got 409 on its own retry. A token from before the new draft now shows a retry. The token that a node supplies is 10 s old and shows nothing, so the node first looks such a call's key up with none.

## Breaks

A forced group is restored from itself, with its placement kept. Having the nodes notice a lower term and restart would not do: the log can lose its end within one term, and a node would then take a version that it holds for the new one of that number. The members save that they were forced before any passes the gate, so whoever leads writes the break first.

A collection that is created in a catalog whose floor has jumped has lost every number up to that floor. That also refuses the changes of a namesake that was dropped after the restore. Telling the two apart would take one more counter in every catalog and in what cells tell each other.

Naming a cell's generation does not cover the first cell, whose id never changes. So a node also uses a collection's remembered entries only under the list of cells that it asked with.

## Ready

A coordinator was ready before it had learnt that an absence was committed, and another cell's line counted as a node that could read the store. Both now ask what the next step asks: `surelyAbsent`, and whether a peer has offered to keep the notes.

## What showed that it works

Each case in the first table, and both of readiness, was reproduced on real processes and no longer is. In `tidemark simulate --calls`, clients now fence what they give up, and a call that takes effect after its fence is a violation. With the fence's check taken out, the simulator finds one.

The look for a hang-up before every attempt hid the removal of the node's wait before it uses news: no seed failed without the wait. Half of the simulated callers' hang-ups now reach the node only after its first look.
