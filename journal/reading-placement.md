# Placement and compaction in one sitting

## The problem

A model's review could read memory in one sitting, but neither placement nor compaction. The search for moves had about fifteen special cases with no scenario, and five kinds of room in two classes. Its adviser kept eight sets. Compaction was three jobs in one package, and its policy passed a flag through nine methods.

We took out 74 rules and numbers of the three packages, one at a time. About 50 were missed by the planner's scripts, and most of those by seven of the simulator's test classes too. Nearly all were in placement.

## What changed

| was | is |
| --- | --- |
| One class found, priced and vetoed moves. | `MoveSearch` finds and prices them. `MoveRules` has each veto, with its scenario and test. |
| Five kinds of room, and four modes of search | `Room` is one ladder of four. A new collection brings its own. |
| Eight sets in the adviser | A map of what is misplaced, the collections that changed, what was last said of each, and two queues. `ExtraCopies` knows which hot ones lack room. |
| Workers' dispatch, drafts' jobs and the policy in one package | The first two are in `jobs`. |
| A flag for the fresh bucket | Two kinds of `Bucket` |

Seven rules that only steered the search went:

- Wait for a zone that is loading as much as it may.
- Try no move of shards that could be dropped.
- Try only a collection's own nodes when it has too many copies.
- Prefer targets that searches leave calm. Copies for heat still do.
- Leave hot collections out of the search for balance.
- Move nothing for balance from a node that is down.
- Try a hot collection's next copy again after any other proposal.

The rules on which progress may depend stayed, since [deleting one that no script missed](headroom.md#taking-each-rule-out) once broke ten seeds. Most now have a case in `MoveRulesTest`. The packages are no shorter.

## What no script needs

Every named constant has a test that fails without it. These rules have none:

- A moving copy that never found room makes no move back free. We could not build its case, since `Handover` drops such a copy at once.
- Some candidates and tie-breaks of the search: the runs from the far end, those that the target still holds, and the sizes past a line; the order of `Reluctance`; and the two exceptions to a node's turn.
- The adviser's order of nodes, its clearing for one that overflows, and its inheriting copies for heat.
- Compaction's refusal to redo one job's outputs, and its larger limit for a part of several shards.
