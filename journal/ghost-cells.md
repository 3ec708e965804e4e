# Fencing a cell that has been replaced

## The problem

A cell was frozen, restored elsewhere or forgotten, and thawed. It logged the first cell's refusal and went on acknowledging writes that the service never saw. It must acknowledge nothing from its first moment awake. But a cell must also keep working while the first cell is down, and from inside the two look alike: the first cell has not answered yet.

## Options

These were reasoned, and only the last was built.

| | verdict |
| --- | --- |
| Stop on the first cell's refusal | Writes that wait in sockets are acknowledged before it arrives. |
| A lease from the first cell | Every cell stops when the first does. |
| A generation in the store, checked with each upload | A restored cell usually has another store, and small seals upload nothing. |
| Close after a sleep, and open after a timeout | A ghost that wakes while the first cell is down loses writes. |
| Close after a sleep, and open on another cell's word or a witness's | Chosen. |

What differs between the two cases is whether the cell itself was down. A cell can be forgotten only after 3 s of silence, so a gap of 2 s in either clock, or a restart, closes the fence. It is checked before a call and again before its answer.

A member that stayed awake is a witness, so failovers and rolling restarts need no other cell. It is asked only after the first cell has failed to answer: a follower whose majority slept has been awake, and knows nothing.

The first cell can be a ghost too. Reports from other cells prove nothing to it, since they may have waited in its sockets, so it pings them over their own connections.

The first cell used to take a forgotten cell back if none of its names had been reused. It now keeps the ids that it has forgotten.

## The price

A cell whose coordinators were all down waits for another cell. Each failover in a service with cells costs one exchange, or 1 s if the other side is down. A cell that runs on, cut off, cannot be fenced without stopping healthy cells in the same position, so it is [not replaced until it is known to be stopped](known-to-be-stopped.md).
