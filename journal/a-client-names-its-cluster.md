# A client names its cluster

Release 0.7.0 replaced much of this: [a restore is a copy unless told to replace](a-restore-is-a-copy.md).

[Processes name their cluster](who-is-at-the-other-end.md) in each connection, and clients did not. So a cluster that took over a removed node's address confirmed writes that were meant for another ([CLIENT-1](bugs/CLIENT-1.md)). The options below were reasoned, and only the chosen ones were built.

## Stopping the write

| option | flaw |
| --- | --- |
| Forget learnt addresses after a while | It leaves a window, does nothing for given addresses, and strands an idle client whose given node has gone. |
| Check the name in the reply | The write has been saved by then. |
| **Send the name, and let the node refuse** | It does not keep the token from whatever listens there. |

So the Java client, the only one that learns addresses, also asks `/healthz` without its token on each new connection to one. That stops accidents. Only TLS stops an impostor.

## What the name is

Each cell has its own number, and a later cell does not know the first's. All know the later cells' origins. The name is therefore a list, and a node accepts one that shares an element with its own. A client treats it as text, and keeps the latest that was accepted, so it follows a cluster that gains cells.

## After a restore

A restored cluster has a new number, and clients have always gone on working after a restore.

| option | flaw |
| --- | --- |
| Never follow another cluster | Every program must be restarted just after a disaster. |
| Let a restored cluster answer to the old name | A copy that was restored for a test would take production's writes. |
| Follow what most given addresses say | A client that was given one node, and has learnt the rest, would leave a living cluster. |
| **That, once no other address answers** | A client with one address could not tell a restore from a reused address, and followed both. Now [only a restored cluster says its name](bugs/CLIENT-20.md). |
