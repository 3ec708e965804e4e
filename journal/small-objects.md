# Small objects on the heap

## The problem

A one-row seal became two files on each copy, of 199 and 76 bytes. Each was created, renamed, opened again, mapped and later unmapped, and closing its shared arena stopped every thread for a handshake. They were charged 40 KB. A node with enough of them died at the kernel's 65,530 mappings with most of its budget free.

From a command to its report, the work crossed threads six times: to a load thread and back for each object, then to an opening thread and back. The free crossed four more.

## What is there now

An object of up to 64 KB is a byte array. If its bytes came with the command or ahead of it, the link's thread checks it, opens it, opens the slice if at most 256 rows are new, and only then reports. `ControlLoop` runs the keeper until it has nothing left to do, so a seal costs one wake-up and one report. The free is dropping a reference, on the same thread.

| where small bytes could live | |
| --- | --- |
| **The heap** | Chosen. Bytes that ride in a command are there already, and a free cannot fail or crash a search. The engine's reads now meet two kinds of buffer; we did not time that apart. |
| Slices of pooled native chunks | Only reasoned. One kind of buffer, but a search that outlived a free would read another object's bytes in silence. |
| Direct buffers that the collector frees | Only reasoned. The ledger could not say when the memory had gone. |

The heap is not the budget, though. A container's default heap is a quarter of its memory, and a full collection's pause grows with what is live. So past 256 MiB small objects are copied to native memory, as large ones are past three quarters of the kernel's mappings. That costs an arena each, and only on a node that would have died.

The price was that a restarted node could not put back a lost one. Those that are not in the log now get a file too, off the seal's path ([STORE-6](bugs/STORE-6.md)).

## The charge

We first charged 640 bytes and the object's length again for its readers. The test of that charge failed at once: a vector index of 1,870 bytes has 8.6 KB of readers. It is now five times the length, from 768 bytes to 16 KB. The two objects above come to 2,039 bytes in all. That test covers the engine's open object, and not the node's records of it.

The marks of live rows and a graph's offsets were not counted at all. A measured figure could not be reserved beforehand, so each object is charged one byte in 128. That is two bits a row for rows of 32 bytes. A pinned version's own copy of changed marks is still not counted.
