# Stopping one request, and a drop under a stream of writes

## A caller hangs up

A node fenced a call that it had stopped waiting for only if the call had no token. With a token that was the client's job, and a command that is killed does none. Its batch then lay in a worker, and overwrote a later write ([CALL-3](bugs/CALL-3.md)). The options were reasoned from the clients' code, and the last was built.

| option | flaw |
| --- | --- |
| Fence the call's key, as without a token | Our clients hang up on their second attempt every few seconds, and leave the first to run. Each such fence would stop the first too, so a write that needs over 8 s would never be saved by a client of 0.4.0. |
| Do that only if the node has no other request with the key | The other request may be on another node. |
| Tell the worker to drop it | The worker may be the one that is paused, or may have sent it on. |
| **Fence that one request** | One more number on the wire. |

The node gives each request a random number, and puts it in the token that it passes on, which already goes wherever an attempt does. The catalog looks for two fences: of the key, and of the key with that number. The node's fence is [repeated until it arrives](bugs/CALL-16.md), but no caller awaits it, so it narrows the race and does not end it. A caller that must be sure still fences the key and waits for the 200, as our clients and commands do.

## A drop and a stream of writes

A held-up drop must not delete a write that was acknowledged after its caller had gone ([CALL-2](bugs/CALL-2.md)). These too were reasoned.

| option | flaw |
| --- | --- |
| Let each write make older drops stale | Under a stream of writes every token is stale by the time that it comes back, so nothing could be dropped. |
| Let only one write a second do so | The writes of up to a second can still be lost, and every busy collection adds a log record a second. |
| **Every write does, and a refused drop holds the writes back** | An abandoned drop stalls its collection's writes for 2 s. |

The planner keeps the revision of each collection's last write, and a new leader assumes a write at its start, so nothing is stored. The 2 s decide only whether a drop gets through, never what it deletes.

A late rollback is not treated so. Its caller's hang-up fences it, and what it discards is kept in the checkpoint `before-CHANGE`.
