# Restarting a majority while another is dead

## The problem

A zone is lost, with its coordinator. Days later the other two restart together, and refuse all writes for good. Their logs say that the third is [absent](absent-members.md), but both disks could be old copies from before it returned. Even `replace-member --force` did nothing until a third process was started.

## What we built, and removed

The code, its tests and its model are at `1e1df120`. This section describes that commit.

After 45 s of absence, the leader commits a random *ticket* for it, and then adds the note `absent-TICKET` to the store. A member with a ticket returns only after `back-TICKET` is there too. The gate does without a silent member if the longest log that it hears has its ticket, and the store has only the first note.

We added that to `group.pml` before writing the code. It is safe with two restarts on any old disks, two tickets, notes that arrive late, and a reading of the store that is as old as the process. It fails if a member returns without the second note, or if the first is written before its ticket is committed. The model has tickets only for a group of three.

| option | flaw |
| --- | --- |
| Record every absence | Every restart would need the store for its return. |
| A note with no entry in the log | A leader could not know whether an earlier one's note is still on its way, so every return would need the store again. |
| The entry's index as the ticket | After a forced start, an index is used again. |
| Deleting the note at the return | A late write would bring it back. |

The model assumes that some disk keeps each confirmed entry. After a forced start, every log may have lost the ticket, and the member returns with no note. So a majority that restarts first ends every ticket that its longest log lacks (`AbsenceTest.aRecordOfAnAbsenceEndsIfEveryLogHasLostIt`).

## Why it was removed

It was not as safe as waiting. A model that had not written it broke it twice on real processes, each time outside what `group.pml` assumes:

- **The store has copies too.** The absent member had returned, and rows were confirmed. The other two then started on old disks, and the first node to start had an old copy of the store. The gate opened, and the third member's sound log was later overwritten. 0.5.0 waits for that member, and loses nothing.
- **No disk need have kept a confirmed entry.** Both live members went back to old disks while a node ran. A change number was used twice, and the node answered with the lost write in place of the new one.

A jump in numbers would cure the second. The first needs a proof that the store is current, which an old catalog cannot give. Any note in the store that opens the gate has that flaw.

## Force alone

An empty member's answer adds nothing to the gate's floor, so a seat that was given up may as well be silent. But a member remembers the operator's word until it sees that seat filled, which it may not. So a silent seat is passed over only if every member that is heard has been told since it started.

## What still waits

Two that restart together wait for the third or for `--force`. That is so even after clean stops, for which we had planned a note of where the log ended. We found no safe and simple one:

- The member that stops must know that it leaves no majority. Silence does not show that. If the others go on, it later rejoins without the store, and its note stays there, false.
- Coordinators reach the store through nodes and workers, which have often stopped first.
- Recording the first member's absence as the second stops is safe, but helps only if that first one stays down. If another does, it leaves one voter where there were two.

## Why nothing on a disk can open the gate

Take two runs. In both, all three members stop cleanly, and the two live disks and the store are copied. In the first, c1 and c2 then start, and c3 stays down. In the second, all three start and confirm a write, c3 is cut off, and c1, c2 and the store go back to the copies. c1 and c2 read the same bytes in both, whatever a clean stop wrote. If they go on in the first, they lose a write in the second that c3 still has. The same holds if the copies were made while c3 was absent.

`group.pml` has both counterexamples, as `WITHOUT_DISTRUSTING_A_CLEAN_STOP` and `WITHOUT_DISTRUSTING_THE_STORE`.

What a running node has seen is not enough either: it may have been cut off while c3 returned and the write was confirmed.

## A ticket in a node's memory

Memory has no old copies, which is why a running member may vouch. So a ticket could be held by one running node, named with its incarnation in the log. The gate does without the absent member while that node has the ticket, and the member returns only once the node has given it up or has restarted. With `-DWITNESS` the model is safe, in 1.1 million states, for three members, one ticket and two restarts on any old disks.

We did not build it. The absent member could not return while that node is dead or cut off, unless a lease ended the ticket, which would rest the gate on clocks. It does not help when the nodes have restarted too, or when the member stopped with the others and so was never absent. That leaves one case, two coordinators that restart together beside running nodes, for which `--force` is enough today.
