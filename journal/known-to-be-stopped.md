# Replacing only what is known to be stopped

Release 0.7.0 replaced much of this: [a replacement waits the lease out](outwaiting-the-old-cluster.md).

## The problem

A cell that is cut off goes on acknowledging writes, and an operator who sees only silence forgets it or restores over it ([CELL-8](bugs/CELL-8.md)). [The fence](ghost-cells.md) covered only a cell that had slept.

## Why the old cluster cannot find out by itself

Take two runs in which a cluster gets no message from anything but its clients. In one, the rest is down. In the other, the rest has replaced it. Its inputs are the same, so it acknowledges a write in both or in neither. The manual promises that it goes on in the first: a cell outlives the first cell, and small writes outlive the store. So it acknowledges in the second too. Two clusters that share no store and no first cell are always in this position, since no message ever passes between them. Either those promises go, or the second run must not be allowed to begin.

## Options

The first three were only reasoned.

| | verdict |
| --- | --- |
| A lease from the first cell | Every cell stops seconds after the first does, and safety rests on the rates of two clocks. |
| A lease from the store | Small writes stop with the store. The operator must also reach the old store, which is often what was lost. |
| A lease from either | Stops less often, but a replacement must then revoke both, so a lost store still needs the operator's word. |
| Ask the old coordinators, and fence those that answer | Built, for later cells. |
| A note in the old store | Built, for a restore that takes the store. |

## How it works

A cell reports its coordinators' addresses. Before a replacement, the first cell's leader tries each. A refused connection means that no process is there, and one that starts later is no witness. A coordinator that answers gives up being a witness until the first cell recognises it again. That needs no entry in its log, and undoes itself if the replacement does not follow.

A member may start between two of those looks and get a witness's word, so a second round must find nobody open. The cell may also report again after it was fenced, which opens it. So the finding names the cell's last report, and the planner refuses it once there has been another.

A first cell cannot be fenced like this, since any other cell opens it again, and a cluster on its own has nobody to wait for. For those only "stopped" will do. Their addresses come from the backup, from its notes of earlier restores, and from the store. A stopped first cell can start again, so the other cells are [kept from opening it](whose-word-opens-the-first-cell.md).

The note in the store is read where a restarted group already looks for replaced members. The restore looks for the old coordinators again after writing it, since one that started just before has not read it. Our first version left that note in every store that it restored into, to mark its own progress. One node of the live cluster with a staging copy's `--store` would then have stopped them all.

## What it rests on

A refusal is taken for the machine's own. A proxy or firewall that rejects connections can forge one, and so does a loopback address that is tried from another machine. The claim in the store, the cell's reports and its nodes' answers are still checked as well.
