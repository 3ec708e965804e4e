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
