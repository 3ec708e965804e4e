# Backup under compaction, and numbers after a restore

These choices were made by reasoning and checked by tests. Neither alternative was built, so there are no timings.

## Objects vanish while they are copied

Compaction deletes a segment soon after its successor is current, and a backup may take hours.

| option | for | against |
| --- | --- | --- |
| Have the planner hold deletions | One pass | A new kind of pin, which must survive failovers and expire when the command dies. The store grows meanwhile. |
| Start again from a newer image, copying only what is missing | No state in the cluster | With 1,200 collections, some object is always gone, so it may never end. |
| **The same, for each collection alone** | No state in the cluster. A busy collection does not send the others round again. | Collections are from different moments. |

No change spans two collections, so the last loses nothing that Tidemark promises. Each pass copies only what was written during the one before, so it converges if copying is faster than rewriting, and since 0.5.0 the later passes [hold their files](bugs/STORE-21.md), so it ends even if not. An object that is gone while a later image still uses it was lost, not deleted, and fails the backup at once.

A key must count after a restore exactly if the backup has what its call did. A receipt too many acknowledges a retry and drops it. One too few saves a write twice, which [the model](a-model-of-every-call.md) found on real processes. A receipt is a hash, and did not say whose it is.

| option | outcome |
| --- | --- |
| The receipts of the oldest image that is used | Our first choice. It forgets the keys of a collection that was taken again. |
| Start again from a whole image, up to ten times | Our second. Past that it still forgot them. |
| Put the collection's id in every receipt | A third more heap for up to 12 million, and another stored format. |
| **The newest image's, each judged against its collection's copy** | Chosen. A write's receipt names its change, and a restored collection already knows which numbers it has lost, so such a receipt is passed over. That of any other call had a free word, which now names the collection, and the backup leaves out those that are later than its copy. |

A collection that is created or dropped meanwhile follows the newest image, so those receipts need no judging.

## Numbers must still only rise

Clients have seen versions that the backup knows nothing of, and the cluster that issued them is gone.

| option | outcome |
| --- | --- |
| Ask the operator for the highest version | Nobody knows it. |
| Add a large constant | Our first idea. Restoring one backup twice then issues the same numbers twice. |
| Add a constant and the time since the backup | Restoring an older backup after a chain of restores goes backwards. |
| A counter of restores, kept in the backup or the store | A backup is copied, and the store may be what was lost. |
| **Jump to the Unix time in milliseconds times 100** | Chosen. No counter rises by 100,000 a second, so each stays below that line, whatever is restored in whatever order. It fits JSON's exact integers. |

This is the one place where a clock matters, once, on an operator's machine. It need only be later than the previous restore.

## Restoring into a running cluster

Writing a snapshot into a stopped member's directory would tie the command to Ratis's layout, and to a shell on that machine. One log entry does it from anywhere, atomically. The target must never have had a collection: the sweep spares the files of collections that have never existed, and so cannot delete a restore's uploads before its catalog arrives.
